#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "replication/lineage_checker.h"
#include "replication/log_replica.h"
#include "replication/reported_acceptances.h"
#include "runtime/consensus_register.h"
#include "runtime/directory.h"
#include "runtime/environment.h"
#include "runtime/node_table.h"

namespace neurocut::replication {

inline constexpr std::string_view kWrongAcceptedIdPrefix = "--accept-lost-commits names";
inline constexpr std::string_view kWrongKeptIdPrefix = "--keep-history names";
std::string DescribeWrongAcceptedId(std::string_view accepted_id, std::string_view present_id);

struct HistoryOptions {
  std::string cluster_id;  // That of the cluster file.
  // Unless it is empty, lost commits are given up once, if this is the public cluster id.
  std::string accepted_cluster_id;
  // The public id of the history which that acceptance keeps. It may be empty unless another node
  // reports an acceptance that the log lacks.
  std::string kept_cluster_id;
  wire::DirectoryOrigin directory_origin = wire::UNKNOWN_ORIGIN;
  // Unless it is empty, it is the reason why an empty log is not that of a new cluster.
  std::string first_start_error;
  // The latest acceptance that is recorded outside the data directory. It counts only if no
  // controller has a commit, because a restored backup may precede it.
  wire::AcceptedLoss recorded_loss;
};

// Compares one controller's log with the commits that other nodes have seen, to detect commits that
// the controllers have lost with their disks.
//
// A failure rests on proof, never on a timeout: a node has seen another record than the log's at
// some version, or a version that a later read of the register does not reach. That proof is stored
// in the log's directory. It stands until the log has the commit, or an operator accepts the loss.
//
// Putting back every disk leaves no proof. So a controller that cannot join a confirmed one also
// stops if most controllers' directories are copies, or if a requested acceptance has no effect, or
// if nothing shows that its head and a peer's, which both predate lineages, are of one history, or
// if the cluster has no commit although some controller forbids a first start.
class HistoryGuard {
 public:
  // The reference arguments must outlive this object. Blocks while it reads a stored failure.
  HistoryGuard(runtime::Environment& environment, runtime::ConsensusRegister& consensus,
               const LogReplica& log, LineageChecker& lineage, runtime::Directory& directory,
               HistoryOptions options);

  // Present while commits are known to be lost.
  const std::optional<wire::LostCommit>& lost_commit() const { return lost_commit_; }
  // Whether commits are lost, or this start needs a decision of the operator.
  bool is_stopped() const { return lost_commit_ || is_start_refused_ || FindRefusedPeer(); }
  // The cause and the remedies. Requires is_stopped().
  std::string DescribeStop() const;
  // The id that an acceptance must name. It is that of the latest accepted loss that any node
  // knows, so that an old option has no effect when the controllers lose that acceptance too.
  std::string GetPresentClusterId() const;
  // Whether the options have asked to keep this log under the present id. The other nodes' reports
  // come first, because they may show that the options are out of date.
  bool is_acceptance_requested() const { return replaced_loss_epoch_.has_value(); }
  // The latest that this controller knows. Its epoch is 0 if there is none.
  const wire::AcceptedLoss& accepted_loss() const { return accepted_loss_; }
  // See ReportedAcceptances::MakeSuccessor.
  wire::AcceptedLoss MakeNextLoss() const { return acceptances_.MakeSuccessor(accepted_loss_); }
  // The highest epoch in any node's report. Lost commits may have used it.
  Epoch reported_epoch() const { return reported_epoch_; }
  // Whether this controller may answer version reads and count towards a majority: no commit is
  // lost, and the reachable servers and gateways have been checked since this process started.
  bool is_confirmed() const { return is_confirmed_ && !lost_commit_; }
  // Whether some node has seen a later version than the log's head. The log may only be lagging.
  bool has_pending_claims() const { return !pending_claims_.empty(); }
  // Whether `node` has been checked within the status timeout.
  bool IsReporting(NodeId node) const;

  // These return whether the log's history includes everything that the node has seen. A server or
  // gateway gets a LossNotice if it has yet to give up an accepted loss, or if its record is too
  // old to compare. Only the coordinator's log is sure to be of the history that was kept, so only
  // it tells a server which states are lost.
  bool CheckServer(NodeId server, const wire::ServerStatus& status, bool is_coordinator = false);
  // `seen_record` is empty if the gateway has seen none.
  bool CheckGateway(NodeId gateway, const wire::RecordId& seen_record);
  // For a peer that gets no link, because its configuration is of another history. Its node id may
  // be that of another node here.
  void CheckConflictingPeer(const std::string& name, const wire::RecordId& seen_record);
  // Adopts the sender's failure and accepted loss. Returns whether its head may enter the log.
  bool CheckController(NodeId controller, const wire::Heartbeat& heartbeat);
  // Halts the node if its own log has commits whose loss was accepted.
  void ObserveAcceptedLoss(const wire::AcceptedLoss& loss);

  // Takes Election::incomparable_decision(), which stops this controller while it is not null.
  void ObserveIncomparableRegister(const wire::Decision* decision);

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
  // A controller whose last heartbeats gave HistoryRelation::kUnknown.
  struct IncomparablePeer {
    TimePoint start_time;
    uint64_t head_version = 0;
    bool is_upgrading = false;  // Its head predates lineages, and it is unconfirmed.
    bool has_warned = false;
  };

  static bool IsSenderConfirmed(const wire::Heartbeat& heartbeat);
  static uint64_t GetVersion(const Claim& claim);
  static Claim GetClaim(const wire::LostCommit& lost_commit);
  bool PrecedesAcceptedLoss(const Claim& claim) const;
  // Whether the log's history has the epoch of `id`, and that epoch follows its acceptance.
  bool HasAcceptanceInHistory(const wire::RecordId& id) const;
  bool IsAheadOfLog(const Claim& claim) const;
  bool ContradictsLog(const Claim& claim) const;
  bool ContradictsLog(const wire::RecordId& id) const;
  bool ContradictsLog(const wire::StateId& state) const;
  // Whether the log has the claimed commit, or its loss was accepted.
  bool IsResolved(const Claim& claim) const;
  void ObserveClaim(std::optional<NodeId> node, const Claim& claim);
  bool HaveAllNodesReported() const;
  // Whether the log has records, and another node reports an acceptance that they do not follow.
  bool HasConflictingHistory() const;
  // Halts the node if the options keep another history than the log's.
  void RequestAcceptanceIfValid();
  // Whether the options or the directories' origins forbid the first confirmation among the
  // controllers.
  bool NeedsOperator() const;
  // Whether the register and the log have neither a commit nor an acceptance.
  bool IsHistoryEmpty() const { return log_.head() == nullptr && accepted_loss_.epoch() == 0; }
  // A controller that forbids a first start, if this start would be one.
  std::optional<NodeId> FindFirstStartVeto() const;
  void SetStartRefused(bool is_refused);
  bool CheckRecord(NodeId node, const wire::RecordId& id);
  bool CheckClaim(NodeId node, const Claim& claim);
  void SendLossNotice(NodeId node, wire::LossNotice notice);
  // Returns false if the sender's accepted loss may exclude the log. If it does, this halts the
  // node when a majority of the controllers or of the other nodes agree, and else stops the
  // cluster.
  bool CheckAcceptedLoss(NodeId controller, const wire::Heartbeat& heartbeat,
                         HistoryRelation relation);
  // `relation` is that of the history which has accepted `loss`.
  bool IsLogExcluded(const wire::AcceptedLoss& loss, HistoryRelation relation) const;
  // Whether more than half of all servers and gateways report `loss` at present.
  bool HaveMostNodesAccepted(const wire::AcceptedLoss& loss) const;
  void ObserveRelation(NodeId controller, const wire::Heartbeat& heartbeat,
                       HistoryRelation relation);
  // A controller that prevents the first confirmation after an upgrade, and has been incomparable
  // for at least `min_duration`.
  std::optional<NodeId> FindBlockingPeer(Duration min_duration) const;
  // One that has had the time to answer with its ancestors' hashes.
  std::optional<NodeId> FindRefusedPeer() const;
  std::string DescribeIncomparablePeer(NodeId controller) const;
  void ReadRegisterIfDue();
  void Fail(NodeId witness, const Claim& claim, std::string_view difference);
  void SetLostCommit(std::optional<wire::LostCommit> lost_commit);

  runtime::Environment& environment_;
  runtime::ConsensusRegister& consensus_;
  const LogReplica& log_;
  LineageChecker& lineage_;
  runtime::Directory& directory_;
  const HistoryOptions options_;
  std::optional<wire::LostCommit> lost_commit_;
  wire::AcceptedLoss accepted_loss_;
  ReportedAcceptances acceptances_;
  Epoch reported_epoch_;
  std::optional<uint64_t> replaced_loss_epoch_;  // Of accepted_loss_ at the request.
  // Every server and gateway has reported since this process started, or counts as down.
  bool has_checked_nodes_ = false;
  bool has_read_register_ = false;
  bool is_confirmed_ = false;
  bool has_confirmed_peer_ = false;
  bool is_start_refused_ = false;
  std::optional<uint64_t> incomparable_version_;  // Of the register.
  std::optional<TimePoint> confirmation_deadline_;
  runtime::NodeTable<TimePoint> check_times_{kDistantPast};
  // The earliest of each node. This controller's id stands for conflicting_peer_name_.
  std::map<NodeId, PendingClaim> pending_claims_;
  std::string conflicting_peer_name_;
  std::map<NodeId, IncomparablePeer> incomparable_peers_;
  std::map<NodeId, bool> is_excluded_by_peer_;  // IsLogExcluded, for its last heartbeat.
  // Of each server's and gateway's accepted loss.
  runtime::NodeTable<std::string> reported_cluster_ids_;
  std::vector<wire::DirectoryOrigin> origins_;        // By controller index.
  std::map<NodeId, std::string> first_start_errors_;  // Of the controllers, with this one.
  wire::AcceptedLoss recorded_loss_;                  // The latest of any controller.
  bool is_reading_ = false;
  TimePoint last_read_time_ = kDistantPast;
};

}  // namespace neurocut::replication
