#include "protocol/gateway/admission_controller.h"

#include <algorithm>

namespace neurocut {
namespace {

constexpr Duration kInterval = 100ms;
// This leaves the client's connection a part of the 50 ms.
constexpr Duration kMinLateThreshold = 44ms;
constexpr uint32_t kSlowIntervalCount = 5;
constexpr uint32_t kSurgeIntervalCount = 2;
constexpr uint32_t kCalmIntervalCount = 10;
constexpr double kSurgeRatio = 1.75;
constexpr double kMinThroughputShare = 0.4;
constexpr double kMaxRowCount = 200'000;
// Always admitted, so that a few clients with large requests are never refused.
constexpr uint64_t kMinRequestCount = 32;

}  // namespace

bool AdmissionController::Admit(uint32_t row_count) {
  interval_.offered_row_count += row_count;
  if (request_count_ >= kMinRequestCount &&
      static_cast<double>(row_count_ + row_count) > row_limit_.value_or(kMaxRowCount)) {
    interval_.has_refused = true;
    return false;
  }
  row_count_ += row_count;
  ++request_count_;
  return true;
}

void AdmissionController::Release(uint32_t row_count) {
  interval_.released_row_count += row_count;
  row_count_ -= row_count;
  --request_count_;
}

// A cluster that is slow even when idle is judged against its own latency.
Duration AdmissionController::GetLateThreshold() const {
  return std::max(kMinLateThreshold, base_latency_ * 3 / 2);
}

void AdmissionController::ObserveLatency(TimePoint now, Duration latency) {
  // The requests of one pass have the same `now`, and so stay in one interval.
  if (now >= interval_.start_time + kInterval) {
    if (interval_.answer_count != 0) EndInterval(now - interval_.start_time);
    interval_ = {.start_time = now};
  }
  interval_.min_latency = std::min(interval_.min_latency, latency);
  interval_.max_latency = std::max(interval_.max_latency, latency);
  interval_.latency_sum += latency;
  interval_.late_count += latency > GetLateThreshold() ? 1 : 0;
  ++interval_.answer_count;
}

void AdmissionController::EndInterval(Duration duration) {
  const Summary summary{interval_.latency_sum / interval_.answer_count,
                        static_cast<double>(interval_.offered_row_count) / ToSeconds(duration),
                        static_cast<double>(interval_.released_row_count) / ToSeconds(duration)};
  base_latency_ = std::min(base_latency_, summary.mean_latency);
  if (!row_limit_) {
    WatchForOverload(summary);
  } else if (HasOverloadEnded(summary)) {
    row_limit_.reset();
    // If the capacity has fallen, the limit must not end again at the same load.
    carried_rate_ *= 0.7;
  } else {
    AdjustLimit(summary);
  }
}

void AdmissionController::WatchForOverload(const Summary& summary) {
  base_latency_ += base_latency_ / 4096;
  const Duration threshold = GetLateThreshold();
  if (summary.mean_latency <= threshold) carried_rate_ += (summary.throughput - carried_rate_) / 8;
  const bool is_slow = interval_.min_latency > threshold + base_latency_;
  const double capacity = std::max(carried_rate_, summary.throughput);
  const bool is_surge = is_slow && summary.offered_rate > kSurgeRatio * capacity;
  slow_interval_count_ = is_slow ? slow_interval_count_ + 1 : 0;
  surge_interval_count_ = is_surge ? surge_interval_count_ + 1 : 0;
  if (slow_interval_count_ < kSlowIntervalCount && surge_interval_count_ < kSurgeIntervalCount) {
    return;
  }
  // By Little's law, this leaves no queue unless the base is far below the threshold. So the base
  // is measured anew, and the limit rises from below.
  row_limit_ = capacity * ToSeconds(kMinLateThreshold) / 2;
  min_throughput_ = kMinThroughputShare * capacity;
  is_draining_ = true;
  slow_interval_count_ = surge_interval_count_ = calm_interval_count_ = 0;
}

bool AdmissionController::HasOverloadEnded(const Summary& summary) {
  const bool is_calm = !interval_.has_refused || summary.offered_rate < 1.25 * carried_rate_;
  calm_interval_count_ = is_calm ? calm_interval_count_ + 1 : 0;
  return calm_interval_count_ >= kCalmIntervalCount;
}

void AdmissionController::AdjustLimit(const Summary& summary) {
  if (is_draining_) {
    is_draining_ =
        static_cast<double>(row_count_) > *row_limit_ && request_count_ > kMinRequestCount;
    return;
  }
  const Duration threshold = GetLateThreshold();
  const bool is_mean_late = summary.mean_latency > threshold;
  double factor = 1;
  if (interval_.late_count != 0 && (is_mean_late || summary.throughput > min_throughput_)) {
    const double late_share =
        static_cast<double>(interval_.late_count) / static_cast<double>(interval_.answer_count);
    factor = std::max(0.8, 0.96 - 0.4 * late_share);
  } else if (interval_.has_refused) {
    const double headroom = 0.85 - ToSeconds(interval_.max_latency) / ToSeconds(threshold);
    factor = summary.throughput < min_throughput_ ? 1.1 : 1.004 + 0.2 * std::max(0.0, headroom);
  }
  // With so few requests in flight, the latency is the cluster's own and not a queue's.
  if (is_mean_late && *row_limit_ <= kMinRequestCount) {
    base_latency_ = summary.mean_latency;
  }
  row_limit_ = std::clamp<double>(*row_limit_ * factor, kMinRequestCount, kMaxRowCount);
}

}  // namespace neurocut
