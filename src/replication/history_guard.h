#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "replication/log_replica.h"
#include "runtime/consensus_register.h"
#include "runtime/environment.h"

namespace neurocut::replication {

// Compares one controller's log with the commits that other nodes have seen, to detect commits that
// the controllers have lost with their disks.
//
// A failure rests on proof, never on a timeout: a node has seen another record than the log's at
// some version, or a version that a later read of the register does not reach.
class HistoryGuard {
 public:
  // The arguments must outlive this object.
  HistoryGuard(runtime::Environment& environment, runtime::ConsensusRegister& consensus,
               const LogReplica& log);

  // An error once commits are known to be lost. It is final for this process, so that the cluster
  // does not resume when the node that saw them exits.
  const Status& status() const { return status_; }
  // Whether this controller may answer version reads and count towards a majority: status() is OK,
  // and the reachable servers and gateways have been checked since this process started.
  bool is_confirmed() const { return is_confirmed_ && status_.ok(); }
  // Whether some node has seen a later version than the log's head. The log may only be lagging.
  bool has_pending_claims() const { return !pending_claims_.empty(); }
  // Whether `node` has been checked within the status timeout.
  bool IsReporting(NodeId node) const;

  // These return whether the log's history includes everything that the node has seen.
  bool CheckServer(NodeId server, const wire::ServerStatus& status);
  // `seen_record` is empty if the gateway has seen none.
  bool CheckGateway(NodeId gateway, const wire::RecordId& seen_record);
  // Adopts the sender's failure, or fails if its head belongs to another history.
  void CheckController(NodeId controller, const wire::Heartbeat& heartbeat);

  // Requires that this process has read the register. `has_recent_commit` says that the log's head
  // was committed after this process started, and so by a confirmed majority. The heartbeat
  // interval is frequent enough for the calls.
  void Advance(bool has_recent_commit);

 private:
  using Claim = std::variant<wire::RecordId, wire::StateId>;
  struct PendingClaim {
    Claim claim;
    TimePoint arrival_time;
  };

  static uint64_t GetVersion(const Claim& claim);
  bool IsAheadOfLog(const Claim& claim) const;
  bool ContradictsLog(const wire::RecordId& id) const;
  bool ContradictsLog(const wire::StateId& state) const;
  bool CheckRecord(NodeId node, const wire::RecordId& id);
  bool CheckClaim(NodeId node, const Claim& claim);
  void ReadRegisterIfDue();
  void Fail(Status error);

  runtime::Environment& environment_;
  runtime::ConsensusRegister& consensus_;
  const LogReplica& log_;
  Status status_;
  bool is_confirmed_ = false;
  std::optional<TimePoint> confirmation_deadline_;
  std::vector<TimePoint> check_times_;             // For each node.
  std::map<NodeId, PendingClaim> pending_claims_;  // The earliest of each node.
  bool is_reading_ = false;
  TimePoint last_read_time_ = kDistantPast;
};

}  // namespace neurocut::replication
