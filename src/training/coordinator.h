#pragma once

#include <variant>
#include <vector>

#include "training/attempt_supervisor.h"
#include "training/committer.h"
#include "training/desired_state_builder.h"
#include "training/replacement_mode.h"
#include "training/replay_mode.h"
#include "training/report_queue.h"
#include "training/startup_mode.h"
#include "training/step_mode.h"

namespace neurocut::training {

// Drives the steps for one epoch. It owns the parts, routes messages to them, and chooses the mode.
// Only the mode starts attempts and commits, and no attempt or commit outlasts it. Everything that
// the coordinator holds may be lost: the next one needs only the log.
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
              SnapshotOptions snapshot_options, Version accepted_omission_version,
              Version lost_fallback_version, Duration repair_delay,
              uint32_t max_first_cluster_version);

  Epoch epoch() const { return epoch_; }
  const ReplicaTracker& replicas() const { return replicas_; }
  std::vector<runtime::SegmentKey> ListOpenSegments() const { return step_.segments(); }

  // Call it before each event. Returns false if the topology has changed during an attempt or a
  // recovery, as only another coordinator can cause. This object must then be destroyed.
  [[nodiscard]] bool FollowTopology();
  void HandleMessage(NodeId sender, wire::Envelope& message);
  void HandleLinkFailure(NodeId peer) { attempts_.HandleLinkFailure(peer); }
  TimePoint Advance();
  void CheckInvariants() const;

 private:
  // Some partition has no server in the view, or the servers restore a checkpoint or a snapshot.
  struct WaitingMode {};
  using Mode = std::variant<WaitingMode, StartupMode, StepMode, ReplayMode, ReplacementMode>;

  void HandleStatus(NodeId server, wire::ServerStatus status);
  wire::ClusterReport MakeReport() const;
  void AdvanceReports();
  void Supervise();
  void HandleNewHead();

  // Chooses the mode, and advances it. Requires a head.
  TimePoint AdvanceMode();
  // Discards the attempt, unless the coordinator is already in that mode.
  template <typename NextMode, typename... Arguments>
  NextMode& EnterMode(Arguments... arguments);
  ReplacementMode& EnterReplacementMode();

  dataflow::FailureDetector& environment_;
  const model::ModelSettings& settings_;
  const replication::LogReplica& log_;
  const replication::Election& election_;
  const replication::PeerTracker& peers_;
  const replication::ReportTable& reports_;
  const Epoch epoch_;

  ReplicaTracker replicas_;
  dataflow::RoleAssignment roles_;
  dataflow::WorkEstimator estimator_;
  BatchQueue queue_;
  StepSizer sizer_;
  FailureClassifier failure_classifier_;
  CheckpointPlanner checkpoints_;
  Recovery recovery_;
  Administrator admin_;
  DesiredStateBuilder desired_states_;
  Reporter reporter_;
  ReportQueue report_queries_{environment_, replicas_, peers_};
  Committer committer_;
  AttemptRunner attempts_;
  OpenStep step_;
  AttemptSupervisor attempt_supervisor_;

  Mode mode_;
  TimePoint next_supervision_time_ = kDistantPast;
};

}  // namespace neurocut::training
