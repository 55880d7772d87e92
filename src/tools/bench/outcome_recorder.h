#pragma once

#include <mutex>
#include <utility>
#include <vector>

#include "base/time.h"
#include "tools/bench/interval_statistics.h"

namespace neurocut::tools {

// Conversions to the times of a history. Send times round down and reply times round up.
inline int64_t FloorMicroseconds(TimePoint time) { return time.time_since_epoch() / 1us; }
inline int64_t CeilMicroseconds(TimePoint time) { return FloorMicroseconds(time + 999ns); }

// One load thread's outcomes: by the second in which each request was scheduled for the report,
// and since the last progress line for that line.
class OutcomeRecorder {
 public:
  explicit OutcomeRecorder(TimePoint start_time, Duration warmup = 0s)
      : start_time_(start_time), warmup_(warmup) {}

  // Calls `update` on both IntervalStatistics. Only the load thread may call it.
  template <typename Update>
  void Record(TimePoint scheduled_time, Update update) {
    const size_t second = (scheduled_time - start_time_) / 1s;
    if (second >= seconds_.size()) seconds_.resize(second + 1);
    update(seconds_[second]);
    const std::scoped_lock lock(mutex_);
    update(recent_);
  }

  // Like Record, and also updates the gateway's statistics unless the request is in the warm-up.
  template <typename Update>
  void RecordForGateway(size_t gateway_index, TimePoint scheduled_time, Update update) {
    Record(scheduled_time, update);
    if (scheduled_time < start_time_ + warmup_) return;
    if (gateway_index >= gateways_.size()) gateways_.resize(gateway_index + 1);
    update(gateways_[gateway_index]);
  }

  // Thread-safe.
  IntervalStatistics TakeRecent() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(recent_, {});
  }

  // These require that the load thread has ended.
  const std::vector<IntervalStatistics>& gateways() const { return gateways_; }
  const std::vector<IntervalStatistics>& seconds() const { return seconds_; }

 private:
  TimePoint start_time_;
  Duration warmup_;
  std::vector<IntervalStatistics> seconds_;
  std::vector<IntervalStatistics> gateways_;
  std::mutex mutex_;
  IntervalStatistics recent_;  // Guarded by mutex_.
};

}  // namespace neurocut::tools
