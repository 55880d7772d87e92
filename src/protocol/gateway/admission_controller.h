#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace neurocut {

// Limits the scoring rows in flight, so that admitted requests keep their latency under overload.
//
// The limit starts when the mean is over 80 ms for 0.4 s (0.2 s behind a queue of a second), or a
// tenth miss 50 ms for 3 s. A failover causes neither. It then settles where under 1% of the
// requests are late. Lateness may also have causes that no limit removes, so the limit keeps a part
// of the known throughput, and is lifted on trial while the offered load is one that the cluster
// might carry.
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
    Duration max_latency{};
    Duration latency_sum{};
    int64_t answer_count = 0;
    int64_t late_count = 0;
    int64_t miss_count = 0;  // Late by so much that the client certainly counts a miss.
    uint64_t offered_row_count = 0;
    uint64_t released_row_count = 0;
    bool has_refused = false;
  };
  // Of an interval that has ended. Rates are in rows a second.
  struct Summary {
    Duration mean_latency;
    double offered_rate = 0;
    double throughput = 0;
    Duration duration;
  };

  Duration GetLateThreshold() const;
  void EndInterval(Duration duration);
  void WatchForOverload(const Summary& summary);
  void StartLimit(double capacity);
  bool HasOverloadEnded(const Summary& summary);
  void AdjustLimit(const Summary& summary);

  uint64_t row_count_ = 0;
  uint64_t request_count_ = 0;
  std::optional<double> row_limit_;
  bool is_draining_ = false;  // Latency still shows the queue from before the limit.
  Interval interval_;
  // Intervals in a row: with a very high mean; with a high
  // miss_share_; with a load that might be carried; and with no refusal.
  uint32_t slow_interval_count_ = 0;
  uint32_t degraded_interval_count_ = 0;
  uint32_t moderate_interval_count_ = 0;
  uint32_t calm_interval_count_ = 0;
  uint32_t trial_backoff_ = 1;  // Grows when a limit starts soon after the last one has ended.
  TimePoint limit_end_time_ = kDistantPast;
  double miss_share_ = 0;       // A moving average, while there is no limit.
  double carried_rate_ = 0;     // The recent throughput with no limit and few misses.
  double min_throughput_ = 0;   // A late tail alone does not take the throughput below this.
  Duration peak_latency_{};     // A decaying maximum, while there is a limit.
  Duration base_latency_ = 1s;  // A slowly rising minimum of the intervals' means.
};

}  // namespace neurocut
