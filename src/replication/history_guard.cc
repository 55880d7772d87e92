#include "replication/history_guard.h"

#include <algorithm>

#include "replication/lineage.h"

namespace neurocut::replication {
namespace {

Status MakeLossError(std::string_view node_name, uint64_t version, std::string_view difference) {
  return MakeError(StatusCode::kDataLoss,
                   "the controllers have lost commits: {} has seen version {}, but {}. The cluster "
                   "has stopped, because continuing would fork the history. Stop all controllers "
                   "and restore their newest data directories, or see \"Lost commits\" in "
                   "docs/operations.md",
                   node_name, version, difference);
}

}  // namespace

HistoryGuard::HistoryGuard(runtime::Environment& environment, runtime::ConsensusRegister& consensus,
                           const LogReplica& log)
    : environment_(environment),
      consensus_(consensus),
      log_(log),
      check_times_(environment.topology().node_count(), kDistantPast) {}

bool HistoryGuard::IsReporting(NodeId node) const {
  return environment_.GetTime() - check_times_[node.value()] <
         environment_.tuning().GetStatusTimeout(environment_.topology());
}

bool HistoryGuard::CheckServer(NodeId server, const wire::ServerStatus& status) {
  const auto check_state = [&](const wire::StateId& state) {
    return runtime::IsInitialState(state) || runtime::IsDivergedState(state) ||
           CheckClaim(server, state);
  };
  return CheckRecord(server, status.seen_record()) && check_state(status.state()) &&
         std::ranges::all_of(status.checkpoints(), check_state, &wire::HeldCheckpoint::state);
}

bool HistoryGuard::CheckGateway(NodeId gateway, const wire::RecordId& seen_record) {
  return CheckRecord(gateway, seen_record);
}

void HistoryGuard::CheckController(NodeId controller, const wire::Heartbeat& heartbeat) {
  check_times_[controller.value()] = environment_.GetTime();
  if (!heartbeat.history_error().empty()) {
    Fail(absl::DataLossError(heartbeat.history_error()));
  } else if (log_.head() != nullptr && HaveDiverged(*log_.head(), heartbeat.head())) {
    const runtime::Topology& topology = environment_.topology();
    Fail(MakeLossError(topology.GetName(controller), heartbeat.head().version(),
                       topology.GetName(environment_.self()) + " has another history"));
  }
}

bool HistoryGuard::CheckRecord(NodeId node, const wire::RecordId& id) {
  check_times_[node.value()] = environment_.GetTime();
  return !id.has_hash() || CheckClaim(node, id);
}

bool HistoryGuard::CheckClaim(NodeId node, const Claim& claim) {
  if (IsAheadOfLog(claim)) {
    pending_claims_.try_emplace(node, claim, environment_.GetTime());
    return false;
  }
  if (!std::visit([this](const auto& id) { return ContradictsLog(id); }, claim)) return true;
  Fail(MakeLossError(environment_.topology().GetName(node), GetVersion(claim),
                     "their log has another record at that version"));
  return false;
}

uint64_t HistoryGuard::GetVersion(const Claim& claim) {
  return std::visit([](const auto& id) { return id.version(); }, claim);
}

bool HistoryGuard::IsAheadOfLog(const Claim& claim) const {
  return log_.head() == nullptr || GetVersion(claim) > log_.head()->version();
}

bool HistoryGuard::ContradictsLog(const wire::RecordId& id) const {
  if (const std::optional<uint64_t> hash = log_.FindHash(Version(id.version()))) {
    return *hash != id.hash();
  }
  const wire::EpochStart* start = FindEpochStart(*log_.head(), id.version());
  return start != nullptr && start->id() != id.epoch_id();
}

bool HistoryGuard::ContradictsLog(const wire::StateId& state) const {
  if (const wire::Record* record = log_.FindRecord(Version(state.version()))) {
    return record->state() != state;
  }
  const wire::EpochStart* start = FindEpochStart(*log_.head(), state.version());
  return start != nullptr && start->epoch() != state.attempt().epoch();
}

void HistoryGuard::Advance(bool has_recent_commit) {
  if (!status_.ok()) return;
  std::erase_if(pending_claims_, [this](const auto& entry) {
    return !IsAheadOfLog(entry.second.claim) && CheckClaim(entry.first, entry.second.claim);
  });
  is_confirmed_ |= has_recent_commit;
  if (has_pending_claims()) return ReadRegisterIfDue();
  if (is_confirmed_) return;

  const runtime::Topology& topology = environment_.topology();
  const TimePoint now = environment_.GetTime();
  if (!confirmation_deadline_)
    confirmation_deadline_ = now + environment_.tuning().GetStatusTimeout(topology);
  if (now < *confirmation_deadline_) {
    for (NodeId node; node.value() < topology.node_count(); node = node.GetNext()) {
      if (topology.GetRole(node) != runtime::Role::kController && !IsReporting(node)) return;
    }
  }
  is_confirmed_ = true;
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
      [this, node, version = GetVersion(newest.claim)](StatusOr<runtime::RegisterValue> value) {
        is_reading_ = false;
        wire::Decision decision;
        if (!value.ok() || !decision.ParseFromString(value->bytes)) return;
        if (decision.has_record() && decision.record().version() >= version) return;
        Fail(MakeLossError(environment_.topology().GetName(node), version,
                           decision.has_record() ? fmt::format("their log ends at version {}",
                                                               decision.record().version())
                                                 : "their log is empty"));
      });
}

void HistoryGuard::Fail(Status error) {
  if (!status_.ok()) return;
  status_ = std::move(error);
  environment_.Log(runtime::Severity::kWarning, GetMessage(status_));
}

}  // namespace neurocut::replication
