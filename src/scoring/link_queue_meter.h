#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace neurocut::scoring {

// Measures the queue in a gateway's own link and event loop, which no server can report. Noise
// delays only some replies, whereas a queue delays even the fastest.
class LinkQueueMeter {
 public:
  // A network's delay can drift by `max_drift` without any queue.
  explicit LinkQueueMeter(Duration max_drift) : max_drift_(max_drift) {}

  // Returns the queue delay. `transit` is as in dataflow::PassDelays. In an overload, admission
  // holds a short queue on purpose, which must count neither as drift nor as part of the base.
  Duration AddSample(TimePoint now, Duration transit, bool is_overloaded) {
    recent_.AddSample(now, transit, kRecentWindow, /*may_rise=*/true);
    base_.AddSample(now, transit, kBaseWindow, /*may_rise=*/!is_overloaded);
    const Duration delay = std::max(recent_.GetMin() - base_.GetMin(), 0ns);
    is_saturated_ = delay > max_drift_ || (is_saturated_ && is_overloaded);
    return is_saturated_ ? delay : 0ns;
  }

  // The present delay is no queue, and becomes the base.
  void ResetBase() {
    base_ = recent_;
    is_saturated_ = false;
  }
  bool is_saturated() const { return is_saturated_; }

 private:
  static constexpr Duration kRecentWindow = 25ms;
  static constexpr Duration kBaseWindow = 1s;

  // Covers the present window and the one before.
  struct WindowedMin {
    Duration GetMin() const { return std::min(present, previous); }
    void AddSample(TimePoint now, Duration sample, Duration window, bool may_rise) {
      if (may_rise && now >= start_time + window) {
        previous = std::exchange(present, sample);
        start_time = now;
      }
      present = std::min(present, sample);
    }

    Duration present = Duration::max();
    Duration previous = Duration::max();
    TimePoint start_time = kDistantPast;
  };

  const Duration max_drift_;
  WindowedMin recent_;
  WindowedMin base_;
  bool is_saturated_ = false;
};

}  // namespace neurocut::scoring
