#pragma once

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <cstdint>
#include <optional>

#include "runtime/tuning.h"

namespace neurocut::scoring {

// Decides which requests of one class a gateway takes (journal/admission.md). Sizes are in standard
// rows, and rates in standard rows a second.
//
// Each answer shows how fast work drained while it waited, which predicts a new request's latency
// from the work in flight. During an overload, a request that would be late is refused, unless its
// connection holds little of that work.
//
// Stalls and failovers make answers late too, but their queue drains without refusals. So an
// overload starts only when answers are late and the offered work has outrun the estimated
// capacity, and it ends when the capacity has caught up or the gateway has been idle.
class AdmissionController {
 public:
  struct Ticket {
    uint64_t connection_id = 0;
    double size = 0;
    Duration timeout{};
    TimePoint admission_time;
    double preceding_size = 0;  // In flight at `admission_time`.
    double served_size = 0;     // In all, until then.
    // Serving requests in this order gives all connections the same rate.
    double virtual_finish_time = 0;
    // There is a queue, and this connection has over twice as much in it as the others' mean.
    bool is_dominant = false;
    bool measures_base_latency = false;  // Unless it waits behind this gateway's own work.
  };
  enum class Outcome {
    kServed,
    kExpired,  // While the cluster was able to compute it.
    kDropped,  // For any other reason, so its latency says nothing about the load.
  };

  // `tuning` must outlive this object.
  explicit AdmissionController(const runtime::Tuning& tuning, bool is_live = true)
      : tuning_(tuning), is_live_(is_live) {}

  bool is_overloaded() const { return is_overloaded_; }
  // The latency of a request that finds no queue.
  Duration GetBaseLatency() const { return std::chrono::round<Duration>(base_latency_ * 1s); }

  // Each ticket must be passed to Release.
  std::optional<Ticket> Admit(TimePoint now, uint64_t connection_id, double size, Duration timeout);
  void Release(TimePoint now, const Ticket& ticket, Outcome outcome);
  // All gateways must see the same `cluster_time` at about the same moment. It may advance in
  // steps.
  void ObserveClusterTime(TimePoint now, Duration cluster_time);
  // Updates the estimates, if that is due. Returns true when an overload starts; the caller should
  // then refuse the unstarted requests for which IsExcess holds.
  bool UpdateEstimates(TimePoint now);
  TimePoint GetNextUpdateTime() const;
  bool IsExcess(const Ticket& ticket) const;
  // When to refuse an admitted request that is still unanswered.
  TimePoint GetRefusalTime(const Ticket& ticket) const;
  // On the size in flight, for a request with `timeout`.
  double GetLimit(Duration timeout = Duration::max()) const;
  // The size that the cluster has lately been able to score within the latency target, or within
  // half of it for a dominant connection or in an overload.
  double GetTimelySize(bool is_dominant) const;

 private:
  struct Connection {
    uint32_t request_count = 0;
    double size = 0;
    double virtual_finish_time = 0;  // Of its newest request.
  };
  // What has happened since the last update. Latencies are in seconds.
  struct Interval {
    TimePoint start_time = kDistantPast;
    double offered_size = 0;
    double refused_size = 0;
    double served_size = 0;
    // Of the served and the expired requests.
    double sample_count = 0;
    double late_count = 0;
    double latency_sum = 0;
    double drained_size_sum = 0;  // Each adds the size that was served during its latency.
    double unqueued_count = 0;
    double unqueued_latency_sum = 0;
  };

  // The period for which the size in flight has stayed above its own mean over that period.
  struct Growth {
    double start_size = 0;
    double preceding_throughput = 0;
    Duration duration{};
    double mean_size = 0;
    double max_size = 0;
    double served_size = 0;
  };

  // `share` of the latency target or of a shorter `timeout`, in seconds. It is more on a cluster
  // that takes about as long without a queue.
  double GetAllowedLatency(double share, Duration timeout) const;
  double GetMeanConnectionSize() const { return size_ / static_cast<double>(connections_.size()); }
  double GetMinQueueSize() const;
  bool IsProbing(TimePoint now) const { return uses_probes_ && now < probe_end_time_; }
  bool IsOverLimit(const Ticket& ticket) const;
  void EndOverloadIfIdle(TimePoint now);
  // Returns whether the size in flight grows steadily although the throughput has not fallen.
  bool UpdateGrowth(Duration duration);
  void UpdateLatencies(Duration duration);
  void UpdateCapacity(Duration duration, bool is_late);

  const runtime::Tuning& tuning_;
  const bool is_live_;
  // The requests in flight.
  double request_count_ = 0;
  double size_ = 0;
  absl::flat_hash_map<uint64_t, Connection> connections_;
  double virtual_time_ = 0;
  TimePoint release_time_ = kDistantPast;  // Of the last ticket.

  Interval interval_;
  Growth growth_;
  double latency_ = 0;       // The mean of the last interval, in seconds.
  double base_latency_ = 0;  // The same without a queue.
  double served_size_ = 0;
  double recent_drained_size_ = 0;
  double recent_latency_sum_ = 0;
  double drain_rate_ = 0;
  double recent_sample_count_ = 0;

  double throughput_ = 0;
  double usual_throughput_ = 0;  // A slower average.
  double refusal_rate_ = 0;
  double capacity_ = 0;         // A decaying maximum.
  double unused_capacity_ = 0;  // A size: the recent capacity less the recently offered work.
  Duration saturation_memory_{};
  Duration late_duration_{};  // Of the consecutive late intervals.
  bool is_overloaded_ = false;
  bool uses_probes_ = false;
  double max_base_latency_ = INFINITY;  // A stall may hit one probe, so a rise needs two.
  int64_t probe_number_ = 0;
  TimePoint probe_end_time_ = kDistantPast;
};

}  // namespace neurocut::scoring
