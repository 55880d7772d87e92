// The files of a credentials directory (docs/security.md):
//   ca.crt                                  the authority's certificate
//   ca.key                                  its key, in the operator's directory only
//   browser.crt                             ca.crt, constrained to the gateways' hosts
//   <node>.crt, <node>.key                  one node's certificate and key
//   {score,train,monitor,admin}.token       bearer tokens, one on each line
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "api/access.h"
#include "base/status.h"
#include "cluster/cluster_config.h"
#include "transport/credentials.h"

namespace neurocut::cluster {

inline constexpr std::string_view kAuthorityFileName = "ca.crt";
inline constexpr std::string_view kAdminTokenFileName = "admin.token";

// Writes a new authority and new tokens into `authority_directory`.
Status CreateAuthorityFiles(const std::filesystem::path& authority_directory,
                            const std::string& cluster_id);

// Writes what `node` needs into `directory`: a new certificate and key, the authority's
// certificate, and for a gateway the tokens.
Status WriteNodeCredentials(const std::filesystem::path& authority_directory,
                            const NodeConfig& node, const std::filesystem::path& directory);

// Copies every token into `directory`.
Status WriteGatewayTokens(const std::filesystem::path& authority_directory,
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

// Fails unless there is at least one token, and each has at least 32 characters of RFC 6750.
StatusOr<std::vector<api::BearerToken>> ReadTokens(const std::filesystem::path& directory);

}  // namespace neurocut::cluster
