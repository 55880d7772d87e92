#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "runtime/environment.h"

namespace neurocut {

// Timestamps that a process sends out and later gets back. An echoed stamp is the only proof of a
// message's age: a one-way message may have waited in a buffer for any length of time.
class StampClock {
 public:
  explicit StampClock(Environment& environment)
      : environment_(environment), incarnation_(environment.DrawRandomBits()) {}

  uint64_t incarnation() const { return incarnation_; }

  wire::Stamp TakeStamp() const {
    wire::Stamp stamp;
    stamp.set_incarnation(incarnation_);
    stamp.set_time_ns(environment_.GetTime().time_since_epoch().count());
    return stamp;
  }

  // Returns kDistantPast for a stamp that this object did not take.
  TimePoint GetStampTime(const wire::Stamp& stamp) const {
    return stamp.incarnation() == incarnation_ ? TimePoint(Duration(stamp.time_ns()))
                                               : kDistantPast;
  }

 private:
  Environment& environment_;
  uint64_t incarnation_;
};

}  // namespace neurocut
