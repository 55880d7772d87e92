#include "protocol/gateway/admission_controller.h"

#include <algorithm>

namespace neurocut {
namespace {

constexpr Duration kInterval = 100ms;
// The mean to hold while refusing, which leaves room for the tail below 50 ms.
constexpr Duration kTargetLatency = 28ms;
// A minimum above this for kSlowIntervalCount intervals in a row starts the refusals.
constexpr Duration kOverloadLatency = 45ms;
constexpr uint32_t kSlowIntervalCount = 4;
// So many intervals without a refusal lift the limit.
constexpr uint32_t kCalmIntervalCount = 10;
// Always admitted, so that a few clients with large requests are never refused.
constexpr uint64_t kMinRequestCount = 32;

}  // namespace

bool AdmissionController::Admit(uint32_t row_count) {
  if (request_count_ >= kMinRequestCount && row_count_ + row_count > row_limit_) {
    has_refused_ = true;
    return false;
  }
  row_count_ += row_count;
  ++request_count_;
  return true;
}

void AdmissionController::Release(uint32_t row_count) {
  row_count_ -= row_count;
  --request_count_;
}

void AdmissionController::ObserveLatency(TimePoint now, Duration latency) {
  min_latency_ = std::min(min_latency_, latency);
  latency_sum_ += latency;
  ++sample_count_;
  if (now < interval_end_time_) return;

  base_latency_ = std::min(min_latency_, base_latency_ + base_latency_ / 1024);
  // A network that is slow even when idle is judged against its own latency.
  const Duration target = std::max(kTargetLatency, base_latency_ * 3 / 2);
  const Duration overload_latency = std::max(kOverloadLatency, base_latency_ * 5 / 2);
  const double ratio = ToSeconds(target) / ToSeconds(latency_sum_ / sample_count_ + 1us);
  slow_interval_count_ = min_latency_ > overload_latency ? slow_interval_count_ + 1 : 0;
  calm_interval_count_ = has_refused_ ? 0 : calm_interval_count_ + 1;
  if (row_limit_ == kMaxRowLimit) {
    if (slow_interval_count_ >= kSlowIntervalCount) {
      // By Little's law, these rows in flight give the target latency at the present throughput.
      row_limit_ = static_cast<uint64_t>(static_cast<double>(row_count_) * std::min(ratio, 0.9));
      calm_interval_count_ = 0;
    }
  } else if (calm_interval_count_ >= kCalmIntervalCount) {
    row_limit_ = kMaxRowLimit;
  } else if (row_count_ <= 2 * row_limit_ + kMinRequestCount) {
    const double scale = std::clamp((1 + ratio) / 2, 0.7, 1.2);
    row_limit_ = std::min(kMaxRowLimit, static_cast<uint64_t>(row_limit_ * scale) + 1);
  }
  interval_end_time_ = now + kInterval;
  min_latency_ = Duration::max();
  latency_sum_ = {};
  sample_count_ = 0;
  has_refused_ = false;
}

}  // namespace neurocut
