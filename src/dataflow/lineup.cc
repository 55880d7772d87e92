#include "dataflow/lineup.h"

#include <algorithm>
#include <numeric>

namespace neurocut::dataflow {
namespace {

// The most complete positions, ascending.
std::vector<uint32_t> ChoosePositions(const runtime::Topology& topology, const Roster& roster,
                                      const runtime::ServerSet& servers) {
  std::vector<uint32_t> group_sizes(topology.partition_count);
  std::vector<uint32_t> position_sizes(topology.GetReplicaCount(PartitionId(0)));
  for (uint32_t partition = 0; partition < topology.partition_count; ++partition) {
    for (uint32_t position = 0; position < topology.GetReplicaCount(PartitionId(0)); ++position) {
      if (!servers.Contains(roster.GetServer(PartitionId(partition), position))) continue;
      ++group_sizes[partition];
      ++position_sizes[position];
    }
  }
  std::ranges::sort(group_sizes);
  if (group_sizes.front() == 0) return {};
  std::vector<uint32_t> positions(topology.GetReplicaCount(PartitionId(0)));
  std::iota(positions.begin(), positions.end(), 0);
  std::ranges::stable_sort(positions, std::greater(),
                           [&](uint32_t position) { return position_sizes[position]; });
  positions.resize(group_sizes[group_sizes.size() / 2]);
  std::ranges::sort(positions);
  return positions;
}

}  // namespace

LineupSet::LineupSet(const runtime::Topology& topology, const Roster& roster,
                     const runtime::ServerSet& servers) {
  const std::vector<uint32_t> positions = ChoosePositions(topology, roster, servers);
  candidates_.resize(positions.size());
  for (PartitionId partition; partition.value() < topology.partition_count;
       partition = partition.GetNext()) {
    // A member that is in no lineup is the better substitute.
    std::vector<NodeId> substitutes = roster.ListMembers(partition, servers);
    for (const uint32_t position : positions) {
      std::erase(substitutes, roster.GetServer(partition, position));
    }
    if (substitutes.empty()) substitutes = roster.ListMembers(partition, servers);
    for (size_t index = 0; index < positions.size(); ++index) {
      const NodeId server = roster.GetServer(partition, positions[index]);
      candidates_[index].push_back(servers.Contains(server) ? std::vector{server} : substitutes);
    }
  }
}

Lineup LineupSet::BuildLineup(uint32_t index, uint32_t pass_index) const {
  Lineup lineup;
  lineup.reserve(candidates_[index].size());
  for (const std::vector<NodeId>& candidates : candidates_[index]) {
    lineup.push_back(candidates[(index + pass_index) % candidates.size()]);
  }
  return lineup;
}

}  // namespace neurocut::dataflow
