#include "tools/bench/interval_statistics.h"

#include <algorithm>

namespace neurocut::tools {

void IntervalStatistics::AddScore(Duration latency) {
  score_latencies.Add(latency);
  if (latency >= kScoreLatencyLimit) ++late_score_count;
}

void IntervalStatistics::AddScoreFailure(std::string_view code, uint64_t count) {
  auto entry = score_failure_counts.find(code);
  if (entry == score_failure_counts.end()) entry = score_failure_counts.emplace(code, 0).first;
  entry->second += count;
}

void IntervalStatistics::Merge(const IntervalStatistics& other) {
  score_latencies.Merge(other.score_latencies);
  late_score_count += other.late_score_count;
  for (const auto& [code, count] : other.score_failure_counts) AddScoreFailure(code, count);
  hedge_count += other.hedge_count;
  faster_hedge_count += other.faster_hedge_count;
  acknowledgement_latencies.Merge(other.acknowledgement_latencies);
  loss_sum += other.loss_sum;
  loss_row_count += other.loss_row_count;
  max_send_delay = std::max(max_send_delay, other.max_send_delay);
}

IntervalStatistics IntervalStatistics::Decode(const history::SecondRecord& record) {
  IntervalStatistics statistics = {
      .late_score_count = record.late_score_count(),
      .hedge_count = record.hedge_count(),
      .faster_hedge_count = record.faster_hedge_count(),
      .loss_sum = record.loss_sum(),
      .loss_row_count = record.loss_row_count(),
      .max_send_delay = std::chrono::microseconds(record.max_send_delay_us())};
  statistics.score_latencies.Merge(record.score_latencies());
  for (const history::FailureCount& failure : record.score_failures()) {
    statistics.AddScoreFailure(failure.code(), failure.count());
  }
  return statistics;
}

history::SecondRecord IntervalStatistics::Encode() const {
  history::SecondRecord record;
  *record.mutable_score_latencies() = score_latencies.Encode();
  record.set_late_score_count(late_score_count);
  for (const auto& [code, count] : score_failure_counts) {
    history::FailureCount& failure = *record.add_score_failures();
    failure.set_code(code);
    failure.set_count(count);
  }
  record.set_hedge_count(hedge_count);
  record.set_faster_hedge_count(faster_hedge_count);
  record.set_loss_sum(loss_sum);
  record.set_loss_row_count(loss_row_count);
  record.set_max_send_delay_us(max_send_delay / 1us);
  return record;
}

uint64_t IntervalStatistics::GetFailureCount() const {
  uint64_t total = 0;
  for (const auto& [code, count] : score_failure_counts) total += count;
  return total;
}

double IntervalStatistics::GetMissFraction() const {
  return static_cast<double>(GetMissCount()) /
         static_cast<double>(std::max<uint64_t>(GetRequestCount(), 1));
}

std::optional<Duration> IntervalStatistics::GetScoreQuantile(double fraction) const {
  return score_latencies.GetQuantile(fraction, GetFailureCount());
}

std::optional<double> IntervalStatistics::GetMeanLoss() const {
  if (loss_row_count == 0) return std::nullopt;
  return loss_sum / static_cast<double>(loss_row_count);
}

}  // namespace neurocut::tools
