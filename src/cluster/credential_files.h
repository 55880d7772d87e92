// The files of a credentials directory (docs/security.md):
//   ca.crt                                  the authority's certificate
//   ca.key                                  its key, in the operator's directory only
//   browser.crt                             ca.crt, constrained to the gateways' hosts
//   etcd-ca.crt                             what etcd trusts: only the controllers' certificates
//   <node>.crt, <node>.key                  one node's certificate and key
//   {score,train,monitor,admin}.token       bearer tokens, one on each line; a gateway has hashes
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "api/access.h"
#include "base/status.h"
#include "cluster/cluster_config.h"
#include "transport/credentials.h"

namespace neurocut::cluster {

inline constexpr std::string_view kAuthorityFileName = "ca.crt";
inline constexpr std::string_view kEtcdAuthorityFileName = "etcd-ca.crt";
inline constexpr std::string_view kAdminTokenFileName = "admin.token";

// Writes a new authority and new tokens into `authority_directory`.
Status CreateAuthorityFiles(const std::filesystem::path& authority_directory,
                            const std::string& cluster_id);

// Writes etcd-ca.crt into `authority_directory`. An earlier release gave controllers the same kind
// of certificate as other nodes, so the file must list those: `earlier_certificates`.
Status CreateEtcdAuthorityFile(const std::filesystem::path& authority_directory,
                               std::span<const std::filesystem::path> earlier_certificates);

// Writes what `node` needs into `directory`: a new certificate and key, the authority's
// certificate, and the files of WriteRoleCredentials.
Status WriteNodeCredentials(const std::filesystem::path& authority_directory,
                            const NodeConfig& node, const std::filesystem::path& directory);

// Writes the hash of every token for a gateway, and etcd-ca.crt, if there is one, for a controller.
Status WriteRoleCredentials(const std::filesystem::path& authority_directory, runtime::Role role,
                            const std::filesystem::path& directory);

// Writes the authority's certificate, and the last token of each file, into `directory`.
Status WriteClientCredentials(const std::filesystem::path& authority_directory,
                              const std::filesystem::path& directory);

// Writes browser.crt into `directory`. ca.crt itself has no name constraints, because it must stay
// valid for the hosts that later replace others.
Status WriteBrowserCertificate(const std::filesystem::path& authority_directory,
                               const ClusterConfig& config, const std::filesystem::path& directory);

transport::TlsFiles GetTlsFiles(const std::filesystem::path& directory,
                                const std::string& node_name);

// For a cluster without credentials, whose controllers must all be stopped. Writes the keys with
// which they authenticate to etcd, below the directory of the cluster file.
Status CreateLocalEtcdCredentials(const ClusterConfig& config,
                                  const std::filesystem::path& config_directory);
transport::TlsFiles GetLocalEtcdFiles(const std::filesystem::path& config_directory,
                                      const std::string& node_name);

// Fails unless each entry is a token's hash, or has at least 32 characters of RFC 6750.
StatusOr<std::vector<std::string>> ReadTokenFile(const std::filesystem::path& path);

// Reads all token files, and fails unless there is at least one entry.
StatusOr<std::vector<api::BearerToken>> ReadTokens(const std::filesystem::path& directory);

}  // namespace neurocut::cluster
