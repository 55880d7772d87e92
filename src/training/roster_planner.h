#pragma once

#include <cstdint>
#include <vector>

#include "dataflow/roster.h"
#include "runtime/environment.h"

namespace neurocut::training {

// Fits the roles to the machines, from the delays that servers report. A scoring pass waits for its
// slowest server at every hop, while a slow trainer only takes a smaller share. So a slow scorer
// changes positions with the fastest trainer of its group.
//
// Each change is announced before it applies, so that the servers can open their new links.
class RosterPlanner {
 public:
  // `environment` must outlive this object.
  RosterPlanner(runtime::Environment& environment, const wire::Roster& roster);

  const dataflow::Roster& roster() const { return roster_; }
  // The trainers in `view`, without those that are still opening their links.
  runtime::ServerSet ChooseOwners(const runtime::ServerSet& view) const;
  // For each server, its speed as a trainer; 1 is usual.
  std::vector<float> EstimateSpeeds() const;
  // The peers of `server` under the present and the announced roster.
  std::vector<NodeId> ListPeers(NodeId server) const;

  void ObserveDelays(const wire::ServerStatus& status);
  void Advance(const runtime::ServerSet& view, uint32_t trainer_count);

 private:
  // A mean of relative delays that tends to 1 while there are few recent samples.
  struct MeanDelay {
    float sum = 0;
    float count = 0;

    float Estimate(float prior_count) const { return (sum + prior_count) / (count + prior_count); }
  };
  struct Server {
    MeanDelay scoring;
    MeanDelay training;
    TimePoint demotion_time = kDistantPast;
    TimePoint link_setup_time = kDistantPast;  // From when it opens the links of a trainer.
  };

  Duration GetTrainerSetupDuration() const;
  bool IsLinkDue(NodeId server, NodeId peer) const;
  void DecayDelays();
  void SwapSlowScorer(PartitionId partition, const runtime::ServerSet& view);

  runtime::Environment& environment_;
  dataflow::Roster roster_;
  dataflow::Roster announced_roster_;
  std::vector<Server> servers_;
  TimePoint decay_time_;
  TimePoint next_swap_time_;
  TimePoint apply_time_ = kDistantFuture;  // Of announced_roster_, if it differs.
};

}  // namespace neurocut::training
