#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "dataflow/lineup.h"

namespace neurocut::training {

struct ScheduledPass {
  dataflow::Lineup lineup;
  uint32_t rotation = 0;
};

// Gives the training passes of one attempt to the owners. Each replica group divides them by
// itself, in proportion to its owners' speeds, so a step waits for the slowest group and not for
// the slowest server. Where speeds are equal, a pass stays on one position of the roster.
class TrainerScheduler {
 public:
  // `owners` cover every partition. `speeds` has a positive value for each server of the cluster.
  // `first_index` varies the choices between attempts.
  TrainerScheduler(const runtime::Topology& topology, const dataflow::Roster& roster,
                   const runtime::ServerSet& owners, std::vector<float> speeds,
                   uint32_t first_index);

  // Passes that start together are balanced better if they are scheduled together.
  std::vector<ScheduledPass> SchedulePasses(size_t pass_count);
  void FinishPass(const ScheduledPass& pass);

 private:
  uint32_t GetCost(PartitionId partition, const ScheduledPass& pass) const;
  // Chooses the server of `partition` in those of `passes` that have this cost there.
  void AssignServers(PartitionId partition, uint32_t cost, std::span<ScheduledPass> passes);

  std::vector<std::vector<NodeId>> groups_;
  std::vector<float> speeds_;
  std::vector<uint32_t> loads_;  // For each server, the cost of its unfinished passes.
  size_t max_group_size_ = 1;
  uint32_t next_index_;
};

}  // namespace neurocut::training
