#include "replication/view_policy.h"

#include <algorithm>
#include <tuple>

namespace neurocut::replication {
namespace {

// For each tier. It keeps a search within a few milliseconds.
constexpr int64_t kMaxLinkTestCount = 1'000'000;

// The candidates of each partition that has no chosen server yet, in order of preference.
using Groups = std::vector<std::vector<NodeId>>;

// Finds a core: one server of each partition, all connected to each other and to some gateways.
class CoreSearch {
 public:
  explicit CoreSearch(const LinkGraph& links) : links_(links) {}

  // Removes the candidates that are not connected to `node`.
  Groups RestrictGroups(Groups groups, NodeId node) {
    for (std::vector<NodeId>& group : groups) {
      remaining_test_count_ -= std::ssize(group);
      group = links_.SelectConnected(node, std::move(group));
    }
    return groups;
  }

  // Backtracks with forward checking, on the smallest group first.
  std::optional<std::vector<NodeId>> FindCore(Groups groups) {  // NOLINT(misc-no-recursion)
    if (groups.empty()) return std::vector<NodeId>();
    const auto smallest = std::ranges::min_element(groups, {}, std::ranges::size);
    const std::vector<NodeId> group = std::move(*smallest);
    groups.erase(smallest);
    for (const NodeId server : group) {
      if (remaining_test_count_ < 0) break;
      if (auto core = FindCore(RestrictGroups(groups, server))) {
        core->push_back(server);
        return core;
      }
    }
    return std::nullopt;
  }

  // Returns `core`, or another one of `groups`, after requiring each of `gateways` in turn to be
  // connected to the whole core if that is still possible.
  std::vector<NodeId> AddGateways(Groups groups, std::vector<NodeId> core,
                                  std::span<const NodeId> gateways) {
    for (const NodeId gateway : gateways) {
      Groups restricted = RestrictGroups(groups, gateway);
      if (links_.CountConnected(gateway, core) != core.size()) {
        auto other_core = FindCore(restricted);
        if (!other_core) continue;
        core = *std::move(other_core);
      }
      groups = std::move(restricted);
    }
    return core;
  }

  bool is_exhausted() const { return remaining_test_count_ < 0; }

 private:
  const LinkGraph& links_;
  int64_t remaining_test_count_ = kMaxLinkTestCount;
};

// The candidates with a broken link to another one. Usually there are few, and testing every pair
// of 1,000 servers would stall the controller for milliseconds.
runtime::ServerSet FindBrokenLinkEnds(const LinkGraph& links, const ViewCandidates& candidates) {
  runtime::ServerSet nodes;
  for (const NodeId server : candidates.servers) nodes.Insert(server);
  for (const NodeId gateway : candidates.gateways) nodes.Insert(gateway);
  runtime::ServerSet ends;
  for (const NodeId node : nodes.ListServers()) {
    for (const NodeId peer : links.GetUnreachableNodes(node).ListServers()) {
      if (!nodes.Contains(peer)) continue;
      ends.Insert(node);
      ends.Insert(peer);
    }
  }
  return ends;
}

// Cheaper tiers come first, so a connected view stays as it is, and then better connected servers.
void SortByPreference(const LinkGraph& links, const runtime::ServerSet& broken_link_ends,
                      ViewCandidates& candidates) {
  const std::vector<NodeId> ends = broken_link_ends.ListServers();
  std::vector<std::tuple<ptrdiff_t, size_t, bool, NodeId>> keys;
  for (const NodeId server : candidates.servers) {
    const auto tier = std::ranges::find_if(
        candidates.tiers,
        [server](const runtime::ServerSet& members) { return members.Contains(server); });
    const size_t broken_link_count =
        broken_link_ends.Contains(server) ? ends.size() - links.CountConnected(server, ends) : 0;
    keys.emplace_back(tier - candidates.tiers.begin(), broken_link_count,
                      candidates.late_servers.Contains(server), server);
  }
  std::ranges::sort(keys);
  std::ranges::transform(keys, candidates.servers.begin(),
                         [](const auto& key) { return std::get<NodeId>(key); });
}

Groups GroupByPartition(const runtime::Topology& topology, std::span<const NodeId> servers,
                        const runtime::ServerSet& filter) {
  Groups groups(topology.partition_count);
  for (const NodeId server : servers) {
    if (filter.Contains(server)) groups[topology.GetPartition(server).value()].push_back(server);
  }
  return groups;
}

// Adds each candidate that is connected to all servers chosen so far.
ViewChoice ExtendCore(const runtime::Topology& topology, const LinkGraph& links,
                      const runtime::ServerSet& broken_link_ends, const ViewCandidates& candidates,
                      std::vector<NodeId> servers) {
  ViewChoice choice;
  for (const NodeId server : servers) choice.servers.Insert(server);
  for (const NodeId server : candidates.servers) {
    if (!choice.servers.Contains(server) &&
        (!broken_link_ends.Contains(server) ||
         links.CountConnected(server, servers) == servers.size())) {
      choice.servers.Insert(server);
      servers.push_back(server);
    }
  }
  const Groups groups = GroupByPartition(topology, servers, choice.servers);
  choice.gateways = candidates.gateways;
  std::erase_if(choice.gateways, [&](NodeId gateway) {
    return std::ranges::any_of(
        groups, [&](const auto& group) { return links.CountConnected(gateway, group) == 0; });
  });
  return choice;
}

}  // namespace

std::vector<NodeId> LinkGraph::SelectConnected(NodeId node, std::vector<NodeId> peers) const {
  std::erase_if(peers, [&](NodeId peer) { return !AreConnected(node, peer); });
  return peers;
}

size_t LinkGraph::CountConnected(NodeId node, std::span<const NodeId> peers) const {
  return std::ranges::count_if(peers, [&](NodeId peer) { return AreConnected(node, peer); });
}

std::optional<ViewChoice> ChooseView(const runtime::Topology& topology, const LinkGraph& links,
                                     ViewCandidates candidates) {
  const runtime::ServerSet broken_link_ends = FindBrokenLinkEnds(links, candidates);
  SortByPreference(links, broken_link_ends, candidates);
  std::vector<NodeId> gateways = candidates.gateways;
  std::optional<ViewChoice> best;
  const auto get_sort_key = [&](const ViewChoice& choice) {
    return std::pair(choice.gateways.size(), choice.servers.CountSmallestGroup(topology) > 1);
  };
  const auto consider_core = [&](const std::vector<NodeId>& core) {
    ViewChoice choice = ExtendCore(topology, links, broken_link_ends, candidates, core);
    if (!best || get_sort_key(choice) > get_sort_key(*best)) best = std::move(choice);
    return best->gateways.size() == gateways.size();
  };
  for (const runtime::ServerSet& tier : candidates.tiers) {
    CoreSearch search(links);
    const Groups groups = GroupByPartition(topology, candidates.servers, tier);
    const std::optional<std::vector<NodeId>> core = search.FindCore(groups);
    if (!core) continue;
    if (consider_core(*core)) return best;
    // Gateways may need conflicting cores, so each one gets the first choice once.
    for (size_t count = 0; count < gateways.size() && !search.is_exhausted(); ++count) {
      const std::vector<NodeId> other_core = search.AddGateways(groups, *core, gateways);
      if (other_core != *core && consider_core(other_core)) return best;
      std::ranges::rotate(gateways, gateways.begin() + 1);
    }
  }
  return best;
}

}  // namespace neurocut::replication
