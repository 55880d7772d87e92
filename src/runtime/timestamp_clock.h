#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "runtime/environment.h"

namespace neurocut::runtime {

// Timestamps that a process sends out and later gets back. An echoed timestamp is the only proof of
// a message's age: a one-way message may have waited in a buffer for any length of time.
class TimestampClock {
 public:
  explicit TimestampClock(Environment& environment)
      : environment_(environment), incarnation_(environment.DrawRandomBits()) {}

  uint64_t incarnation() const { return incarnation_; }

  wire::Timestamp TakeTimestamp() const {
    wire::Timestamp timestamp;
    timestamp.set_incarnation(incarnation_);
    timestamp.set_time_ns(environment_.GetTime().time_since_epoch().count());
    return timestamp;
  }

  // Returns kDistantPast for a timestamp that this object did not take.
  TimePoint GetTimestampTime(const wire::Timestamp& timestamp) const {
    return timestamp.incarnation() == incarnation_ ? TimePoint(Duration(timestamp.time_ns()))
                                                   : kDistantPast;
  }

 private:
  Environment& environment_;
  uint64_t incarnation_;
};

}  // namespace neurocut::runtime
