#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "dataflow/replica_weights.h"
#include "dataflow/role_assignment.h"
#include "runtime/environment.h"
#include "runtime/node_table.h"
#include "runtime/server_set.h"
#include "training/step_delays.h"

namespace neurocut::training {

// Chooses the trainers that compute and route passes, by their tail delays
// (journal/fast-trainers.md).
//
// A trainer is suspended if it delays steps by much more than its group's median, and by more than
// its share of the passes would cost the others. It stays in the view, applies deltas, and is
// measured by probes until it is selected again. Its neighbours, to which the routers already have
// links, take its passes. The selection only steers work, so it is lost with the coordinator.
//
// A large cluster also suspends a trainer whose weight stays far below its group's median. Such a
// host is slow only under load, so probes cannot measure it, and it resumes after a fixed time.
class TrainerSelector {
 public:
  // The arguments must outlive this object.
  TrainerSelector(runtime::Environment& environment, const dataflow::RoleAssignment& roles,
                  StepDelays& delays, const dataflow::ReplicaWeights& weights);

  // `busy_durations` has the time that each contributor spent on the passes of a step.
  void ObserveStep(const std::map<NodeId, Duration>& busy_durations);
  // Returns at least half of each group's trainers in `candidates`, and no other server.
  runtime::ServerSet SelectTrainers(const runtime::ServerSet& candidates);

  // Probes the suspended candidates of the last selection. Returns when to call it again.
  TimePoint SendProbes();
  // Ignores the reply to any other sender's probe.
  void HandleProbeReply(NodeId server, const wire::ProcessProbeReply& reply);

 private:
  // Suspends or resumes the group's `trainers`. It suspends at most one in a call.
  void UpdateGroup(PartitionId partition, const std::vector<NodeId>& trainers, bool may_suspend);
  // Suspends at most one of the group's `trainers` for its weight.
  void SuspendLowWeightTrainer(const std::vector<NodeId>& trainers);

  runtime::Environment& environment_;
  const dataflow::RoleAssignment& roles_;
  StepDelays& delays_;
  const dataflow::ReplicaWeights& weights_;
  const uint64_t probe_id_;  // The incarnation in the timestamps of this object's probes.

  std::vector<Duration> group_busy_durations_;  // By partition: a moving average over steps.
  runtime::ServerSet suspended_servers_;
  runtime::NodeTable<uint32_t> low_weight_counts_;  // Of consecutive selections.
  runtime::NodeTable<TimePoint> min_resumption_times_{kDistantPast};
  std::vector<NodeId> probed_servers_;
  TimePoint next_suspension_time_ = kDistantPast;
  TimePoint next_probe_time_ = kDistantPast;
};

}  // namespace neurocut::training
