#include "scoring/admission_controller.h"

#include <algorithm>

namespace neurocut::scoring {
namespace {

constexpr Duration kInterval = 100ms;
constexpr Duration kClientMargin = 4ms;  // For the part of the latency that the gateway cannot see.
constexpr Duration kMinLateThreshold = 50ms - kClientMargin;
// Under 1%, because a late reply also delays those behind it on a pipelined connection.
constexpr double kTargetLateShare = 0.003;
constexpr double kSlowToLateRatio = 1.75;
constexpr Duration kSaturatedLatency = 500ms;
// New maxima of the backlog that show an overload. A stall causes only one.
constexpr uint32_t kPeakCount = 4;
// This pair means that over 1% of a 10-second window has already missed.
constexpr double kDegradedMissShare = 0.1;
constexpr uint32_t kDegradedIntervalCount = 30;
// A queue that takes this long to drain starts the limit sooner, before its scores become stale.
constexpr Duration kLongQueueDuration = 1s;
// The ratio of the offered rate to the carried rate that counts as a rise of the load.
constexpr double kMinLoadRiseRatio = 1.5;
// The carried rate is a mean over this many intervals. As many degraded ones in a row disprove it.
constexpr uint32_t kCarriedIntervalCount = 100;
constexpr uint32_t kMinCarriedIntervalCount = 10;
// The burst after a stall is averaged with the stall. A longer interval is an idle period.
constexpr Duration kMaxStallDuration = 2s;
constexpr uint32_t kMaxTrialBackoff = 256;
constexpr Duration kTrialDuration = 10s;
constexpr uint32_t kCalmIntervalCount = 10;
constexpr double kMinThroughputShare = 0.4;
constexpr double kMaxRowCount = 200'000;
// Always admitted, so that a few clients with large requests are never refused.
constexpr uint64_t kMinRequestCount = 32;

}  // namespace

bool AdmissionController::Admit(uint32_t row_count) {
  interval_.offered_row_count += row_count;
  ++interval_.offered_request_count;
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
  interval_.backlog_row_count = std::min(interval_.backlog_row_count, row_count_);
}

// A cluster that is slow even when idle is judged against its own latency.
Duration AdmissionController::GetLateThreshold() const {
  return std::max(kMinLateThreshold, base_latency_ * 11 / 8);
}

void AdmissionController::ObserveLatency(TimePoint now, Duration latency) {
  // The requests of one pass have the same `now`, and so stay in one interval.
  if (now >= interval_.start_time + kInterval) {
    if (interval_.answer_count != 0) EndInterval(now - interval_.start_time);
    interval_ = {.start_time = now};
  }
  interval_.max_latency = std::max(interval_.max_latency, latency);
  interval_.latency_sum += latency;
  interval_.late_count += latency > GetLateThreshold() ? 1 : 0;
  interval_.miss_count += latency > GetLateThreshold() + kClientMargin ? 1 : 0;
  ++interval_.answer_count;
}

void AdmissionController::EndInterval(Duration duration) {
  const Summary summary{interval_.latency_sum / interval_.answer_count,
                        static_cast<double>(interval_.offered_row_count) / ToSeconds(duration),
                        static_cast<double>(interval_.released_row_count) / ToSeconds(duration)};
  recent_load_.row_count +=
      (static_cast<double>(interval_.offered_row_count) - recent_load_.row_count) / 8;
  recent_load_.request_count +=
      (static_cast<double>(interval_.offered_request_count) - recent_load_.request_count) / 8;
  recent_load_.duration += (std::min(duration, kMaxStallDuration) - recent_load_.duration) / 8;
  base_latency_ = std::min(base_latency_, summary.mean_latency);
  if (!row_limit_) {
    WatchForOverload(summary);
  } else if (HasOverloadEnded(summary)) {
    row_limit_.reset();
    limit_end_time_ = interval_.start_time;
  } else {
    AdjustLimit(summary);
  }
}

void AdmissionController::WatchForOverload(const Summary& summary) {
  base_latency_ += base_latency_ / 4096;
  const double miss_share =
      static_cast<double>(interval_.miss_count) / static_cast<double>(interval_.answer_count);
  miss_share_ += (miss_share - miss_share_) / 4;
  degraded_interval_count_ = miss_share_ > kDegradedMissShare ? degraded_interval_count_ + 1 : 0;
  if (degraded_interval_count_ == 0) {
    carried_interval_count_ = std::min(carried_interval_count_ + 1, kCarriedIntervalCount);
    carried_rate_ += (summary.throughput - carried_rate_) / carried_interval_count_;
  }
  UpdateSlowPeriod(summary);
  const bool is_trial = interval_.start_time < limit_end_time_ + kTrialDuration;
  const bool has_long_queue =
      static_cast<double>(row_count_) > summary.throughput * ToSeconds(kLongQueueDuration);
  const bool is_slow =
      (is_trial || HasLoadRisen()) &&
      slow_period_.peak_count >= (is_trial || has_long_queue ? kPeakCount / 2 : kPeakCount);
  const bool is_load_suspected = is_trial || (IsCarriedRateKnown() && HasLoadRisen());
  const bool is_degraded = degraded_interval_count_ >=
                           (is_load_suspected ? kDegradedIntervalCount : kCarriedIntervalCount);
  const bool is_saturated = slow_period_.saturated_peak_count >= kPeakCount;
  if (!is_saturated && !((is_slow || is_degraded) && CanLimitRestoreLatency())) return;
  trial_backoff_ = is_trial ? std::min(4 * trial_backoff_, kMaxTrialBackoff) : 1;
  StartLimit(std::max(carried_rate_, summary.throughput));
}

void AdmissionController::UpdateSlowPeriod(const Summary& summary) {
  const bool has_saturated_latency = summary.mean_latency > kSaturatedLatency;
  if (!has_saturated_latency && summary.mean_latency <= kSlowToLateRatio * GetLateThreshold()) {
    slow_period_ = {};
    return;
  }
  if (!has_saturated_latency) slow_period_.saturated_peak_count = 0;
  if (interval_.backlog_row_count <= std::max(slow_period_.peak_row_count, kMinRequestCount)) {
    if (slow_period_.peak_count != 0) --slow_period_.peak_count;
    return;
  }
  slow_period_.peak_row_count = interval_.backlog_row_count;
  if (has_saturated_latency) ++slow_period_.saturated_peak_count;
  ++slow_period_.peak_count;
}

bool AdmissionController::IsCarriedRateKnown() const {
  return carried_interval_count_ >= kMinCarriedIntervalCount;
}

bool AdmissionController::HasLoadRisen() const {
  return recent_load_.row_count >
         kMinLoadRiseRatio * carried_rate_ * ToSeconds(recent_load_.duration);
}

// By Little's law, requests at a lower rate are late before kMinRequestCount are in flight.
bool AdmissionController::CanLimitRestoreLatency() const {
  return recent_load_.request_count * kMinLateThreshold > kMinRequestCount * recent_load_.duration;
}

void AdmissionController::StartLimit(double capacity) {
  // By Little's law, this leaves no queue unless the base is far below the threshold. So the base
  // is measured anew, and the limit rises from below.
  row_limit_ = capacity * ToSeconds(kMinLateThreshold) / 2;
  min_throughput_ = kMinThroughputShare * capacity;
  is_draining_ = true;
  peak_latency_ = {};
  slow_period_ = {};
  degraded_interval_count_ = moderate_interval_count_ = calm_interval_count_ = 0;
  miss_share_ = 0;
}

bool AdmissionController::HasOverloadEnded(const Summary& summary) {
  // After a slow start, carried_rate_ is unknown. So the first trial needs less evidence.
  const bool is_slow_start =
      trial_backoff_ == 1 && (!IsCarriedRateKnown() || carried_rate_ < summary.offered_rate / 5);
  const bool is_moderate =
      summary.offered_rate < (is_slow_start ? 2 * summary.throughput : 1.25 * carried_rate_);
  moderate_interval_count_ = is_moderate ? moderate_interval_count_ + 1 : 0;
  calm_interval_count_ = interval_.has_refused ? 0 : calm_interval_count_ + 1;
  // Close to the capacity, a calm second does not show that the higher load is carried.
  const bool is_load_suspected = IsCarriedRateKnown() && HasLoadRisen();
  return calm_interval_count_ >= (is_load_suspected ? kCarriedIntervalCount : kCalmIntervalCount) ||
         moderate_interval_count_ >= trial_backoff_ * kCalmIntervalCount;
}

void AdmissionController::AdjustLimit(const Summary& summary) {
  if (is_draining_) {
    is_draining_ =
        static_cast<double>(row_count_) > *row_limit_ && request_count_ > kMinRequestCount;
    return;
  }
  const Duration threshold = GetLateThreshold();
  const bool is_mean_late = summary.mean_latency > threshold;
  const double late_share =
      static_cast<double>(interval_.late_count) / static_cast<double>(interval_.answer_count);
  peak_latency_ =
      std::clamp(interval_.max_latency, std::min(peak_latency_ * 31 / 32, threshold), threshold);
  const double headroom = 0.75 - ToSeconds(peak_latency_) / ToSeconds(threshold);
  double factor =
      std::max(0.8, 1 + 2 * (kTargetLateShare - late_share)) + 0.2 * std::max(0.0, headroom);
  const bool has_queue = summary.mean_latency > base_latency_ * 8 / 7;
  if (!has_queue) factor = std::max(factor, 1.06);
  if (!is_mean_late && summary.throughput < min_throughput_) factor = 1.1;
  if (!interval_.has_refused) factor = std::min(factor, 1.0);
  // With so few requests in flight, the latency is the cluster's own and not a queue's.
  if (is_mean_late && *row_limit_ <= kMinRequestCount) {
    base_latency_ = summary.mean_latency;
  }
  row_limit_ = std::clamp<double>(*row_limit_ * factor, kMinRequestCount, kMaxRowCount);
}

}  // namespace neurocut::scoring
