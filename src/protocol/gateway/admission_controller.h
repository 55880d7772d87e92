#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace neurocut {

// Limits the scoring rows in flight, so that admitted requests keep their latency under overload.
//
// The limit starts only when even the fastest passes are slow for half a second, which means a
// standing queue: a pause or a burst leaves some passes fast, and causes no refusal. It then
// follows the latency, but stays above what the cluster has lately carried with ease.
class AdmissionController {
 public:
  // If it returns true, Release must follow.
  bool Admit(uint32_t row_count);
  void Release(uint32_t row_count);
  // `latency` is that of the oldest request of a pass that has been answered.
  void ObserveLatency(TimePoint now, Duration latency);

 private:
  struct Interval {
    TimePoint end_time = kDistantPast;
    Duration min_latency = Duration::max();
    Duration latency_sum{};
    int64_t pass_count = 0;
    uint64_t peak_row_count = 0;
    bool has_refused = false;
  };

  void WatchForOverload(Duration mean_latency, Duration target);
  void AdjustLimit(Duration mean_latency, Duration target);

  uint64_t row_count_ = 0;
  uint64_t request_count_ = 0;
  std::optional<double> row_limit_;
  Interval interval_;
  // In a row: slow intervals while there is no limit, and those without a refusal while there is.
  uint32_t streak_length_ = 0;
  double easy_row_count_ = 0;  // The usual peak of rows in flight in intervals that met the target.
  Duration base_latency_ = 1s;  // A slowly rising minimum of the intervals' means.
};

}  // namespace neurocut
