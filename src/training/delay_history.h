#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "base/time.h"
#include "wire/step_trace.pb.h"

namespace neurocut::training {

struct Delay {
  Duration duration{};
  wire::Wait::Kind kind = wire::Wait::STALL;
};

// How long one node has lately kept others waiting, on or off an attempt's critical path. So a slow
// server is found even while a slower one hides it, and one without duties by its PREPARED.
//
// It keeps the longest delay of each of the last ten seconds that had a sample. That weighs time
// and not steps: a stall counts the same beside a hundred short steps as beside one long step. A
// server that is left out gets no samples, so it keeps its record until that expires.
class DelayHistory {
 public:
  // A node that has taken part without a delay needs a sample of 0.
  void AddSample(Delay delay, TimePoint now);

  // The delay that the node has reached in three of those seconds. A stalled link or a checkpoint
  // does not raise it, but a noisy host does. Absent with samples of fewer than three seconds.
  std::optional<Delay> GetTailDelay(TimePoint now) const;

 private:
  struct Interval {
    TimePoint start_time = kDistantPast;
    Delay max_delay;
  };

  std::array<Interval, 10> intervals_;  // A ring buffer.
  size_t newest_index_ = 0;
};

}  // namespace neurocut::training
