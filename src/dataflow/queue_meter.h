// Measures how much of a stage request's time on a server is due to the load of its class.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"

namespace neurocut::dataflow {

// Sums over the hops of one pass.
struct PassDelays {
  // The largest StageReply.queue_us of each hop.
  Duration server_queue{};
  // For each hop, the pass's shortest round trip without its time on the server. Only a queue that
  // all replies pass, in the router's link or event loop, raises it.
  Duration transit{};
};

class PassDelayRecorder {
 public:
  // `latency` counts from the start of the hop. The other two are from the wire::StageReply.
  void AddReply(Duration latency, Duration residence, Duration queue_delay) {
    hop_queue_ = std::max(hop_queue_, queue_delay);
    min_transit_ = std::min(min_transit_.value_or(latency), std::max(latency - residence, 0ns));
  }
  void FinishHop() {
    server_queue_ += std::exchange(hop_queue_, {});
    ++hop_count_;
  }
  PassDelays GetSums() const { return {server_queue_, hop_count_ * min_transit_.value_or(0ns)}; }

 private:
  Duration hop_queue_{};
  Duration server_queue_{};
  std::optional<Duration> min_transit_;
  int hop_count_ = 0;
};

// For the requests of one class on one server, which computes them about in order of arrival. Time
// before a request was read, as in a stall of the host, is no queue delay (journal/queue-delay.md).
class QueueMeter {
 public:
  // Returns the request's queue delay: its wait for earlier requests and, on a busy server, its own
  // service time, because a router that admits less sends smaller passes.
  Duration RecordReply(TimePoint arrival_time, TimePoint now) {
    const TimePoint last_reply_time =
        std::max(std::exchange(last_reply_time_, now), arrival_time - kMaxIdleDuration);
    const TimePoint start_time = std::max(arrival_time, last_reply_time);
    const Duration service_duration = now - start_time;
    busy_share_ = (busy_share_ * ToSeconds(kBusyWindow) + ToSeconds(service_duration)) /
                  ToSeconds(kBusyWindow + (now - last_reply_time));
    return start_time - arrival_time +
           std::chrono::round<Duration>(service_duration * busy_share_ * busy_share_);
  }

 private:
  static constexpr Duration kBusyWindow = 100ms;
  static constexpr Duration kMaxIdleDuration = 100 * kBusyWindow;

  TimePoint last_reply_time_ = kDistantPast;
  double busy_share_ = 0;  // Of the recent time, in which a request of the class was present.
};

}  // namespace neurocut::dataflow
