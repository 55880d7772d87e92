#pragma once

#include <optional>

#include "base/time.h"

namespace neurocut::scoring {

// Less work in flight is not a queue.
inline constexpr double kMinQueueSize = 32;

// Decides whether a gateway is offered more work than the cluster can carry
// (journal/queue-delay.md). Sizes are in standard rows, and rates in standard rows a second.
//
// An overload is a queue that grows, or that stays over the latency target. Latency without a
// queue, as on slow hosts, is none. Nor is the queue behind a stall, which shrinks once answers
// resume.
class OverloadDetector {
 public:
  // What has happened since the last update. It ends with an answer.
  struct Interval {
    Duration duration{};
    Duration gap{};            // The part of `duration` for which the update waited for an answer.
    Duration idle_duration{};  // The part of it without a request in flight.
    double offered_count = 0;
    double offered_size = 0;
    double served_size = 0;
    double drain_rate = 0;          // The throughput while the recent answers were in flight.
    double max_excess_seconds = 0;  // A queue may grow by this much work.
    // The recent answers' mean queue delay, as a share of the one that makes them late.
    double queue_share = 0;
    bool has_queue = false;          // Most recent answers have waited in one.
    bool has_late_queue = false;     // They have waited for longer than the latency target.
    bool has_drained = false;        // Less than kMinQueueSize was in flight at some time.
    bool is_queue_shared = false;    // No one connection has nearly all that is in flight.
    bool exceeds_fair_rate = false;  // Other gateways refuse scores at a lower throughput.
  };

  // With `awaits_failover`, a queue may grow for seconds at a load that the cluster has lately
  // carried.
  explicit OverloadDetector(bool awaits_failover) : awaits_failover_(awaits_failover) {}

  bool is_overloaded() const { return is_overloaded_; }
  double throughput() const { return throughput_; }
  // When the last long gap between requests ended.
  TimePoint gap_end_time() const { return gap_end_time_; }
  // A decaying maximum of the throughput.
  double peak_throughput() const { return peak_throughput_; }
  // A load below this rate is no overload.
  double GetCarriedRate() const;

  // `is_idle` means that no request is in flight.
  void ObserveArrival(TimePoint now, double size, bool is_idle);
  void Update(TimePoint now, const Interval& interval);

 private:
  // What has preceded an episode.
  enum class Origin {
    kNew,
    kBurst,         // Of one connection.
    kLastingQueue,  // It has outlasted an earlier episode.
    kGrowingQueue,  // It has also grown during that one.
  };
  // The totals since a queue has formed.
  struct Episode {
    TimePoint start_time;
    Origin origin = Origin::kNew;
    double owed_size = 0;        // What stalled clients had yet to send at start_time.
    bool has_late_queue = true;  // In every interval.
    double offered_size = 0;
    double served_size = 0;
    Duration max_gap{};  // It may have been a stall.
  };
  // Long gaps between requests, whose missing work may still follow in a burst.
  struct Stall {
    TimePoint start_time = kDistantPast;
    double offered_rate = 0;     // At start_time.
    double peak_throughput = 0;  // At start_time.
    double arrived_size = 0;     // Since start_time.
    Duration gap_sum{};
    TimePoint catch_up_time = kDistantPast;  // Nothing is owed from then on.
  };

  // The size by which the offered work may exceed what `rate` serves.
  double GetMaxExcess(double rate) const;
  // The work that stalled clients have yet to send.
  double GetOwedSize(TimePoint now) const;
  void AddGap(TimePoint start_time, TimePoint now);
  void StartEpisode(TimePoint now, Origin origin);
  void UpdateEpisode(TimePoint now, const Interval& interval);
  void StartOverload(TimePoint now, double served_rate);
  void UpdateOverload(TimePoint now, const Interval& interval);

  const bool awaits_failover_;

  double throughput_ = 0;
  double peak_throughput_ = 0;
  double offered_rate_ = 0;
  double request_rate_ = 0;
  double max_excess_seconds_ = 0;

  TimePoint arrival_time_ = kDistantPast;  // Of the last request.
  Stall stall_;
  TimePoint gap_end_time_ = kDistantPast;

  std::optional<Episode> episode_;  // Absent in an overload.
  TimePoint queue_start_time_ = kDistantPast;

  bool is_overloaded_ = false;
  double excess_size_ = 0;               // In an overload: offered beyond peak_throughput_.
  TimePoint queue_time_ = kDistantPast;  // When an overload last had a queue.
  double overload_throughput_ = 0;       // The mean until queue_time_.
};

}  // namespace neurocut::scoring
