#include "protocol/gateway/admission_controller.h"

#include <algorithm>

namespace neurocut {
namespace {

constexpr Duration kInterval = 100ms;
// The mean to hold while refusing, which leaves room for the tail below 50 ms. A cluster that is
// slower even when idle is judged against its own latency.
constexpr Duration kTargetLatency = 27ms;
constexpr double kTargetToBaseRatio = 1.4;
constexpr double kOverloadToTargetRatio = 1.75;
constexpr uint32_t kSlowIntervalCount = 5;
constexpr uint32_t kCalmIntervalCount = 10;
constexpr double kMaxRowCount = 200'000;
// Always admitted, so that a few clients with large requests are never refused.
constexpr uint64_t kMinRequestCount = 32;

}  // namespace

bool AdmissionController::Admit(uint32_t row_count) {
  if (request_count_ >= kMinRequestCount &&
      static_cast<double>(row_count_ + row_count) > row_limit_.value_or(kMaxRowCount)) {
    interval_.has_refused = true;
    return false;
  }
  row_count_ += row_count;
  ++request_count_;
  interval_.peak_row_count = std::max(interval_.peak_row_count, row_count_);
  return true;
}

void AdmissionController::Release(uint32_t row_count) {
  row_count_ -= row_count;
  --request_count_;
}

void AdmissionController::ObserveLatency(TimePoint now, Duration latency) {
  interval_.min_latency = std::min(interval_.min_latency, latency);
  interval_.latency_sum += latency;
  ++interval_.pass_count;
  if (now < interval_.end_time) return;

  const Duration mean_latency = interval_.latency_sum / interval_.pass_count + 1us;
  base_latency_ = std::min(mean_latency, base_latency_ + base_latency_ / 4096);
  const Duration target = std::max(
      kTargetLatency, std::chrono::duration_cast<Duration>(base_latency_ * kTargetToBaseRatio));
  if (row_limit_) {
    AdjustLimit(mean_latency, target);
  } else {
    WatchForOverload(mean_latency, target);
  }
  interval_ = {.end_time = now + kInterval};
}

void AdmissionController::WatchForOverload(Duration mean_latency, Duration target) {
  if (mean_latency <= target * 5 / 4) {
    easy_row_count_ += (static_cast<double>(interval_.peak_row_count) - easy_row_count_) / 8;
  }
  const bool is_slow = interval_.min_latency > target * kOverloadToTargetRatio;
  streak_length_ = is_slow ? streak_length_ + 1 : 0;
  if (streak_length_ < kSlowIntervalCount) return;
  // By Little's law, this many rows in flight give the target latency at the present throughput.
  row_limit_ = std::max(easy_row_count_, static_cast<double>(row_count_) * ToSeconds(target) /
                                             ToSeconds(mean_latency));
  streak_length_ = 0;
}

void AdmissionController::AdjustLimit(Duration mean_latency, Duration target) {
  streak_length_ = interval_.has_refused ? 0 : streak_length_ + 1;
  if (streak_length_ >= kCalmIntervalCount) {
    row_limit_.reset();
    streak_length_ = 0;
    return;
  }
  // Until the queue has drained, latency says nothing about the limit.
  if (static_cast<double>(row_count_) > 2 * *row_limit_ + kMinRequestCount) return;
  const double ratio = ToSeconds(target) / ToSeconds(mean_latency);
  if (ratio < 1) easy_row_count_ *= 0.99;
  // With so few requests in flight, the latency is the cluster's own and not a queue's.
  if (request_count_ <= kMinRequestCount) base_latency_ += (mean_latency - base_latency_) / 8;
  row_limit_ =
      std::clamp(*row_limit_ * std::clamp((1 + ratio) / 2, 0.7, 1.2),
                 std::clamp<double>(easy_row_count_, kMinRequestCount, kMaxRowCount), kMaxRowCount);
}

}  // namespace neurocut
