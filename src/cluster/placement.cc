#include "cluster/placement.h"

#include <algorithm>
#include <map>
#include <span>
#include <tuple>

#include "consensus/etcd_options.h"

namespace neurocut::cluster {
namespace {

// With fewer unassigned lines, controllers and gateways share the servers' hosts.
constexpr size_t kMinLinesForDedicatedRoles = 12;
constexpr size_t kLinesPerGateway = 50;

using Entries = std::vector<HostEntry>;

// Removes and returns `count` entries, each from the zone and host that have given the fewest so
// far. Among equals it prefers the largest `resource`.
template <typename Resource>
Entries TakeSpreadEntries(Entries& candidates, size_t count, Resource HostEntry::* resource) {
  std::ranges::stable_sort(candidates, std::greater(), resource);
  std::map<std::string, size_t> zone_counts;
  std::map<std::string, size_t> host_counts;
  Entries taken;
  while (taken.size() < count) {
    const auto best = std::ranges::min_element(candidates, {}, [&](const HostEntry& entry) {
      return std::pair(zone_counts[entry.zone], host_counts[entry.host]);
    });
    ++zone_counts[best->zone];
    ++host_counts[best->host];
    taken.push_back(std::move(*best));
    candidates.erase(best);
  }
  return taken;
}

// Returns `count` further nodes on the hosts of `entries`.
Entries ShareHosts(const Entries& entries, size_t count) {
  Entries candidates;
  for (size_t copy = 0; copy < count; ++copy) {
    for (const HostEntry& entry : entries) candidates.push_back(entry);
  }
  return TakeSpreadEntries(candidates, count, &HostEntry::core_count);
}

Status AssignPorts(std::span<NodeConfig> nodes, const PlacementOptions& options) {
  std::map<std::string, uint32_t> next_ports;
  std::map<std::string, uint32_t> next_http_ports;
  for (NodeConfig& node : nodes) {
    uint32_t& port = next_ports.try_emplace(node.host, options.first_port).first->second;
    uint32_t& http_port =
        next_http_ports.try_emplace(node.host, options.first_http_port).first->second;
    node.port = port++;
    if (node.role == runtime::Role::kController)
      node.etcd_port = std::exchange(port, port + consensus::kEtcdPortCount);
    if (node.role == runtime::Role::kGateway) node.http_port = http_port++;
    if (std::max(port, http_port) > UINT16_MAX + 1) {
      return MakeError(StatusCode::kInvalidArgument, "the ports of host '{}' exceed 65535",
                       node.host);
    }
  }
  return OkStatus();
}

}  // namespace

StatusOr<Placement> PlaceNodes(ModelSize model, Entries entries, const PlacementOptions& options) {
  std::map<std::string, size_t> line_counts;
  for (const HostEntry& entry : entries) ++line_counts[entry.host];
  std::map<std::optional<runtime::Role>, Entries> by_role;
  for (HostEntry& entry : entries) {
    if (entry.memory_bytes == 0) {
      entry.memory_bytes = options.host_memory_bytes / line_counts[entry.host];
    }
    by_role[entry.role].push_back(entry);
  }

  Entries& unassigned = by_role[std::nullopt];
  const bool has_dedicated_roles = unassigned.size() >= kMinLinesForDedicatedRoles;
  const size_t gateway_count = std::clamp<size_t>(entries.size() / kLinesPerGateway,
                                                  std::min<size_t>(2, line_counts.size()), 16);
  const size_t controller_count = line_counts.size() >= 5 ? 5 : 3;
  for (const auto& [role, count] : {std::pair(runtime::Role::kGateway, gateway_count),
                                    std::pair(runtime::Role::kController, controller_count)}) {
    if (!by_role[role].empty()) continue;
    by_role[role] = has_dedicated_roles && unassigned.size() >= count
                        ? TakeSpreadEntries(unassigned, count, &HostEntry::core_count)
                        : ShareHosts(entries, count);
  }

  Placement placement{.unused_entries = std::move(by_role[runtime::Role::kServer])};
  Entries& candidates = placement.unused_entries;
  candidates.insert(candidates.end(), unassigned.begin(), unassigned.end());
  if (candidates.empty()) return MakeError(StatusCode::kInvalidArgument, "no line is a server");
  placement.smallest_server_bytes =
      std::ranges::min(candidates, {}, &HostEntry::memory_bytes).memory_bytes;
  ASSIGN_OR_RETURN(const ServerLayout layout,
                   ChooseClusterLayout(model, candidates.size(), placement.smallest_server_bytes,
                                       options.layout));
  // Server i holds partition i % partition_count. In this order each zone's and each host's servers
  // go round the partitions evenly, and a model replica, and so a pass, stays within few zones.
  Entries& servers = by_role[runtime::Role::kServer] =
      TakeSpreadEntries(candidates, layout.server_count(), &HostEntry::memory_bytes);
  std::ranges::stable_sort(servers, {},
                           [](const HostEntry& entry) { return std::tie(entry.zone, entry.host); });

  ClusterConfig& config = placement.config;
  config.partition_count = layout.partition_count;
  config.replica_count = layout.replica_count;
  for (const runtime::Role role :
       {runtime::Role::kServer, runtime::Role::kController, runtime::Role::kGateway}) {
    for (size_t index = 0; const HostEntry& entry : by_role[role]) {
      config.nodes.push_back(MakeNode(role, index++, entry.host, entry.zone));
      config.nodes.back().thread_count = entry.core_count;
    }
  }
  RETURN_IF_ERROR(AssignPorts(config.nodes, options));
  return placement;
}

}  // namespace neurocut::cluster
