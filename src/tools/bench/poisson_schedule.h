#pragma once

#include <cmath>
#include <cstdint>
#include <optional>

#include "base/random.h"
#include "base/time.h"

namespace neurocut::tools {

// Arrival times in [start_time, end_time) that do not depend on any reply. Not thread-safe.
class PoissonSchedule {
 public:
  // `rate` is in arrivals a second, and may be 0.
  PoissonSchedule(double rate, TimePoint start_time, TimePoint end_time, uint64_t seed)
      : rate_(rate), next_time_(start_time), end_time_(end_time), random_(seed) {
    Advance();
  }

  double rate() const { return rate_; }
  bool IsFinished() const { return next_time_ >= end_time_; }
  // Drops the remaining arrivals.
  void Cancel() { next_time_ = end_time_; }

  // Removes and returns the next arrival time, unless it is after `now`.
  std::optional<TimePoint> TakeDueTime(TimePoint now) {
    if (IsFinished() || next_time_ > now) return std::nullopt;
    const TimePoint due_time = next_time_;
    Advance();
    return due_time;
  }

 private:
  void Advance() {
    const double exponential = -std::log1p(-random_.DrawFraction());
    if (exponential >= rate_ * ToSeconds(end_time_ - next_time_)) {
      Cancel();
    } else {
      next_time_ += Duration(std::llround(exponential / rate_ * 1e9));
    }
  }

  double rate_;
  TimePoint next_time_;
  TimePoint end_time_;
  Random random_;
};

}  // namespace neurocut::tools
