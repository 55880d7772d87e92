#include "tests/simulation/simulated_cluster.h"

#include "roles/controller_node.h"
#include "roles/gateway_node.h"
#include "roles/server_node.h"

namespace neurocut::simulation {
namespace {

model::LayerAssignment BuildAssignment(const model::Network& model, const ClusterOptions& options) {
  if (options.assignment) return *options.assignment;
  if (options.layer_partition_counts.empty()) {
    return model::MakeUniformAssignment(model, options.partition_count);
  }
  const size_t layer_count = model.settings().layers.size();
  const size_t period =
      std::clamp<size_t>(layer_count - 1, 1, options.layer_partition_counts.size());
  model::LayerAssignment assignment{0, std::vector<std::vector<PartitionId>>(layer_count)};
  for (size_t range = 0; range < options.layer_partition_counts.size(); ++range) {
    for (uint32_t count = 0; count < options.layer_partition_counts[range]; ++count) {
      const PartitionId partition(assignment.partition_count++);
      if (range == 0 || layer_count == 1) assignment.layer_partitions[0].push_back(partition);
      for (size_t layer = 1 + range % period; layer < layer_count; layer += period) {
        assignment.layer_partitions[layer].push_back(partition);
      }
    }
  }
  return assignment;
}

runtime::Topology BuildTopology(const model::Network& model, const ClusterOptions& options) {
  const model::LayerAssignment assignment = BuildAssignment(model, options);
  std::vector<uint32_t> replica_counts = options.replica_counts;
  if (replica_counts.empty()) {
    replica_counts.assign(assignment.partition_count, options.replica_count);
  }
  NEUROCUT_CHECK(replica_counts.size() == assignment.partition_count);
  runtime::Topology topology{
      .groups = runtime::ReplicaGroups(runtime::ReplicaGroups::NumberServers(replica_counts)),
      .controller_count = options.controller_count,
      .gateway_count = options.gateway_count,
      .assignment = assignment};
  for (uint32_t index = 0; index < topology.server_count(); ++index) {
    topology.names.push_back(fmt::format("server-{}", index));
    topology.failure_domains.push_back(options.zone_count == 0 ? index
                                                               : index % options.zone_count);
    if (options.zone_count != 0) {
      topology.members[index].zone = fmt::format("zone-{}", index % options.zone_count);
    }
  }
  for (uint32_t index = 0; index < topology.controller_count; ++index) {
    topology.names.push_back(fmt::format("controller-{}", index));
  }
  for (uint32_t index = 0; index < topology.gateway_count; ++index) {
    topology.names.push_back(fmt::format("gateway-{}", index));
  }
  return topology;
}

}  // namespace

SimulatedCluster::SimulatedCluster(Scheduler& scheduler, const model::Network& model,
                                   const ClusterOptions& options)
    : scheduler_(scheduler),
      model_(model),
      checkpoint_interval_(options.checkpoint_interval),
      snapshot_interval_(options.snapshot_interval),
      snapshot_budget_bytes_(options.snapshot_budget_bytes),
      max_log_memory_bytes_(options.max_log_memory_bytes),
      max_first_cluster_version_(options.max_first_cluster_version),
      repair_delay_(options.repair_delay),
      first_topology_(BuildTopology(model, options)),
      topology_(first_topology_),
      costs_(options.costs),
      links_(costs_ ? topology_.node_count() + options.max_added_node_count : 0),
      tuning_(options.tuning),
      network_(scheduler),
      consensus_(scheduler, network_, topology_,
                 std::bind_front(&SimulatedCluster::HandleWrite, this)),
      machines_(topology_.node_count() + options.max_added_node_count),
      has_power_(machines_.size(), true),
      processes_(machines_.size()) {
  network_.conditions() = options.links;
  for (NodeId node; node.value() < machines_.size(); node = node.GetNext()) {
    GetMachine(node).slice_duration = options.slice_duration;
    GetMachine(node).max_disk_job_duration = options.max_disk_job_duration;
    if (costs_) {
      GetMachine(node).cpu = std::make_unique<SimulatedCpu>(
          scheduler_, *costs_, topology_.IsMember(node) && !topology_.IsServer(node));
    }
  }
  for (const NodeId node : ListNodes()) {
    if (options.max_added_node_count != 0) ResetTopology(node);
    ResetClock(node);
    scheduler_.Schedule(scheduler_.DrawDuration(1ms, 200ms), [this, node] { Start(node); });
  }
}

NodeId SimulatedCluster::GetCoordinator() const {
  return decision_.epoch() == 0 ? topology_.GetController(0) : NodeId(decision_.coordinator());
}

void SimulatedCluster::ResetClock(NodeId node) {
  GetMachine(node).clock_offset =
      scheduler_.DrawDuration(1s, 1'000'000s) - scheduler_.now().time_since_epoch();
}

void SimulatedCluster::Start(NodeId node) {
  if (IsUp(node) || HasEnded(node)) return;
  scheduler_.Trace("fault: {} starts", topology_.GetName(node));
  // The write of the configuration file may have been lost.
  if (GetMachine(node).topology && scheduler_.random().DrawBool(0.3)) ResetTopology(node);
  Machine& machine = GetMachine(node);
  const auto process = std::make_shared<SimulatedProcess>(
      scheduler_, static_cast<ProcessHost&>(*this), machine, node);
  processes_[node.value()] = process;
  has_power_[node.value()] = true;
  if (costs_) links_.ResetLinks(node, scheduler_.now() + costs_->dial_duration);
  switch (topology_.GetRole(node)) {
    case runtime::Role::kServer:
      return process->Start(std::make_unique<roles::ServerNode>(*process, model_, machine.disk, 1));
    case runtime::Role::kController:
      return process->Start(std::make_unique<roles::ControllerNode>(
          *process, model_.settings(), machine.disk, consensus_.Connect(process),
          roles::ControllerOptions{.checkpoint_interval = checkpoint_interval_,
                                   .snapshots = {snapshot_interval_, snapshot_budget_bytes_},
                                   .accepted_omission_version = accepted_omission_version_,
                                   .lost_fallback_version = lost_fallback_version_,
                                   .repair_delay = repair_delay_,
                                   .max_log_memory_bytes = max_log_memory_bytes_,
                                   .max_first_cluster_version = max_first_cluster_version_}));
    case runtime::Role::kGateway:
      return process->Start(std::make_unique<roles::GatewayNode>(*process, model_.settings()));
  }
}

void SimulatedCluster::Kill(NodeId node, Crash crash, Duration downtime) {
  scheduler_.Trace("fault: {} {}", topology_.GetName(node),
                   crash == Crash::kPower ? "loses power" : "is killed");
  if (const auto process = std::exchange(processes_[node.value()], nullptr)) {
    process->Kill();
    scheduler_.Schedule(downtime, [this, node] { Start(node); });
  }
  if (crash == Crash::kPower) {
    GetMachine(node).disk.LosePower(scheduler_.random());
    has_power_[node.value()] = false;
    ResetClock(node);
    return;
  }
  scheduler_.Schedule(network_.DrawDelay(), [this, node] {
    for (const NodeId peer : ListNodes()) {
      if (peer != node && network_.IsConnected(node, peer)) ReportLinkFailure(peer, node);
    }
  });
}

void SimulatedCluster::Pause(NodeId node, Duration duration) {
  scheduler_.Trace("fault: {} pauses for {:.3f} s", topology_.GetName(node), ToSeconds(duration));
  if (IsUp(node)) processes_[node.value()]->Pause(duration);
}

void SimulatedCluster::StallHost(NodeId node, Duration duration) {
  Machine& machine = GetMachine(node);
  machine.stall_end_time = std::max(machine.stall_end_time, scheduler_.now()) + duration;
  if (machine.cpu) machine.cpu->AddStall(duration);
}

void SimulatedCluster::CallGateway(NodeId gateway,
                                   std::move_only_function<void(runtime::GatewayService&)> call) {
  if (!IsUp(gateway)) return;
  SimulatedProcess& process = *processes_[gateway.value()];
  process.Post([&process, call = std::move(call)]() mutable {
    call(static_cast<roles::GatewayNode&>(process.node()));
  });
}

void SimulatedCluster::Transmit(NodeId sender, std::span<const NodeId> receivers,
                                const wire::Envelope& message) {
  for (Observer* observer : observers_) observer->OnSend(sender, receivers, message);
  if (!IsUp(sender)) return;
  const uint64_t size = costs_ ? costs_->get_message_size(message) : 0;
  const auto configuration = GetConfiguration(sender);
  for (const NodeId receiver : receivers) {
    NEUROCUT_CHECK(receiver.value() < processes_[sender.value()]->topology().node_count());
    if (!processes_[sender.value()]->topology().IsMember(receiver)) continue;
    if (!costs_ || receiver == sender) {
      StartTransit({sender, receiver, message, {}, configuration}, scheduler_.now());
      continue;
    }
    scheduler_.ScheduleAt(
        GetMachine(sender).cpu->ChargeMessage(Thread::kEventLoop, size),
        [this, packet = Packet{sender, receiver, message, size, configuration}]() mutable {
          if (IsUp(packet.sender)) SendOnNetworkThread(std::move(packet));
        });
  }
}

// The transport spreads these dials over time, so their handshakes are not charged.
void SimulatedCluster::KeepConnected(NodeId node, std::span<const NodeId> peers) {
  if (costs_) links_.KeepConnected(node, peers, scheduler_.now() + costs_->dial_duration);
}

TimePoint SimulatedCluster::OpenLink(NodeId sender, NodeId receiver) {
  if (links_.DialLink(sender, receiver, scheduler_.now() + costs_->dial_duration)) {
    for (const NodeId node : {sender, receiver}) {
      GetMachine(node).cpu->ChargeTime(Thread::kEventLoop, costs_->handshake_cost);
    }
  }
  return links_.GetOpenTime(sender, receiver);
}

void SimulatedCluster::SendOnNetworkThread(Packet packet) {
  const TimePoint open_time = OpenLink(packet.sender, packet.receiver);
  SimulatedCpu& cpu = *GetMachine(packet.sender).cpu;
  const TimePoint send_time = cpu.DrawHostExitTime(
      Direction::kOut, cpu.ChargeMessage(Thread::kNetwork, *packet.charged_size));
  StartTransit(std::move(packet), std::max(open_time, send_time));
}

void SimulatedCluster::StartTransit(Packet packet, TimePoint departure_time) {
  const SimulatedNetwork::Transit transit = network_.DrawTransit(packet.sender, packet.receiver);
  if (transit.is_lost && !transit.is_loss_reported) return;
  scheduler_.ScheduleAt(departure_time + transit.delay,
                        [this, is_lost = transit.is_lost, packet = std::move(packet)]() mutable {
                          if (is_lost) return ReportLinkFailure(packet.sender, packet.receiver);
                          HandleArrival(std::move(packet));
                        });
}

void SimulatedCluster::HandleArrival(Packet packet) {
  const NodeId sender = packet.sender;
  const NodeId receiver = packet.receiver;
  if (!IsUp(receiver) && has_power_[receiver.value()]) {
    // A refused connection, after the transport's delay between attempts.
    return scheduler_.Schedule(scheduler_.DrawDuration(1ms, 100ms),
                               [this, sender, receiver] { ReportLinkFailure(sender, receiver); });
  }
  if (interceptor_ && !interceptor_(sender, receiver, packet.message)) return;
  if (!packet.charged_size || !IsUp(receiver)) return PostPacket(std::move(packet));
  const TimePoint entry_time =
      GetMachine(receiver).cpu->DrawHostExitTime(Direction::kIn, scheduler_.now());
  if (entry_time == scheduler_.now()) return ReceiveOnNetworkThread(std::move(packet));
  scheduler_.ScheduleAt(entry_time, [this, packet = std::move(packet)]() mutable {
    ReceiveOnNetworkThread(std::move(packet));
  });
}

void SimulatedCluster::ReceiveOnNetworkThread(Packet packet) {
  const TimePoint receive_time =
      GetMachine(packet.receiver).cpu->ChargeMessage(Thread::kNetwork, *packet.charged_size);
  scheduler_.ScheduleAt(receive_time, [this, packet = std::move(packet)]() mutable {
    PostPacket(std::move(packet));
  });
}

void SimulatedCluster::Deliver(NodeId sender, NodeId receiver, wire::Envelope message) {
  PostPacket({sender, receiver, std::move(message)});
}

void SimulatedCluster::PostPacket(Packet packet) {
  if (!IsUp(packet.receiver)) return;
  SimulatedProcess& process = *processes_[packet.receiver.value()];
  process.Post([this, &process, packet = std::move(packet)]() mutable {
    if (packet.charged_size) {
      GetMachine(packet.receiver).cpu->ChargeMessage(Thread::kEventLoop, *packet.charged_size);
    }
    if (GetMachine(packet.receiver).topology && !ExchangeConfigurations(process, packet)) return;
    process.node().HandleMessage(packet.sender, packet.message);
  });
}

void SimulatedCluster::ReportLinkFailure(NodeId node, NodeId peer) {
  if (!IsUp(node)) return;
  SimulatedProcess& process = *processes_[node.value()];
  process.Post([&process, peer] {
    if (peer.value() < process.topology().node_count()) process.node().HandleLinkFailure(peer);
  });
}

void SimulatedCluster::HandleLog(NodeId node, std::string_view message) {
  scheduler_.Trace("log: {}: {}", topology_.GetName(node), message);
  for (Observer* observer : observers_) observer->OnLog(node, message);
}

void SimulatedCluster::HandleHalt(NodeId node, const Status& error) {
  HandleLog(node, GetMessage(error));
  scheduler_.Expect(GetMessage(error).ends_with(SimulatedDisk::kFullMessage), "{} halted: {}",
                    topology_.GetName(node), GetMessage(error));
  Kill(node, Crash::kProcess, scheduler_.DrawDuration(200ms, 1s));
}

void SimulatedCluster::HandleWrite(const std::string& bytes, bool is_late) {
  scheduler_.Expect(decision_.ParseFromString(bytes), "the register got a malformed decision");
  for (Observer* observer : observers_) observer->OnDecision(decision_, is_late);
  ObserveConfiguration(decision_.record().admin_state().configuration());
}

}  // namespace neurocut::simulation
