#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace neurocut::scoring {

// Measures the queue in a gateway's own link and event loop, which no server can report. Noise
// delays only some replies, whereas a queue delays even the fastest.
class LinkQueueMeter {
 public:
  Duration GetQueueDelay() const {
    return recent_.GetMin() - std::min(recent_.GetMin(), base_.GetMin());
  }

  // `transit` is as in dataflow::PassDelays. Pass `may_raise_base` = false while admission holds a
  // queue on purpose, which would otherwise become part of the base.
  void AddSample(TimePoint now, Duration transit, bool may_raise_base) {
    recent_.AddSample(now, transit, kRecentWindow, /*may_rise=*/true);
    base_.AddSample(now, transit, kBaseWindow, may_raise_base);
  }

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

  WindowedMin recent_;
  WindowedMin base_;
};

}  // namespace neurocut::scoring
