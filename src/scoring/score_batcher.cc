#include "scoring/score_batcher.h"

#include <algorithm>
#include <array>

#include "dataflow/work_limit.h"
#include "runtime/identifiers.h"

namespace neurocut::scoring {
namespace {

// A request with more rows never shares a pass with small ones, which it would delay.
constexpr uint32_t kMaxSmallRequestRows = 64;
constexpr uint32_t kMaxMicroBatchRows = 1000;
constexpr int64_t kUsualMicroBatchCount = 2;  // In flight.
// A request waits for its min_version only if this much of its timeout is left.
constexpr Duration kMinRetryTime = 20ms;

}  // namespace

ScoreBatcher::ScoreBatcher(runtime::Environment& environment, replication::VersionReader& versions,
                           const PartitionMonitor& partitions, dataflow::Router& router)
    : environment_(environment),
      settings_(router.graph().settings()),
      versions_(versions),
      partitions_(partitions),
      context_{environment, router} {}

void ScoreBatcher::Score(runtime::ScoreRequest request,
                         runtime::ReplyHandler<runtime::ScoreReply> on_reply) {
  const bool has_version = request.min_version <= versions_.snapshot().current.version;
  waiting_.push_back({std::move(request), std::move(on_reply), environment_.GetTime()});
  if (has_version && !Admit(waiting_.back())) waiting_.pop_back();
}

bool ScoreBatcher::Admit(Request& request) {
  request.is_admitted = request.is_admitted || admission_.Admit(request.content.row_count);
  if (!request.is_admitted) {
    Answer(request, absl::ResourceExhaustedError("the cluster has too many scores in flight"));
  }
  return request.is_admitted;
}

void ScoreBatcher::DropCancelledRequests() {
  for (Request& request : waiting_) {
    if (request.content.cancellation.stop_requested()) Answer(request, absl::CancelledError());
  }
  std::erase_if(waiting_, [](const Request& request) { return !request.on_reply; });
}

TimePoint ScoreBatcher::Advance() {
  TimePoint deadline = kDistantFuture;
  for (auto batch = batches_.begin(); batch != batches_.end();) {
    if (AdvanceMicroBatch(*batch)) {
      batch = batches_.erase(batch);
    } else {
      deadline = std::min(deadline, batch++->next_deadline);
    }
  }
  if (waiting_.empty()) return deadline;
  const TimePoint next_cut_time = GetNextCutTime();
  if (environment_.GetTime() < next_cut_time) return std::min(deadline, next_cut_time);
  DropCancelledRequests();
  if (waiting_.empty()) return deadline;
  CutMicroBatches();
  return std::ranges::min_element(batches_, {}, &MicroBatch::next_deadline)->next_deadline;
}

// A pass costs messages however few rows it has, so requests collect for a part of a pass's
// duration.
TimePoint ScoreBatcher::GetNextCutTime() const {
  const runtime::Tuning& tuning = environment_.tuning();
  if (waiting_.size() >= tuning.max_scoring_pass_size && waiting_.back().is_admitted) {
    return kDistantPast;
  }
  const Duration interval = std::min(
      std::chrono::round<Duration>(context_.median_live_pass_duration.value().value_or(0ms) *
                                   tuning.pass_interval_share),
      tuning.score_latency_target / 5);
  if (batches_.empty() && waiting_.back().is_admitted) return cut_time_ + interval;
  // Passes that pile up would only make each other slower.
  return cut_time_ + std::max(interval, tuning.min_pass_interval) *
                         std::max<int64_t>(1, std::ssize(batches_) - kUsualMicroBatchCount);
}

void ScoreBatcher::CutMicroBatches() {
  cut_time_ = environment_.GetTime();
  const replication::ReadId read_id = versions_.StartRead();
  std::array<MicroBatch*, 2> open_batches = {};  // For small and for large requests.
  for (Request& request : waiting_) {
    const uint32_t row_count = request.content.row_count;
    const bool is_small = row_count <= kMaxSmallRequestRows;
    MicroBatch*& batch = open_batches[is_small ? 0 : 1];
    if (batch == nullptr || batch->row_count + row_count > kMaxMicroBatchRows) {
      batch =
          &batches_.emplace_back(MicroBatch{.has_small_requests = is_small, .read_id = read_id});
      batch->stage_times.cut_time = cut_time_;
    }
    batch->row_count += row_count;
    batch->next_deadline = std::min(batch->next_deadline, request.GetDeadline());
    batch->requests.push_back(std::move(request));
  }
  waiting_.clear();
  for (MicroBatch& batch : batches_) {
    if (!batch.job && CanStartBeforeRead(batch)) StartJob(batch);
  }
}

// If so, StartJob answers no request, so nothing is decided on a version that the read may
// overrule.
bool ScoreBatcher::CanStartBeforeRead(const MicroBatch& batch) const {
  const runtime::CurrentVersion& current = versions_.snapshot().current;
  return CheckFreshness(current).ok() &&
         std::ranges::all_of(batch.requests, [&](const Request& request) {
           return request.content.min_version <= current.version;
         });
}

bool ScoreBatcher::AdvanceMicroBatch(MicroBatch& batch) {
  if (!batch.read_result && versions_.IsComplete(batch.read_id)) {
    const replication::VersionSnapshot& snapshot = versions_.snapshot();
    batch.read_result = snapshot.current;
    batch.stage_times.read_end_time = environment_.GetTime();
    const bool is_current = batch.job && (batch.job_version.version >= snapshot.current.version ||
                                          batch.job->record().state() == snapshot.record->state());
    if (!is_current && StartJob(batch)) return true;
  }
  if (batch.read_result && environment_.GetTime() >= batch.job->deadline() && StartJob(batch)) {
    return true;
  }
  if (batch.job) batch.job->Advance();
  if (batch.job && batch.job->is_finished() && batch.stage_times.pass_end_time == TimePoint()) {
    batch.stage_times.pass_end_time = environment_.GetTime();
  }
  if (batch.read_result && batch.job->is_finished() &&
      batch.job_version.version <= versions_.snapshot().current.version) {
    AnswerRequests(batch);
    return true;
  }
  return environment_.GetTime() >= batch.next_deadline && ExpireRequests(batch);
}

Status ScoreBatcher::CheckFreshness(const runtime::CurrentVersion& current) const {
  if (environment_.GetTime() - current.committed_after < runtime::kMaxVersionAge) return OkStatus();
  return MakeError(StatusCode::kFailedPrecondition,
                   "the newest version, {}, is not known to be under 2 seconds old; the cluster is "
                   "not committing steps",
                   current.version.value());
}

bool ScoreBatcher::StartJob(MicroBatch& batch) {
  const runtime::CurrentVersion& current = versions_.snapshot().current;
  const Status freshness = CheckFreshness(current);
  std::string rows;
  std::vector<Request> included;
  for (Request& request : batch.requests) {
    if (!request.on_reply) continue;
    if (!freshness.ok()) {
      Answer(request, freshness);
    } else if (request.content.min_version <= current.version) {
      if (!Admit(request)) continue;
      rows += request.content.rows;
      included.push_back(std::move(request));
    } else if (environment_.GetTime() + kMinRetryTime < request.GetDeadline()) {
      waiting_.push_back(std::move(request));
    } else {
      Answer(request, MakeError(StatusCode::kFailedPrecondition,
                                "min_version is {}, but the newest version is {}",
                                request.content.min_version.value(), current.version.value()));
    }
  }
  batch.requests = std::move(included);
  if (batch.requests.empty()) return true;
  const replication::VersionSnapshot version = versions_.GetPassVersion();
  batch.job = std::make_unique<ScoringJob>(
      context_, batch.has_small_requests ? wire::LIVE_SCORING : wire::BULK_SCORING, version.record,
      rows);
  batch.job_version = version.current;
  batch.stage_times.pass_end_time = {};
  batch.job->Advance();
  return false;
}

bool ScoreBatcher::ExpireRequests(MicroBatch& batch) {
  const TimePoint now = environment_.GetTime();
  const char* cause = "no pass completed within the timeout";
  if (!batch.read_result) {
    cause = "no majority of controllers reported a committed version within the timeout";
  } else if (partitions_.FindUnreachablePartition()) {
    cause = "some partition has no reachable server that holds the newest version";
  }
  batch.next_deadline = kDistantFuture;
  for (Request& request : batch.requests) {
    if (!request.on_reply) continue;
    if (now < request.GetDeadline()) {
      batch.next_deadline = std::min(batch.next_deadline, request.GetDeadline());
    } else if (batch.job || request.content.min_version <= versions_.snapshot().current.version) {
      Answer(request, absl::UnavailableError(cause));
    } else {
      Answer(request, MakeError(StatusCode::kFailedPrecondition,
                                "min_version is {}, but the newest known version is {}",
                                request.content.min_version.value(),
                                versions_.snapshot().current.version.value()));
    }
  }
  return batch.next_deadline == kDistantFuture;
}

void ScoreBatcher::AnswerRequests(MicroBatch& batch) {
  const ScoringJob& job = *batch.job;
  const TimePoint now = environment_.GetTime();
  // Empty steps may have been committed meanwhile. They prove the same parameters to be fresher.
  const replication::VersionSnapshot& newest = versions_.snapshot();
  const runtime::CurrentVersion current =
      newest.record->state() == job.record().state()
          ? newest.current
          : std::ranges::max(batch.job_version, *batch.read_result, {},
                             &runtime::CurrentVersion::version);
  const Status status =
      job.status().ok() ? CheckFreshness(current) : absl::UnavailableError(job.status().message());

  size_t first_row = 0;
  for (Request& request : batch.requests) {
    const size_t row_count = request.content.row_count;
    first_row += row_count;
    if (!request.on_reply) continue;
    if (batch.has_small_requests && request.content.min_version == Version()) {
      admission_.ObserveLatency(now, now - request.arrival_time);
    }
    if (!status.ok()) {
      Answer(request, status);
      continue;
    }
    const auto rows = std::span(job.results()).subspan(first_row - row_count, row_count);
    if (const std::optional<size_t> row_index = dataflow::FindRowOverWorkLimit(rows)) {
      Answer(request, dataflow::MakeWorkLimitError(settings_, *row_index));
      continue;
    }
    runtime::ScoreReply reply{current, std::vector<float>(row_count), batch.stage_times};
    reply.stage_times.arrival_time = request.arrival_time;
    std::ranges::transform(rows, reply.logits.begin(), &dataflow::RowResult::logit);
    Answer(request, std::move(reply));
  }
}

void ScoreBatcher::Answer(Request& request, StatusOr<runtime::ScoreReply> reply) {
  if (request.is_admitted) admission_.Release(request.content.row_count);
  std::exchange(request.on_reply, nullptr)(std::move(reply));
}

}  // namespace neurocut::scoring
