#include "tools/bench/train_driver.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "tools/history/history.h"

namespace neurocut::tools {
namespace {

// A gateway reads at most 1,000 batches ahead on one connection.
constexpr PoolOptions kPoolOptions = {.connections_per_gateway = 4,
                                      .max_outstanding_count = 1000,
                                      .stall_threshold = 1s,
                                      .response_timeout = 5s};
// Resends may raise the rate of requests to this multiple, so that they cannot delay scoring.
constexpr double kMaxCatchUpFactor = 4;
// A gateway that is too slow for the timeout would otherwise get the whole backlog again and again,
// and acknowledge almost none of it. Each acknowledgement then widens the window by one.
constexpr size_t kWindowSizeAfterTimeout = 16;
constexpr Duration kMinRetryDelay = 25ms;
constexpr int kMaxRetryDoublings = 5;
// About this many batches a second ask for their scores before learning.
constexpr double kSampledBatchRate = 50;

bool IsRejection(int http_status) {
  return http_status / 100 == 4 && http_status != 408 && http_status != 429;
}

double ComputeLogLoss(double logit, bool label) {
  const double margin = label ? -logit : logit;
  return std::max(margin, 0.0) + std::log1p(std::exp(-std::abs(margin)));
}

}  // namespace

TrainDriver::TrainDriver(DriverContext context, std::vector<std::string> producer_ids)
    : context_(context),
      producer_ids_(std::move(producer_ids)),
      pool_(context.io_context, context.endpoints, kPoolOptions, MixBits(context.stream.id),
            [this](const PoolOutcome& outcome) { HandleOutcome(outcome); }) {}

void TrainDriver::Tick(TimePoint now) {
  if (IsFinished()) return;
  pool_.CheckConnections(now);
  while (const auto scheduled_time = context_.schedule.TakeDueTime(now)) AddBatch(*scheduled_time);
  while (!delayed_indices_.empty() && delayed_indices_.begin()->first <= now) {
    ready_indices_.insert(delayed_indices_.extract(delayed_indices_.begin()).mapped());
  }
  if (ready_indices_.empty() || pool_.outstanding_count() >= window_size_) return;
  const auto tick_limit = static_cast<size_t>(
      1 + std::ceil(kMaxCatchUpFactor * context_.schedule.rate() * ToSeconds(kTickInterval)));
  const size_t count = std::min({pool_.SelectConnection(now), ready_indices_.size(), tick_limit,
                                 window_size_ - pool_.outstanding_count()});
  for (size_t index = 0; index < count; ++index) {
    SendBatch(ready_indices_.extract(ready_indices_.begin()).value(), now);
  }
  if (count > 0) pool_.Flush();
}

void TrainDriver::DropUnappliedBatches() {
  if (std::exchange(drops_unapplied_batches_, true)) return;
  std::erase_if(ready_indices_, [&](uint64_t index) { return !batches_[index].may_be_applied; });
  std::erase_if(delayed_indices_,
                [&](const auto& entry) { return !batches_[entry.second].may_be_applied; });
}

bool TrainDriver::IsFinished() const {
  return context_.schedule.IsFinished() && ready_indices_.empty() && delayed_indices_.empty() &&
         pool_.outstanding_count() == 0;
}

void TrainDriver::AddBatch(TimePoint scheduled_time) {
  const uint64_t batch_index = batches_.size();
  Batch& batch = batches_.emplace_back();
  batch.scheduled_time = scheduled_time;
  batch.message.set_producer_index(batch_index % producer_ids_.size());
  batch.message.set_sequence(batch_index / producer_ids_.size());
  batch.message.set_first_row(batch_index * kRowsPerBatch);
  batch.message.set_row_count(kRowsPerBatch);
  batch.message.set_scheduled_time_us(FloorMicroseconds(scheduled_time));
  ready_indices_.insert(batch_index);
}

void TrainDriver::SendBatch(uint64_t batch_index, TimePoint now) {
  Batch& batch = batches_[batch_index];
  const auto sample_interval =
      static_cast<uint64_t>(std::ceil(context_.schedule.rate() / kSampledBatchRate));
  body_.clear();
  fmt::format_to(std::back_inserter(body_),
                 R"({{"producer_id":"{}","sequence":{},"return_scores":{},"transactions":[)",
                 producer_ids_[batch.message.producer_index()], batch.message.sequence(),
                 batch_index % sample_interval == 0);
  for (uint32_t offset = 0; offset < kRowsPerBatch; ++offset) {
    batch.labels[offset] = context_.rows.AppendLabelledJson(
        context_.stream, batch.message.first_row() + offset, body_);
    body_ += offset + 1 < kRowsPerBatch ? ',' : ']';
  }
  body_ += R"(,"labels":[)";
  for (uint32_t offset = 0; offset < kRowsPerBatch; ++offset) {
    body_ += batch.labels[offset] ? '1' : '0';
    body_ += offset + 1 < kRowsPerBatch ? ',' : ']';
  }
  context_.rows.AppendWeights(context_.stream, batch.message.first_row(), kRowsPerBatch, body_);
  body_ += '}';
  pool_.Post("/v1/train", body_, {batch_index, batch.scheduled_time, now});
}

void TrainDriver::HandleOutcome(const PoolOutcome& outcome) {
  Batch& batch = batches_[outcome.request.id];
  history::TrainingAttempt& attempt = *batch.message.add_attempts();
  const int http_status = outcome.response.status_code;
  const ParsedReply* reply =
      http_status == 200 ? parser_.ParseTrainReply(outcome.response.body) : nullptr;
  if (reply == nullptr || (!reply->scores.empty() && reply->scores.size() != kRowsPerBatch)) {
    attempt.set_http_status(http_status == 200 ? 0 : http_status);
    if (http_status / 100 != 4) {
      batch.may_be_applied = true;  // After 503 too, so that verify can check that promise.
      attempt.set_send_time_us(FloorMicroseconds(outcome.request.send_time));
    }
    if (http_status == 0 &&
        outcome.reply_time - outcome.request.send_time >= kPoolOptions.response_timeout) {
      window_size_ = kWindowSizeAfterTimeout;
    }
    // A full backlog takes one batch for each that it acknowledges, so more would only be refused.
    if (http_status == 429) window_size_ = std::max<size_t>(pool_.outstanding_count(), 1);
    if (IsRejection(http_status) || (drops_unapplied_batches_ && !batch.may_be_applied)) return;
    const int doubling_count = std::min(batch.message.attempts_size() - 1, kMaxRetryDoublings);
    delayed_indices_.emplace(outcome.reply_time + kMinRetryDelay * (1 << doubling_count),
                             outcome.request.id);
    return;
  }
  ++window_size_;
  last_acknowledgement_time_ = outcome.reply_time;
  attempt.set_http_status(http_status);
  attempt.set_send_time_us(FloorMicroseconds(outcome.request.send_time));
  attempt.set_reply_time_us(CeilMicroseconds(outcome.reply_time));
  attempt.set_version(reply->version);
  attempt.set_applied_version(reply->applied_version);
  attempt.set_duplicate(reply->is_duplicate);
  context_.recorder.Record(batch.scheduled_time, [&](IntervalStatistics& statistics) {
    statistics.acknowledgement_latencies.Add(outcome.reply_time - batch.scheduled_time);
  });
  if (!reply->scores.empty()) RecordScores(batch, *reply, attempt);
}

void TrainDriver::RecordScores(const Batch& batch, const ParsedReply& reply,
                               history::TrainingAttempt& attempt) {
  uint64_t checksum = 0;
  double loss_sum = 0;
  for (uint32_t offset = 0; offset < kRowsPerBatch; ++offset) {
    checksum += HashTrainingScore(batch.message.first_row() + offset, reply.scores[offset]);
    loss_sum += ComputeLogLoss(reply.logits[offset], batch.labels[offset]);
  }
  attempt.set_score_checksum(checksum);
  context_.recorder.Record(batch.scheduled_time, [loss_sum](IntervalStatistics& statistics) {
    statistics.loss_sum += loss_sum;
    statistics.loss_row_count += kRowsPerBatch;
  });
}

void TrainDriver::MoveToHistory(history::History& history) {
  const uint32_t stream_index = AddStream(context_.stream, history);
  const uint32_t first_producer_index = history.producer_ids_size();
  for (const std::string& producer_id : producer_ids_) history.add_producer_ids(producer_id);
  for (; !batches_.empty(); batches_.pop_front()) {
    history::TrainingBatch& message = batches_.front().message;
    message.set_stream_index(stream_index);
    message.set_producer_index(first_producer_index + message.producer_index());
    *history.add_batches() = std::move(message);
  }
}

}  // namespace neurocut::tools
