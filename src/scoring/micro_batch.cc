#include "scoring/micro_batch.h"

#include <algorithm>
#include <limits>

#include "dataflow/work_limit.h"
#include "runtime/identifiers.h"
#include "base/knob_trace.h"

namespace neurocut::scoring {
namespace {

// Only a rollback gives a later checkpoint an earlier state. It may have replaced the view with
// servers that lack the state of `record`, and passes go only to those.
bool IsRolledBack(const wire::Record& record, const wire::Record& newest) {
  const wire::Checkpoint& checkpoint = newest.previous_checkpoint();
  return checkpoint.version() > record.version() &&
         checkpoint.state().version() < record.state().version();
}

}  // namespace

Status CheckFreshness(const runtime::CurrentVersion& current, TimePoint now) {
  if (now - current.committed_after < runtime::kMaxVersionAge) return OkStatus();
  return MakeError(StatusCode::kFailedPrecondition,
                   "the newest version, {}, is not known to be under 2 seconds old; the cluster is "
                   "not committing steps",
                   current.version.value());
}

Status MakeOverloadError() {
  return absl::ResourceExhaustedError(
      "the cluster has too many scores in flight to answer this request in time");
}

MicroBatch::MicroBatch(BatchContext& context, std::vector<PendingScore> requests,
                       replication::ReadId read_id)
    : context_(context), requests_(std::move(requests)), read_id_(read_id) {
  stage_times_.cut_time = context.environment.GetTime();
  for (const PendingScore& request : requests_) {
    next_deadline_ = std::min(next_deadline_, request.GetDeadline());
  }
}

void MicroBatch::Answer(PendingScore& request, TimePoint now, Outcome outcome,
                        StatusOr<runtime::ScoreReply> reply) {
  --unanswered_count_;
  context_.admission.Release(now, request.ticket, outcome, delays_);
  std::exchange(request.on_reply, nullptr)(std::move(reply));
}

void MicroBatch::ShedRequests() {
  if (job_) return;
  const TimePoint now = context_.environment.GetTime();
  for (PendingScore& request : requests_) {
    if (request.on_reply && context_.admission.IsExcess(request.ticket)) {
      Answer(request, now, Outcome::kDropped, MakeOverloadError());
    }
  }
}

TimePoint MicroBatch::GetRefusalTime() const {
  return is_refused_ ? kDistantFuture : context_.admission.GetRefusalTime(first_ticket_);
}

// A late request delays all later ones of its connection. The servers still compute the passes that
// have started, so their tickets are released only when those end.
void MicroBatch::RefuseLateRequests() {
  is_refused_ = true;
  for (PendingScore& request : requests_) {
    if (!request.on_reply || request.ticket.is_probe()) continue;
    if (job_) {
      std::exchange(request.on_reply, [](const auto&) {})(MakeOverloadError());
    } else {
      Answer(request, context_.environment.GetTime(), Outcome::kDropped, MakeOverloadError());
    }
  }
}

void MicroBatch::DropCancelledRequests() {
  for (PendingScore& request : requests_) {
    if (request.on_reply && request.content.cancellation.stop_requested()) {
      Answer(request, context_.environment.GetTime(), Outcome::kDropped, absl::CancelledError());
    }
  }
}

bool MicroBatch::StartPass(uint64_t max_size) {
  if (job_ && !job_->has_waiting_rows()) return false;
  DropCancelledRequests();
  if (is_finished() || (!job_ && !CreateJob())) return false;
  if (!is_repeated_) pass_wait_ = context_.environment.GetTime() - stage_times_.cut_time;
  job_->StartPass(max_size);
  return true;
}

bool MicroBatch::CreateJob() {
  const TimePoint now = context_.environment.GetTime();
  std::erase_if(requests_, [](const PendingScore& request) { return !request.on_reply; });
  if (const Status status = CheckFreshness(context_.versions.snapshot().current, now);
      !status.ok()) {
    if (!read_result_) return false;  // The read may find a fresh version.
    for (PendingScore& request : requests_) Answer(request, now, Outcome::kDropped, status);
    return false;
  }
  std::string rows;
  uint32_t row_count = 0;
  TimePoint deadline = now;
  for (const PendingScore& request : requests_) {
    rows += request.content.rows;
    row_count += request.content.row_count;
    deadline = std::max(deadline, request.GetDeadline());
  }
  const replication::VersionSnapshot version = context_.versions.GetPassVersion();
  job_ =
      std::make_unique<ScoringJob>(context_, version.record, std::move(rows), row_count, deadline);
  job_version_ = version.current;
  stage_times_.pass_end_time = {};
  return true;
}

void MicroBatch::Advance(TimePoint now) {
  const replication::VersionSnapshot& newest = context_.versions.snapshot();
  if (!read_result_ && context_.versions.IsComplete(read_id_)) {
    read_result_ = newest.current;
    stage_times_.read_end_time = now;
    if (job_ && job_version_.version < newest.current.version &&
        job_->record().state() != newest.record->state()) {
      DiscardJob();
    }
  }
  if (job_) AdvanceJob(now);
  if (now >= next_deadline_) ExpireRequests(now);
  if (now >= GetRefusalTime()) RefuseLateRequests();
}

void MicroBatch::DiscardJob() {
  job_.reset();
  is_repeated_ = true;
}

runtime::CurrentVersion MicroBatch::GetReplyVersion() const {
  // Empty steps may have been committed meanwhile. They prove the same parameters to be fresher.
  const replication::VersionSnapshot& newest = context_.versions.snapshot();
  if (newest.record->state() == job_->record().state()) return newest.current;
  return std::ranges::max(job_version_, *read_result_, {}, &runtime::CurrentVersion::version);
}

void MicroBatch::AdvanceJob(TimePoint now) {
  job_->CollectPasses();
  if (job_->is_finished() && stage_times_.pass_end_time == TimePoint()) {
    stage_times_.pass_end_time = now;
    stage_times_.pass_start_time = job_->pass_start_time();
    stage_times_.hops = job_->hop_durations();
    delays_ = {pass_wait_ + job_->delays().server_queue, job_->delays().transit};
  }
  if (!read_result_ || job_version_.version > context_.versions.snapshot().current.version) return;
  if (now - GetReplyVersion().committed_after >= runtime::kMaxVersionAge ||
      (!job_->is_finished() &&
       IsRolledBack(job_->record(), *context_.versions.GetPassVersion().record))) {
    DiscardJob();
  } else if (job_->is_finished()) {
    AnswerRequests(now);
  }
}

void MicroBatch::AnswerRequests(TimePoint now) {
  const runtime::CurrentVersion current = GetReplyVersion();
  std::span remaining_rows(job_->results());
  TRACE(1, "B %ld %zu %ld %ld %ld %d %d %ld %ld %ld %ld %ld\n", TraceNow(), requests_.size(), (now - stage_times_.cut_time) / 1us, (stage_times_.read_end_time - stage_times_.cut_time) / 1us, (stage_times_.pass_start_time - stage_times_.cut_time) / 1us, (int)is_repeated_, (int)g_is_forwarding, stage_times_.hops.first_reply / 1us, stage_times_.hops.median_reply / 1us, stage_times_.hops.last_reply / 1us, stage_times_.hops.hedged_reply / 1us, (long)job_->record().state().version());
  for (PendingScore& request : requests_) {
    const auto rows = remaining_rows.first(request.content.row_count);
    remaining_rows = remaining_rows.subspan(rows.size());
    if (!request.on_reply) continue;
    if (!job_->status().ok()) {
      Answer(request, now, Outcome::kDropped, absl::UnavailableError(job_->status().message()));
    } else if (const std::optional<size_t> row_index =
                   dataflow::FindRowOverWorkLimit(rows.first(request.content.CountOwnRows()))) {
      Answer(request, now, Outcome::kServed,
             dataflow::MakeWorkLimitError(context_.router.graph().settings(), *row_index));
    } else {
      runtime::ScoreReply reply{current, std::vector<float>(rows.size()), stage_times_,
                                job_->record().state()};
      reply.stage_times.arrival_time = request.arrival_time;
      std::ranges::transform(rows, reply.logits.begin(), [](const dataflow::RowResult& row) {
        return row.is_over_work_limit ? std::numeric_limits<float>::quiet_NaN() : row.logit;
      });
      Answer(request, now, Outcome::kServed, std::move(reply));
    }
  }
}

void MicroBatch::ExpireRequests(TimePoint now) {
  const char* cause = "no pass completed within the timeout";
  Outcome outcome = Outcome::kDropped;
  if (!read_result_) {
    cause = "no majority of controllers reported a committed version within the timeout";
  } else if (context_.partitions.FindUnreachablePartition()) {
    cause = "some partition has no reachable server that holds the newest version";
  } else {
    outcome = Outcome::kExpired;
  }
  next_deadline_ = kDistantFuture;
  for (PendingScore& request : requests_) {
    if (!request.on_reply) continue;
    if (now < request.GetDeadline()) {
      next_deadline_ = std::min(next_deadline_, request.GetDeadline());
    } else {
      Answer(request, now, outcome, absl::UnavailableError(cause));
    }
  }
}

}  // namespace neurocut::scoring
