#pragma once

#include <optional>
#include <set>

#include "dataflow/failure_detector.h"
#include "model/settings.h"
#include "replication/election.h"
#include "replication/history_guard.h"
#include "replication/lineage_checker.h"
#include "replication/log_repairer.h"
#include "replication/log_replica.h"
#include "replication/log_space_monitor.h"
#include "replication/peer_tracker.h"
#include "replication/retained_log_repairer.h"
#include "replication/row_reader.h"
#include "roles/origin_file.h"
#include "roles/start_record.h"
#include "runtime/consensus_register.h"
#include "runtime/directory.h"
#include "runtime/environment.h"
#include "runtime/timestamp_clock.h"
#include "training/coordinator.h"

namespace neurocut::roles {

struct ControllerOptions {
  // Replay after a power failure covers about this much training.
  Duration checkpoint_interval = 10s;
  training::SnapshotOptions snapshots;
  // A replay after a memory error may omit batches of the steps up to this one, if it cannot
  // compute them.
  Version accepted_omission_version;
  // If the fallback has this version and is unavailable, such a replay may start at the newest
  // checkpoint.
  Version lost_fallback_version;
  // The silence after which another server takes the position of a lost one. 0 means never.
  Duration repair_delay = 5min;
  // For the log's index. Near it, the cluster refuses batches as for a full disk.
  uint64_t max_log_memory_bytes = UINT64_MAX;
  // A new cluster starts at its release's highest cluster version, but not above this one.
  uint32_t max_first_cluster_version = UINT32_MAX;
  replication::HistoryOptions history;
  OriginFile* origin_file = nullptr;    // Optional. It must outlive the node.
  StartRecord* start_record = nullptr;  // Likewise.
};

// The controller role: a copy of the log, a source of version reads, and at times the coordinator.
class ControllerNode final : public runtime::Node {
 public:
  // The reference arguments must outlive this object. `initial_applied_batch_table` has the batches
  // that were applied up to settings.initial_version, if any.
  ControllerNode(
      runtime::Environment& environment, const model::ModelSettings& settings,
      runtime::Directory& log, runtime::ConsensusRegister& consensus,
      ControllerOptions options = {},
      std::optional<replication::AppliedBatchTable> initial_applied_batch_table = std::nullopt);

  void HandleMessage(NodeId sender, wire::Envelope& message) override;
  void HandleLinkFailure(NodeId peer) override;
  TimePoint Advance() override;
  void CheckInvariants() const override;

  // Empty while the log is.
  wire::RecordId GetHeadId() const;
  replication::HistoryGuard& history() { return history_; }

 private:
  bool CheckHistory(NodeId sender, const wire::Envelope& message);
  void ObserveAcceptedLoss();
  void AcceptLossIfRequested();
  void SendHistoryError(NodeId sender, const wire::Envelope& request);
  TimePoint UpdateHeadCommitTime();
  void HandleVersionRead(NodeId gateway, const wire::VersionRead& read);
  // Whether the applied batch table has reached `min_version` in the history of `seen_version`.
  bool IsTableCurrent(uint64_t min_version, const wire::VersionId& seen_version) const;
  void HandleProducerQuery(NodeId gateway, const wire::ProducerQuery& query);
  void HandleAppliedBatchTablePageRead(NodeId gateway, const wire::ExportRequest& request);
  void HandleExportStart(NodeId gateway, const wire::ExportRequest& request);
  // Returns false if the read is in progress, or too many others are.
  bool BeginRead(uint64_t request_id);
  void HandleLogRead(NodeId gateway, wire::ExportRequest& request);
  // Returns false unless `gateway` has no link to a coordinator that this controller hears.
  bool RelaySubmissions(NodeId gateway, const wire::Envelope& message);
  void RelayOutcomes(const wire::Envelope& message);
  void Redirect(NodeId sender, const wire::Envelope& message);
  void AbandonCoordinator();
  void AdoptLoggedConfiguration();
  void UpdateRole();
  TimePoint AdvanceConnectivity();
  std::vector<runtime::SegmentKey> ListOpenSegments() const;
  void SendHeartbeatIfDue(std::span<const runtime::SegmentKey> open_segments);

  dataflow::FailureDetector environment_;  // Every part must use it, and not the base environment.
  const model::ModelSettings& settings_;
  const ControllerOptions options_;
  runtime::TimestampClock clock_;
  replication::LogReplica log_;
  replication::LineageChecker lineage_;
  replication::LogSpaceMonitor log_space_;
  replication::PeerTracker peers_;
  replication::ReportTable reports_;
  replication::ConnectivityMonitor connectivity_;
  replication::LogRepairer repairer_;
  replication::RetainedLogRepairer retained_log_repairer_;
  replication::RowReader row_reader_;
  replication::Election election_;
  replication::HistoryGuard history_;
  std::optional<training::Coordinator> coordinator_;
  bool has_requested_acceptance_ = false;

  std::set<NodeId> relayed_gateways_;
  std::set<uint64_t> log_read_ids_;  // Of the reads in progress.
  wire::Envelope heartbeat_;         // The last one sent.
  TimePoint next_heartbeat_time_ = kDistantPast;
  // The log's head was committed after this time.
  TimePoint head_committed_after_ = kDistantPast;
};

}  // namespace neurocut::roles
