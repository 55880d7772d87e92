#include "training/step_mode.h"

#include <algorithm>

#include "replication/open_segments.h"
#include "runtime/cluster_version.h"
#include "runtime/guards.h"

namespace neurocut::training {
namespace {

// Back-to-back steps of the target duration need no empty step. If the coordinator fails after this
// gap, an election and an empty step still fit into a second.
constexpr Duration kMaxDivisibleStepGap = 500ms;
// An exhausted log may have this many versions after the fallback. By default that is several
// segment lifetimes, and more than the empty steps between two new fallbacks.
constexpr uint64_t kExhaustedLogVersionCount = 512;

using Phase = AttemptDriver::Phase;

}  // namespace

TimePoint StepMode::Advance() {
  if (!parts_.step.empty()) return AdvanceOpenStep();
  if (!parts_.committer.IsTableCurrent() || CommitAdminActionIfReady()) return kDistantFuture;
  // In later cluster versions, empty steps supersede each other and so take no further space.
  if (runtime::GetClusterVersion(parts_.committer.head()) < runtime::kClusterVersion5 &&
      IsLogExhausted()) {
    return kDistantFuture;
  }
  return StartStepIfDue();
}

bool StepMode::CommitAdminActionIfReady() {
  Committer& committer = parts_.committer;
  const std::optional<wire::AdminRequest> request =
      parts_.admin.ChooseRequest(committer.head(), [&] { return committer.AllocateAttemptId(); });
  if (request && committer.MayCommit()) {
    wire::Record record = committer.MakeNextRecord();
    parts_.admin.FillRecord(*request, committer.head(), record);
    committer.Commit(std::move(record));
  }
  return request.has_value();
}

bool StepMode::IsLogExhausted() const {
  const wire::Record& head = parts_.committer.head();
  if (!head.is_log_full() || parts_.admin.requests().NeedsRecentVersion(Version(head.version()))) {
    return false;
  }
  const auto log_space = parts_.peers.GetMajorityLogSpace();
  if (log_space == wire::Heartbeat::FILLED_BY_RETENTION) return true;
  // The remaining space is for the records that permit a trim: those of checkpoints, and enough
  // after each new fallback that the newest segments expire.
  return log_space == wire::Heartbeat::EXHAUSTED &&
         !parts_.checkpoints.has_uncommitted_checkpoint() &&
         head.version() - head.previous_checkpoint().version() >= kExhaustedLogVersionCount;
}

TimePoint StepMode::StartStepIfDue() {
  Committer& committer = parts_.committer;
  OpenStep& step = parts_.step;
  const TimePoint now = parts_.environment.GetTime();
  const bool is_control_interval =
      !parts_.failure_classifier.DecideBatchStart(parts_.replicas.view());
  // With the scaled timeouts, one lost message of the next attempt would stop commits.
  if (is_control_interval) parts_.attempts.ResetTimeouts();
  const bool starts_batches = !is_control_interval && !parts_.attempts.IsHistoryFull() &&
                              !IsLogExhausted() && !parts_.replicas.IsViewAboutToBeReplaced();
  const bool has_work = (parts_.batches.has_waiting_batches() && starts_batches) ||
                        parts_.batches.has_unassigned_answers();
  // An idle cluster commits empty steps, which prove that its version is still the newest.
  const TimePoint start_time =
      has_work
          ? step.start_time() + parts_.sizer.GetStepInterval(parts_.batches.waiting_row_count())
          : committer.last_commit_time() + parts_.environment.tuning().GetPollInterval();
  if (now < start_time) return start_time;
  if (starts_batches) step.TakeBatches(parts_.sizer.GetNextStepSize());
  if (step.empty() && !committer.MayCommit()) return kDistantFuture;
  is_repeated_step_ = step.start_time() == kDistantPast;
  step.set_start_time(now);
  if (!step.empty()) return AdvanceOpenStep();
  parts_.replicas.AdmitServers();
  committer.Commit(committer.MakeNextRecord());
  return kDistantFuture;
}

TimePoint StepMode::AdvanceOpenStep() {
  AttemptRunner& attempts = parts_.attempts;
  const TimePoint now = parts_.environment.GetTime();
  if (!attempts.has_attempt()) {
    NEUROCUT_CHECK(parts_.admin.FindReadyRollback() == nullptr);
    attempts.StartAttempt({.base = parts_.committer.head(),
                           .batches = parts_.step.batches(),
                           .label_weights = parts_.step.label_weights()});
    confirmation_deadline_.reset();
    return now;
  }
  if (attempts.attempt().phase() == Phase::kPassesComplete) {
    FinishPasses();
    return now;
  }
  return attempts.attempt().phase() == Phase::kPrepared ? CommitStepIfStored() : KeepVersionFresh();
}

void StepMode::FinishPasses() {
  if (parts_.step.HoldExcessBatches()) return;
  // Only the passes tell the errors, and so the weights of cluster version 4. The errors do not
  // depend on the weights, so the second attempt is within the limit.
  const model::GuardSettings& guards = parts_.settings.guards;
  const wire::Record& head = parts_.committer.head();
  if (const model::FeedLimit limit = runtime::GetDiscountLimit(guards, head);
      limit.burst_rows != 0) {
    const model::LabelWeights weights =
        runtime::ReadFeedUsage(head.feed_usage())
            .ChooseWeights(limit, parts_.attempts.attempt().passes().MakeCut().summary.SumLabels());
    if (!std::ranges::equal(weights, parts_.step.label_weights(), std::greater_equal())) {
      parts_.step.set_label_weights(weights);
      return parts_.attempts.DiscardAttempt();
    }
  }
  parts_.attempts.StartPreparing();
}

// Commits an empty step during a long attempt, but only while that makes progress, or while
// it leaves out returned servers. Those would otherwise replace a paused one.
TimePoint StepMode::KeepVersionFresh() {
  Committer& committer = parts_.committer;
  const AttemptDriver& attempt = parts_.attempts.attempt();
  const TimePoint commit_time = committer.last_commit_time();
  const Duration step_duration = parts_.environment.tuning().steps.target_step_duration;
  const TimePoint due_time =
      parts_.step.IsLarge() || is_repeated_step_ || commit_time > attempt.start_time()
          ? commit_time + step_duration
          : commit_time + kMaxDivisibleStepGap;
  if (parts_.environment.GetTime() < due_time) return due_time;
  const bool is_stalled = attempt.progress_time() <= std::max(commit_time, attempt.start_time()) &&
                          !parts_.replicas.HasReturnedServers();
  if (is_stalled || !committer.MayCommit()) return kDistantFuture;
  parts_.replicas.ChooseReturnedServers();
  parts_.step.RenewSegments(committer.head_version().GetNext());
  committer.Commit(committer.MakeNextRecord());
  return kDistantFuture;
}

TimePoint StepMode::CommitStepIfStored() {
  runtime::Environment& environment = parts_.environment;
  const bool is_stored = replication::HasMajorityStored(environment.topology(), parts_.peers,
                                                        ListSegments(parts_.step.batches()));
  const bool may_commit = parts_.committer.MayCommit();
  if (is_stored || !may_commit || !parts_.peers.HasLogMajority()) {
    confirmation_deadline_.reset();
    if (is_stored && may_commit) CommitStep();
    return kDistantFuture;
  }
  const TimePoint now = environment.GetTime();
  if (!confirmation_deadline_) {
    confirmation_deadline_ = now + environment.tuning().GetReplyTimeout();
  }
  if (now < *confirmation_deadline_) return *confirmation_deadline_;
  environment.Log(runtime::Severity::kWarning,
                  "repeating a step: no majority of the controllers has its batches on disk");
  parts_.step.ExpireSegments();
  parts_.step.Withdraw();
  return now;
}

void StepMode::CommitStep() {
  const AttemptDriver& attempt = parts_.attempts.attempt();
  const std::span<const LoggedBatch> batches = parts_.step.batches();
  wire::Record record = parts_.committer.MakeAttemptRecord(attempt);
  runtime::SetLabelWeights(record, attempt.plan().label_weights);
  const Status status =
      FillRecord(parts_.settings, parts_.committer.head(), batches, attempt.result(), record);
  if (!status.ok()) return parts_.environment.Halt(status);
  uint64_t byte_count = 0;
  uint64_t limited_size = 0;
  for (const LoggedBatch& batch : batches) {
    NEUROCUT_CHECK(batch.last_version >= Version(record.version()));
    byte_count += batch.header.row_byte_count();
    if (batch.max_step_rows != 0) limited_size += batch.size;
  }
  parts_.estimator.ObserveWork(byte_count, attempt.cut().work);
  parts_.sizer.ObserveAttempt(SumSizes(batches), attempt.duration(), limited_size);
  parts_.failure_classifier.ObservePreparedStep();
  parts_.attempts.ObservePreparedStep();
  parts_.committer.Commit(std::move(record), &attempt);
}

void StepMode::FinishAttempt() {
  parts_.committer.PublishState();
  parts_.reporter.ObserveStep(parts_.attempts.attempt().result().summary,
                              parts_.committer.last_commit_time() - parts_.step.start_time());
  parts_.attempts.DiscardAttempt();
  parts_.step.AnswerBatches();
}

void StepMode::CheckInvariants() const {
  NEUROCUT_CHECK(parts_.replicas.state() == parts_.committer.head().state());
  if (!parts_.attempts.has_attempt()) return;
  const AttemptPlan& plan = parts_.attempts.attempt().plan();
  const std::span<const LoggedBatch> batches = parts_.step.batches();
  NEUROCUT_CHECK(!plan.is_replay && !plan.rollback_id && !batches.empty());
  NEUROCUT_CHECK(plan.batches.data() == batches.data() && plan.batches.size() == batches.size());
}

}  // namespace neurocut::training
