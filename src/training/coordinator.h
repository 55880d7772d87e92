#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "dataflow/replica_weights.h"
#include "replication/election.h"
#include "training/administrator.h"
#include "training/attempt_driver.h"
#include "training/batch_queue.h"
#include "training/checkpoint_planner.h"
#include "training/desired_state_builder.h"
#include "training/failure_classifier.h"
#include "training/recovery.h"
#include "training/replica_tracker.h"
#include "training/report_queue.h"
#include "training/reporter.h"
#include "training/segment_renewer.h"
#include "training/step.h"
#include "training/step_sizer.h"

namespace neurocut::training {

// Drives the steps for one epoch. Everything that it holds may be lost: the next coordinator needs
// only the log.
//
// Version n is committed only when
//   1. every participant of one attempt has prepared it,
//   2. a majority of controllers confirms that it has synced its segments, and
//   3. a majority has synced the log up to version n - 1,
// and its batches are answered only when a majority has synced the log up to version n.
class Coordinator {
 public:
  // The reference arguments must outlive this object, and election.is_coordinator() must hold for
  // as long as it is used.
  Coordinator(dataflow::FailureDetector& environment, const model::ModelSettings& settings,
              replication::LogReplica& log, replication::Election& election,
              const replication::PeerTracker& peers,
              const replication::ConnectivityMonitor& connectivity, Duration checkpoint_interval,
              SnapshotOptions snapshot_options);

  Epoch epoch() const { return epoch_; }
  const ReplicaTracker& replicas() const { return replicas_; }
  std::vector<runtime::SegmentKey> ListOpenSegments() const { return ListSegments(step_); }

  void HandleMessage(NodeId sender, wire::Envelope& message);
  void HandleLinkFailure(NodeId peer);
  TimePoint Advance();
  void CheckInvariants() const { replicas_.CheckInvariants(); }

 private:
  void HandleStatus(NodeId server, wire::ServerStatus status);
  wire::ClusterReport MakeReport() const;
  void AdvanceReports();
  void Supervise();

  TimePoint AdvanceAttempt();
  void ExcludeFailedServers(const AttemptFailure& failure);
  void HandleFailedAttempt(AttemptFailure failure);
  void HandleOverMemoryBudget(const AttemptFailure& failure);
  void SplitStep(std::string_view problem);
  void WithdrawStep();
  uint64_t GetEpochId();
  wire::AttemptId AllocateAttemptId();
  void StartAttempt(const wire::Record& base, std::span<LoggedBatch> batches);
  // The result is `replayed_state` if there is one, and otherwise the state of the next version.
  void StartPreparing(const wire::StateId* replayed_state);
  bool IsStepLarge() const;
  // Whether a server of the view must free old values before another step starts.
  bool IsHistoryFull() const;
  TimePoint AdvanceReplay();
  TimePoint AdvanceStep();
  TimePoint KeepVersionFresh();

  // These build and commit each kind of record, in coordinator_commits.cc.
  void CommitFirstRecordIfReady();
  bool MayCommit() const;
  TimePoint AdvanceReplacement();
  // Returns nothing if no admin action is ready.
  std::optional<TimePoint> AdvanceAdminAction();
  TimePoint CommitStepIfStored();
  void CommitStep();
  wire::Record MakeNextRecord();
  // The next record, with the state that the attempt has prepared.
  wire::Record MakeAttemptRecord();
  void Commit(wire::Record record);
  void FinishCommit();

  dataflow::FailureDetector& environment_;
  const model::ModelSettings& settings_;
  replication::LogReplica& log_;
  replication::Election& election_;
  const replication::PeerTracker& peers_;
  const replication::ReportTable& reports_;
  const Epoch epoch_;
  const TimePoint start_time_;

  ReplicaTracker replicas_;
  const dataflow::RoleAssignment roles_;
  dataflow::ReplicaWeights weights_;
  dataflow::WorkEstimator estimator_;
  BatchQueue queue_;
  StepSizer sizer_;
  FailureClassifier failure_classifier_;
  SegmentRenewer renewer_{environment_, log_};
  CheckpointPlanner checkpoints_;
  Recovery recovery_;
  Administrator admin_;
  DesiredStateBuilder desired_states_;
  Reporter reporter_;
  ReportQueue report_queries_{environment_, replicas_, peers_};

  std::optional<wire::Record> head_;        // The last committed record.
  std::optional<wire::Record> committing_;  // Its successor, while the outcome is unknown.
  const uint64_t initial_elapsed_ms_;
  std::vector<LoggedBatch> step_;         // The batches of the next step that is not empty.
  std::optional<AttemptDriver> attempt_;  // For step_, a replayed step or a replacement.
  std::set<NodeId> full_history_servers_;
  uint32_t timeout_scale_ = 1;
  uint32_t failed_attempt_count_ = 0;  // Since the last attempt that was prepared.
  std::optional<uint64_t> epoch_id_;   // Drawn at its first use.
  uint64_t attempt_count_ = 0;
  uint64_t handled_view_change_count_ = 0;

  TimePoint last_exclusion_time_ = kDistantPast;
  std::map<NodeId, TimePoint> broken_link_times_;  // See AttemptPlan.
  // Until then, the prepared attempt waits for a majority to confirm its segments.
  std::optional<TimePoint> confirmation_deadline_;
  TimePoint step_start_time_ = kDistantPast;
  TimePoint last_commit_time_ = kDistantPast;
  TimePoint next_supervision_time_ = kDistantPast;
  TimePoint last_uncovered_time_;  // Before the first record.
};

}  // namespace neurocut::training
