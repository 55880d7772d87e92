#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "runtime/server_set.h"
#include "tests/simulation/scheduler.h"

namespace neurocut::simulation {

// Each message gets its own delay, so messages are reordered.
struct LinkConditions {
  Duration min_delay = 50us;
  Duration max_delay = 400us;
  double outlier_probability = 0;  // Of a further delay of up to 3 s.
  double loss_probability = 0;
};

enum class CutKind {
  kDelay,  // The connection survives, and delivers everything when the cut ends.
  kDrop,   // Messages vanish, and nobody is told.
  kReset,  // Messages vanish, and their senders get link failures.
};

// Decides whether and when each message arrives.
class SimulatedNetwork {
 public:
  struct Transit {
    Duration delay{};
    bool is_lost = false;
    bool is_loss_reported = false;
  };

  // `scheduler` must outlive this object.
  explicit SimulatedNetwork(Scheduler& scheduler) : scheduler_(scheduler) {}

  LinkConditions& conditions() { return conditions_; }

  // Cuts the direction from `senders` to `receivers` only.
  void AddCut(const std::vector<NodeId>& senders, const std::vector<NodeId>& receivers,
              CutKind kind, Duration duration);
  // Adds `delay` to each message from or to `node`, and to no others.
  void SetDistantNode(NodeId node, Duration delay) {
    distant_node_ = node;
    distant_delay_ = delay;
  }
  // Whether both directions work.
  bool IsConnected(NodeId first, NodeId second) const;

  Duration DrawDelay() {
    return scheduler_.DrawDuration(conditions_.min_delay, conditions_.max_delay);
  }
  Transit DrawTransit(NodeId sender, NodeId receiver);

 private:
  struct Cut {
    runtime::ServerSet senders;
    runtime::ServerSet receivers;
    CutKind kind = CutKind::kDrop;
    TimePoint end_time;
  };

  const Cut* FindCut(NodeId sender, NodeId receiver) const;

  Scheduler& scheduler_;
  LinkConditions conditions_;
  std::vector<Cut> cuts_;
  NodeId distant_node_;
  Duration distant_delay_{};
};

}  // namespace neurocut::simulation
