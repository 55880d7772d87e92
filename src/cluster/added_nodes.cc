#include "cluster/added_nodes.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <set>

#include "model/load_network.h"
#include "plan/sizing.h"

namespace neurocut::cluster {
namespace {

using runtime::Role;

// Removes one entry for each node that stays: first one with its role, or else one without any.
void RemovePresentEntries(const ClusterConfig& config, std::vector<HostEntry>& entries) {
  std::vector<NodeConfig> nodes;
  std::ranges::copy_if(config.nodes, std::back_inserter(nodes), [](const NodeConfig& node) {
    return node.is_present() && node.state != runtime::NodeState::kLeaving;
  });
  for (const bool has_role : {true, false}) {
    std::erase_if(nodes, [&](const NodeConfig& node) {
      const auto entry = std::ranges::find_if(entries, [&](const HostEntry& candidate) {
        return candidate.host == node.host &&
               candidate.role == (has_role ? std::optional(node.role) : std::nullopt);
      });
      if (entry == entries.end()) return false;
      entries.erase(entry);
      return true;
    });
  }
}

StatusOr<uint16_t> ChoosePort(const ClusterConfig& config, const NodeConfig& node,
                              uint16_t NodeConfig::* kind) {
  std::set<uint32_t> used_ports = {node.port};
  uint32_t port = UINT16_MAX;
  for (const NodeConfig& other : config.nodes) {
    if (other.*kind != 0) port = std::min<uint32_t>(port, other.*kind);
    if (other.host != node.host || !other.is_present()) continue;
    std::ranges::copy(other.ListPorts(), std::inserter(used_ports, used_ports.end()));
  }
  while (used_ports.contains(port)) ++port;
  if (port <= UINT16_MAX) return port;
  return MakeError(StatusCode::kInvalidArgument, "the ports of host '{}' exceed 65535", node.host);
}

}  // namespace

NodeConfig MakeNextNode(const ClusterConfig& config, Role role, std::string host,
                        std::string zone) {
  const std::string prefix = fmt::format("{}-", runtime::GetRoleName(role));
  size_t next_index = 0;
  for (const NodeConfig& node : config.nodes) {
    if (uint32_t index = 0; node.name.starts_with(prefix) &&
                            absl::SimpleAtoi(node.name.substr(prefix.size()), &index)) {
      next_index = std::max(next_index, size_t{index} + 1);
    }
  }
  return MakeNode(role, next_index, std::move(host), std::move(zone));
}

wire::ConfiguredNode DescribeAddedNode(const NodeConfig& node) {
  wire::ConfiguredNode entry;
  entry.set_name(node.name);
  entry.set_is_gateway(node.role == Role::kGateway);
  entry.set_zone(node.zone);
  entry.set_host(node.host);
  entry.set_port(node.port);
  entry.set_http_port(node.http_port);
  entry.set_thread_count(node.thread_count);
  return entry;
}

StatusOr<uint64_t> EstimateServerBytes(const ClusterConfig& config,
                                       const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const auto network,
                   model::LoadInstalledNetwork(directory / config.model_path,
                                               model::ParameterAccess::kWholeNetwork));
  ASSIGN_OR_RETURN(const auto assignment, BuildLayerAssignment(config, network->settings()));
  return plan::EstimateLargestServerBytes(plan::ProfileNetwork(*network), assignment);
}

StatusOr<std::vector<NodeConfig>> PlanAddedNodes(ClusterConfig config,
                                                 const std::vector<HostEntry>& entries) {
  std::vector<HostEntry> new_entries = entries;
  RemovePresentEntries(config, new_entries);
  std::vector<NodeConfig> added_nodes;
  for (const HostEntry& entry : new_entries) {
    const Role role = entry.role.value_or(Role::kServer);
    if (role == Role::kController) {
      return MakeError(StatusCode::kInvalidArgument,
                       "host '{}' would get a controller, but their number is fixed; `neurocut "
                       "replace` moves one",
                       entry.host);
    }
    for (const NodeConfig& other : config.ListPresentNodes()) {
      if (other.host != entry.host || other.zone == entry.zone) continue;
      return MakeError(StatusCode::kInvalidArgument, "host '{}' is in zone '{}', not in '{}'",
                       entry.host, other.zone, entry.zone);
    }
    NodeConfig node = MakeNextNode(config, role, entry.host, entry.zone);
    node.thread_count = entry.core_count;
    ASSIGN_OR_RETURN(node.port, ChoosePort(config, node, &NodeConfig::port));
    if (role == Role::kGateway) {
      ASSIGN_OR_RETURN(node.http_port, ChoosePort(config, node, &NodeConfig::http_port));
    }
    config.nodes.push_back(node);
    added_nodes.push_back(std::move(node));
  }
  return added_nodes;
}

}  // namespace neurocut::cluster
