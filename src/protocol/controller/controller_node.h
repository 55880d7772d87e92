#pragma once

#include <optional>

#include "model/settings.h"
#include "protocol/controller/coordinator.h"
#include "protocol/controller/election.h"
#include "protocol/controller/history_guard.h"
#include "protocol/controller/log_repairer.h"
#include "protocol/controller/log_replica.h"
#include "protocol/controller/peer_tracker.h"
#include "protocol/failure_detector.h"
#include "protocol/stamp_clock.h"
#include "runtime/consensus_register.h"
#include "runtime/directory.h"
#include "runtime/environment.h"

namespace neurocut {

struct ControllerOptions {
  // Replay after a power failure covers about this much training.
  Duration checkpoint_interval = 10s;
};

// The controller role: a copy of the log, a source of version reads, and at times the coordinator.
class ControllerNode final : public Node {
 public:
  // The reference arguments must outlive this object. `initial_ledger` has the batches that were
  // applied up to settings.initial_version, if any.
  ControllerNode(Environment& environment, const ModelSettings& settings, Directory& log,
                 ConsensusRegister& consensus, ControllerOptions options = {},
                 std::optional<Ledger> initial_ledger = std::nullopt);

  void HandleMessage(NodeId sender, wire::Envelope& message) override;
  void HandleLinkFailure(NodeId peer) override;
  TimePoint Advance() override;

 private:
  bool CheckHistory(NodeId sender, const wire::Envelope& message);
  void SendHistoryError(NodeId sender, const wire::Envelope& request);
  TimePoint UpdateHeadCommitTime();
  void HandleVersionRead(NodeId gateway, const wire::VersionRead& read);
  void HandleProducerQuery(NodeId gateway, const wire::ProducerQuery& query);
  void HandleLedgerPageRead(NodeId gateway, const wire::ExportRequest& request);
  void HandleExportStart(NodeId gateway, const wire::ExportRequest& request);
  void Redirect(NodeId sender, const wire::Envelope& message);
  void UpdateRole();
  TimePoint AdvanceConnectivity();
  void SendHeartbeatIfDue();

  FailureDetector environment_;  // Every part must use it, and not the base environment.
  const ModelSettings& settings_;
  const ControllerOptions options_;
  StampClock clock_;
  LogReplica log_;
  PeerTracker peers_;
  ReportTable reports_;
  ConnectivityMonitor connectivity_;
  LogRepairer repairer_;
  Election election_;
  HistoryGuard history_;
  std::optional<Coordinator> coordinator_;

  wire::Envelope heartbeat_;  // The last one sent.
  TimePoint next_heartbeat_time_ = kDistantPast;
  // The log's head was committed after this time.
  TimePoint head_committed_after_ = kDistantPast;
};

}  // namespace neurocut
