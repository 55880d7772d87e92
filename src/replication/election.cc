#include "replication/election.h"

#include <algorithm>

#include "replication/lineage.h"

namespace neurocut::replication {
namespace {

constexpr uint32_t kDecisionFormatVersion = 2;  // Format 1 has no accepted loss.
constexpr size_t kMaxCountedEpochs = 5;
constexpr Duration kRetryDelay = 10ms;
// No log shows the epochs that were claimed after the last record, so a restored register skips
// this many.
constexpr uint64_t kSkippedEpochCount = 1000;
// An accepted loss starts at the next multiple, which no epoch of the lost commits has reached.
constexpr uint64_t kEpochsPerLoss = 1'000'000;

bool IsLaterInSameHistory(Epoch node_epoch, Epoch epoch) {
  return node_epoch > epoch &&
         node_epoch.value() / kEpochsPerLoss == epoch.value() / kEpochsPerLoss;
}

}  // namespace

Election::Election(runtime::Environment& environment, runtime::ConsensusRegister& consensus,
                   LogReplica& log, const LineageChecker& lineage, const PeerTracker& peers,
                   ConnectivityMonitor& connectivity, uint64_t incarnation)
    : environment_(environment),
      consensus_(consensus),
      log_(log),
      lineage_(lineage),
      peers_(peers),
      incarnation_(incarnation),
      locator_(environment.topology()),
      connectivity_(connectivity),
      last_coordinator_activity_time_(environment.GetTime()) {}

void Election::ObserveHeartbeat(const wire::Heartbeat& heartbeat) {
  const bool is_new_epoch =
      ObserveEpoch(Epoch(heartbeat.hint().epoch()), NodeId(heartbeat.hint().coordinator()));
  if (is_new_epoch) is_coordinator_ = false;
  if (is_new_epoch ||
      (heartbeat.is_coordinator() && Epoch(heartbeat.hint().epoch()) == locator_.epoch())) {
    last_coordinator_activity_time_ = environment_.GetTime();
  }
}

void Election::FillHeartbeat(wire::Heartbeat& heartbeat) const {
  heartbeat.set_has_lost_coordinator(!is_coordinator_ &&
                                     environment_.GetTime() - last_coordinator_activity_time_ >=
                                         environment_.tuning().GetPreVoteTimeout());
  *heartbeat.mutable_connectivity() = connectivity_.GetConnectivity();
}

bool Election::ObserveEpoch(Epoch epoch, NodeId coordinator) {
  if (!locator_.Observe(epoch, coordinator)) return false;
  epoch_start_times_.push_back(environment_.GetTime());
  if (epoch_start_times_.size() > kMaxCountedEpochs) epoch_start_times_.pop_front();
  return true;
}

Duration Election::GetCoordinatorTimeout() const {
  const auto recent_count = std::ranges::count_if(epoch_start_times_, [this](TimePoint time) {
    return environment_.GetTime() - time < environment_.tuning().stability_window;
  });
  // Frequent epochs mean that the timeout is too short for these machines.
  return environment_.tuning().GetMinCoordinatorTimeout() *
         (1 << std::max<int64_t>(0, recent_count - 2));
}

void Election::Commit(const wire::Record& record) {
  NEUROCUT_CHECK(is_coordinator_ && !operation_);
  Write(&record, locator_.epoch());
}

bool Election::IsCommitOverdue() const {
  // With slow disks, the growing coordinator timeout ends the takeovers.
  const runtime::Tuning& tuning = environment_.tuning();
  return is_committing() && environment_.GetTime() - operation_->start_time >
                                tuning.GetPropagationTimeout() *
                                    (GetCoordinatorTimeout() / tuning.GetMinCoordinatorTimeout());
}

void Election::Resign() {
  is_coordinator_ = false;
  earliest_candidacy_time_ = environment_.GetTime() + GetCoordinatorTimeout() +
                             environment_.tuning().GetPoorConnectivityTimeout();
}

void Election::ResignIfPoorlyConnected() {
  if (environment_.GetTime() < next_connectivity_check_time_) return;
  next_connectivity_check_time_ = environment_.GetTime() + environment_.tuning().GetPollInterval();
  if (!connectivity_.DecideResignation(epoch_start_times_.back())) return;
  environment_.Log(runtime::Severity::kWarning,
                   "resigning: another controller has better links or a more responsive disk");
  Resign();
}

void Election::Write(const wire::Record* record, Epoch epoch) {
  wire::Decision decision;
  decision.set_format_version(kDecisionFormatVersion);
  decision.set_epoch(epoch.value());
  decision.set_coordinator(environment_.self().value());
  decision.set_incarnation(incarnation_);
  if (record != nullptr) *decision.mutable_record() = *record;
  if (accepted_loss_.epoch() != 0) *decision.mutable_accepted_loss() = accepted_loss_;
  StartOperation(revision_, decision.SerializeAsString());
  operation_->is_claim = !is_coordinator_;
}

void Election::StartOperation(int64_t expected_revision, std::string bytes) {
  operation_ = {expected_revision, std::move(bytes)};
  operation_->start_time = environment_.GetTime();
  operation_->node_epoch = node_epoch_;
  if (log_.head() != nullptr) operation_->known_version = Version(log_.head()->version());
}

TimePoint Election::GetCandidacyTime() const {
  const runtime::Topology& topology = environment_.topology();
  const uint32_t rank =
      (topology.GetControllerIndex(environment_.self()) + topology.controller_count - 1 -
       topology.GetControllerIndex(locator_.coordinator())) %
      topology.controller_count;
  const bool is_lagging = log_.head() != nullptr && log_.applied_batch_table().version().GetNext() <
                                                        Version(log_.head()->version());
  const bool is_fallback =
      is_lagging || connectivity_.HasBetterConnectedPeer(locator_.coordinator());
  // A fallback that has long been cut off from the coordinator must still let the others go first.
  const TimePoint start_time =
      is_fallback
          ? std::max(last_coordinator_activity_time_,
                     last_failed_pre_vote_time_ - environment_.tuning().GetPreVoteTimeout()) +
                environment_.tuning().GetFallbackCandidateDelay()
          : last_coordinator_activity_time_;
  return std::max(earliest_candidacy_time_, start_time + GetCoordinatorTimeout() +
                                                rank * environment_.tuning().GetCandidacyStagger());
}

bool Election::HasPreVoteMajority() const {
  const runtime::Topology& topology = environment_.topology();
  return std::ranges::count_if(topology.ListControllers(), [this](NodeId controller) {
           const wire::Heartbeat& heartbeat = peers_.GetHeartbeat(controller);
           return peers_.IsAlive(controller) && heartbeat.has_lost_coordinator() &&
                  Epoch(heartbeat.hint().epoch()) == locator_.epoch();
         }) >= topology.majority();
}

TimePoint Election::Advance() {
  const TimePoint now = environment_.GetTime();
  // A coordinator that the servers ignore commits nothing, so only an election raises the epoch.
  if (!operation_ && IsLaterInSameHistory(node_epoch_, locator_.epoch())) is_coordinator_ = false;
  if (is_coordinator_) ResignIfPoorlyConnected();
  if (!is_coordinator_ && !HasPreVoteMajority()) last_failed_pre_vote_time_ = now;
  // Waiting for a majority's heartbeats makes known_version cover every published record.
  if (!operation_ && !is_coordinator_ && peers_.IsMajorityAlive()) {
    if (is_caught_up_ && !acceptance_request_) {
      if (now < GetCandidacyTime()) return GetCandidacyTime();
      if (!HasPreVoteMajority()) return kDistantFuture;
    }
    StartOperation(runtime::ConsensusRegister::kImpossibleRevision, "");
  }
  if (!operation_ || is_call_outstanding_) return kDistantFuture;
  if (now < next_call_time_) return next_call_time_;
  is_call_outstanding_ = true;
  consensus_.CompareAndSwap(operation_->expected_revision, operation_->bytes,
                            [this](StatusOr<runtime::RegisterValue> value) {
                              is_call_outstanding_ = false;
                              if (value.ok()) return FinishOperation(*value);
                              HandleCallError(value.status());
                            });
  return kDistantFuture;
}

void Election::HandleCallError(const Status& error) {
  const TimePoint now = environment_.GetTime();
  next_call_time_ = now + kRetryDelay;
  if (absl::IsOutOfRange(error)) {
    environment_.Log(runtime::Severity::kWarning,
                     fmt::format("resigning: cannot commit a record: {}", GetMessage(error)));
    operation_.reset();
    Resign();
  } else if (now - operation_->start_time >= environment_.tuning().stability_window &&
             !std::exchange(operation_->has_warned, true)) {
    environment_.Log(runtime::Severity::kWarning,
                     fmt::format("still repeating a call of the register: {}", GetMessage(error)));
  }
}

// Every record in the log was committed, so the head is a value that the register has had.
void Election::RestoreRegister(const wire::Decision& decision) {
  const wire::Record& head = *log_.head();
  environment_.Log(runtime::Severity::kWarning,
                   fmt::format("etcd has lost data and is at version {}; restoring version {} from "
                               "the training log",
                               decision.record().version(), head.version()));
  if (head.accepted_loss().epoch() > accepted_loss_.epoch()) accepted_loss_ = head.accepted_loss();
  WriteWithoutClaim(&head,
                    Epoch(std::max({locator_.epoch().value(), decision.epoch(), head.epoch()}) +
                          kSkippedEpochCount));
}

bool Election::HasMajorityWithRelation(const wire::Decision& decision,
                                       HistoryRelation relation) const {
  const runtime::Topology& topology = environment_.topology();
  const auto has_own_history = [&](NodeId controller) {
    const wire::Record& head = peers_.GetHeartbeat(controller).head();
    return peers_.IsAlive(controller) && lineage_.CompareDecision(head, decision) == relation &&
           !HaveDiverged(head, *log_.head());
  };
  return std::ranges::count_if(topology.ListControllers(), has_own_history) >= topology.majority();
}

// A controller with the register's history settles the comparison with its first heartbeats. After
// the stability window none is running, and the operator decides.
void Election::HandleIncomparableRegister(const wire::Decision& decision,
                                          TimePoint first_read_time) {
  if (!is_caught_up_ && HasMajorityWithRelation(decision, HistoryRelation::kUnknown)) {
    const TimePoint now = environment_.GetTime();
    first_incomparable_read_time_ = std::min(first_read_time, now);
    if (now - first_incomparable_read_time_ >= environment_.tuning().stability_window) {
      incomparable_decision_ = decision;
    }
  }
  if (incomparable_decision_ && acceptance_request_) {
    accepted_loss_ = log_.head()->accepted_loss();
    acceptance_request_->used_epoch = std::max(
        {acceptance_request_->used_epoch, Epoch(decision.epoch()), Epoch(log_.head()->epoch())});
    if (AcceptLossIfRequested(log_.head())) return;
  }
  RejectRegisterValue(decision,
                      "of a history that cannot be compared with this controller's log yet; "
                      "waiting for a controller with the full lineage");
}

// Disks that were put back repeat the generations of etcd, so a controller that returns from a lost
// history may have seeded the register. The history in the logs of a majority is the present one.
void Election::HandleDivergedRegister(const wire::Decision& decision) {
  if (HasMajorityWithRelation(decision, HistoryRelation::kDiverged) &&
      !DeferRestoration(decision)) {
    accepted_loss_ = log_.head()->accepted_loss();
    return RestoreRegister(decision);
  }
  RejectRegisterValue(decision, "of another history than this controller's log");
}

// The register may hold the controllers' only durable copy of an accepted loss. Within the status
// timeout, HistoryGuard halts this controller if the other nodes show that it is the present one.
bool Election::DeferRestoration(const wire::Decision& decision) {
  if (decision.accepted_loss().epoch() <= log_.head()->accepted_loss().epoch()) return false;
  const TimePoint now = environment_.GetTime();
  restoration_time_ = std::min(
      restoration_time_, now + environment_.tuning().GetStatusTimeout(environment_.topology()));
  return now < restoration_time_;
}

void Election::RejectRegisterValue(const wire::Decision& decision, std::string_view reason) {
  environment_.Log(runtime::Severity::kWarning,
                   fmt::format("etcd is at version {} {}", decision.record().version(), reason));
  is_coordinator_ = false;
  next_call_time_ = environment_.GetTime() + environment_.tuning().GetReplyTimeout();
}

void Election::WriteWithoutClaim(const wire::Record* record, Epoch epoch) {
  is_coordinator_ = false;
  Write(record, epoch);
  operation_->is_claim = false;
}

void Election::RequestLossAcceptance(const wire::AcceptedLoss& last_loss, Epoch used_epoch,
                                     wire::AcceptedLoss next_loss) {
  acceptance_request_ = {Epoch(last_loss.epoch()), used_epoch, std::move(next_loss)};
}

bool Election::AcceptLossIfRequested(const wire::Record* record) {
  if (acceptance_request_ && acceptance_request_->last_loss_epoch < Epoch(accepted_loss_.epoch())) {
    acceptance_request_.reset();
  }
  if (!acceptance_request_) return false;
  const Epoch used_epoch = std::max(locator_.epoch(), acceptance_request_->used_epoch);
  const wire::AcceptedLoss present_loss = accepted_loss_;
  accepted_loss_ = acceptance_request_->next_loss;
  accepted_loss_.set_epoch((used_epoch.value() / kEpochsPerLoss + 1) * kEpochsPerLoss);
  accepted_loss_.set_cluster_id(fmt::format("{:016x}", environment_.DrawRandomBits()));
  accepted_loss_.set_first_version(record == nullptr ? 0 : record->version() + 1);
  WriteWithoutClaim(record, Epoch(accepted_loss_.epoch()));
  accepted_loss_ = present_loss;  // The new one counts only once it is in the register.
  return true;
}

void Election::FinishOperation(const runtime::RegisterValue& value) {
  const Operation operation = *std::exchange(operation_, std::nullopt);
  wire::Decision decision;
  if (!decision.ParseFromString(value.bytes) ||
      (value.revision != 0 &&
       (decision.format_version() == 0 || decision.format_version() > kDecisionFormatVersion))) {
    return environment_.Halt(
        MakeError(StatusCode::kUnimplemented,
                  "etcd holds a decision of format {}; this build reads format {}",
                  decision.format_version(), kDecisionFormatVersion));
  }
  revision_ = value.revision;
  incomparable_decision_.reset();
  const TimePoint first_read_time = std::exchange(first_incomparable_read_time_, kDistantFuture);
  if (const wire::Record* head = log_.head()) {
    const HistoryRelation relation = lineage_.CompareDecision(*head, decision);
    if (relation == HistoryRelation::kDiverged) return HandleDivergedRegister(decision);
    if (relation == HistoryRelation::kUnknown) {
      return HandleIncomparableRegister(decision, first_read_time);
    }
  }
  accepted_loss_ = decision.accepted_loss();
  if (operation.known_version &&
      (!decision.has_record() || Version(decision.record().version()) < *operation.known_version)) {
    return RestoreRegister(decision);
  }
  const wire::Record* record = decision.has_record() ? &decision.record() : nullptr;
  if (record != nullptr) log_.AddRecord(*record);
  const Epoch epoch(decision.epoch());
  const bool is_new_epoch = ObserveEpoch(epoch, NodeId(decision.coordinator()));
  if (AcceptLossIfRequested(record)) return;
  // Only controllers on other data directories can have announced an epoch that the register lacks.
  if (IsLaterInSameHistory(operation.node_epoch, epoch)) {
    return WriteWithoutClaim(record, operation.node_epoch);
  }

  const TimePoint now = environment_.GetTime();
  const bool is_read = operation.bytes.empty();
  if (is_read && is_caught_up_ && !is_new_epoch && epoch == locator_.epoch() &&
      now >= GetCandidacyTime() && HasPreVoteMajority()) {
    return Write(record, epoch.GetNext());
  }
  is_caught_up_ = true;
  const bool has_written = !is_read && value.bytes == operation.bytes && epoch == locator_.epoch();
  // A commit that lands after Resign must not bring the role back.
  is_coordinator_ = has_written && (operation.is_claim || is_coordinator_);
  last_coordinator_activity_time_ = now;
}

void Election::CheckInvariants() const {
  NEUROCUT_CHECK(epoch_start_times_.size() <= kMaxCountedEpochs);
  NEUROCUT_CHECK(operation_ || !is_call_outstanding_);
  if (is_coordinator_) {
    // Only a write of this process that has landed gives the role.
    NEUROCUT_CHECK(is_caught_up_ && revision_ > 0 && !epoch_start_times_.empty());
    NEUROCUT_CHECK(!operation_ || (!operation_->bytes.empty() && !operation_->is_claim));
  }
  if (!operation_) return;
  // A read must never change the register, and a write must follow the last value that was seen.
  NEUROCUT_CHECK(
      operation_->expected_revision ==
      (operation_->bytes.empty() ? runtime::ConsensusRegister::kImpossibleRevision : revision_));
  NEUROCUT_CHECK(!operation_->is_claim || (is_caught_up_ && !operation_->bytes.empty()));
  NEUROCUT_CHECK(!operation_->known_version ||
                 *operation_->known_version <= Version(log_.head()->version()));
}

}  // namespace neurocut::replication
