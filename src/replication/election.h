#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "replication/connectivity_monitor.h"
#include "replication/coordinator_locator.h"
#include "replication/lineage_checker.h"
#include "replication/log_replica.h"
#include "replication/peer_tracker.h"
#include "runtime/consensus_register.h"

namespace neurocut::replication {

// All use of the consensus register: reading it at the start, claiming an epoch, and committing.
//
// Safety rests on compare-and-swap alone. A claim changes the register's revision, so every write
// of an earlier coordinator that has not landed by then never will. Timeouts, pre-votes and
// connectivity only decide who tries.
class Election {
 public:
  // The reference arguments must outlive this object.
  Election(runtime::Environment& environment, runtime::ConsensusRegister& consensus,
           LogReplica& log, const LineageChecker& lineage, const PeerTracker& peers,
           ConnectivityMonitor& connectivity, uint64_t incarnation);

  // True once the log's head is at least every record that was committed before this process began.
  bool is_caught_up() const { return is_caught_up_; }
  bool IsMemberVoting() const { return consensus_.IsMemberVoting(); }
  bool is_coordinator() const { return is_coordinator_; }
  const CoordinatorLocator& locator() const { return locator_; }
  // Whether the outcome of the last Commit is still unknown.
  bool is_committing() const { return is_coordinator_ && operation_.has_value(); }

  // Whether that has lasted so long that another controller may reach the register better.
  bool IsCommitOverdue() const;
  // The one in the register, as last read. Its epoch is 0 if there is none.
  const wire::AcceptedLoss& accepted_loss() const { return accepted_loss_; }

  // The register's value, if this process has long been unable to catch up, because no majority's
  // logs can be compared with it. Otherwise nullptr.
  const wire::Decision* incomparable_decision() const {
    return incomparable_decision_ ? &*incomparable_decision_ : nullptr;
  }

  // Gives up the commits that the register lacks, unless it has another accepted loss than
  // `last_loss` by then, or else those of incomparable_decision(). The lost commits may have used
  // the epochs up to `used_epoch`. `next_loss` lists the acceptances that the new one replaces.
  void RequestLossAcceptance(const wire::AcceptedLoss& last_loss, Epoch used_epoch,
                             wire::AcceptedLoss next_loss);

  // A server or a gateway knows `epoch`, and ignores the coordinators of lower ones.
  void ObserveNodeEpoch(Epoch epoch) { node_epoch_ = std::max(node_epoch_, epoch); }
  void ObserveHeartbeat(const wire::Heartbeat& heartbeat);
  // Sets the pre-vote and the connectivity fields.
  void FillHeartbeat(wire::Heartbeat& heartbeat) const;
  // Requires is_coordinator() and not is_committing(). The write is repeated until its outcome is
  // known. Then either the record is in the log, or this controller is no longer the coordinator.
  void Commit(const wire::Record& record);
  // Leaves the next epoch to another controller.
  void Resign();

  TimePoint Advance();
  void CheckInvariants() const;

 private:
  struct Operation {
    int64_t expected_revision = runtime::ConsensusRegister::kImpossibleRevision;
    std::string bytes;  // Empty for a read.
    // The register must not be behind this, the log's head when the operation began.
    std::optional<Version> known_version;
    Epoch node_epoch;  // When the operation began.
    bool is_claim = false;
    TimePoint start_time;
    bool has_warned = false;
  };

  struct AcceptanceRequest {
    Epoch last_loss_epoch;
    Epoch used_epoch;
    wire::AcceptedLoss next_loss;
  };

  void Write(const wire::Record* record, Epoch epoch);
  // Starts `epoch` without coordinating it. An election follows the history check.
  void WriteWithoutClaim(const wire::Record* record, Epoch epoch);
  void RestoreRegister(const wire::Decision& decision);
  // Whether a majority of controllers has this log's history, and `relation` to `decision`.
  bool HasMajorityWithRelation(const wire::Decision& decision, HistoryRelation relation) const;
  void HandleDivergedRegister(const wire::Decision& decision);
  // `first_read_time` is that of the first such read in a row.
  void HandleIncomparableRegister(const wire::Decision& decision, TimePoint first_read_time);
  // Returns whether the diverged `decision` must stay in the register for now.
  bool DeferRestoration(const wire::Decision& decision);
  // Logs `reason`, and delays the next call of the register.
  void RejectRegisterValue(const wire::Decision& decision, std::string_view reason);
  // Returns whether it has started a write.
  bool AcceptLossIfRequested(const wire::Record* record);
  void HandleCallError(const Status& error);
  void StartOperation(int64_t expected_revision, std::string bytes);
  void FinishOperation(const runtime::RegisterValue& value);
  bool ObserveEpoch(Epoch epoch, NodeId coordinator);
  Duration GetCoordinatorTimeout() const;
  TimePoint GetCandidacyTime() const;
  bool HasPreVoteMajority() const;
  void ResignIfPoorlyConnected();

  runtime::Environment& environment_;
  runtime::ConsensusRegister& consensus_;
  LogReplica& log_;
  const LineageChecker& lineage_;
  const PeerTracker& peers_;
  const uint64_t incarnation_;
  CoordinatorLocator locator_;
  ConnectivityMonitor& connectivity_;
  bool is_caught_up_ = false;
  bool is_coordinator_ = false;
  int64_t revision_ = 0;
  Epoch node_epoch_;
  wire::AcceptedLoss accepted_loss_;
  std::optional<AcceptanceRequest> acceptance_request_;
  TimePoint last_coordinator_activity_time_;
  TimePoint last_failed_pre_vote_time_ = kDistantPast;
  TimePoint earliest_candidacy_time_ = kDistantPast;
  TimePoint next_connectivity_check_time_ = kDistantPast;
  std::deque<TimePoint> epoch_start_times_;

  std::optional<Operation> operation_;
  bool is_call_outstanding_ = false;
  TimePoint restoration_time_ = kDistantFuture;
  TimePoint first_incomparable_read_time_ = kDistantFuture;
  std::optional<wire::Decision> incomparable_decision_;
  TimePoint next_call_time_ = kDistantPast;
};

}  // namespace neurocut::replication
