#include "dataflow/route.h"

#include "base/status.h"

namespace neurocut::dataflow {

Route::Route(uint32_t partition_count, uint32_t group_count, bool uses_relays, uint32_t rotation)
    : partition_count_(partition_count),
      group_count_(group_count),
      uses_relays_(uses_relays),
      rotation_(rotation) {
  NEUROCUT_CHECK(group_count >= 1 && group_count <= partition_count);
  NEUROCUT_CHECK(partition_count <= kMaxRoutedPartitionCount);
}

uint32_t Route::GetGroupSize(uint32_t group) const {
  return GetGroupBegin(group + 1) - GetGroupBegin(group);
}

PartitionId Route::GetMember(uint32_t group, uint32_t rank) const {
  return PartitionId(GetGroupBegin(group) + rank % GetGroupSize(group));
}

PartitionId Route::GetLeader(PartitionId partition) const {
  // All leaders share a rank where their groups allow it, so relays use the links of the grid.
  return GetMember(GetGroup(partition), rotation_ % rotation_count());
}

std::vector<PartitionId> Route::ListLeaders() const {
  std::vector<PartitionId> leaders(group_count_);
  for (uint32_t group = 0; group < group_count_; ++group) {
    leaders[group] = GetLeader(GetMember(group, 0));
  }
  return leaders;
}

std::vector<PartitionId> Route::ListGroupPeers(PartitionId partition) const {
  std::vector<PartitionId> peers;
  const uint32_t group = GetGroup(partition);
  for (uint32_t peer = GetGroupBegin(group); peer < GetGroupBegin(group + 1); ++peer) {
    if (peer != partition.value()) peers.emplace_back(peer);
  }
  return peers;
}

Hop Route::PlanGather(PartitionId self) const {
  const PartitionId leader = GetLeader(self);
  if (self == leader) return {.sender_count = GetGroupSize(GetGroup(self)) - 1};
  return {.receivers = {leader}, .keeps_content = false};
}

std::vector<Hop> Route::PlanAllToAll(PartitionId self) const {
  const uint32_t own_group = GetGroup(self);
  const uint32_t own_size = GetGroupSize(own_group);
  if (uses_relays_) {
    if (self != GetLeader(self)) return {PlanGather(self), {}, {.sender_count = 1}};
    std::vector<PartitionId> other_leaders = ListLeaders();
    std::erase(other_leaders, self);
    return {PlanGather(self),
            {.receivers = std::move(other_leaders), .sender_count = group_count_ - 1},
            {.receivers = ListGroupPeers(self)}};
  }
  Hop across{.sender_count = group_count_ - 1};
  for (uint32_t group = 0; group < group_count_; ++group) {
    if (group == own_group) continue;
    for (uint32_t rank = GetRank(self); rank < GetGroupSize(group); rank += own_size) {
      across.receivers.push_back(GetMember(group, rank));
    }
  }
  return {{.receivers = ListGroupPeers(self), .sender_count = own_size - 1}, std::move(across)};
}

PartitionId Route::GetNextHolder(uint32_t hop_index, PartitionId holder,
                                 PartitionId destination) const {
  if (!uses_relays_) {
    return hop_index == 0 ? GetMember(GetGroup(holder), GetRank(destination)) : destination;
  }
  if (hop_index == 0) return GetLeader(holder);
  return hop_index == 1 ? GetLeader(destination) : destination;
}

}  // namespace neurocut::dataflow
