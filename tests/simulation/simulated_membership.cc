// The part of SimulatedCluster that stands for the transport and the operator when nodes change.
#include "runtime/configuration.h"
#include "tests/simulation/simulated_cluster.h"

namespace neurocut::simulation {

bool SimulatedCluster::HasEnded(NodeId node) const {
  const runtime::Topology* known = machines_[node.value()].topology.get();
  return known != nullptr &&
         (!known->IsMember(node) || (!known->IsServer(node) && known->IsOutgoing(node)));
}

std::shared_ptr<const wire::Configuration> SimulatedCluster::GetConfiguration(NodeId node) const {
  const runtime::Topology* known = machines_[node.value()].topology.get();
  return known == nullptr ? nullptr : configurations_.at(known->configuration_number);
}

void SimulatedCluster::ResetTopology(NodeId node) {
  auto topology = std::make_unique<runtime::Topology>(first_topology_);
  for (const auto& configuration : configurations_) {
    if (node.value() < topology->node_count()) break;
    if (configuration) NEUROCUT_CHECK(runtime::ApplyConfiguration(*configuration, *topology).ok());
  }
  GetMachine(node).topology = std::move(topology);
}

void SimulatedCluster::ObserveConfiguration(const wire::Configuration& configuration) {
  if (configuration.number() <= topology_.configuration_number) return;
  const uint32_t old_node_count = topology_.node_count();
  const Status status = runtime::ApplyConfiguration(configuration, topology_);
  NEUROCUT_CHECK(status.ok() && configuration.number() == configurations_.size() &&
                 topology_.node_count() <= machines_.size());
  configurations_.push_back(std::make_shared<const wire::Configuration>(configuration));
  for (NodeId node(old_node_count); node.value() < topology_.node_count(); node = node.GetNext()) {
    ResetTopology(node);
    ResetClock(node);
    // A moved server starts once its process has learned of the move.
    if (std::ranges::count(topology_.names, topology_.GetName(node)) > 1) continue;
    scheduler_.Schedule(scheduler_.DrawDuration(10ms, 2s), [this, node] { Start(node); });
  }
}

void SimulatedCluster::EndIfRemoved(NodeId node) {
  if (!IsUp(node) || !HasEnded(node)) return;
  Kill(node, Crash::kProcess, 0s);
  if (const NodeId successor = *topology_.FindNode(topology_.GetName(node)); successor != node) {
    scheduler_.Schedule(scheduler_.DrawDuration(10ms, 500ms),
                        [this, successor] { Start(successor); });
  }
}

bool SimulatedCluster::ExchangeConfigurations(SimulatedProcess& receiver, const Packet& packet) {
  if (packet.configuration != nullptr) receiver.AdoptConfiguration(*packet.configuration);
  if (!receiver.topology().IsMember(packet.sender)) {
    // The refusal of its next handshake has the configuration.
    StartTransit({packet.receiver, packet.sender, {}, {}, GetConfiguration(packet.receiver)},
                 scheduler_.now());
    return false;
  }
  EndIfRemoved(packet.receiver);
  return !receiver.is_dead() && packet.message.body_case() != wire::Envelope::BODY_NOT_SET;
}

}  // namespace neurocut::simulation
