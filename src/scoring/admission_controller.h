#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace neurocut::scoring {

// Limits the scoring rows in flight, so that admitted requests keep their latency under overload.
//
// Latency alone does not start the limit, because stalls and failovers raise it too. It starts:
// - after a rise of the load, if the mean is over 80 ms and the backlog grows for 0.4 s (0.2 s
//   behind a queue of a second), or if a tenth miss 50 ms for 3 s;
// - at any load, if a tenth miss 50 ms for 10 s;
// - if the mean is over 500 ms and the backlog keeps growing although answers arrive.
// Under 700 requests a second, only the last rule applies.
//
// The limit then settles where under 1% of the requests are late. Lateness may also have causes
// that no limit removes, so the limit keeps a part of the known throughput, and is lifted on trial
// while the offered load is one that the cluster might carry.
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
    uint64_t offered_request_count = 0;
    uint64_t released_row_count = 0;
    uint64_t backlog_row_count = UINT64_MAX;  // The minimum of the rows in flight.
    bool has_refused = false;
  };
  // Of an interval that has ended. Rates are in rows a second.
  struct Summary {
    Duration mean_latency;
    double offered_rate = 0;
    double throughput = 0;
  };
  // Moving averages over the intervals.
  struct OfferedLoad {
    double row_count = 0;
    double request_count = 0;
    Duration duration{};
  };
  // Consecutive intervals with a very high mean latency.
  struct SlowPeriod {
    uint64_t peak_row_count = 0;        // The maximum of their backlogs.
    uint32_t peak_count = 0;            // The intervals that have raised it, minus the others.
    uint32_t saturated_peak_count = 0;  // Those since the mean has exceeded 500 ms.
  };

  Duration GetLateThreshold() const;
  void EndInterval(Duration duration);
  void WatchForOverload(const Summary& summary);
  void UpdateSlowPeriod(const Summary& summary);
  bool IsCarriedRateKnown() const;
  bool HasLoadRisen() const;
  bool CanLimitRestoreLatency() const;
  void StartLimit(double capacity);
  bool HasOverloadEnded(const Summary& summary);
  void AdjustLimit(const Summary& summary);

  uint64_t row_count_ = 0;
  uint64_t request_count_ = 0;
  std::optional<double> row_limit_;
  bool is_draining_ = false;  // Latency still shows the queue from before the limit.
  Interval interval_;
  OfferedLoad recent_load_;
  SlowPeriod slow_period_;
  uint32_t carried_interval_count_ = 0;  // The samples in carried_rate_.
  // Consecutive intervals: with a high miss_share_; with a load that might be carried; and with no
  // refusal.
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

}  // namespace neurocut::scoring
