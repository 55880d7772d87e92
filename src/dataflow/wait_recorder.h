#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "runtime/tuning.h"
#include "wire/step_trace.pb.h"

namespace neurocut::dataflow {

// Records which message came last in each of a node's waits, and by how much.
//
// A node that does not run sees all messages late, and would blame their senders. But a waiting
// node wakes regularly to ping (FailureDetector::Await), so a longer gap between two calls is its
// own stall. Delays leave such gaps out.
class WaitRecorder {
 public:
  WaitRecorder(const runtime::Tuning& tuning, TimePoint now);

  Duration stall_duration() const { return stall_duration_; }

  // Call it whenever the node runs.
  void ObserveTime(TimePoint now);
  void ObserveMessage(wire::Wait::Kind kind, NodeId sender, TimePoint now);
  // Ends the wait for the messages of `kind`. With fewer than two, nobody has delayed it, since
  // nothing shows how long the work should take.
  void FinishWait(wire::Wait::Kind kind, TimePoint now);
  // Adds a wait for a single message, and counts all time so far as its delay.
  void FinishInitialWait(wire::Wait::Kind kind, NodeId sender, TimePoint now);
  wire::WaitTrace MakeTrace(TimePoint now);

 private:
  struct OpenWait {
    uint32_t message_count = 0;
    NodeId last_sender;
    Duration last_running_time{};  // Since start_time_, without stalls.
    Duration delay{};
    std::vector<TimePoint> reply_times;
  };

  Duration max_wakeup_interval_;
  TimePoint start_time_;
  TimePoint last_time_;
  Duration stall_duration_{};
  std::array<OpenWait, wire::Wait::Kind_ARRAYSIZE> open_waits_;
  wire::WaitTrace trace_;
};

}  // namespace neurocut::dataflow
