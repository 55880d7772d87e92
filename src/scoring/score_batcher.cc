#include "scoring/score_batcher.h"

#include <algorithm>
#include <array>

#include "dataflow/work_limit.h"
#include "engine/pass_result.h"
#include "runtime/identifiers.h"

namespace neurocut::scoring {
namespace {

// A request with more rows never shares a pass with small ones, which it would delay.
constexpr uint32_t kMaxSmallRequestRows = 64;
constexpr uint32_t kMaxMicroBatchRows = 1000;
constexpr Duration kMaxCutDelay = 500ms;
// A request waits for its min_version only if this much of its timeout is left.
constexpr Duration kMinRetryTime = 20ms;

}  // namespace

ScoreBatcher::ScoreBatcher(runtime::Environment& environment, const model::ModelSettings& settings,
                           replication::VersionReader& versions, ScoreDispatcher& dispatcher)
    : environment_(environment),
      settings_(settings),
      versions_(versions),
      dispatcher_(dispatcher) {}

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
  const TimePoint next_cut_time =
      std::min(dispatcher_.GetNextSubmitTime(
                   cut_time_, std::ranges::count_if(batches_, &MicroBatch::has_small_requests)),
               std::max(cut_time_, waiting_.front().arrival_time) + kMaxCutDelay);
  if (environment_.GetTime() < next_cut_time) return std::min(deadline, next_cut_time);
  DropCancelledRequests();
  if (waiting_.empty()) return deadline;
  CutMicroBatches();
  return std::ranges::min_element(batches_, {}, &MicroBatch::next_deadline)->next_deadline;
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
    if (!batch.work && CanStartBeforeRead(batch)) SubmitWork(batch);
  }
}

// If so, SubmitWork answers no request, so nothing is decided on a version that the read may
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
    const bool is_current =
        batch.work && (batch.work_record->version() >= snapshot.record->version() ||
                       batch.work_record->state() == snapshot.record->state());
    if (!is_current && SubmitWork(batch)) return true;
  }
  if (batch.work && batch.work->results && batch.stage_times.pass_end_time == TimePoint()) {
    batch.stage_times.pass_end_time = environment_.GetTime();
  }
  if (batch.read_result && batch.work->results &&
      batch.work->version.current.version <= versions_.snapshot().current.version) {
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

bool ScoreBatcher::SubmitWork(MicroBatch& batch) {
  const runtime::CurrentVersion& current = versions_.snapshot().current;
  const Status freshness = CheckFreshness(current);
  auto work = std::make_shared<ScoringWork>();
  std::vector<Request> included;
  for (Request& request : batch.requests) {
    if (!request.on_reply) continue;
    if (!freshness.ok()) {
      Answer(request, freshness);
    } else if (request.content.min_version <= current.version) {
      if (!Admit(request)) continue;
      work->rows += request.content.rows;
      work->row_count += request.content.row_count;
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
  work->has_small_requests = batch.has_small_requests;
  batch.work = std::move(work);
  batch.stage_times.pass_end_time = {};
  batch.work_record = versions_.GetPassVersion().record;
  dispatcher_.Submit(batch.work);
  return false;
}

bool ScoreBatcher::ExpireRequests(MicroBatch& batch) {
  const TimePoint now = environment_.GetTime();
  const char* cause = "no pass completed within the timeout";
  if (!batch.read_result) {
    cause = "no majority of controllers reported a committed version within the timeout";
  } else if (!dispatcher_.CanReachEveryPartition()) {
    cause = "some partition has no reachable server that holds the newest version";
  }
  batch.next_deadline = kDistantFuture;
  for (Request& request : batch.requests) {
    if (!request.on_reply) continue;
    if (now < request.GetDeadline()) {
      batch.next_deadline = std::min(batch.next_deadline, request.GetDeadline());
    } else if (batch.work || request.content.min_version <= versions_.snapshot().current.version) {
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
  const ScoringWork& work = *batch.work;
  const TimePoint now = environment_.GetTime();
  // Empty steps may have been committed meanwhile. They prove the same parameters to be fresher.
  const replication::VersionSnapshot& newest = versions_.snapshot();
  const runtime::CurrentVersion current =
      newest.record->state() == work.version.record->state()
          ? newest.current
          : std::ranges::max(work.version.current, *batch.read_result, {},
                             &runtime::CurrentVersion::version);
  const StatusOr<std::vector<engine::RowResult>>& results = *work.results;
  const Status status =
      results.ok() ? CheckFreshness(current) : absl::UnavailableError(results.status().message());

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
    const auto rows = std::span(*results).subspan(first_row - row_count, row_count);
    if (const Status limit_status = dataflow::CheckWorkLimit(settings_, rows); !limit_status.ok()) {
      Answer(request, limit_status);
      continue;
    }
    runtime::ScoreReply reply{current, std::vector<float>(row_count), batch.stage_times};
    reply.stage_times.arrival_time = request.arrival_time;
    std::ranges::transform(rows, reply.logits.begin(), &engine::RowResult::logit);
    Answer(request, std::move(reply));
  }
}

void ScoreBatcher::Answer(Request& request, StatusOr<runtime::ScoreReply> reply) {
  if (request.is_admitted) admission_.Release(request.content.row_count);
  std::exchange(request.on_reply, nullptr)(std::move(reply));
}

}  // namespace neurocut::scoring
