// Which partition sends to which, in the exchanges of one pass.
#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace neurocut::dataflow {

inline constexpr uint32_t kMaxRoutedPartitionCount = 65'535;

// One partition's part in one hop of an exchange.
struct Hop {
  std::vector<PartitionId> receivers;
  uint32_t sender_count = 0;
  // Whether the partition keeps what it sends. If not, a later hop returns it within the total.
  bool keeps_content = true;
};

// The partitions form groups of consecutive ids and nearly equal size, and each group has a leader.
//
//   Grid:  every partition sends to its whole group, and then to one member of each other group.
//   Relay: members send to their leader, leaders to each other, and leaders back to their members.
//
// With a group for each partition, both are direct sending.
class Route {
 public:
  // Requires 1 <= group_count <= partition_count <= kMaxRoutedPartitionCount.
  Route(uint32_t partition_count, uint32_t group_count, bool uses_relays, uint32_t rotation);

  uint32_t partition_count() const { return partition_count_; }
  uint32_t group_count() const { return group_count_; }
  // The size of the largest group.
  uint32_t rotation_count() const { return (partition_count_ + group_count_ - 1) / group_count_; }
  bool uses_relays() const { return uses_relays_; }

  PartitionId GetLeader(PartitionId partition) const;
  std::vector<PartitionId> ListLeaders() const;
  // The other members of the group of `partition`.
  std::vector<PartitionId> ListGroupPeers(PartitionId partition) const;

  // The hops after which every partition has heard from every other.
  std::vector<Hop> PlanAllToAll(PartitionId self) const;
  // The first hop of PlanAllToAll that has frames.
  uint32_t GetFirstHopIndex() const { return group_count_ == partition_count_ ? 1 : 0; }
  // The hop after which each leader has heard from its group.
  Hop PlanGather(PartitionId self) const;
  // Where content for `destination` that `holder` has is after hop `hop_index` of PlanAllToAll.
  PartitionId GetNextHolder(uint32_t hop_index, PartitionId holder, PartitionId destination) const;

 private:
  uint32_t GetGroup(PartitionId partition) const {
    return ((partition.value() + 1) * group_count_ - 1) / partition_count_;
  }
  uint32_t GetGroupBegin(uint32_t group) const { return group * partition_count_ / group_count_; }
  uint32_t GetRank(PartitionId partition) const {
    return partition.value() - GetGroupBegin(GetGroup(partition));
  }
  uint32_t GetGroupSize(uint32_t group) const;
  // `rank` wraps around at the group's size.
  PartitionId GetMember(uint32_t group, uint32_t rank) const;

  uint32_t partition_count_;
  uint32_t group_count_;
  bool uses_relays_;
  uint32_t rotation_;
};

}  // namespace neurocut::dataflow
