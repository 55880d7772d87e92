#include "training/batch_queue.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

#include "base/bytes.h"
#include "model/rows.h"
#include "replication/applied_batch_table_admission.h"

namespace neurocut::training {
namespace {

// A burst may exceed max_waiting_size, which understates the capacity of a cluster that was idle.
constexpr uint64_t kMaxBurstRows = 2 * model::kMaxRowsPerRequest;
constexpr uint64_t kMaxBurstRowsPerServer = 400;  // Applies if it gives more.
constexpr Duration kMaxBurstDuration = 2s;
constexpr uint64_t kMaxUnassignedAnswers = 100'000;
constexpr size_t kMaxWaitersPerBatch = 64;
constexpr int64_t kMaxWaitingThrottledBatches = 4;
// The coordinator forms and commits a step in single events, and sends no heartbeat meanwhile. A
// batch with a segment of its own also takes about 30 bytes of the record, which must fit the
// register.
constexpr size_t kMaxBatchesPerStep = 8192;
constexpr size_t kMaxWaitingBatches = 4 * kMaxBatchesPerStep;

// Applies LoggedBatch::max_step_rows to one step.
class StepRowLimits {
 public:
  // After one batch, it defers the producer's later batches with a limit too, to keep their order.
  bool DefersBatch(const LoggedBatch& batch) {
    if (batch.max_step_rows == 0) return false;
    Producer& producer = producers_[batch.header.producer_id()];
    producer.is_full |= producer.row_count != 0 &&
                        producer.row_count + batch.header.row_count() > batch.max_step_rows;
    return producer.is_full;
  }

  void AddBatch(const LoggedBatch& batch) {
    if (batch.max_step_rows == 0) return;
    producers_[batch.header.producer_id()].row_count += batch.header.row_count();
  }

 private:
  struct Producer {
    uint64_t row_count = 0;
    bool is_full = false;
  };

  absl::flat_hash_map<std::string, Producer> producers_;
};

// The batches of a step have no order, so an only_if_first batch must not share one with another
// batch of its producer.
class FirstBatchIsolation {
 public:
  bool DefersBatch(const wire::Batch& batch) const {
    const auto found = has_first_batch_.find(batch.producer_id());
    return found != has_first_batch_.end() && (found->second || batch.only_if_first());
  }

  void AddBatch(const wire::Batch& batch) {
    has_first_batch_.try_emplace(batch.producer_id(), batch.only_if_first());
  }

 private:
  absl::flat_hash_map<std::string, bool> has_first_batch_;  // By producer.
};

// `neurocut ingest` replays the undone offsets of kafka:STREAM:P as the producer kafka:STREAM:P:G,
// and commits a skip as kafka:STREAM:P:skipped.
std::string StripReplaySuffix(const std::string& producer_id) {
  const size_t offset = producer_id.ends_with(":skipped")
                            ? producer_id.rfind(':')
                            : producer_id.find_last_not_of("0123456789");
  const bool is_replay = producer_id.starts_with("kafka:") && producer_id[offset] == ':' &&
                         std::ranges::count(producer_id, ':') == 3;
  return is_replay ? producer_id.substr(0, offset) : producer_id;
}

// Each run of `neurocut train` has the producer file-SOURCE-N. Returns that without N, or else "".
std::string_view GetFileSourcePrefix(std::string_view producer_id) {
  constexpr size_t kPrefixSize = std::string_view("file-0123456789abcdef-").size();
  const bool is_run = producer_id.starts_with("file-") &&
                      producer_id.find_last_not_of("0123456789") == kPrefixSize - 1 &&
                      producer_id[kPrefixSize - 1] == '-';
  return producer_id.substr(0, is_run ? kPrefixSize : 0);
}

}  // namespace

BatchQueue::Conditions::Conditions(const wire::Batch& batch)
    : only_if_first(batch.only_if_first()),
      file_run(batch.file_rows().run()),
      unless_claimed_by(batch.unless_claimed_by()) {
  if (batch.has_previous_metadata()) previous_metadata = batch.previous_metadata();
  if (batch.has_last_sequence()) last_sequence = batch.last_sequence();
  if (batch.has_no_rollback_after()) no_rollback_after = batch.no_rollback_after();
}

wire::Outcome& BatchQueue::AddOutcome(Answers& answers, const Waiter& waiter,
                                      wire::Outcome::Kind kind) {
  wire::Outcome& outcome = *answers[waiter.gateway].mutable_outcomes()->add_outcomes();
  outcome.set_request_id(waiter.request_id);
  outcome.set_kind(kind);
  outcome.set_repeat_count(waiter.repeat_count);
  return outcome;
}

void BatchQueue::AddRefusal(Answers& answers, const Waiter& waiter, const wire::Batch& batch,
                            wire::Outcome::Kind kind, std::string_view reason) {
  if (waiter.content_hash == batch.content_hash() && waiter.conditions == Conditions(batch)) {
    AddOutcome(answers, waiter, kind).mutable_message()->assign(reason);
  } else {
    AddOutcome(answers, waiter, wire::Outcome::OVERLOADED)
        .set_message("another batch with this producer_id and sequence was in progress");
  }
}

void BatchQueue::Submit(NodeId gateway, wire::Submissions& submissions, uint64_t max_waiting_size,
                        Version head_version) {
  Answers refusals;
  const auto refuse = [&refusals](const Waiter& waiter, std::string_view reason,
                                  bool is_backlog_full = false) {
    wire::Outcome& outcome = AddOutcome(refusals, waiter, wire::Outcome::OVERLOADED);
    outcome.mutable_message()->assign(reason);
    outcome.set_is_backlog_full(is_backlog_full);
  };
  for (wire::Submission& submission : *submissions.mutable_submissions()) {
    wire::Batch& batch = *submission.mutable_batch();
    const Waiter waiter{gateway,
                        submission.request_id(),
                        batch.content_hash(),
                        submission.encoded_content_hash(),
                        submission.returns_logits(),
                        Conditions(batch),
                        submission.label_runs().is_complete()};
    BatchKey key(batch.producer_id(), batch.sequence());
    const uint64_t connection_id = submission.connection_id() != 0 ? submission.connection_id()
                                                                   : HashBytes(batch.producer_id());
    // A batch without rows also counts, so that the backlog bounds their number.
    const uint64_t size =
        estimator_.EstimateSize(std::max(batch.row_count(), 1U), batch.row_byte_count());
    if (const auto found = waiters_.find(key); found != waiters_.end()) {
      std::vector<Waiter>& waiters = found->second;
      if (const auto same = std::ranges::find(waiters, waiter.request_id, &Waiter::request_id);
          same != waiters.end()) {
        ++same->repeat_count;
        same->gateway = gateway;  // The request may now come through a relay, or no longer.
        continue;
      }
      // The oldest requests have timed out at their gateways.
      if (waiters.size() >= kMaxWaitersPerBatch) waiters.erase(waiters.begin());
      waiters.push_back(waiter);
    } else if (unassigned_answer_count_ >= kMaxUnassignedAnswers) {
      refuse(waiter, "too many batches are waiting for an answer");
    } else if (applied_batch_table_.version() >= head_version &&
               AnswerFromAppliedBatchTable(batch, {&waiter, 1})) {
      continue;
    } else if (const std::string_view reason = GetPauseReason(batch.producer_id());
               !reason.empty()) {
      AddOutcome(refusals, waiter, wire::Outcome::PAUSED).mutable_message()->assign(reason);
    } else if (const Status status = CheckCapacity(batch.producer_id(), connection_id, size,
                                                   UpdateBurstLimit(max_waiting_size));
               !status.ok()) {
      refuse(waiter, GetMessage(status), /*is_backlog_full=*/true);
    } else {
      waiters_[std::move(key)] = {waiter};
      if (waiting_.empty()) backlog_start_time_ = environment_.GetTime();
      uint64_t& finish_time = backlogs_[batch.producer_id()].virtual_finish_time;
      uint64_t& connection_finish_time = connection_backlogs_[connection_id].virtual_finish_time;
      connection_finish_time = std::max(connection_finish_time, virtual_time_) + size;
      finish_time = std::max(std::max(finish_time, virtual_time_) + size, connection_finish_time);
      const auto entry = waiting_.emplace(
          finish_time,
          LoggedBatch{std::move(batch), runtime::GetSegmentKey(submission.segment()),
                      submission.position(), Version(submission.last_version()), size,
                      submission.max_step_rows(), std::move(*submission.mutable_label_runs())});
      entry->second.connection_id = connection_id;
      entry->second.arrival_time = environment_.GetTime();
      CountWaiting(entry->second, 1);
    }
  }
  for (const auto& [receiver, message] : refusals) environment_.Send(receiver, message);
}

// A limit that still grows understates the capacity too, as in a new cluster's first steps.
uint64_t BatchQueue::UpdateBurstLimit(uint64_t max_waiting_size) {
  const TimePoint now = environment_.GetTime();
  growth_base_size_ = std::min(growth_base_size_, max_waiting_size);
  if (max_waiting_size > growth_base_size_ * 3 / 2) {
    growth_base_size_ = max_waiting_size;
    growth_time_ = now;
  }
  if (now >= std::max(backlog_start_time_, growth_time_) + kMaxBurstDuration) {
    return max_waiting_size;
  }
  return std::max({max_waiting_size, kMaxBurstRows,
                   kMaxBurstRowsPerServer * environment_.topology().server_count()});
}

Status BatchQueue::CheckCapacity(const std::string& producer_id, uint64_t connection_id,
                                 uint64_t size, uint64_t max_waiting_size) const {
  const auto get_backlog = [](const auto& backlogs, const auto& key) {
    const auto found = backlogs.find(key);
    return found == backlogs.end() ? Backlog() : found->second;
  };
  const Backlog backlog = get_backlog(backlogs_, producer_id);
  const Backlog connection = get_backlog(connection_backlogs_, connection_id);
  // Many ids on one connection have one share, and so has one id on many connections.
  const uint64_t share_count = std::min(backlogs_.size(), connection_backlogs_.size());
  if (waiting_size_ >= max_waiting_size &&
      (std::max(backlog.size, connection.size) + size) * share_count > max_waiting_size) {
    return MakeError(StatusCode::kResourceExhausted, "the training backlog is full, with {} rows",
                     waiting_row_count_);
  }
  if (waiting_.size() >= kMaxWaitingBatches &&
      (std::max(backlog.batch_count, connection.batch_count) + 1) * share_count >
          kMaxWaitingBatches) {
    return MakeError(StatusCode::kResourceExhausted,
                     "the training backlog is full, with {} batches", waiting_.size());
  }
  if (backlog.batch_count >= kMaxWaitingThrottledBatches && IsThrottled(producer_id)) {
    return absl::ResourceExhaustedError(
        "the producer is throttled, because it has lately sent a row over the work limit");
  }
  return OkStatus();
}

std::string_view BatchQueue::GetPauseReason(const std::string& producer_id) const {
  if (const std::string_view prefix = GetFileSourcePrefix(producer_id);
      !prefix.empty() &&
      std::ranges::count(pauses_.producer_ids, prefix, GetFileSourcePrefix) != 0) {
    return "this file is paused until an admin runs `neurocut training resume --producer ID` for "
           "the run that `neurocut training show` lists";
  }
  if (pauses_.producer_ids.empty() ||
      !(pauses_.producer_ids.contains(producer_id) ||
        pauses_.producer_ids.contains(StripReplaySuffix(producer_id)))) {
    return pauses_.reason_for_all;
  }
  return "this producer_id is paused until an admin runs `neurocut training resume --producer ID`";
}

bool BatchQueue::IsThrottled(const std::string& producer_id) const {
  return throttle_end_times_.contains(producer_id);
}

void BatchQueue::CountWaiting(const LoggedBatch& batch, int64_t sign) {
  waiting_row_count_ += sign * batch.header.row_count();
  waiting_size_ += sign * batch.size;
  const auto update_backlog = [&](auto& backlogs, const auto& key) {
    Backlog& backlog = backlogs[key];
    backlog.size += sign * batch.size;
    backlog.batch_count += sign;
    if (backlog.batch_count == 0) backlogs.erase(key);
  };
  update_backlog(backlogs_, batch.header.producer_id());
  update_backlog(connection_backlogs_, batch.connection_id);
}

// The backlog's limit follows the cost of earlier rows, so it can admit more than the next steps
// learn in time. A refusal then tells the client more than its timeout would. Each producer's first
// batch keeps its turn, or a large one might never get one. Batches with max_step_rows keep their
// order, and returned ones their bisection.
void BatchQueue::RefuseOverdueBatches() {
  const TimePoint min_arrival_time =
      environment_.GetTime() - environment_.tuning().request_timeout * 3 / 4;
  if (backlog_start_time_ >= min_arrival_time) return;
  absl::flat_hash_set<std::string> producer_ids;
  for (auto next = waiting_.upper_bound(0); next != waiting_.end();) {
    const auto entry = next++;
    const LoggedBatch& batch = entry->second;
    if (batch.arrival_time >= min_arrival_time || batch.max_step_rows != 0 ||
        producer_ids.insert(batch.header.producer_id()).second) {
      continue;
    }
    Reject(unassigned_answers_, batch.header, wire::Outcome::OVERLOADED,
           "the training backlog is too long to learn this batch in time");
    CountWaiting(batch, -1);
    waiting_.erase(entry);
  }
}

bool BatchQueue::AnswerFromAppliedBatchTable(const wire::Batch& batch,
                                             std::span<const Waiter> waiters) {
  if (!applied_batch_table_.IsApplied(batch)) {
    if (!batch.only_if_first() || !applied_batch_table_.HasProducer(batch.producer_id())) {
      return false;
    }
    for (const Waiter& waiter : waiters) {
      AddRefusal(unassigned_answers_, waiter, batch, wire::Outcome::CONFLICT,
                 "only_if_first is set, but this producer_id has another applied batch");
      ++unassigned_answer_count_;
    }
    return true;
  }
  const auto applied = applied_batch_table_.FindAppliedContent(batch);
  const replication::SequenceRange claimed = replication::GetClaimedSequences(batch);
  const bool is_overlap = !applied && !applied_batch_table_.MayBeExpiredResend(batch);
  for (const Waiter& waiter : waiters) {
    ++unassigned_answer_count_;
    // The table's answer does not hold for a waiter with another range, which gets OVERLOADED.
    if (is_overlap || waiter.conditions.last_sequence.value_or(claimed.first) != claimed.last) {
      AddRefusal(unassigned_answers_, waiter, batch, wire::Outcome::CONFLICT,
                 fmt::format("another batch of this producer_id has applied some of the sequences "
                             "{} to {}, so nothing of this one was applied; query the producer, "
                             "and continue after its applied sequences",
                             claimed.first, claimed.last));
      continue;
    }
    wire::Outcome& outcome =
        AddOutcome(unassigned_answers_, waiter, wire::Outcome::CONTENT_UNKNOWN);
    if (applied) {
      outcome.set_applied_version(applied->version);
      if (applied->content_hash != waiter.content_hash &&
          applied->content_hash != waiter.encoded_content_hash) {
        outcome.set_kind(wire::Outcome::CONFLICT);
      } else {
        outcome.set_kind(wire::Outcome::DUPLICATE);
      }
    }
  }
  return true;
}

std::vector<LoggedBatch> BatchQueue::TakeBatches(uint64_t max_size) {
  if (has_unassigned_failure_) return {};
  const TimePoint now = environment_.GetTime();
  std::erase_if(quarantines_, [now](const auto& entry) { return entry.second.end_time < now; });
  std::erase_if(throttle_end_times_, [now](const auto& entry) { return entry.second < now; });
  std::vector<LoggedBatch> taken;
  std::vector<LoggedBatch> postponed;
  absl::flat_hash_set<std::string> throttled_producers;
  replication::AppliedBatchTableAdmission admission(applied_batch_table_);
  // The margin leaves versions for the empty steps that commit during a large batch.
  const Version min_last_version(applied_batch_table_.version().value() + 1 +
                                 environment_.tuning().steps.segment_lifetime_versions / 4);
  uint64_t size = 0;
  const size_t max_batch_count =
      failed_batch_count_ == 0 ? kMaxBatchesPerStep : (failed_batch_count_ + 1) / 2;
  StepRowLimits row_limits;
  FirstBatchIsolation first_batches;
  LabelRunAdmission label_runs = label_runs_;
  for (auto next = waiting_.begin(); next != waiting_.end() && taken.size() < max_batch_count;) {
    if (first_batches.DefersBatch(next->second.header) || row_limits.DefersBatch(next->second)) {
      ++next;
      continue;
    }
    // So no later batch overtakes one that does not fit.
    virtual_time_ = std::max(virtual_time_, next->first);
    if (!taken.empty() && size + next->second.size > max_size) break;
    LoggedBatch entry = std::move(waiting_.extract(next++).mapped());
    CountWaiting(entry, -1);
    const wire::Batch& batch = entry.header;
    const auto waiters = waiters_.find(BatchKey(batch.producer_id(), batch.sequence()));
    if (AnswerFromAppliedBatchTable(batch, waiters->second)) {
      waiters_.erase(waiters);
    } else if (const std::string_view reason = GetPauseReason(batch.producer_id());
               !reason.empty()) {
      Reject(unassigned_answers_, batch, wire::Outcome::PAUSED, reason);
    } else if (entry.last_version < min_last_version) {
      Reject(unassigned_answers_, batch, wire::Outcome::SEGMENT_EXPIRED, "");
    } else if (const auto found = quarantines_.find(batch.producer_id());
               found != quarantines_.end()) {
      Reject(unassigned_answers_, batch, wire::Outcome::FAILED, found->second.reason);
    } else if (!label_runs.CheckBatch(entry).ok()) {
      HoldBatch(std::move(entry));
    } else if (IsThrottled(batch.producer_id()) &&
               // NOLINTNEXTLINE(bugprone-branch-clone): a throttled batch must not be admitted.
               !throttled_producers.insert(batch.producer_id()).second) {
      postponed.push_back(std::move(entry));
    } else if (const StatusOr<bool> is_admitted = admission.AdmitBatch(batch); !is_admitted.ok()) {
      Reject(unassigned_answers_, batch,
             absl::IsAlreadyExists(is_admitted.status()) ? wire::Outcome::SEARCH_OUTDATED
                                                         : wire::Outcome::LIMIT_EXCEEDED,
             GetMessage(is_admitted.status()));
    } else if (!*is_admitted) {
      postponed.push_back(std::move(entry));
    } else {
      size += entry.size;
      row_limits.AddBatch(entry);
      label_runs.AddBatch(entry);
      first_batches.AddBatch(batch);
      taken.push_back(std::move(entry));
    }
  }
  ReturnBatches(std::move(postponed));
  RefuseOverdueBatches();
  failed_batch_count_ =
      waiting_.empty() ? 0 : failed_batch_count_ - std::min(failed_batch_count_, taken.size());
  return taken;
}

void BatchQueue::HoldBatch(LoggedBatch batch) {
  batch.first_hold_time = batch.first_hold_time.value_or(environment_.GetTime());
  held_batches_.push_back(std::move(batch));
}

void BatchQueue::UpdateLabelRuns(LabelRunAdmission label_runs) {
  label_runs_ = label_runs;
  std::vector<LoggedBatch> admitted;
  for (LoggedBatch& batch : std::exchange(held_batches_, {})) {
    if (const Status status = label_runs_.CheckBatch(batch); status.ok()) {
      admitted.push_back(std::move(batch));
    } else if (label_runs_.IsNeverAdmitted(batch) ||
               environment_.GetTime() >= *batch.first_hold_time + kMaxLabelRunDelay) {
      RejectHeldBatch(batch, GetMessage(status));
    } else {
      held_batches_.push_back(std::move(batch));
    }
  }
  ReturnBatches(std::move(admitted));
}

void BatchQueue::ReturnBatches(std::vector<LoggedBatch> batches) {
  for (LoggedBatch& batch : batches | std::views::reverse) {
    batch.rejection.clear();  // Its next step may read another version.
    CountWaiting(batch, 1);
    waiting_.emplace_hint(waiting_.begin(), 0, std::move(batch));
  }
}

void BatchQueue::BisectFailedBatches(size_t batch_count, std::string_view error) {
  failed_batch_count_ = batch_count > 1 ? batch_count : 0;
  if (batch_count > 1) return;
  const wire::Batch& batch = waiting_.begin()->second.header;
  Quarantine& quarantine = quarantines_[batch.producer_id()];
  quarantine = {environment_.GetTime() + environment_.tuning().stability_window,
                fmt::format("this producer_id is refused for {} s, because the servers could not "
                            "compute its batch with sequence {}: {}",
                            environment_.tuning().stability_window / 1s, batch.sequence(), error)};
  RefuseReturnedBatch(wire::Outcome::FAILED, quarantine.reason);
}

void BatchQueue::RefuseReturnedBatch(wire::Outcome::Kind kind, std::string_view reason) {
  const LoggedBatch failed = std::move(waiting_.extract(waiting_.begin()).mapped());
  Reject(unassigned_answers_, failed.header, kind, reason);
  CountWaiting(failed, -1);
  has_unassigned_failure_ = true;
}

void BatchQueue::AnswerBatch(const LoggedBatch& logged_batch) {
  const wire::Batch& batch = logged_batch.header;
  const std::vector<float>& logits = logged_batch.logits;
  auto& [version, answers] = assigned_answers_.back();
  if (!logged_batch.rejection.empty()) {
    throttle_end_times_[batch.producer_id()] =
        environment_.GetTime() + environment_.tuning().stability_window;
    return Reject(answers, batch, wire::Outcome::LIMIT_EXCEEDED, logged_batch.rejection);
  }
  bool is_first = true;
  const auto entry = waiters_.extract(BatchKey(batch.producer_id(), batch.sequence()));
  for (const Waiter& waiter : entry.mapped()) {
    wire::Outcome& outcome = AddOutcome(answers, waiter, wire::Outcome::DUPLICATE);
    outcome.set_applied_version(version.value());
    if (waiter.content_hash != batch.content_hash()) {
      outcome.set_kind(wire::Outcome::CONFLICT);
    } else if (std::exchange(is_first, false)) {
      outcome.set_kind(wire::Outcome::APPLIED);
      if (waiter.returns_logits) outcome.mutable_logits()->Assign(logits.begin(), logits.end());
    }
  }
}

void BatchQueue::Reject(Answers& answers, const wire::Batch& batch, wire::Outcome::Kind kind,
                        std::string_view reason) {
  const auto entry = waiters_.extract(BatchKey(batch.producer_id(), batch.sequence()));
  for (const Waiter& waiter : entry.mapped()) AddRefusal(answers, waiter, batch, kind, reason);
}

void BatchQueue::RejectHeldBatch(const LoggedBatch& batch, std::string_view reason) {
  const wire::Batch& header = batch.header;
  const auto entry = waiters_.extract(BatchKey(header.producer_id(), header.sequence()));
  for (const Waiter& waiter : entry.mapped()) {
    if (waiter.is_complete == batch.label_runs.is_complete()) {
      AddRefusal(unassigned_answers_, waiter, header, wire::Outcome::LABEL_RUN_EXCEEDED, reason);
    } else {
      AddOutcome(unassigned_answers_, waiter, wire::Outcome::OVERLOADED)
          .set_message(R"(this batch was in progress with another value of "complete")");
    }
  }
}

void BatchQueue::AssignAnswers(Version version) {
  assigned_answers_.emplace_back(version, std::exchange(unassigned_answers_, {}));
  unassigned_answer_count_ = 0;
  has_unassigned_failure_ = false;
}

void BatchQueue::ReleaseAnswers(absl::FunctionRef<bool(Version)> is_published) {
  for (; !assigned_answers_.empty() && is_published(assigned_answers_.front().first);
       assigned_answers_.pop_front()) {
    auto& [version, answers] = assigned_answers_.front();
    const replication::RollbackHistory& rollbacks = applied_batch_table_.rollback_history();
    for (auto& [gateway, message] : answers) {
      if (applied_batch_table_.version() >= version) {
        message.mutable_outcomes()->set_last_rollback_version(rollbacks.GetLastRollbackVersion());
      }
      for (wire::Outcome& outcome : *message.mutable_outcomes()->mutable_outcomes()) {
        outcome.set_version(version.value());
        // A rollback may have committed since the batch arrived.
        if (outcome.kind() != wire::Outcome::DUPLICATE) continue;
        if (rollbacks.IsUndone(outcome.applied_version())) {
          outcome.set_kind(wire::Outcome::ROLLED_BACK);
        } else if (rollbacks.IsUnrecorded(outcome.applied_version())) {
          outcome.set_kind(wire::Outcome::CONTENT_UNKNOWN);
        }
      }
      environment_.Send(gateway, message);
    }
  }
}

}  // namespace neurocut::training
