#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace neurocut::api {

// Bounds the rate at which one serving thread takes the batches that follow refused ones, while it
// also serves scores. A refusal costs as much reading and parsing as an accepted batch, and clients
// that resend at once would otherwise fill the thread and its network (journal/backlog-drain.md).
class ResendLimiter {
 public:
  void ObserveScore(TimePoint now) { score_time_ = now; }

  // Returns when the body may be parsed.
  TimePoint ScheduleBody(TimePoint now, size_t body_bytes) {
    if (now > score_time_ + kMaxScoreInterval) return now;
    const TimePoint time = std::clamp(next_time_, now, now + kMaxDelay);
    next_time_ = time + static_cast<int64_t>(body_bytes) * kDurationPerByte;
    return time;
  }

 private:
  static constexpr Duration kDurationPerByte = 50ns;  // About a tenth of the thread's time.
  static constexpr Duration kMaxDelay = 1s;           // The refusal's Retry-After.
  static constexpr Duration kMaxScoreInterval = 1s;

  TimePoint score_time_ = kDistantPast;
  TimePoint next_time_ = kDistantPast;
};

}  // namespace neurocut::api
