#include "tests/simulation/simulated_network.h"

namespace neurocut::simulation {

void SimulatedNetwork::AddCut(const std::vector<NodeId>& senders,
                              const std::vector<NodeId>& receivers, CutKind kind,
                              Duration duration) {
  std::erase_if(cuts_, [this](const Cut& cut) { return cut.end_time <= scheduler_.now(); });
  Cut& cut = cuts_.emplace_back(Cut{.kind = kind, .end_time = scheduler_.now() + duration});
  for (const NodeId sender : senders) cut.senders.Insert(sender);
  for (const NodeId receiver : receivers) cut.receivers.Insert(receiver);
}

const SimulatedNetwork::Cut* SimulatedNetwork::FindCut(NodeId sender, NodeId receiver) const {
  for (const Cut& cut : cuts_) {
    if (scheduler_.now() < cut.end_time && sender != receiver && cut.senders.Contains(sender) &&
        cut.receivers.Contains(receiver)) {
      return &cut;
    }
  }
  return nullptr;
}

bool SimulatedNetwork::IsConnected(NodeId first, NodeId second) const {
  return FindCut(first, second) == nullptr && FindCut(second, first) == nullptr;
}

SimulatedNetwork::Transit SimulatedNetwork::DrawTransit(NodeId sender, NodeId receiver) {
  if (sender == receiver) return {};
  Random& random = scheduler_.random();
  Transit transit{DrawDelay()};
  if (sender == distant_node_ || receiver == distant_node_) transit.delay += distant_delay_;
  if (const Cut* cut = FindCut(sender, receiver)) {
    if (cut->kind == CutKind::kDelay) transit.delay += cut->end_time - scheduler_.now();
    transit.is_lost = cut->kind != CutKind::kDelay;
    transit.is_loss_reported = cut->kind == CutKind::kReset;
  } else if (random.DrawBool(conditions_.loss_probability)) {
    transit.is_lost = true;
    transit.is_loss_reported = random.DrawBool(0.7);
  } else if (random.DrawBool(conditions_.outlier_probability)) {
    transit.delay += scheduler_.DrawDuration(1ms, 3s);
  }
  return transit;
}

}  // namespace neurocut::simulation
