#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "base/time.h"

namespace neurocut::scoring {

// The usual value of a property of requests, which is at least 1. It follows their median, but
// stays at or below the median of the recent connections, however many requests one of them sends.
class UsualValue {
 public:
  // A connection counts for this long after its last request.
  static constexpr Duration kConnectionLifetime = 60s;

  float value() const { return value_; }

  void AddSample(TimePoint now, uint64_t connection_id, float sample);

 private:
  struct Connection {
    float median = 1;
    TimePoint sample_time;  // Of the last one.
    uint64_t sample_count = 0;
  };

  void UpdateMaxValue(TimePoint now);

  float value_ = 1;
  float max_value_ = 1;
  TimePoint next_update_time_ = kDistantPast;
  absl::flat_hash_map<uint64_t, Connection> connections_;
};

}  // namespace neurocut::scoring
