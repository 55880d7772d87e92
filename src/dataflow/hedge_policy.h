// When a late request is also sent to another node.
#pragma once

#include <algorithm>
#include <optional>

#include "runtime/tuning.h"

namespace neurocut::dataflow {

// Follows one quantile of a stream of durations. A sample moves it by at most `step_size` of it.
class QuantileTracker {
 public:
  explicit QuantileTracker(double quantile, double step_size = 0.1)
      : quantile_(quantile), step_size_(step_size) {}

  // Absent before the first sample.
  std::optional<Duration> value() const { return value_; }

  void AddSample(Duration sample) {
    const Duration value = value_.value_or(sample);
    const double change = step_size_ * (sample > value ? quantile_ : quantile_ - 1);
    value_ = std::max<Duration>(1us, std::chrono::round<Duration>(value * (1 + change)));
  }

 private:
  double quantile_;
  double step_size_;
  std::optional<Duration> value_;
};

// The hedge delay for one kind of request.
class HedgePolicy {
 public:
  // For bulk scoring, whose requests are often too few to show how fast the servers answer.
  // `live_policy` must outlive this object.
  void set_live_policy(const HedgePolicy& live_policy) { live_policy_ = &live_policy; }

  Duration GetDelay(const runtime::Tuning& tuning, bool is_live, uint32_t row_count) const {
    const double factor =
        (is_live ? tuning.passes.live_hedge_factor : tuning.passes.background_hedge_factor) *
        GetSizeFactor(row_count);
    // Other requests also wait for those of a higher priority.
    const Duration wait = live_policy_ == nullptr
                              ? tuning.ping_delay
                              : live_policy_->latency_.value().value_or(tuning.ping_delay);
    return std::chrono::round<Duration>(latency_.value().value_or(wait) * factor) +
           (is_live ? kMargin : wait);
  }

  // For a live request, counted from the median reply of its hop. Absent before the first lag.
  std::optional<Duration> GetDelayAfterMedian(const runtime::Tuning& tuning,
                                              uint32_t row_count) const {
    if (!lag_.value()) return std::nullopt;
    const double factor = tuning.passes.live_hedge_factor * GetSizeFactor(row_count);
    return std::chrono::round<Duration>(*lag_.value() * factor) + kMargin;
  }

  // `lag` is the time from the median reply of a hop to a later one.
  void ObserveLag(Duration lag) { lag_.AddSample(lag); }
  void ObserveLatency(Duration latency, uint32_t row_count) {
    latency_.AddSample(latency);
    mean_row_count_ = (7 * mean_row_count_.value_or(row_count) + row_count) / 8;
  }

 private:
  // About the time for which a server's present slice delays a request.
  static constexpr Duration kMargin = 500us;

  // A request with more rows than usual gets more time.
  double GetSizeFactor(uint32_t row_count) const {
    return std::max(1.0, row_count / mean_row_count_.value_or(row_count));
  }

  const HedgePolicy* live_policy_ = nullptr;
  QuantileTracker latency_{0.9};
  QuantileTracker lag_{0.8};  // The 90th percentile of all replies, since half of them have a lag.
  std::optional<double> mean_row_count_;
};

// Limits hedges to a share of the requests, so that they cannot turn a slowdown into an overload.
class HedgeBudget {
 public:
  HedgeBudget(double share, double max_credit)
      : share_(share), max_credit_(max_credit), credit_(max_credit) {}

  void AddRequest() { credit_ = std::min(credit_ + share_, max_credit_); }
  bool has_credit() const { return credit_ >= 1; }
  // Early hedges need this, so that half of the credit stays for requests that are clearly late.
  bool has_surplus() const { return credit_ >= max_credit_ / 2; }
  void SpendCredit() { credit_ -= 1; }

 private:
  double share_;
  double max_credit_;
  double credit_;
};

}  // namespace neurocut::dataflow
