#include "replication/history_guard.h"

#include <algorithm>
#include <utility>

#include "replication/lineage.h"
#include "replication/lost_commit_file.h"

namespace neurocut::replication {
namespace {

std::string DescribeMissingAcceptance(const wire::AcceptedLoss& loss) {
  return fmt::format("it follows the acceptance of cluster id {}, which they lack",
                     loss.cluster_id());
}

}  // namespace

HistoryGuard::HistoryGuard(runtime::Environment& environment, runtime::ConsensusRegister& consensus,
                           const LogReplica& log, LineageChecker& lineage,
                           runtime::Directory& directory, HistoryOptions options)
    : environment_(environment),
      consensus_(consensus),
      log_(log),
      lineage_(lineage),
      directory_(directory),
      options_(std::move(options)),
      acceptances_(environment.topology()),
      origins_(environment.topology().controller_count, wire::UNKNOWN_ORIGIN),
      recorded_loss_(options_.recorded_loss) {
  origins_[environment.topology().GetControllerIndex(environment.self())] =
      options_.directory_origin;
  first_start_errors_[environment.self()] = options_.first_start_error;
  const auto lost_commit = ReadLostCommit(directory);
  if (!lost_commit.ok()) environment_.Halt(lost_commit.status());
  lost_commit_ = lost_commit.value_or(std::nullopt);
  if (!lost_commit_) return;
  ObserveClaim(std::nullopt, GetClaim(*lost_commit_));
  environment_.Log(runtime::Severity::kWarning, DescribeStop());
}

void HistoryGuard::ObserveClaim(std::optional<NodeId> node, const Claim& claim) {
  const auto* id = std::get_if<wire::RecordId>(&claim);
  if (id != nullptr) acceptances_.ObserveReport(node, id->accepted_loss(), id->version());
  reported_epoch_ = std::max(
      reported_epoch_, Epoch(id != nullptr ? id->accepted_loss().epoch()
                                           : std::get<wire::StateId>(claim).attempt().epoch()));
}

bool HistoryGuard::IsReporting(NodeId node) const {
  return environment_.GetTime() - check_times_[node] <
         environment_.tuning().GetStatusTimeout(environment_.topology());
}

bool HistoryGuard::CheckServer(NodeId server, const wire::ServerStatus& status,
                               bool is_coordinator) {
  reported_epoch_ = std::max(reported_epoch_, Epoch(status.known_epoch()));
  wire::LossNotice notice;
  const auto check_state = [&](const wire::StateId& state) {
    if (runtime::IsInitialState(state) || runtime::IsDivergedState(state)) return true;
    if (!PrecedesAcceptedLoss(state)) return CheckClaim(server, state);
    if (IsAcceptedAsLost(accepted_loss_, state.attempt().epoch(), state.version()) ||
        (!IsAheadOfLog(state) && ContradictsLog(state))) {
      *notice.add_lost_states() = state;
    }
    return true;
  };
  if (!CheckRecord(server, status.seen_record()) || !check_state(status.state()) ||
      !std::ranges::all_of(status.storage().checkpoints(), check_state,
                           &wire::HeldCheckpoint::state)) {
    return false;
  }
  if (notice.lost_states().empty()) return true;
  if (is_coordinator) SendLossNotice(server, std::move(notice));
  return false;
}

bool HistoryGuard::CheckGateway(NodeId gateway, const wire::RecordId& seen_record) {
  return CheckRecord(gateway, seen_record);
}

void HistoryGuard::CheckConflictingPeer(const std::string& name,
                                        const wire::RecordId& seen_record) {
  if (!log_.is_open() || !seen_record.has_hash() || PrecedesAcceptedLoss(seen_record) ||
      pending_claims_.contains(environment_.self())) {
    return;
  }
  conflicting_peer_name_ = name;
  CheckClaim(environment_.self(), seen_record);
}

bool HistoryGuard::CheckController(NodeId controller, const wire::Heartbeat& heartbeat) {
  check_times_[controller] = environment_.GetTime();
  origins_[environment_.topology().GetControllerIndex(controller)] = heartbeat.directory_origin();
  first_start_errors_[controller] = heartbeat.first_start_error();
  if (heartbeat.recorded_loss().epoch() > recorded_loss_.epoch()) {
    recorded_loss_ = heartbeat.recorded_loss();
  }
  acceptances_.ObserveReport(controller, heartbeat.accepted_loss(), heartbeat.head().version());
  reported_epoch_ = std::max(reported_epoch_, Epoch(heartbeat.accepted_loss().epoch()));
  const HistoryRelation relation = lineage_.CompareHeartbeat(controller, heartbeat);
  ObserveRelation(controller, heartbeat, relation);
  if (!CheckAcceptedLoss(controller, heartbeat, relation)) return false;
  ObserveAcceptedLoss(heartbeat.accepted_loss());
  if (heartbeat.accepted_loss().epoch() < accepted_loss_.epoch()) return false;
  if (!lost_commit_ && heartbeat.has_lost_commit() &&
      !IsResolved(GetClaim(heartbeat.lost_commit()))) {
    SetLostCommit(heartbeat.lost_commit());
  }
  if (relation == HistoryRelation::kSame) {
    has_confirmed_peer_ |= IsSenderConfirmed(heartbeat);
    return true;
  }
  const wire::Record* head = log_.head();
  // A record from after the acceptance belongs to the history that was kept.
  const bool is_peer_kept = heartbeat.head().epoch() >= accepted_loss_.epoch();
  if (is_peer_kept && head->epoch() < accepted_loss_.epoch()) {
    environment_.Halt(MakeLostLogError(*head));
  } else if (is_peer_kept) {
    Fail(controller, MakeRecordId(heartbeat.head()),
         environment_.topology().GetName(environment_.self()) + " has another history");
  }
  return false;
}

// Each history numbers its own acceptances, so a higher epoch does not prove that an acceptance is
// the later one. The servers and gateways take precedence over a majority of logs without it,
// because an empty controller copies the first head that it gets, and may complete that majority.
bool HistoryGuard::CheckAcceptedLoss(NodeId controller, const wire::Heartbeat& heartbeat,
                                     HistoryRelation relation) {
  const wire::AcceptedLoss& loss = heartbeat.accepted_loss();
  // Two restores of one backup give their acceptances the same epoch, so only the ids differ.
  if (relation == HistoryRelation::kDiverged && loss.cluster_id() != accepted_loss_.cluster_id() &&
      loss.epoch() > 0 && accepted_loss_.epoch() > 0) {
    if (HaveMostNodesAccepted(loss)) environment_.Halt(MakeLostLogError(*log_.head()));
    if (HaveMostNodesAccepted(loss) || HaveMostNodesAccepted(accepted_loss_)) return false;
  }
  const bool is_excluded = IsLogExcluded(loss, relation);
  if (!is_excluded && relation == HistoryRelation::kUnknown) return false;
  const bool was_excluded = std::exchange(is_excluded_by_peer_[controller], is_excluded);
  if (!is_excluded) return true;
  const auto count_peers = [this](bool expected) {
    return std::ranges::count_if(is_excluded_by_peer_, [&](const auto& entry) {
      return entry.second == expected && IsReporting(entry.first);
    });
  };
  const runtime::Topology& topology = environment_.topology();
  if (count_peers(true) >= topology.majority() || HaveMostNodesAccepted(loss)) {
    environment_.Halt(MakeLostLogError(*log_.head()));
  } else if (count_peers(false) + 1 >= topology.majority()) {
    wire::RecordId id = MakeRecordId(heartbeat.head());
    *id.mutable_accepted_loss() = loss;
    if (!heartbeat.has_head()) id.clear_hash();
    Fail(controller, id, DescribeMissingAcceptance(loss));
  } else if (!was_excluded) {
    environment_.Log(
        runtime::Severity::kWarning,
        fmt::format(
            "ignoring {}: its cluster id {} excludes commits of this controller's log. If that id "
            "is the present one, start this controller with an empty data directory",
            topology.GetName(controller), loss.cluster_id()));
  }
  return false;
}

bool HistoryGuard::IsLogExcluded(const wire::AcceptedLoss& loss, HistoryRelation relation) const {
  const wire::Record* head = log_.head();
  return head != nullptr && loss.epoch() > accepted_loss_.epoch() &&
         (relation == HistoryRelation::kDiverged || IsExcludedByLoss(*head, loss));
}

bool HistoryGuard::HaveMostNodesAccepted(const wire::AcceptedLoss& loss) const {
  const runtime::Topology& topology = environment_.topology();
  uint32_t count = 0;
  for (const NodeId node : topology.ListNodes()) {
    count += reported_cluster_ids_[node] == loss.cluster_id() && IsReporting(node);
  }
  return 2 * count > topology.server_count() + topology.gateway_count;
}

void HistoryGuard::ObserveAcceptedLoss(const wire::AcceptedLoss& loss) {
  if (loss.epoch() <= accepted_loss_.epoch()) return;
  const wire::Record* head = log_.head();
  if (head != nullptr && IsAcceptedAsLost(loss, head->epoch(), head->version())) {
    return environment_.Halt(MakeLostLogError(*head));
  }
  accepted_loss_ = loss;
}

bool HistoryGuard::CheckRecord(NodeId node, const wire::RecordId& id) {
  check_times_[node] = environment_.GetTime();
  reported_cluster_ids_[node] = id.accepted_loss().cluster_id();
  if (PrecedesAcceptedLoss(id)) {
    SendLossNotice(node, {});
    return false;
  }
  if (!id.has_hash() && !id.has_accepted_loss()) return true;
  if (!CheckClaim(node, id)) return false;
  if (lineage_.CanCompare(id)) return true;
  // A stop would let any node with an old disk stop a cluster that has lost nothing.
  if (is_confirmed() && lineage_.IsTooOld(id)) {
    wire::LossNotice notice;
    notice.set_refusal(fmt::format(
        "{} has seen version {}, which precedes every election that the controllers remember, so "
        "it may be of a lost history; move its data directory away, and start it with an empty one",
        environment_.topology().GetName(node), id.version()));
    SendLossNotice(node, std::move(notice));
  }
  return false;
}

// Reading the register takes a majority with this acceptance. Before that, it may be of a lost
// history, and a node that adopted it would count in the other controllers' HaveMostNodesAccepted.
void HistoryGuard::SendLossNotice(NodeId node, wire::LossNotice notice) {
  if (!has_read_register_) return;
  *notice.mutable_accepted_loss() = accepted_loss_;
  wire::Envelope message;
  *message.mutable_loss_notice() = std::move(notice);
  environment_.Send(node, message);
}

bool HistoryGuard::CheckClaim(NodeId node, const Claim& claim) {
  ObserveClaim(node == environment_.self() ? std::nullopt : std::optional(node), claim);
  if (IsAheadOfLog(claim)) {
    pending_claims_.try_emplace(node, claim, environment_.GetTime());
    return false;
  }
  if (!ContradictsLog(claim)) return true;
  Fail(node, claim, "their log has another record at that version");
  return false;
}

// An unconfirmed controller withholds both fields.
bool HistoryGuard::IsSenderConfirmed(const wire::Heartbeat& heartbeat) {
  return heartbeat.has_durable_version() || heartbeat.has_lost_coordinator();
}

uint64_t HistoryGuard::GetVersion(const Claim& claim) {
  return std::visit([](const auto& id) { return id.version(); }, claim);
}

HistoryGuard::Claim HistoryGuard::GetClaim(const wire::LostCommit& lost_commit) {
  return lost_commit.has_state() ? Claim(lost_commit.state()) : Claim(lost_commit.record());
}

bool HistoryGuard::PrecedesAcceptedLoss(const Claim& claim) const {
  const auto* id = std::get_if<wire::RecordId>(&claim);
  if (id == nullptr)
    return std::get<wire::StateId>(claim).attempt().epoch() < accepted_loss_.epoch();
  // An acceptance from before log format 5 does not list its ancestors.
  return ReplacesAcceptance(accepted_loss_, id->accepted_loss()) ||
         (id->accepted_loss().epoch() < accepted_loss_.epoch() && HasAcceptanceInHistory(*id));
}

bool HistoryGuard::HasAcceptanceInHistory(const wire::RecordId& id) const {
  if (id.epoch_id() == 0 || id.version() < id.accepted_loss().first_version() ||
      accepted_loss_.first_version() == 0) {
    return false;
  }
  // The own acceptance may have given up the end of that epoch.
  wire::VersionId kept_id = MakeVersionId(id);
  kept_id.set_version(std::min(id.version(), accepted_loss_.first_version() - 1));
  return lineage_.IsInHistory(kept_id);
}

bool HistoryGuard::IsAheadOfLog(const Claim& claim) const {
  if (const auto* id = std::get_if<wire::RecordId>(&claim)) {
    if (id->accepted_loss().epoch() > accepted_loss_.epoch()) return true;
    if (!id->has_hash()) return false;
  }
  return log_.head() == nullptr || GetVersion(claim) > log_.head()->version();
}

bool HistoryGuard::ContradictsLog(const Claim& claim) const {
  return std::visit([this](const auto& id) { return ContradictsLog(id); }, claim);
}

bool HistoryGuard::ContradictsLog(const wire::RecordId& id) const {
  if (id.accepted_loss().cluster_id() != accepted_loss_.cluster_id()) return true;
  if (!id.has_hash()) return false;
  if (const std::optional<uint64_t> hash = lineage_.FindHash(id.version())) {
    return *hash != id.hash();
  }
  const wire::EpochStart* start = lineage_.FindEpochStartInLog(id.version());
  return start != nullptr && start->id() != id.epoch_id();
}

bool HistoryGuard::ContradictsLog(const wire::StateId& state) const {
  if (const wire::Record* record = log_.FindRecord(Version(state.version()))) {
    return record->state() != state;
  }
  const wire::EpochStart* start = lineage_.FindEpochStartInLog(state.version());
  return start != nullptr && !IsAttemptOfEpoch(state.attempt(), *start);
}

bool HistoryGuard::IsResolved(const Claim& claim) const {
  return PrecedesAcceptedLoss(claim) || (!IsAheadOfLog(claim) && !ContradictsLog(claim));
}

// Other controllers matter only for a decision between histories, about copied directories, at
// a first start, or at the upgrade of a log without lineages.
bool HistoryGuard::HaveAllNodesReported() const {
  const runtime::Topology& topology = environment_.topology();
  const bool needs_controllers = !options_.accepted_cluster_id.empty() ||
                                 std::ranges::count(origins_, wire::COPIED_DIRECTORY) > 0 ||
                                 log_.head() == nullptr || PredatesLineages(*log_.head());
  for (const NodeId node : topology.ListNodes()) {
    if (node == environment_.self() || IsReporting(node)) continue;
    if (needs_controllers || topology.GetRole(node) != runtime::Role::kController) return false;
  }
  return true;
}

void HistoryGuard::Advance(bool has_recent_commit) {
  has_read_register_ = true;
  if (!has_checked_nodes_) {
    const TimePoint now = environment_.GetTime();
    if (!confirmation_deadline_) {
      confirmation_deadline_ =
          now + environment_.tuning().GetStatusTimeout(environment_.topology());
    }
    has_checked_nodes_ = now >= *confirmation_deadline_ || HaveAllNodesReported();
  }
  if (IsHistoryEmpty()) {
    acceptances_.ObserveReport(std::nullopt, recorded_loss_, 0);
    reported_epoch_ = std::max(reported_epoch_, Epoch(recorded_loss_.epoch()));
  }
  if (has_checked_nodes_) RequestAcceptanceIfValid();
  if (lost_commit_ && IsResolved(GetClaim(*lost_commit_))) SetLostCommit(std::nullopt);
  if (lost_commit_) return;
  std::erase_if(pending_claims_, [this](const auto& entry) {
    const Claim& claim = entry.second.claim;
    return PrecedesAcceptedLoss(claim) || (!IsAheadOfLog(claim) && CheckClaim(entry.first, claim));
  });
  is_confirmed_ |= has_recent_commit;
  SetStartRefused(has_checked_nodes_ && NeedsOperator() && !is_acceptance_requested());
  if (has_pending_claims()) return ReadRegisterIfDue();
  is_confirmed_ |= has_checked_nodes_ && !NeedsOperator() && !FindBlockingPeer(0s);
}

// Every claim was committed before it arrived, so a read that starts later must reach its version.
// A heartbeat usually brings the record first, which saves the read.
void HistoryGuard::ReadRegisterIfDue() {
  const TimePoint due_time =
      environment_.GetTime() - environment_.tuning().GetStatusInterval(environment_.topology());
  if (is_reading_ || last_read_time_ > due_time ||
      std::ranges::all_of(pending_claims_, [due_time](const auto& entry) {
        return entry.second.arrival_time > due_time;
      })) {
    return;
  }
  const auto& [node, newest] = *std::ranges::max_element(
      pending_claims_, {}, [](const auto& entry) { return GetVersion(entry.second.claim); });
  is_reading_ = true;
  last_read_time_ = environment_.GetTime();
  consensus_.CompareAndSwap(
      runtime::ConsensusRegister::kImpossibleRevision, "",
      [this, node, claim = newest.claim](StatusOr<runtime::RegisterValue> value) {
        is_reading_ = false;
        wire::Decision decision;
        if (!value.ok() || !decision.ParseFromString(value->bytes)) return;
        const HistoryRelation relation = log_.head() == nullptr
                                             ? HistoryRelation::kSame
                                             : lineage_.CompareDecision(*log_.head(), decision);
        if (relation == HistoryRelation::kUnknown) return;
        if (relation == HistoryRelation::kSame) ObserveAcceptedLoss(decision.accepted_loss());
        if (IsResolved(claim)) return;
        if (const auto* id = std::get_if<wire::RecordId>(&claim);
            id != nullptr && id->accepted_loss().epoch() > accepted_loss_.epoch()) {
          return Fail(node, claim, DescribeMissingAcceptance(id->accepted_loss()));
        }
        if (decision.has_record() && decision.record().version() >= GetVersion(claim)) return;
        Fail(node, claim,
             decision.has_record()
                 ? fmt::format("their log ends at version {}", decision.record().version())
                 : "their log is empty");
      });
}

void HistoryGuard::Fail(NodeId witness, const Claim& claim, std::string_view difference) {
  if (lost_commit_) return;
  const std::string& name = witness == environment_.self()
                                ? conflicting_peer_name_
                                : environment_.topology().GetName(witness);
  wire::LostCommit lost_commit;
  lost_commit.set_error(
      fmt::format("{} has seen version {}, but {}", name, GetVersion(claim), difference));
  if (const auto* id = std::get_if<wire::RecordId>(&claim)) {
    *lost_commit.mutable_record() = *id;
  } else {
    *lost_commit.mutable_state() = std::get<wire::StateId>(claim);
  }
  SetLostCommit(std::move(lost_commit));
}

void HistoryGuard::SetLostCommit(std::optional<wire::LostCommit> lost_commit) {
  lost_commit_ = std::move(lost_commit);
  if (lost_commit_) ObserveClaim(std::nullopt, GetClaim(*lost_commit_));
  environment_.Log(
      runtime::Severity::kWarning,
      lost_commit_ ? DescribeStop() : "the missing commits were found or given up; the stop ends");
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite,
      [this, lost_commit = lost_commit_] { return StoreLostCommit(directory_, lost_commit); },
      [this](const Status& status) {
        if (!status.ok()) environment_.Log(runtime::Severity::kWarning, GetMessage(status));
      });
}

}  // namespace neurocut::replication
