#include "cluster/node_placement.h"

#include <algorithm>
#include <deque>
#include <map>
#include <numeric>
#include <ranges>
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

// Returns a sequence that has index i counts[i] times, at even intervals. No index follows itself,
// unless one makes up more than half of the sequence.
std::vector<uint32_t> InterleaveIndices(std::span<const uint32_t> counts) {
  const size_t total_count = std::reduce(counts.begin(), counts.end());
  const bool avoids_repeats = 2 * size_t{std::ranges::max(counts)} <= total_count + 1;
  std::vector<uint32_t> used_counts(counts.size());
  std::vector<uint32_t> sequence;
  const auto get_rank = [&](uint32_t index) {
    const size_t remaining_count = counts[index] - used_counts[index];
    const bool is_repeat = !sequence.empty() && sequence.back() == index;
    const bool can_wait = 2 * remaining_count <= total_count - sequence.size();
    return std::tuple(remaining_count == 0, avoids_repeats && is_repeat, avoids_repeats && can_wait,
                      (used_counts[index] + 0.5) / counts[index]);
  };
  while (sequence.size() < total_count) {
    sequence.push_back(std::ranges::min(std::views::iota(size_t{0}, counts.size()), {}, get_rank));
    ++used_counts[sequence.back()];
  }
  return sequence;
}

// Alternates between the values of `domain`, and keeps the order of the entries of each.
Entries InterleaveEntries(const Entries& entries, std::string HostEntry::* domain) {
  std::map<std::string, size_t> indices;
  std::vector<std::deque<HostEntry>> queues;
  for (const HostEntry& entry : entries) {
    const size_t index = indices.try_emplace(entry.*domain, indices.size()).first->second;
    queues.resize(indices.size());
    queues[index].push_back(entry);
  }
  std::vector<uint32_t> counts(queues.size());
  std::ranges::transform(queues, counts.begin(), std::ranges::size);
  Entries interleaved;
  for (const uint32_t index : InterleaveIndices(counts)) {
    interleaved.push_back(queues[index].front());
    queues[index].pop_front();
  }
  return interleaved;
}

// Takes `taken_count` out of `counts` in proportion, by largest remainders, and returns the shares.
std::vector<uint32_t> TakeShares(std::vector<uint32_t>& counts, size_t taken_count) {
  const size_t total_count = std::reduce(counts.begin(), counts.end());
  std::vector<uint32_t> shares(counts.size());
  std::vector<size_t> order(counts.size());
  for (size_t index = 0; index < counts.size(); ++index) {
    shares[index] = counts[index] * taken_count / total_count;
    order[index] = index;
  }
  std::ranges::stable_sort(order, std::greater(),
                           [&](size_t index) { return counts[index] * taken_count % total_count; });
  order.resize(taken_count - std::reduce(shares.begin(), shares.end()));
  for (const size_t index : order) ++shares[index];
  std::ranges::transform(counts, shares, counts.begin(), std::minus());
  return shares;
}

// Returns the members of each partition's group.
std::vector<Entries> DivideIntoGroups(const Entries& servers,
                                      std::vector<uint32_t> replica_counts) {
  std::map<std::string, std::map<std::string, Entries>> zones;
  for (const HostEntry& server : servers) zones[server.zone][server.host].push_back(server);
  std::vector<Entries> groups(replica_counts.size());
  for (const auto& [zone, hosts] : zones) {
    std::vector<uint32_t> zone_counts =
        TakeShares(replica_counts, std::ranges::count(servers, zone, &HostEntry::zone));
    for (const auto& [host, entries] : hosts) {
      auto entry = entries.begin();
      for (size_t partition = 0; const uint32_t count : TakeShares(zone_counts, entries.size())) {
        entry = std::ranges::copy_n(entry, count, std::back_inserter(groups[partition++])).in;
      }
    }
  }
  for (Entries& group : groups) {
    group = InterleaveEntries(InterleaveEntries(group, &HostEntry::host), &HostEntry::zone);
  }
  return groups;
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

StatusOr<NodePlacement> AssignRoles(const plan::ModelProfile& model, Entries entries,
                                    const PlacementOptions& options, size_t min_gateway_count) {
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
  const size_t gateway_count =
      std::max(min_gateway_count, std::clamp<size_t>(entries.size() / kLinesPerGateway,
                                                     std::min<size_t>(2, line_counts.size()), 16));
  const size_t controller_count = line_counts.size() >= 5 ? 5 : 3;
  for (const auto& [role, count] : {std::pair(runtime::Role::kGateway, gateway_count),
                                    std::pair(runtime::Role::kController, controller_count)}) {
    if (!by_role[role].empty()) continue;
    by_role[role] = has_dedicated_roles && unassigned.size() >= count
                        ? TakeSpreadEntries(unassigned, count, &HostEntry::core_count)
                        : ShareHosts(entries, count);
  }

  NodePlacement placement{.unused_entries = std::move(by_role[runtime::Role::kServer])};
  Entries& candidates = placement.unused_entries;
  candidates.insert(candidates.end(), unassigned.begin(), unassigned.end());
  if (candidates.empty()) return MakeError(StatusCode::kInvalidArgument, "no line is a server");
  placement.smallest_server_bytes =
      std::ranges::min(candidates, {}, &HostEntry::memory_bytes).memory_bytes;
  ASSIGN_OR_RETURN(
      placement.partitions,
      plan::PlanCluster(model, candidates.size(), placement.smallest_server_bytes, options.layout));
  const std::vector<Entries> groups = DivideIntoGroups(
      TakeSpreadEntries(candidates, placement.partitions.CountServers(), &HostEntry::memory_bytes),
      placement.partitions.replica_counts);

  ClusterConfig& config = placement.config;
  SetPlacement(placement.partitions, "", config);
  std::vector<size_t> next_replicas(groups.size());
  for (NodeConfig& server : config.nodes) {
    const uint32_t partition = server.partition.value();
    const HostEntry& entry = groups[partition][next_replicas[partition]++];
    server.host = entry.host;
    server.zone = entry.zone;
    server.thread_count = entry.core_count;
  }
  for (const runtime::Role role : {runtime::Role::kController, runtime::Role::kGateway}) {
    for (size_t index = 0; const HostEntry& entry : by_role[role]) {
      config.nodes.push_back(MakeNode(role, index++, entry.host, entry.zone));
      config.nodes.back().thread_count = entry.core_count;
    }
  }
  RETURN_IF_ERROR(AssignPorts(config.nodes, options));
  if (options.load.is_empty()) return placement;
  placement.needed_gateway_count =
      1 + plan::EstimateGatewayCount(
              model, placement.partitions.assignment, options.load, plan::GatewayLinks::kNetwork,
              std::ranges::min(by_role[runtime::Role::kGateway], {}, &HostEntry::core_count)
                  .core_count);
  return placement;
}

}  // namespace

StatusOr<NodePlacement> PlaceNodes(const plan::ModelProfile& model, const Entries& entries,
                                   const PlacementOptions& options) {
  const bool has_named_gateways =
      std::ranges::count(entries, runtime::Role::kGateway, &HostEntry::role) != 0;
  // Further gateways take lines from the servers, which can change the partitions.
  for (size_t gateway_count = 0;;) {
    StatusOr<NodePlacement> placement = AssignRoles(model, entries, options, gateway_count);
    if (!placement.ok() && gateway_count != 0) {
      return AddContext(placement.status(),
                        fmt::format("with the {} gateways that the load needs", gateway_count));
    }
    if (!placement.ok() || has_named_gateways ||
        placement->needed_gateway_count <= placement->config.CountNodes(runtime::Role::kGateway)) {
      return placement;
    }
    gateway_count = placement->needed_gateway_count;
    if (gateway_count > std::min<size_t>(entries.size(), plan::kMaxPlannedGatewayCount)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "--score-rate and --train-rate need {} gateways, and at most {} are chosen "
                       "from {} lines; add lines with role=gateway",
                       gateway_count,
                       std::min<size_t>(entries.size(), plan::kMaxPlannedGatewayCount),
                       entries.size());
    }
  }
}

}  // namespace neurocut::cluster
