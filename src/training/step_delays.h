#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "runtime/node_table.h"
#include "training/completion_table.h"
#include "training/delay_history.h"
#include "wire/status.pb.h"

namespace neurocut::training {

// What the attempts of one coordinator have waited for. Its size depends only on the node count.
class StepDelays {
 public:
  StepDelays();

  // The key by which to rank servers for a duty; see DelayHistory.
  std::optional<Delay> GetTailDelay(NodeId node, TimePoint now) const {
    return nodes_[node].history.GetTailDelay(now);
  }

  CompletionTable& completions() { return completions_; }

  // A `delay` that began before the node's last attempt ended continues its delay of that attempt:
  // one stall may first last until a hedge is answered, and then make the node lag.
  void AddSample(NodeId node, Delay delay, TimePoint now);
  // `trace` must have every phase, and only waits with a valid node and kind.
  void AddAttempt(wire::AttemptTrace trace, bool is_prepared, TimePoint now);
  // `report` must already have its nodes.
  void FillReport(TimePoint now, wire::ClusterReport& report) const;

 private:
  struct Node {
    DelayHistory history;
    Duration critical_delay{};
    // The longest sample of the last attempt that had one.
    Duration last_delay{};
    TimePoint last_sample_time = kDistantPast;
  };
  struct TimedTrace {
    TimePoint end_time;
    Duration duration{};
    wire::AttemptTrace trace;
  };

  runtime::NodeTable<Node> nodes_;
  wire::StepDelayReport totals_;
  CompletionTable completions_;
  // The recent attempts that no later one has exceeded, so the slowest is the first.
  std::vector<TimedTrace> slowest_attempts_;
};

}  // namespace neurocut::training
