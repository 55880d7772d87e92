#include "tests/simulation/fault_injector.h"

#include <algorithm>
#include <set>

namespace neurocut::simulation {
namespace {

using Envelope = wire::Envelope;

constexpr std::array kStageMessages = {Envelope::kSubmissions,
                                       Envelope::kSegment,
                                       Envelope::kSegmentStored,
                                       Envelope::kTrainingRequest,
                                       Envelope::kStageRequest,
                                       Envelope::kStageReply,
                                       Envelope::kRowRead,
                                       Envelope::kRowReadReply,
                                       Envelope::kAttemptQuery,
                                       Envelope::kPassReport,
                                       Envelope::kPrepare,
                                       Envelope::kShardGradients,
                                       Envelope::kShardDelta,
                                       Envelope::kPrepared,
                                       Envelope::kOutcomes,
                                       Envelope::kStallReport,
                                       Envelope::kCoordinatorHint,
                                       Envelope::kDeltaRequest,
                                       Envelope::kDeltaReply,
                                       Envelope::kStateTransferRequest,
                                       Envelope::kStateTransferReply,
                                       Envelope::kCheckpointWrite,
                                       Envelope::kCheckpointAck,
                                       Envelope::kLogRequest,
                                       Envelope::kLogReply,
                                       Envelope::kVersionReply,
                                       Envelope::kDesiredState,
                                       Envelope::kHeartbeat};

constexpr std::array kCutKinds = {CutKind::kDelay, CutKind::kDrop, CutKind::kReset};

}  // namespace

FaultInjector::FaultInjector(Simulation& simulation, Duration duration)
    : simulation_(simulation),
      scheduler_(simulation.scheduler),
      random_(scheduler_.random()),
      cluster_(simulation.cluster),
      topology_(cluster_.topology()),
      end_time_(scheduler_.now() + duration) {
  cluster_.AddObserver(*this);
  const std::initializer_list<std::pair<Fault, Duration>> workloads = {
      {&FaultInjector::KillNode, 4s},          {&FaultInjector::PauseNode, 4s},
      {&FaultInjector::SlowNode, 6s},          {&FaultInjector::CutNetwork, 6s},
      {&FaultInjector::DegradeLinks, 8s},      {&FaultInjector::DegradeRegister, 6s},
      {&FaultInjector::ArmMessageTrigger, 3s}, {&FaultInjector::ArmCommitTrigger, 6s},
      {&FaultInjector::LoseAllPower, 20s},     {&FaultInjector::KillGroup, 12s},
      {&FaultInjector::FillDisk, 8s},          {&FaultInjector::DamageDisk, 1s}};
  const double probability = scheduler_.DrawElement(std::array{0.15, 0.3, 0.5});
  for (const auto& [fault, max_gap] : workloads) {
    if (random_.DrawBool(fault == &FaultInjector::DamageDisk ? 0.5 : probability)) {
      Repeat(fault, scheduler_.DrawDuration(max_gap / 2, max_gap * 2));
    }
  }
}

void FaultInjector::Repeat(Fault fault, Duration max_gap) {
  scheduler_.Schedule(scheduler_.DrawDuration(max_gap / 16, max_gap), [=, this] {
    if (scheduler_.now() >= end_time_) return;
    (this->*fault)();
    Repeat(fault, max_gap);
  });
}

Duration FaultInjector::DrawFaultDuration() {
  return scheduler_.DrawDuration(10ms, kMaxFaultDuration);
}

NodeId FaultInjector::DrawNode() {
  const double fraction = random_.DrawFraction();
  if (fraction < 0.15) return cluster_.GetCoordinator();
  if (fraction < 0.35) return scheduler_.DrawElement(topology_.ListControllers());
  if (fraction < 0.45) return topology_.GetGateway(random_.DrawBelow(topology_.gateway_count));
  return topology_.servers()[random_.DrawBelow(topology_.server_count())];
}

std::vector<NodeId> FaultInjector::DrawSubset(double probability) {
  std::vector<NodeId> nodes = cluster_.ListNodes();
  std::erase_if(nodes, [&](NodeId) { return !random_.DrawBool(probability); });
  return nodes;
}

void FaultInjector::Kill(NodeId node) {
  const Crash crash = random_.DrawBool(0.5) ? Crash::kProcess : Crash::kPower;
  cluster_.Kill(node, crash, DrawFaultDuration());
}

void FaultInjector::KillOrPause(NodeId node) {
  if (random_.DrawBool(0.5)) return Kill(node);
  cluster_.Pause(node, DrawFaultDuration());
}

void FaultInjector::Isolate(const std::vector<NodeId>& nodes) {
  std::vector<NodeId> others;
  if (nodes.size() == 1 && random_.DrawBool(0.4)) {
    others = {DrawNode()};
  } else {
    std::ranges::set_difference(cluster_.ListNodes(), nodes, std::back_inserter(others));
  }
  const CutKind kind = scheduler_.DrawElement(kCutKinds);
  const Duration duration = DrawFaultDuration();
  const uint64_t direction = random_.DrawBelow(3);
  scheduler_.Trace("fault: cut of kind {} for {:.3f} s: {} {} {}", std::to_underlying(kind),
                   ToSeconds(duration), runtime::DescribeNodes(topology_, nodes),
                   std::array{"->", "<-", "<->"}[direction],
                   runtime::DescribeNodes(topology_, others));
  if (direction != 1) cluster_.network().AddCut(nodes, others, kind, duration);
  if (direction != 0) cluster_.network().AddCut(others, nodes, kind, duration);
}

void FaultInjector::KillNode() { Kill(DrawNode()); }

void FaultInjector::PauseNode() {
  const NodeId node = DrawNode();
  cluster_.Pause(node, DrawFaultDuration());
}

void FaultInjector::SlowNode() {
  const NodeId node = DrawNode();
  Machine& machine = cluster_.GetMachine(node);
  const bool is_cpu = random_.DrawBool(0.6);
  int& slowdown = is_cpu ? machine.cpu_slowdown : machine.disk_slowdown;
  slowdown = 4 << random_.DrawBelow(8);
  scheduler_.Trace("fault: the {} of {} is {} times slower", is_cpu ? "CPU" : "disk",
                   topology_.GetName(node), slowdown);
  scheduler_.Schedule(DrawFaultDuration(), [&slowdown] { slowdown = 1; });
}

void FaultInjector::CutNetwork() {
  Isolate(random_.DrawBool(0.6) ? std::vector{DrawNode()} : DrawSubset(0.4));
}

void FaultInjector::DegradeLinks() {
  LinkConditions& conditions = cluster_.network().conditions();
  const bool is_loss = random_.DrawBool(0.5);
  double& probability = is_loss ? conditions.loss_probability : conditions.outlier_probability;
  probability = scheduler_.DrawElement(std::array{0.001, 0.01, 0.05, 0.3});
  scheduler_.Trace("fault: messages are {} with probability {}", is_loss ? "lost" : "late",
                   probability);
  scheduler_.Schedule(DrawFaultDuration(), [&probability] { probability = 0; });
}

void FaultInjector::DegradeRegister() {
  scheduler_.Trace("fault: register calls time out");
  cluster_.consensus().set_timeout_probability(scheduler_.DrawElement(std::array{0.05, 0.5, 1.0}));
  scheduler_.Schedule(DrawFaultDuration(),
                      [this] { cluster_.consensus().set_timeout_probability(0); });
}

void FaultInjector::ArmMessageTrigger() {
  message_triggers_.push_back(scheduler_.DrawElement(kStageMessages));
}

void FaultInjector::ArmCommitTrigger() { has_commit_trigger_ = true; }

void FaultInjector::OnSend(NodeId sender, std::span<const NodeId> receivers,
                           const wire::Envelope& message) {
  const auto trigger = std::ranges::find(message_triggers_, message.body_case());
  if (trigger == message_triggers_.end() || receivers.empty() || random_.DrawBool(0.6)) return;
  message_triggers_.erase(trigger);
  scheduler_.Trace("fault: triggered by a message of type {}",
                   static_cast<int>(message.body_case()));
  FireTrigger(random_.DrawBool(0.5) ? sender : scheduler_.DrawElement(receivers));
}

void FaultInjector::OnDecision(const wire::Decision& decision, bool /*is_late*/) {
  if (decision.record().segments().empty() || !std::exchange(has_commit_trigger_, false)) return;
  scheduler_.Trace("fault: triggered by a commit");
  FireTrigger(NodeId(decision.coordinator()));
}

void FaultInjector::FireTrigger(NodeId node) {
  if (scheduler_.now() >= end_time_) return;
  auto inject = [this, node, fraction = random_.DrawFraction()] {
    if (fraction < 0.6) return KillOrPause(node);
    if (fraction < 0.7) return KillOrPause(cluster_.GetCoordinator());
    if (fraction < 0.8) return Isolate({node});
    if (fraction < 0.9) return LoseAllPower();
    for (const NodeId victim : DrawSubset(0.5)) Kill(victim);
  };
  if (random_.DrawBool(0.5)) return inject();
  scheduler_.Schedule(scheduler_.DrawDuration(10us, 5ms), inject);
}

void FaultInjector::LoseAllPower() { simulation_.LoseAllPower(scheduler_.DrawDuration(50ms, 3s)); }

void FaultInjector::KillGroup() {
  const PartitionId partition(random_.DrawBelow(topology_.partition_count));
  for (const NodeId server : topology_.ListGroupMembers(partition)) Kill(server);
}

void FaultInjector::FillDisk() {
  const NodeId node = DrawNode();
  scheduler_.Trace("fault: the disk of {} is full", topology_.GetName(node));
  SimulatedDisk& disk = cluster_.GetMachine(node).disk;
  disk.set_full(true);
  const Duration duration = DrawFaultDuration();
  scheduler_.Schedule(duration, [&disk] { disk.set_full(false); });
  if (topology_.GetRole(node) == runtime::Role::kController) {
    controller_disk_release_time_ =
        std::max(controller_disk_release_time_, scheduler_.now() + duration);
  }
}

void FaultInjector::DamageDisk() {
  const NodeId node = DrawNode();
  const runtime::Role role = topology_.GetRole(node);
  std::set<uint32_t> domains;
  for (const NodeId server : topology_.servers()) {
    if (topology_.IsActive(server)) domains.insert(topology_.failure_domains[server.value()]);
  }
  const size_t copy_count =
      role == runtime::Role::kServer ? domains.size() : topology_.controller_count;
  if (role == runtime::Role::kGateway || copy_count == 1) return;
  SimulatedDisk& disk = cluster_.GetMachine(node).disk;
  const SimulatedDisk::Image& old_image =
      old_images_.try_emplace(node, disk.CopyImage()).first->second;
  if (!simulation_.clients.IsHealthySince(damage_visible_time_) ||
      std::ranges::count(roles_with_latent_damage_, role) != 0) {
    return;
  }

  const double fraction = random_.DrawFraction();
  const bool is_corruption = fraction < 0.3;
  // A controller reads its whole log when it starts. A server reads a checkpoint only to restore
  // it.
  const bool restarts = !is_corruption || random_.DrawBool(0.5);
  if (is_corruption && (role == runtime::Role::kServer || !restarts))
    roles_with_latent_damage_.push_back(role);
  const Duration downtime = scheduler_.DrawDuration(10ms, 2s);
  if (restarts) cluster_.Kill(node, Crash::kPower, downtime);
  damage_visible_time_ =
      scheduler_.now() + downtime + runtime::Tuning().GetStatusTimeout(topology_);
  if (is_corruption) return CorruptFile(node);
  const bool is_wipe = fraction < 0.7;
  scheduler_.Trace("fault: {} gets an {} disk", topology_.GetName(node), is_wipe ? "empty" : "old");
  disk.RestoreImage(is_wipe ? SimulatedDisk::Image() : old_image);
  old_images_.erase(node);
}

void FaultInjector::CorruptFile(NodeId node) {
  SimulatedDisk& disk = cluster_.GetMachine(node).disk;
  for (const auto& [name, content] : disk.CopyImage()) {
    if (content.empty() || random_.DrawBool(0.5)) continue;
    const uint64_t offset = random_.DrawBelow(content.size());
    scheduler_.Trace("fault: {} of {} is corrupt at {}", name, topology_.GetName(node), offset);
    disk.FlipBit(name, offset);
  }
}

}  // namespace neurocut::simulation
