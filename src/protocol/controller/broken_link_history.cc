#include "protocol/controller/broken_link_history.h"

#include <algorithm>
#include <tuple>

namespace neurocut {
namespace {

// Longer than the longest delay of a server's return to the view.
constexpr Duration kRetention = 30s;

}  // namespace

bool BrokenLinkHistory::AddLinks(std::span<const Link> links) {
  const TimePoint now = environment_.GetTime();
  std::erase_if(report_times_,
                [now](const auto& entry) { return now - entry.second > kRetention; });
  const bool has_recent_links = !report_times_.empty();
  for (const auto& [first, second] : links) report_times_[std::minmax(first, second)] = now;
  return has_recent_links;
}

std::vector<NodeId> BrokenLinkHistory::ChooseSuspects(ServerSet view) const {
  const Topology& topology = environment_.topology();
  std::map<NodeId, int> link_counts;
  std::map<uint32_t, int> replica_link_counts;
  for (const auto& [link, time] : report_times_) {
    for (const NodeId server : {link.first, link.second}) {
      ++link_counts[server];
      ++replica_link_counts[topology.GetReplicaIndex(server)];
    }
  }
  const auto get_priority = [&](NodeId server) {
    const size_t group_size = view.ListGroupMembers(topology, topology.GetPartition(server)).size();
    return std::tuple(group_size > 1, replica_link_counts[topology.GetReplicaIndex(server)],
                      link_counts[server]);
  };
  std::vector<NodeId> suspects;
  for (const auto& [link, time] : report_times_) {
    if (!view.Contains(link.first) || !view.Contains(link.second)) continue;
    suspects.push_back(std::ranges::max(link.first, link.second, {}, get_priority));
    view.Erase(suspects.back());
  }
  return suspects;
}

}  // namespace neurocut
