#pragma once

#include <deque>
#include <span>

#include "protocol/controller/checkpoint_planner.h"
#include "protocol/controller/membership.h"
#include "protocol/controller/peer_tracker.h"
#include "protocol/controller/step.h"

namespace neurocut {

// Collects the figures of a ClusterReport. Nothing in the protocol depends on them.
class Reporter {
 public:
  // The arguments must outlive this object.
  Reporter(Environment& environment, const Membership& membership,
           const CheckpointPlanner& checkpoints, const PeerTracker& peers)
      : environment_(environment),
        membership_(membership),
        checkpoints_(checkpoints),
        peers_(peers),
        start_time_(environment.GetTime()) {}

  void ObserveStep(StepSummary summary, Duration duration);
  // `head` is null before the first commit.
  wire::ClusterReport MakeReport(const wire::Record* head) const;

 private:
  struct StepSample {
    TimePoint time;
    Duration duration;
    StepSummary summary;
  };

  void AddStepFigures(wire::ClusterReport& report) const;
  void AddServer(NodeId server, const wire::Record* head,
                 std::span<const PartitionId> under_replicated, wire::ClusterReport& report) const;

  Environment& environment_;
  const Membership& membership_;
  const CheckpointPlanner& checkpoints_;
  const PeerTracker& peers_;
  const TimePoint start_time_;
  std::deque<StepSample> samples_;  // Those of the last few seconds before the newest.
};

}  // namespace neurocut
