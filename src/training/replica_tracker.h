#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "dataflow/failure_detector.h"
#include "replication/connectivity_monitor.h"
#include "runtime/identifiers.h"
#include "runtime/server_set.h"

namespace neurocut::training {

// The coordinator's knowledge of the servers: their last reports, and the view.
//
// The view only steers work. Safety never depends on it, because a server declines whatever names a
// state that it does not hold. A member that a step has committed without is lagging: it stays in
// the view for as long as it keeps catching up.
class ReplicaTracker {
 public:
  // Each corruption may cost a recovery, so after the second one a process is in the view only
  // while its group has no other server.
  static bool HasFaultyMemory(const wire::ServerStatus& status);

  // The arguments must outlive this object.
  ReplicaTracker(dataflow::FailureDetector& environment,
                 const replication::ConnectivityMonitor& connectivity);

  // The state that the servers in the view hold, have prepared or are catching up to.
  const wire::StateId& state() const { return state_; }
  const runtime::ServerSet& view() const { return view_; }
  const replication::LinkGraph& links() const { return connectivity_.reports().links(); }
  uint64_t view_change_count() const { return view_change_count_; }
  // kDistantPast if the server was never excluded.
  TimePoint GetExclusionTime(NodeId server) const { return servers_[server].exclusion_time; }
  // The partitions that have no server in the view.
  std::vector<PartitionId> ListUncoveredPartitions() const;
  bool is_every_partition_covered() const { return uncovered_partition_count_ == 0; }
  // Whether this coordinator is about to resign, and its view lacks a majority of some group. The
  // successor may use only the other members, and must then replay each step that they have missed.
  bool IsViewAboutToBeReplaced() const;

  // The server's last report, or nullptr if it is not recent.
  const wire::ServerStatus* FindStatus(NodeId server) const;
  bool AreAllReporting() const;
  // The servers of the view that are the only one of their group that some gateway reaches.
  runtime::ServerSet ListSoleServers() const;
  // That of state() when the server's present process first reported to this coordinator.
  Version GetFirstReportVersion(NodeId server) const {
    return servers_[server].first_report_version;
  }
  // Whether the server reports, and the view policy has chosen it. All such servers reach each
  // other.
  bool IsConnected(NodeId server) const;
  // Whether it is connected, and has left no ping unanswered since its last report.
  bool IsResponsive(NodeId server) const {
    return IsConnected(server) && !environment_.IsUnresponsive(server);
  }
  // Whether the server is in the view, and its present process has reported a state of the view.
  // The view itself learns of a restart only from the new process's later reports.
  bool IsInSync(NodeId server) const;
  // Whether the server is in the view, and has not confirmed state().
  bool IsLagging(NodeId server) const { return servers_[server].lag.has_value(); }
  // The lags that have ended since the last call: how long after a commit a server confirmed it.
  std::vector<std::pair<NodeId, Duration>> TakeLagSamples() {
    return std::exchange(lag_samples_, {});
  }
  // The members of its group that `server` is connected to and can copy the state from: those in
  // the view, or else those outside it.
  std::vector<NodeId> ListSources(NodeId server) const;

  // Call it when the topology has changed. No attempt may be in progress.
  void DropRemovedServers();
  void HandleStatus(NodeId server, wire::ServerStatus status);
  void HandlePrepared(const wire::Prepared& report);
  // Replaces the state, and the view with `view`.
  void Reset(const wire::StateId& state, const runtime::ServerSet& view);
  // While this is false, the view only shrinks. Reset sets it.
  void set_admits_servers(bool admits_servers) { admits_servers_ = admits_servers; }
  // Removes `servers` from the view and from the present attempt, and delays their return.
  void Exclude(const std::vector<NodeId>& servers, std::string_view reason);
  // Excludes the servers that have stopped reporting or catching up, and those that the view policy
  // omits.
  void ExcludeUnreachableServers();
  // Adds the servers that hold the state to the view. No attempt may be in progress.
  void AdmitServers();
  // Called after each replayed step and each commit, except of an empty step during an attempt. If
  // excluded servers returned sooner, those of a lossy zone could fail one attempt after another.
  void StartAdmissionDelays();

  // Called before each empty step during an attempt. Chooses the servers that hold the state, and
  // that only the step keeps out of the view. They score, and no pass of the attempt uses them.
  void ChooseReturnedServers();
  bool HasReturnedServers() const { return !returned_servers_.ListServers().empty(); }
  // The view and the returned servers.
  runtime::ServerSet GetScoringView() const;

  // Chooses the joiners of the present attempt: servers that are about to hold its base state, and
  // enter the view with its result.
  void ChooseJoiners();
  // The attempt whose result the next FinishAttempt gets.
  void set_preparing_attempt(const wire::AttemptId& attempt) { preparing_attempt_ = attempt; }
  // The view after the present attempt has committed.
  runtime::ServerSet GetNextView() const;
  void FinishAttempt(const wire::StateId& result);

  void CheckInvariants() const;

 private:
  struct Lag {
    Version version;  // The server has not confirmed this one.
    TimePoint start_time;
  };
  struct Server {
    wire::AttemptId prepared_attempt;  // The newest that it has reported.
    std::optional<Lag> lag;            // Only in the view.
    wire::ServerStatus status;
    TimePoint status_time = kDistantPast;
    TimePoint pause_end_time = kDistantPast;  // Of the last status that ended a silence.
    Version first_report_version;             // Of state() when the present process first reported.
    Version join_version;                     // It has held every state since this one.
    bool is_excluded_since_commit = false;
    TimePoint exclusion_time = kDistantPast;
    Duration admission_delay{};
  };

  void StartLag(NodeId server);
  void ConfirmVersion(NodeId server, Version version);
  // Whether another member of its group is in the view, and is not lagging.
  bool HasCurrentPeer(NodeId server) const;
  bool HasFault(NodeId server) const;
  // Whether its group has servers without a fault, and a gateway reaches it but none of those.
  bool IsNeededByGateway(NodeId server) const;
  // Such a server is in the view only while its group has no other.
  bool IsFaulty(NodeId server) const;
  bool HoldsState(NodeId server) const;
  // Whether the attempt waits for this silent server, because its group has no other in the view,
  // and a returned server scores meanwhile.
  bool IsPauseAwaited(NodeId server) const;
  // Whether its next status is overdue by more than a link may stall.
  bool IsSilent(NodeId server) const;
  bool IsAdmissible(NodeId server) const;
  bool IsDueToReturn(NodeId server) const;
  void Insert(NodeId server);
  // Excludes each faulty server whose group has a replacement.
  void ExcludeFaultyServers();

  dataflow::FailureDetector& environment_;
  const replication::ConnectivityMonitor& connectivity_;
  runtime::NodeTable<Server> servers_;
  wire::StateId state_;
  wire::AttemptId preparing_attempt_;  // Its base is state_, unless it equals finished_attempt_.
  wire::AttemptId finished_attempt_;   // Its result is state_.
  std::vector<std::pair<NodeId, Duration>> lag_samples_;
  runtime::ServerSet view_;
  std::vector<uint32_t> member_counts_;  // In the view, for each partition.
  uint32_t uncovered_partition_count_;
  runtime::ServerSet joiners_;           // Disjoint from view_.
  runtime::ServerSet returned_servers_;  // Disjoint from view_.
  runtime::ServerSet lossy_servers_;
  uint64_t view_change_count_ = 0;
  bool admits_servers_ = true;
};

}  // namespace neurocut::training
