#include "training/attempt_participant.h"

#include <algorithm>

#include "runtime/training_rates.h"
#include "training/commit_quorum.h"

namespace neurocut::training {
namespace {

// A change has an old value, a share of a copied cache line, and a delta record with its copies.
constexpr uint64_t kPeakBytesPerChange = 32;
// Members that finish within this time, or this fraction of the preparation, share one report.
constexpr Duration kMinReportDelay = 2ms;
constexpr int kReportDelayDivisor = 8;
// Beyond twice the leader's report delay.
constexpr Duration kAcknowledgementTimeout = 10ms;

}  // namespace

AttemptParticipant::Attempt* AttemptParticipant::EnterAttempt(const wire::AttemptId& id) {
  if (id > newest_id_) {
    DiscardAttempt();
    newest_id_ = id;
    exceeded_memory_budget_.reset();
    lacks_memory_ = false;
    attempt_ = Attempt();
  }
  return id == newest_id_ && attempt_ ? &*attempt_ : nullptr;
}

uint64_t AttemptParticipant::GetGradientCount() const {
  return past_gradient_count_ + retained_.GetGradientCount() + GetMergedGradientCount();
}

uint64_t AttemptParticipant::GetMergedGradientCount() const {
  if (!attempt_ || !attempt_->gradients) return 0;
  // Backward requests may be adding tables and sums on the workers.
  const ThreadPool::BackgroundPause pause(threads_);
  return attempt_->gradients->sums->GetTableSize();
}

void AttemptParticipant::DiscardAttempt() {
  past_gradient_count_ += GetMergedGradientCount();
  attempt_.reset();
}

void AttemptParticipant::Abandon() {
  DiscardAttempt();
  retained_.Discard();
}

bool AttemptParticipant::AcquireBase(const wire::StateId& base) {
  replica_.StartCommit(state::CommittedStateId(base));
  state::StateHandle state = replica_.FindCommitted(base);
  if (!state || (state != replica_.newest() && !IsRunningReplayedPasses())) return false;
  if (!attempt_->base) {
    attempt_->base = state;
    attempt_->gradients = std::make_shared<dataflow::AttemptGradients>(
        engine::GradientAccumulator(replica_.partition(), gradient_table_size_));
  }
  return attempt_->base == state;
}

bool AttemptParticipant::IsRunningReplayedPasses() const {
  return attempt_->is_replay && attempt_->phase == Phase::kRunningPasses &&
         attempt_->members.empty();
}

bool AttemptParticipant::HasPromotedResult() const {
  return attempt_->prepare.is_result_held() ||
         replica_.newest()->id.attempt() == attempt_->prepare.result().attempt();
}

bool AttemptParticipant::IsMember(std::span<const NodeId> servers) const {
  return std::ranges::count(servers, environment_.self()) != 0;
}

bool AttemptParticipant::IsPreparing() const {
  return attempt_ && attempt_->phase != Phase::kRunningPasses && attempt_->phase != Phase::kDone;
}

bool AttemptParticipant::OwesReport(const wire::AttemptId& attempt) const {
  return attempt == newest_id_ && IsPreparing();
}

void AttemptParticipant::EnterPhase(Phase phase) {
  NEUROCUT_CHECK(phase > attempt_->phase);
  attempt_->phase = phase;
  attempt_->phase_start_time = environment_.GetTime();
}

void AttemptParticipant::RecordMessage(wire::Wait::Kind kind, NodeId sender) {
  if (attempt_->waits) attempt_->waits->ObserveMessage(kind, sender, environment_.GetTime());
}

std::shared_ptr<dataflow::AttemptGradients> AttemptParticipant::JoinAttempt(
    const wire::StageRequest& request) {
  retained_.ObservePasses(request.attempt());
  Attempt* attempt = EnterAttempt(request.attempt());
  // It may be for a later cut than that of the present attempt.
  if (request.is_retained()) {
    auto gradients = retained_.AcquireGradients(request.attempt(), request.state());
    if (gradients && attempt != nullptr) attempt->memory_budget = GetMemoryBudget();
    return gradients;
  }
  if (attempt == nullptr || attempt->phase != Phase::kRunningPasses) return nullptr;
  attempt->is_replay = request.is_replay();
  if (!AcquireBase(request.state())) return nullptr;
  if (!request.is_replay()) attempt->memory_budget = GetMemoryBudget();
  return attempt->gradients;
}

uint64_t AttemptParticipant::GetMemoryBudget() const {
  return environment_.tuning().steps.base_step_memory_bytes +
         replica_.partition().store().GetMemoryBytes() / 4;
}

bool AttemptParticipant::DropAttemptOverBudget(uint64_t history_bytes) {
  // Later the history may include this attempt's own step.
  if (!attempt_ || attempt_->phase > Phase::kUpdatingShard) return false;
  if (attempt_->delta_peak_bytes == 0) attempt_->history_bytes = history_bytes;
  const uint64_t peak_bytes = retained_.GetByteCount() +
                              (attempt_->gradients ? attempt_->gradients->sums->peak_bytes().load()
                                                   : attempt_->delta_peak_bytes);
  if (peak_bytes + attempt_->history_bytes <= attempt_->memory_budget) return false;
  lacks_memory_ = peak_bytes <= attempt_->memory_budget;
  if (!lacks_memory_) exceeded_memory_budget_ = attempt_->memory_budget;
  Abandon();
  return true;
}

bool AttemptParticipant::EnforceMemoryBudget(std::optional<Version> checkpoint_version) {
  if (!replica_.is_open()) return std::exchange(max_history_bytes_, std::nullopt).has_value();
  const uint64_t history_bytes = replica_.GetUndoLogBytes(checkpoint_version);
  const bool has_dropped = DropAttemptOverBudget(history_bytes);
  const bool was_full = max_history_bytes_.has_value();
  const uint64_t budget = GetMemoryBudget();
  // During a checkpoint this server may hold more than the owners, which then drop no attempt. So
  // it reserves room for the steps that start before the coordinator has its report.
  constexpr uint64_t kReservedPeakCount = 2;
  const uint64_t step_peak_bytes = replica_.partition().GetLastChangeCount() * kPeakBytesPerChange;
  const uint64_t reserved_bytes =
      checkpoint_version ? std::min(kReservedPeakCount * step_peak_bytes, budget / 4) : 0;
  // Waiting for half of it to expire bounds the number of attempts that a step needs.
  if (!was_full && ((has_dropped && lacks_memory_) || history_bytes + reserved_bytes > budget)) {
    max_history_bytes_ = std::min(history_bytes / 2, budget);
  }
  if (max_history_bytes_ && history_bytes <= *max_history_bytes_) max_history_bytes_.reset();
  return has_dropped || max_history_bytes_.has_value() != was_full;
}

wire::AttemptProgress AttemptParticipant::MakeProgressReport(uint64_t pass_slice_count) const {
  wire::AttemptProgress progress;
  *progress.mutable_attempt() = newest_id_;
  progress.set_slice_count(slice_count_ + pass_slice_count);
  if (exceeded_memory_budget_) progress.set_exceeded_memory_budget(*exceeded_memory_budget_);
  progress.set_lacks_memory(lacks_memory_);
  progress.set_is_history_full(max_history_bytes_.has_value());
  return progress;
}

void AttemptParticipant::HandlePrepare(const wire::Envelope& message) {
  const wire::Prepare& prepare = message.prepare();
  std::vector<NodeId> members(prepare.members().begin(), prepare.members().end());
  if (!IsMember(members) || prepare.owner_count() == 0 ||
      std::cmp_greater(prepare.owner_count(), prepare.backward_counts_size()) ||
      prepare.backward_counts_size() > prepare.members_size() ||
      prepare.retained_tasks_size() != prepare.backward_counts_size()) {
    return;
  }
  retained_.ObservePasses(prepare.first_attempt());
  Attempt* attempt = EnterAttempt(prepare.attempt());
  if (attempt == nullptr || attempt->phase != Phase::kRunningPasses) return;
  const auto position = std::ranges::find(members, environment_.self()) - members.begin();
  if (position == 0) environment_.Multicast(std::span(members).subspan(1), message);
  attempt->prepare = prepare;
  attempt->members = std::move(members);
  attempt->prepare_time = environment_.GetTime();
  attempt->waits.emplace(environment_.tuning(), attempt->prepare_time);
  if (prepare.has_rollback_id()) return AdoptRollback();
  if (prepare.is_result_held()) return AdoptHeldResult();
  if (position >= prepare.backward_counts_size()) {
    EnterPhase(Phase::kWaitingForBase);
    return StageDeltasIfReady();
  }
  // A leader without passes may not have finished the base.
  replica_.CommitThrough(state::CommittedStateId(prepare.base()));
  if (!AcquireBase(prepare.base()) || !CollectGradients(static_cast<int>(position)))
    return Decline();
  attempt->outgoing_gradients.resize(prepare.owner_count());
  attempt->relay = std::make_unique<ShardRelay>(environment_, newest_id_, attempt->prepare_time);
  EnterPhase(Phase::kSendingGradients);
}

bool AttemptParticipant::CollectGradients(int position) {
  const wire::Prepare& prepare = attempt_->prepare;
  dataflow::AttemptGradients& gradients = *attempt_->gradients;
  const auto& ids = prepare.retained_tasks(position).ids();
  const std::span<const uint64_t> task_ids(ids.data(), ids.size());
  // Both expose a server that restarted after it had answered a backward request.
  if (gradients.backward_count + task_ids.size() != prepare.backward_counts(position) ||
      !retained_.IncludeTasks(prepare.first_attempt(), prepare.base(), task_ids, *gradients.sums)) {
    return false;
  }
  if (!task_ids.empty()) attempt_->memory_budget = GetMemoryBudget();
  attempt_->pass_duration = gradients.backward_count != 0
                                ? gradients.busy_duration / gradients.backward_count
                                : retained_.GetMeanPassDuration();
  return true;
}

void AttemptParticipant::AdoptRollback() {
  const wire::Prepare& prepare = attempt_->prepare;
  if (!AcquireBase(prepare.base()) || !replica_.prepared() ||
      replica_.prepared()->rollback_id != prepare.rollback_id()) {
    return Decline();
  }
  replica_.RenamePreparedState(prepare.result());
  attempt_->digest_change = replica_.prepared()->digest - attempt_->base->digest;
  EnterPhase(Phase::kPreparingDeltas);
}

void AttemptParticipant::AdoptHeldResult() {
  const wire::Prepare& prepare = attempt_->prepare;
  replica_.CommitThrough(state::CommittedStateId(prepare.result()));
  const state::StateHandle result = replica_.FindCommitted(prepare.result());
  attempt_->base = replica_.FindCommitted(prepare.base());
  if (!result || !attempt_->base) return Decline();
  past_gradient_count_ += GetMergedGradientCount();
  attempt_->gradients.reset();
  attempt_->digest_change = result->digest - attempt_->base->digest;
  EnterPhase(Phase::kPreparingDeltas);
}

void AttemptParticipant::HandleGradients(NodeId sender, wire::ShardGradients& gradients) {
  Attempt* attempt = EnterAttempt(gradients.attempt());
  if (attempt == nullptr || attempt->gradient_senders.Contains(sender)) return;
  attempt->gradient_senders.Insert(sender);
  RecordMessage(wire::Wait::GRADIENTS, sender);
  attempt->incoming_gradients.push_back(std::move(*gradients.mutable_gradients()));
}

void AttemptParticipant::HandleDelta(NodeId sender, wire::ShardDelta& delta) {
  Attempt* attempt = EnterAttempt(delta.attempt());
  if (attempt == nullptr || attempt->delta_senders.Contains(sender)) return;
  attempt->delta_senders.Insert(sender);
  RecordMessage(wire::Wait::DELTA, sender);
  attempt->deltas.push_back(std::move(*delta.mutable_changes()));
  attempt->digest_change += delta.digest_change();
  state::AddRangeChanges(delta.range_changes(), attempt->range_changes);
  // After a stall, the next message may already be of the next attempt.
  AbandonIfObsolete();
  if (attempt_) StageDeltasIfReady();
}

void AttemptParticipant::HandleRelay(NodeId sender, wire::Envelope& message) {
  if (ShardRelay::ForwardMessage(environment_, message)) return;
  wire::ShardRelay& relay = *message.mutable_shard_relay();
  const NodeId origin(relay.origin());
  if (relay.has_gradients()) return HandleGradients(origin, *relay.mutable_gradients());
  if (relay.has_delta()) return HandleDelta(origin, *relay.mutable_delta());
  if (attempt_ && attempt_->relay) attempt_->relay->AnswerRequest(sender, relay);
}

void AttemptParticipant::HandlePrepared(NodeId sender, const wire::Prepared& prepared) {
  Attempt* attempt = EnterAttempt(prepared.attempt());
  if (attempt == nullptr) return;
  if (!IsLeader()) {
    attempt->report_deadline = kDistantFuture;  // It is the leader's acknowledgement.
    return;
  }
  attempt->reporters.Insert(sender);
  RecordMessage(wire::Wait::PREPARED, sender);
  attempt->report.mutable_prepared()->MergeFrom(prepared);
  const TimePoint now = environment_.GetTime();
  const auto has_reported = [&](NodeId member) { return attempt->reporters.Contains(member); };
  const bool is_complete = std::ranges::all_of(attempt->members, has_reported);
  // The commit need not wait for the others, among which are the slowest servers.
  const bool is_last_contributor = attempt->contributors().size() >= kCommitQuorumSize &&
                                   std::ranges::count(attempt->contributors(), sender) != 0 &&
                                   std::ranges::all_of(attempt->contributors(), has_reported);
  attempt->report_deadline = is_complete || is_last_contributor
                                 ? now
                                 : std::min(attempt->report_deadline, now + GetReportDelay());
  SendReportIfDue();
  if (is_complete && attempt->phase == Phase::kCollectingReports) EnterPhase(Phase::kDone);
}

void AttemptParticipant::RepeatReport(const wire::AttemptId& attempt) {
  if (attempt != newest_id_ || !attempt_ || !attempt_->forwarded_report.has_prepared()) return;
  *attempt_->forwarded_report.mutable_prepared()->mutable_attempt() = attempt;
  environment_.Send(NodeId(attempt_->prepare.coordinator()),
                    std::exchange(attempt_->forwarded_report, {}));
}

bool AttemptParticipant::IsLeader() const {
  return !attempt_->members.empty() && attempt_->members.front() == environment_.self();
}

Duration AttemptParticipant::GetReportDelay() const {
  return std::max(kMinReportDelay,
                  (environment_.GetTime() - attempt_->prepare_time) / kReportDelayDivisor);
}

void AttemptParticipant::StartUpdateIfReady() {
  Attempt& attempt = *attempt_;
  if (attempt.phase == Phase::kCollectingGradients &&
      attempt.incoming_gradients.size() == attempt.contributors().size()) {
    attempt.waits->FinishWait(wire::Wait::GRADIENTS, environment_.GetTime());
    const engine::Partition& partition = replica_.partition();
    if (attempt.prepare.has_rates()) {
      attempt.settings = runtime::ReplaceRates(partition.settings(), attempt.prepare.rates());
    }
    attempt.updater.emplace(partition, attempt.settings ? *attempt.settings : partition.settings());
    for (std::string& gradients : attempt.incoming_gradients) {
      attempt.updater->AddGradients(std::move(gradients));
    }
    EnterPhase(Phase::kUpdatingShard);
  }
}

void AttemptParticipant::StageDeltasIfReady() {
  Attempt& attempt = *attempt_;
  if (attempt.phase == Phase::kWaitingForBase && AcquireBase(attempt.prepare.base())) {
    EnterPhase(Phase::kCollectingDeltas);
  }
  if (attempt.phase == Phase::kCollectingDeltas && !replica_.is_catching_up() &&
      attempt.deltas.size() == attempt.owners().size()) {
    NEUROCUT_CHECK(attempt.base == replica_.newest());
    attempt.waits->FinishWait(wire::Wait::DELTA, environment_.GetTime());
    replica_.Prepare({attempt.prepare.result(), attempt.base->digest + attempt.digest_change,
                      std::move(attempt.range_changes)},
                     std::move(attempt.deltas));
    EnterPhase(Phase::kPreparingDeltas);
  }
}

void AttemptParticipant::AbandonIfObsolete() {
  if (!attempt_ || !attempt_->base || IsRunningReplayedPasses()) return;
  // A message that names the attempt's own result can promote that before this server has reported.
  if (attempt_->phase >= Phase::kPreparingDeltas && HasPromotedResult()) return;
  const bool is_result_replaced =
      attempt_->phase == Phase::kPreparingDeltas && replica_.prepared() &&
      replica_.prepared()->id.attempt() != attempt_->prepare.result().attempt();
  if (attempt_->base != replica_.newest() || is_result_replaced) Abandon();
}

bool AttemptParticipant::ComputeSlice() {
  retained_.DiscardIfSuperseded();
  AbandonIfObsolete();
  if (!attempt_) return false;
  if (attempt_->base && attempt_->phase > Phase::kPreparingDeltas && HasPromotedResult()) {
    // The handle would keep the old values of the last step for as long as nothing trains.
    attempt_->base.reset();
    // In a replay, the result is committed before the attempt is complete.
    if (attempt_->phase != Phase::kDone && attempt_->prepare.result().attempt() == newest_id_) {
      EnterPhase(Phase::kDone);
    }
  }
  StartUpdateIfReady();
  StageDeltasIfReady();
  if (attempt_->phase == Phase::kSendingGradients) {
    SendGradients();
  } else if (attempt_->phase == Phase::kUpdatingShard) {
    UpdateShard();
  } else if (attempt_->phase == Phase::kPreparingDeltas) {
    PrepareDeltas();
  } else {
    return false;
  }
  ++slice_count_;
  return true;
}

void AttemptParticipant::SendGradients() {
  if (!attempt_->gradients->sums->EncodeShards(attempt_->outgoing_gradients, threads_)) return;
  if (replica_.partition().is_corrupt()) return Decline();
  gradient_table_size_ = std::exchange(attempt_->gradients, nullptr)->sums->GetTableSize();
  past_gradient_count_ += gradient_table_size_;
  for (size_t shard = 0; const NodeId owner : attempt_->owners()) {
    wire::Envelope message;
    wire::ShardGradients& gradients = *message.mutable_shard_gradients();
    *gradients.mutable_attempt() = newest_id_;
    gradients.set_gradients(std::move(attempt_->outgoing_gradients[shard++]));
    environment_.Send(owner, message);
    attempt_->relay->RetainGradients(owner, std::move(gradients));
  }
  EnterPhase(IsMember(attempt_->owners()) ? Phase::kCollectingGradients : Phase::kCollectingDeltas);
}

void AttemptParticipant::UpdateShard() {
  if (!CheckSliceResult(attempt_->updater->ComputeSlice(threads_))) return;
  wire::Envelope message;
  wire::ShardDelta& delta = *message.mutable_shard_delta();
  *delta.mutable_attempt() = newest_id_;
  delta.set_changes(attempt_->updater->TakeDelta());
  // The shards are about equal in size.
  attempt_->delta_peak_bytes = engine::ParsedLists::Parse({&delta.changes(), 1})->record_count *
                               attempt_->owners().size() * kPeakBytesPerChange;
  // EnforceMemoryBudget then drops the attempt.
  if (attempt_->delta_peak_bytes + attempt_->history_bytes > attempt_->memory_budget) return;
  delta.set_digest_change(attempt_->updater->digest_change());
  *delta.mutable_range_changes() = state::MakeRangeChanges(attempt_->updater->SumDigestChanges(),
                                                           attempt_->updater->overwritten_hashes());
  environment_.Multicast(attempt_->members, message);
  attempt_->relay->RetainDelta(std::move(delta));
  EnterPhase(Phase::kCollectingDeltas);
}

void AttemptParticipant::PrepareDeltas() {
  const StatusOr<bool> is_prepared =
      HasPromotedResult() ? true : replica_.ComputePreparationSlice();
  wire::Envelope message;
  if (absl::IsAborted(is_prepared.status())) {
    message.mutable_scrub_request()->set_range_index(replica_.mismatched_range());
    environment_.Multicast(attempt_->members, message);
    // Declining would remove this server. The scrub shows which one is corrupt.
    return Abandon();
  }
  if (!CheckSliceResult(is_prepared)) return;
  *message.mutable_prepared()->mutable_attempt() = newest_id_;
  wire::Prepared::Entry& entry = *message.mutable_prepared()->add_entries();
  entry.set_server(environment_.self().value());
  entry.set_base_digest(attempt_->base->digest);
  entry.set_digest(attempt_->base->digest + attempt_->digest_change);
  entry.set_pass_duration_ns(attempt_->pass_duration.count());
  *entry.mutable_trace() = attempt_->waits->MakeTrace(environment_.GetTime());
  const NodeId leader = attempt_->members.front();
  EnterPhase(leader == environment_.self() ? Phase::kCollectingReports : Phase::kDone);
  if (leader == environment_.self()) return HandlePrepared(leader, message.prepared());
  environment_.Send(leader, message);
  if (attempt_->members.size() <= kCommitQuorumSize) return;
  attempt_->report = std::move(message);
  attempt_->report_deadline =
      environment_.GetTime() + 2 * GetReportDelay() + kAcknowledgementTimeout;
}

bool AttemptParticipant::CheckSliceResult(const StatusOr<bool>& slice_result) {
  if (slice_result.ok()) return *slice_result;
  environment_.Log(runtime::Severity::kWarning, GetMessage(slice_result.status()));
  // An error message would blame the batches instead of this server.
  Decline(replica_.partition().is_corrupt() ? OkStatus() : slice_result.status());
  return false;
}

void AttemptParticipant::SendReportIfDue() {
  Attempt& attempt = *attempt_;
  const TimePoint now = environment_.GetTime();
  if (now < attempt.report_deadline) return;
  attempt.report_deadline = kDistantFuture;
  wire::Envelope message = std::exchange(attempt.report, {});
  dataflow::WaitRecorder waits = *attempt.waits;  // A later batch continues the wait.
  waits.FinishWait(wire::Wait::PREPARED, now);
  *message.mutable_prepared()->mutable_leader_trace() = waits.MakeTrace(now);
  environment_.Send(NodeId(attempt.prepare.coordinator()), message);
  std::vector<NodeId> reporters;
  for (wire::Prepared::Entry& entry : *message.mutable_prepared()->mutable_entries()) {
    if (NodeId(entry.server()) != environment_.self()) reporters.emplace_back(entry.server());
    entry.clear_trace();
    *attempt.forwarded_report.mutable_prepared()->add_entries() = std::move(entry);
  }
  if (reporters.empty() || attempt.members.size() <= kCommitQuorumSize) return;
  wire::Envelope acknowledgement;
  *acknowledgement.mutable_prepared()->mutable_attempt() = newest_id_;
  environment_.Multicast(reporters, acknowledgement);
}

TimePoint AttemptParticipant::AwaitLastShard() {
  Attempt& attempt = *attempt_;
  const bool is_delta = attempt.phase == Phase::kCollectingDeltas;
  if (!attempt.relay || (!is_delta && attempt.phase != Phase::kCollectingGradients)) {
    return kDistantFuture;
  }
  const std::span origins = is_delta ? attempt.owners() : attempt.contributors();
  const auto is_missing = [&](NodeId origin) {
    return origin != environment_.self() &&
           !(is_delta ? attempt.delta_senders : attempt.gradient_senders).Contains(origin);
  };
  if (std::ranges::count_if(origins, is_missing) != 1) return kDistantFuture;
  return attempt.relay->AwaitMessage(*std::ranges::find_if(origins, is_missing), is_delta,
                                     attempt.members);
}

TimePoint AttemptParticipant::AwaitMembers() {
  if (!attempt_ || !stalls_.IsCurrentAttempt(newest_id_)) return kDistantFuture;
  Attempt& attempt = *attempt_;
  SendReportIfDue();
  if (attempt.waits) attempt.waits->ObserveTime(environment_.GetTime());
  // The others may take twice as long as this server has for the same work.
  const TimePoint due_time =
      attempt.phase_start_time + (attempt.phase_start_time - attempt.prepare_time);
  TimePoint next_time = std::min(attempt.report_deadline, AwaitLastShard());
  const auto await_members = [&](std::span<const NodeId> members, const runtime::ServerSet& senders,
                                 TimePoint time, Duration timeout) {
    for (const NodeId member : members) {
      if (senders.Contains(member)) continue;
      next_time = std::min(next_time, stalls_.AwaitPeer(member, time, timeout));
    }
  };
  const runtime::Tuning& tuning = environment_.tuning();
  if (attempt.phase == Phase::kCollectingGradients) {
    await_members(attempt.contributors(), attempt.gradient_senders, due_time, tuning.link_timeout);
  } else if (attempt.phase == Phase::kCollectingDeltas) {
    await_members(attempt.owners(), attempt.delta_senders,
                  IsMember(attempt.owners()) ? due_time : kDistantFuture, tuning.link_timeout);
  } else if (attempt.phase == Phase::kCollectingReports) {
    // A joiner serves nobody yet, so it is not worth a long wait.
    const size_t joiner_count =
        std::min<size_t>(attempt.prepare.joiner_count(), attempt.members.size());
    await_members(std::span(attempt.members).last(joiner_count), attempt.reporters, due_time,
                  tuning.pause_timeout);
    await_members(attempt.members, attempt.reporters, due_time, tuning.link_timeout);
  }
  return next_time;
}

void AttemptParticipant::Decline(const Status& error) {
  wire::Envelope message;
  message.mutable_prepared()->mutable_error()->assign(GetMessage(error));
  *message.mutable_prepared()->mutable_attempt() = newest_id_;
  message.mutable_prepared()->set_is_declined(true);
  environment_.Send(NodeId(attempt_->prepare.coordinator()), message);
  Abandon();
}

}  // namespace neurocut::training
