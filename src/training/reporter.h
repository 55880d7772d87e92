#pragma once

#include <deque>
#include <span>

#include "replication/log_replica.h"
#include "replication/peer_tracker.h"
#include "training/attempt_driver.h"
#include "training/checkpoint_inventory.h"
#include "training/checkpoint_planner.h"
#include "training/producer_counters.h"
#include "training/recovery.h"
#include "training/replica_tracker.h"
#include "training/step.h"

namespace neurocut::training {

// Collects the figures of a ClusterReport. Nothing in the protocol depends on them.
class Reporter {
 public:
  // The arguments must outlive this object.
  Reporter(runtime::Environment& environment, const ReplicaTracker& replicas,
           const CheckpointPlanner& checkpoints, const Recovery& recovery,
           const replication::PeerTracker& peers, const replication::ReportTable& reports,
           const replication::LogReplica& log)
      : environment_(environment),
        replicas_(replicas),
        checkpoints_(checkpoints),
        recovery_(recovery),
        peers_(peers),
        reports_(reports),
        log_(log),
        start_time_(environment.GetTime()) {}

  void ObserveStep(StepSummary summary, Duration duration);
  // Call these around each commit. `attempt` is null for an empty step. A gap between commits that
  // endangers freshness is logged with its phases.
  void ObserveCommitStart(const AttemptDriver* attempt);
  void ObserveCommitEnd(Version version);
  // `head` is null before the first commit.
  wire::ClusterReport MakeReport(const wire::Record* head) const;

 private:
  struct StepSample {
    TimePoint time;
    Duration duration;
    StepSummary summary;
  };

  const char* GetPhase(const wire::Record* head) const;
  // Empty unless a broken link keeps `controller` from standing in for another one.
  std::string DescribeBrokenLink(NodeId controller) const;
  bool HasLogFromBeforeItsStart(NodeId controller, Version durable_version) const;
  void AddStepFigures(wire::ClusterReport& report) const;
  void AddServer(NodeId server, const wire::Record* head,
                 std::span<const PartitionId> under_replicated, wire::ClusterReport& report) const;

  runtime::Environment& environment_;
  const ReplicaTracker& replicas_;
  const CheckpointInventory inventory_{environment_.topology(), replicas_};
  const CheckpointPlanner& checkpoints_;
  const Recovery& recovery_;
  const replication::PeerTracker& peers_;
  const replication::ReportTable& reports_;
  const replication::LogReplica& log_;
  const TimePoint start_time_;
  // The boundaries of the phases since the last commit, in their order.
  TimePoint commit_end_time_ = start_time_;
  TimePoint attempt_start_time_;
  TimePoint attempt_end_time_;
  TimePoint commit_start_time_;
  std::deque<StepSample> samples_;  // Those of the last few seconds before the newest.
  ProducerCounters producers_;
};

}  // namespace neurocut::training
