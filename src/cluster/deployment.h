// The directory that `neurocut init` writes and the operator keeps:
//   cluster.toml, the model
//   authority/      the authority's key and the tokens; it goes to no host
//   client/         ca.crt, the tokens, and `urls` with the gateways separated by commas
//   hosts/<host>/   cluster.toml, the model, credentials/ for this host's nodes, and `nodes` with
//                   their names, one on each line. Of a network directory it has only the parts of
//                   its own servers
#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <string>

#include "base/status.h"
#include "cluster/cluster_config.h"
#include "model/network.h"

namespace neurocut::cluster {

// Gives `config` a new cluster id, its model path and credentials. Writes all of `directory` or
// nothing, and refuses a directory that is not empty. `network` is LoadNetwork(model).
Status WriteDeployment(ClusterConfig& config, const std::filesystem::path& model,
                       const model::Network& network, const std::filesystem::path& directory);

// For the cluster/ directory of `neurocut up`, whose nodes must all be stopped. Writes the files
// with which etcd accepts only the controllers.
Status ProtectLocalEtcd(const ClusterConfig& config, const std::filesystem::path& directory);

// The remaining functions wait for each other, also across processes. If one is interrupted, it can
// be repeated. All copy the tokens in authority/ to client/, and their hashes to the gateways'
// hosts.

// Gives the nodes of `old_host` their next replacement count and new certificates, moves them to
// `new_host` in the same zone, and rewrites every cluster file. The two hosts may be equal.
// The host also gets the files of `present_partitions`, to which repairs may have moved its
// servers.
Status ReplaceHost(const std::filesystem::path& directory, const std::string& old_host,
                   const std::string& new_host, std::span<const PartitionId> present_partitions);

// `update_config` advances the deployment's configuration to the cluster's. Writes the directories
// of the hosts with changed nodes, and deletes and revokes the certificates of removed nodes.
StatusOr<ClusterConfig> ReconfigureDeployment(
    const std::filesystem::path& directory,
    const std::function<Status(ClusterConfig& config)>& update_config);

struct CredentialsUpdate {
  // First replaces the authority, the tokens and every certificate, or creates the first ones.
  bool creates_authority = false;
  // The operator declares that no release which did not count replacements has replaced a machine.
  bool is_nothing_replaced = false;
};

// `directory` may also be the cluster/ directory of `neurocut up --secure`. Upgrades a cluster file
// that counts no replacements, which requires one of the fields of `update`.
Status UpdateCredentials(const std::filesystem::path& directory, CredentialsUpdate update);

}  // namespace neurocut::cluster
