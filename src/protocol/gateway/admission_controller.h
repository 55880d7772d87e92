#pragma once

#include <cstdint>

#include "base/time.h"

namespace neurocut {

// Limits the scoring rows in flight, so that admitted requests keep their latency under overload.
//
// The limit tightens only when even the fastest requests of a long interval are slow, which means a
// standing queue. A pause or a burst, which leaves some requests fast, causes no refusal.
class AdmissionController {
 public:
  // If it returns true, Release must follow.
  bool Admit(uint32_t row_count);
  void Release(uint32_t row_count);
  // `latency` is that of the oldest request of a pass that has been answered.
  void ObserveLatency(TimePoint now, Duration latency);

 private:
  static constexpr uint64_t kMaxRowLimit = 200'000;

  uint64_t row_limit_ = kMaxRowLimit;
  uint64_t row_count_ = 0;
  uint64_t request_count_ = 0;
  bool has_refused_ = false;  // In this interval.
  TimePoint interval_end_time_ = kDistantPast;
  Duration min_latency_ = Duration::max();
  Duration latency_sum_{};
  int64_t sample_count_ = 0;
  uint32_t slow_interval_count_ = 0;
  uint32_t calm_interval_count_ = 0;
  // A slowly rising minimum: the latency without a queue.
  Duration base_latency_ = 1s;
};

}  // namespace neurocut
