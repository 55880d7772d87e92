#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace neurocut {

// Limits the scoring rows in flight, so that admitted requests keep their latency under overload.
//
// The limit starts only when even the fastest requests stay slow, which means a standing queue: a
// pause or a burst leaves some requests fast, and causes no refusal. It then settles where under
// 1% of the requests are late. Lateness may also have causes that no limit removes, so the limit
// keeps a part of the known throughput, and ends once the offered load is one that was carried.
class AdmissionController {
 public:
  // If it returns true, Release must follow.
  bool Admit(uint32_t row_count);
  void Release(uint32_t row_count);
  // Call for each answered request whose latency depends on the load alone.
  void ObserveLatency(TimePoint now, Duration latency);

 private:
  struct Interval {
    TimePoint start_time = kDistantPast;
    Duration min_latency = Duration::max();
    Duration max_latency{};
    Duration latency_sum{};
    int64_t answer_count = 0;
    int64_t late_count = 0;
    uint64_t offered_row_count = 0;
    uint64_t released_row_count = 0;
    bool has_refused = false;
  };
  // Of an interval that has ended. Rates are in rows a second.
  struct Summary {
    Duration mean_latency;
    double offered_rate = 0;
    double throughput = 0;
  };

  Duration GetLateThreshold() const;
  void EndInterval(Duration duration);
  void WatchForOverload(const Summary& summary);
  bool HasOverloadEnded(const Summary& summary);
  void AdjustLimit(const Summary& summary);

  uint64_t row_count_ = 0;
  uint64_t request_count_ = 0;
  std::optional<double> row_limit_;
  bool is_draining_ = false;  // Latency still shows the queue from before the limit.
  Interval interval_;
  // Intervals in a row: with only slow requests; also with a far higher load; and with a low load.
  uint32_t slow_interval_count_ = 0;
  uint32_t surge_interval_count_ = 0;
  uint32_t calm_interval_count_ = 0;
  double carried_rate_ = 0;     // The recent throughput with no limit and no queue.
  double min_throughput_ = 0;   // A late tail alone does not take the throughput below this.
  Duration base_latency_ = 1s;  // A slowly rising minimum of the intervals' means.
};

}  // namespace neurocut
