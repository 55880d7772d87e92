#pragma once

#include "base/time.h"

namespace neurocut::runtime {

inline constexpr Duration kRecentWindow = 60s;

// Counters, and their values of between a half and a whole kRecentWindow ago. The difference is
// what happened recently. The times of consecutive calls must not decrease.
template <typename Counts>
class WindowedCounts {
 public:
  explicit WindowedCounts(TimePoint now) : sample_time_(now) {}

  const Counts& total() const { return total_; }

  const Counts& GetEarlier(TimePoint now) const {
    if (now - sample_time_ >= kRecentWindow) return total_;
    return now - sample_time_ >= kSampleInterval ? sample_ : previous_sample_;
  }

  Counts& GetMutableTotal(TimePoint now) {
    if (now - sample_time_ >= kSampleInterval) {
      previous_sample_ = GetEarlier(now);
      sample_ = total_;
      sample_time_ = now - (now - sample_time_) % kSampleInterval;
    }
    return total_;
  }

 private:
  static constexpr Duration kSampleInterval = kRecentWindow / 2;

  Counts total_{};
  Counts sample_{};           // The total at sample_time_.
  Counts previous_sample_{};  // One kSampleInterval before that.
  TimePoint sample_time_;
};

}  // namespace neurocut::runtime
