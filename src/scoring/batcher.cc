#include "scoring/batcher.h"

#include <algorithm>
#include <cmath>
#include "base/knob_trace.h"

namespace neurocut::scoring {
namespace {

constexpr int64_t kUsualBatchCount = 2;  // In flight.
constexpr uint32_t kWindowPassCount = kUsualBatchCount + 1;
constexpr double kMaxExtraPassCount = 4;  // In an overload (journal/bursts.md).
// Doubled input values can activate tens of times as many neurons.
constexpr float kLargeMagnitudeRatio = 2;
// A row with such values is costly if it has this share of the largest live request's size, and
// this multiple of the usual row's work.
constexpr double kCostlyRowSizeShare = 1.0 / 8;
constexpr double kCostlyRowWorkRatio = 2;
// A row is wide only from this multiple of the usual length, since some models have no cheap rows.
constexpr float kWideRowLengthRatio = 2;
// The encoding of a wide row has fewer bytes for each input, so its length understates its work.
constexpr size_t kWideRowWorkFactor = 8;
// The bulk window halves when a live micro-batch takes this share of the latency target. While it
// is full, it grows by kBulkWindowGrowth of the size of each pass.
constexpr double kBulkBackoffLatencyShare = 0.6;
constexpr double kBulkWindowGrowth = 1.0 / 16;
// Below this many requests in a pass, the interval between passes shrinks in proportion. Smaller
// passes finish sooner, and the message rate stays bounded (journal/pass-interval.md).
constexpr double kFullIntervalRequestCount = 40;

size_t GetMeanRowBytes(const runtime::ScoreRequest& request) {
  return request.rows.size() / std::max(request.row_count, 1U);
}

}  // namespace

// In an overload, the allowed work forms several passes, which keep several servers busy. Each
// pass costs its messages, so only passes of few messages may be smaller than half of that work.
double Batcher::ClassQueue::GetFullBatchSize() const {
  const double pass_count =
      kUsualBatchCount + kMaxExtraPassCount / context.router.graph().request_count();
  return std::clamp(context.admission.GetLimit() / pass_count, max_batch_size / 8, max_batch_size);
}

Batcher::Batcher(runtime::Environment& environment, replication::VersionReader& versions,
                 const PartitionMonitor& partitions, dataflow::Router& router)
    : environment_(environment),
      versions_(versions),
      interval_factor_(std::min(1.0, router.graph().request_count() / kFullIntervalRequestCount)),
      live_{{{environment, router, wire::LIVE_SCORING, row_work_}, versions, partitions},
            static_cast<double>(max_live_pass_size_)},
      bulk_{{{environment, router, wire::BULK_SCORING, row_work_}, versions, partitions},
            static_cast<double>(tuning_.scoring.max_live_request_size)} {}

void Batcher::Score(runtime::ScoreRequest request,
                    runtime::ReplyHandler<runtime::ScoreReply> on_reply) {
  const TimePoint now = environment_.GetTime();
  if (request.min_version > versions_.snapshot().current.version) {
    deferred_.push_back({std::move(request), std::move(on_reply), now});
  } else {
    AdmitRequest({std::move(request), std::move(on_reply), now}, now);
  }
}

bool Batcher::IsBulk(const runtime::ScoreRequest& request) const {
  const auto pipelines = costly_pipelines_.find(request.connection_id);
  return IsCostly(request) ||
         (pipelines != costly_pipelines_.end() &&
          std::ranges::find(pipelines->second, request.cancellation) != pipelines->second.end());
}

void Batcher::TrackCostlyRequest(PendingScore& request) {
  const runtime::ScoreRequest& content = request.content;
  if (!content.cancellation.stop_possible()) return;  // It belongs to no pipeline.
  costly_pipelines_[content.connection_id].push_back(content.cancellation);
  request.on_reply =
      [this, connection_id = content.connection_id, pipeline = content.cancellation,
       on_reply = std::move(request.on_reply)](StatusOr<runtime::ScoreReply> reply) mutable {
        std::vector<std::stop_token>& pipelines = costly_pipelines_.at(connection_id);
        pipelines.erase(std::ranges::find(pipelines, pipeline));
        if (pipelines.empty()) costly_pipelines_.erase(connection_id);
        on_reply(std::move(reply));
      };
}

std::optional<double> Batcher::EstimateSizeByValues(const runtime::ScoreRequest& request) const {
  if (request.max_input_magnitude < kLargeMagnitudeRatio * usual_input_magnitude_.value()) return 0;
  const std::optional<double> visit_count =
      row_work_.EstimateVisitCount(request.max_input_magnitude);
  if (!visit_count) return std::nullopt;
  return request.row_count * *visit_count / static_cast<double>(tuning_.passes.standard_row_work);
}

bool Batcher::HasCostlyValues(const runtime::ScoreRequest& request) const {
  const std::optional<double> size = EstimateSizeByValues(request);
  if (!size) return true;
  const double max_size = tuning_.scoring.max_live_request_size;
  if (request.row_count > 1 && *size > max_size) return true;
  const double usual_row_size =
      row_work_.EstimateVisitCount(usual_input_magnitude_.value()).value_or(0) /
      static_cast<double>(tuning_.passes.standard_row_work);
  return *size > request.row_count *
                     std::max(kCostlyRowSizeShare * max_size, kCostlyRowWorkRatio * usual_row_size);
}

bool Batcher::IsCostly(const runtime::ScoreRequest& request) const {
  const dataflow::WorkEstimator& estimator = live_.context.estimator;
  const bool is_large =
      request.row_count > 1 && estimator.EstimateSize(request.row_count, request.rows.size()) >
                                   tuning_.scoring.max_live_request_size;
  const size_t row_bytes = GetMeanRowBytes(request);
  const bool has_wide_rows =
      static_cast<float>(row_bytes) >= kWideRowLengthRatio * usual_row_bytes_.value() &&
      estimator.EstimateSize(1, kWideRowWorkFactor * row_bytes) >
          tuning_.scoring.max_live_request_size;
  return is_large || has_wide_rows || HasCostlyValues(request);
}

Batcher::ClassQueue& Batcher::ChooseQueue(const runtime::ScoreRequest& request, TimePoint now) {
  // Empty rows, such as those of readiness probes, say nothing about the usual row.
  if (request.max_input_magnitude != 0) {
    usual_input_magnitude_.AddSample(now, request.connection_id, request.max_input_magnitude);
    usual_row_bytes_.AddSample(now, request.connection_id,
                               static_cast<float>(GetMeanRowBytes(request)));
  }
  return IsBulk(request) ? bulk_ : live_;
}

void Batcher::AdmitRequest(PendingScore request, TimePoint now, bool is_in_burst) {
  const runtime::ScoreRequest& content = request.content;
  ClassQueue& queue = is_in_burst ? bulk_ : ChooseQueue(content, now);
  double size =
      queue.context.estimator.EstimateUnroundedSize(content.row_count, content.rows.size());
  if (&queue == &live_) size = std::max(size, EstimateSizeByValues(content).value_or(0));
  const std::optional<AdmissionController::Ticket> ticket =
      queue.context.admission.Admit(now, content.connection_id, size, request.GetDeadline() - now,
                                    static_cast<double>(GetWindow(queue, Priority::kBacklogged)));
  if (!ticket) return request.on_reply(MakeOverloadError());
  request.ticket = *ticket;
  if (&queue == &live_ && !ticket->is_probe()) {
    if (last_connection_id_.value_or(content.connection_id) != content.connection_id) {
      shared_until_ = now + UsualValue::kConnectionLifetime;
    }
    last_connection_id_ = content.connection_id;
  }
  if (is_in_burst || (&queue == &bulk_ && IsCostly(content))) TrackCostlyRequest(request);
  queue.waiting_size += ticket->size;
  queue.waiting_priority = std::min(queue.waiting_priority, ticket->priority);
  queue.waiting.push_back(std::move(request));
}

TimePoint Batcher::AdvanceDeferredRequests(TimePoint now) {
  if (deferred_.empty()) return kDistantFuture;
  const bool has_read = poll_read_id_ && versions_.IsComplete(*poll_read_id_);
  if (!has_read && now < next_poll_time_) return next_poll_time_;
  const runtime::CurrentVersion& current = versions_.snapshot().current;
  const Status freshness = has_read ? CheckFreshness(current, now) : OkStatus();
  // One version releases all that a connection has queued. At most one pass of that is live.
  absl::flat_hash_map<uint64_t, double> released_sizes;
  for (PendingScore& request : deferred_) {
    const Version min_version = request.content.min_version;
    Status status = freshness;
    if (request.content.cancellation.stop_requested()) {
      status = absl::CancelledError();
    } else if (min_version <= current.version) {
      double& released_size = released_sizes[request.content.connection_id];
      const bool is_in_burst = released_size >= tuning_.scoring.max_scoring_pass_size;
      released_size += live_.context.estimator.EstimateUnroundedSize(request.content.row_count,
                                                                     request.content.rows.size());
      AdmitRequest(std::exchange(request, {}), now, is_in_burst);
      continue;
    } else if (now >= request.GetDeadline()) {
      status = MakeError(StatusCode::kFailedPrecondition,
                         "min_version is {}, but the newest known version is {}",
                         min_version.value(), current.version.value());
    }
    if (!status.ok()) std::exchange(request.on_reply, nullptr)(status);
  }
  std::erase_if(deferred_, [](const PendingScore& request) { return !request.on_reply; });
  if (has_read || deferred_.empty()) poll_read_id_.reset();
  if (deferred_.empty()) return kDistantFuture;
  if (now >= next_poll_time_) {
    next_poll_time_ = now + tuning_.scoring.min_pass_interval;
    if (!poll_read_id_) poll_read_id_ = versions_.StartRead();
  }
  return next_poll_time_;
}

TimePoint Batcher::Advance() {
  const TimePoint now = environment_.GetTime();
  TimePoint next_time = AdvanceDeferredRequests(now);
  AdvanceQueue(live_, now);
  StartLivePasses(now);
  AdvanceQueue(bulk_, now);
  // One pass in each iteration of the event loop, so that live requests come between them.
  if (StartBulkPass(now)) next_time = now;
  for (ClassQueue* queue : {&live_, &bulk_}) {
    RemoveFinishedBatches(*queue, now);
    next_time =
        std::min({next_time, GetNextCutTime(*queue), queue->context.admission.GetNextUpdateTime()});
    for (const MicroBatch& batch : queue->batches) {
      next_time = std::min(next_time, batch.GetNextDeadline());
    }
  }
  return next_time;
}

void Batcher::AdvanceQueue(ClassQueue& queue, TimePoint now) {
  for (MicroBatch& batch : queue.batches) batch.Advance(now);
  RemoveFinishedBatches(queue, now);
  if (now >= GetNextCutTime(queue)) CutMicroBatches(queue, now);
  if (!queue.context.admission.UpdateEstimates(now)) return;
  for (MicroBatch& batch : queue.batches) batch.ShedRequests();
}

void Batcher::RemoveFinishedBatches(ClassQueue& queue, TimePoint now) {
  queue.batches.remove_if([&](const MicroBatch& batch) {
    if (!batch.is_finished()) return false;
    const TimePoint start_time = batch.first_ticket().admission_time;
    if (&queue == &live_ && start_time > backoff_time_ &&
        now - start_time > kBulkBackoffLatencyShare * tuning_.scoring.score_latency_target) {
      backoff_time_ = now;
      bulk_window_ = std::max<double>(bulk_window_ / 2, tuning_.scoring.max_live_request_size);
    }
    return true;
  });
}

// A pass costs messages however few rows it has, so requests collect for a part of a pass's
// duration. That takes little of the latency target, unless the cluster misses it even when idle.
TimePoint Batcher::GetNextCutTime(const ClassQueue& queue) const {
  if (queue.waiting.empty()) return kDistantFuture;
  if (queue.waiting_size >= queue.GetFullBatchSize()) return kDistantPast;
  const Duration target = tuning_.scoring.score_latency_target;
  const Duration interval = std::min(
      std::chrono::round<Duration>(queue.context.median_pass_duration.value().value_or(0ms) *
                                   Knob("share", tuning_.scoring.pass_interval_share)),
      std::max(target / 5, queue.context.admission.GetBaseLatency() - target));
  // An overload needs throughput, and larger passes take less CPU time for each row. But waiting
  // for them would take most of the latency that a short timeout allows.
  const bool needs_large_passes =
      queue.context.admission.is_overloaded() && queue.waiting.front().ticket.timeout >= target;
  const double factor = needs_large_passes ? 1 : interval_factor_;
  const auto get_cut_time = [&](Duration full_interval) {
    return queue.cut_time + std::chrono::round<Duration>(full_interval * factor);
  };
  if (queue.batches.empty()) return get_cut_time(interval);
  if (!queue.context.median_pass_duration.value()) {
    // Until the first pass has shown how long one takes, the interval doubles.
    return queue.cut_time +
           std::clamp(queue.cut_time - queue.batches.front().first_ticket().admission_time,
                      tuning_.scoring.min_pass_interval, tuning_.pause_timeout);
  }
  // Passes that pile up would only make each other slower. A batch that is overtaken adds none.
  const auto is_ahead = [&](const MicroBatch& batch) {
    return &queue != &live_ || batch.first_ticket().priority <= queue.waiting_priority;
  };
  const int64_t excess_count = std::ranges::count_if(queue.batches, is_ahead) - kUsualBatchCount;
  const Duration full_interval =
      std::max(interval, tuning_.scoring.min_pass_interval) * std::max<int64_t>(1, excess_count);
  if (excess_count <= 0 || &queue != &live_) return get_cut_time(full_interval);
  // One late pass may only be waiting for a paused server.
  const MicroBatch& second_batch = *std::next(queue.batches.begin());
  const Duration age = queue.cut_time - second_batch.first_ticket().admission_time;
  if (age <= target) return get_cut_time(full_interval);
  // A server that is behind catches up only if it gets fewer passes, as after its peers' failure.
  return queue.cut_time + std::max(full_interval, std::min(age / 4, tuning_.pause_timeout));
}

void Batcher::CutMicroBatches(ClassQueue& queue, TimePoint now) {
  queue.cut_time = now;
  const replication::ReadId read_id = versions_.StartRead();
  const double full_size = queue.GetFullBatchSize();
  const double mean_size = queue.waiting_size / std::ceil(queue.waiting_size / full_size);
  // Connections take turns in the bulk class, where one request can be seconds of work. Live
  // requests overtake only those of a lower priority.
  const auto get_priority = [&](const PendingScore& request) {
    return &queue == &bulk_ ? Priority::kNormal : request.ticket.priority;
  };
  const auto get_order = [&](const AdmissionController::Ticket& ticket) {
    return &queue == &bulk_ ? ticket.virtual_finish_time : static_cast<double>(ticket.priority);
  };
  if (!std::ranges::is_sorted(queue.waiting, {}, get_priority)) {
    std::ranges::stable_sort(queue.waiting, {}, get_priority);
  }
  for (auto begin = queue.waiting.begin(), end = begin; begin != queue.waiting.end(); begin = end) {
    double size = 0;
    do {
      size += end++->ticket.size;
    } while (end != queue.waiting.end() && get_priority(*end) == get_priority(*begin) &&
             size < mean_size && size + end->ticket.size <= full_size);
    auto position = queue.batches.end();
    while (position != queue.batches.begin() &&
           get_order(std::prev(position)->first_ticket()) > get_order(begin->ticket)) {
      --position;
    }
    queue.batches.emplace(
        position, queue.context,
        std::vector<PendingScore>(std::move_iterator(begin), std::move_iterator(end)), read_id);
  }
  queue.waiting.clear();
  queue.waiting_size = 0;
  queue.waiting_priority = Priority::kDominant;
}

// At the start of an overload, the excess thus waits where it can still be refused. Servers know no
// priority, so a low one gets only as much work in flight as leaves later requests on time.
uint64_t Batcher::GetWindow(const ClassQueue& queue, Priority priority) const {
  const double pass_size =
      &queue == &live_ ? max_live_pass_size_ : tuning_.scoring.max_scoring_pass_size;
  const double min_window =
      priority == Priority::kNormal ? kWindowPassCount * pass_size : pass_size;
  return static_cast<uint64_t>(
      std::min<double>(std::max(queue.context.admission.GetTimelySize(priority), min_window),
                       tuning_.scoring.max_running_scoring_size));
}

void Batcher::StartLivePasses(TimePoint now) {
  const bool is_shared = now < shared_until_;
  for (MicroBatch& batch : live_.batches) {
    const uint64_t window =
        GetWindow(live_, is_shared ? batch.first_ticket().priority : Priority::kNormal);
    const uint64_t max_size =
        std::clamp<uint64_t>(window / kWindowPassCount, 1, max_live_pass_size_);
    do {
      if (live_.context.running_size >= window) return;
    } while (batch.StartPass(max_size));
  }
}

bool Batcher::StartBulkPass(TimePoint now) {
  const uint64_t& running_size = bulk_.context.running_size;
  const bool has_live_traffic = now < live_.cut_time + runtime::kMaxVersionAge;
  const uint64_t window = has_live_traffic ? static_cast<uint64_t>(bulk_window_) : GetWindow(bulk_);
  if (running_size >= window) return false;
  const uint64_t max_size = std::min<uint64_t>(window, tuning_.scoring.max_scoring_pass_size);
  if (std::ranges::none_of(bulk_.batches,
                           [=](MicroBatch& batch) { return batch.StartPass(max_size); })) {
    return false;
  }
  if (has_live_traffic && running_size >= window) {
    bulk_window_ = std::min(bulk_window_ + kBulkWindowGrowth * static_cast<double>(max_size),
                            static_cast<double>(GetWindow(bulk_)));
  }
  return true;
}

}  // namespace neurocut::scoring
