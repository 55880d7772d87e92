#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>

#include "runtime/gateway_service.h"
#include "runtime/tuning.h"
#include "scoring/link_queue_meter.h"
#include "scoring/overload_detector.h"

namespace neurocut::scoring {

// Decides which requests of one class a gateway takes (journal/queue-delay.md). Sizes are in
// standard rows, and rates in standard rows a second.
//
// Each answer comes with its measured queue delay. The rest of its latency is the base latency,
// which no refusal can lower. In an overload, the work in flight is limited to what drains within
// the base latency and a short queue. A connection that holds little of that work is not refused.
class AdmissionController {
 public:
  // Requests start in this order. It follows from what their connection has in a long queue.
  enum class Priority {
    kNormal,
    kBacklogged,  // More than the largest live request.
    kDominant,    // Over twice as much as the other connections' mean.
  };
  struct Ticket {
    bool is_probe() const { return connection_id == runtime::kProbeConnectionId; }

    uint64_t connection_id = 0;
    double size = 0;
    Duration timeout{};
    TimePoint admission_time;
    double served_size = 0;  // In all, until `admission_time`.
    // Serving requests in this order gives all connections the same rate.
    double virtual_finish_time = 0;
    Priority priority = Priority::kNormal;
  };
  enum class Outcome {
    kServed,
    kExpired,  // While the cluster was able to compute it.
    kDropped,  // For any other reason, so its latency says nothing about the load.
  };
  // Of a served request.
  struct Delays {
    Duration queue{};    // Behind other work of its class, in this gateway and on servers.
    Duration transit{};  // See dataflow::PassDelays.
  };

  // `tuning` must outlive this object.
  explicit AdmissionController(const runtime::Tuning& tuning, bool is_live = true);

  bool is_overloaded() const { return detector_.is_overloaded(); }
  // The latency of a request that finds no queue.
  Duration GetBaseLatency() const { return std::chrono::round<Duration>(base_latency_ * 1s); }

  // The throughput, if a queue on the servers has caused a refusal since the last call.
  std::optional<double> TakeOverloadRate();
  // The throughput of the other gateways that refuse. In a queue, this one yields its excess.
  void set_fair_rate(std::optional<double> rate) { fair_rate_ = rate; }

  // Each ticket must be passed to Release. Work beyond `window` waits in the gateway.
  std::optional<Ticket> Admit(TimePoint now, uint64_t connection_id, double size, Duration timeout,
                              double window = 0);
  void Release(TimePoint now, const Ticket& ticket, Outcome outcome, const Delays& delays);
  // Updates the estimates, if that is due. Returns true when an overload starts; the caller should
  // then refuse the unstarted requests for which IsExcess holds.
  bool UpdateEstimates(TimePoint now);
  TimePoint GetNextUpdateTime() const;
  bool IsExcess(const Ticket& ticket) const;
  // When to refuse an admitted request that is still unanswered.
  TimePoint GetRefusalTime(const Ticket& ticket) const;
  // On the size in flight, for a request with `timeout`.
  double GetLimit(Duration timeout = Duration::max()) const;
  // The size that the cluster can score within the latency target, or within half of it below
  // the normal priority or in an overload.
  double GetTimelySize(Priority priority) const;

 private:
  struct Connection {
    uint32_t request_count = 0;
    double size = 0;
    double virtual_finish_time = 0;  // Of its newest request.
  };
  // Sums over the served and the expired requests since the last update. Latencies are in seconds.
  struct Samples {
    double count = 0;
    double queued_count = 0;
    double late_count = 0;  // The queue delay alone exceeded the latency target.
    double latency_sum = 0;
    double drained_size_sum = 0;  // Each adds the size that was served during its latency.
    double served_count = 0;
    double base_latency_sum = 0;  // Of the served requests.
  };

  // `share` of the latency target or of a shorter `timeout`, in seconds. It is more on a cluster
  // that takes about as long without a queue.
  double GetAllowedLatency(double share, Duration timeout) const;
  // The fair rate as a share of the throughput, and at most 1.
  double GetFairShare() const;
  double GetMeanConnectionSize() const { return size_ / static_cast<double>(connections_.size()); }
  bool IsOverLimit(const Ticket& ticket) const;
  Priority ChoosePriority(double connection_size, double window) const;
  bool IsQueueShared() const;
  void AddSample(TimePoint now, const Ticket& ticket, Outcome outcome, const Delays& delays);

  const runtime::Tuning& tuning_;
  bool is_live_;
  // The requests in flight.
  double request_count_ = 0;
  double size_ = 0;
  absl::flat_hash_map<uint64_t, Connection> connections_;
  double virtual_time_ = 0;
  TimePoint idle_time_ = kDistantPast;  // Since when there has been none.
  bool is_in_burst_ = false;            // The last request came soon after a long gap.

  OverloadDetector detector_;
  LinkQueueMeter link_queue_{tuning_.scoring.score_latency_target / 2};
  TimePoint update_time_ = kDistantPast;
  OverloadDetector::Interval interval_;
  Samples samples_;
  Samples recent_samples_;   // Decaying sums.
  double served_size_ = 0;   // In all.
  double base_latency_ = 0;  // In seconds.
  double drain_rate_ = 0;
  bool has_queue_ = false;
  bool has_refused_ = false;  // Since the last TakeOverloadRate.
  std::optional<double> fair_rate_;
};

}  // namespace neurocut::scoring
