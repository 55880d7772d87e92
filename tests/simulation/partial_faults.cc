#include "tests/simulation/partial_faults.h"

#include <algorithm>
#include <set>

#include "runtime/identifiers.h"
#include "tests/simulation/liveness_checker.h"

namespace neurocut::simulation {
namespace {

constexpr Duration kFaultDuration = 60s;
constexpr Duration kMaxStatusDelay = 1s;
constexpr std::array kCutKinds = {CutKind::kDelay, CutKind::kDrop, CutKind::kReset};

// Finds the servers that have the newest checkpoint of their own partition. A replay needs one.
class CheckpointObserver final : public Observer {
 public:
  explicit CheckpointObserver(const SimulatedCluster& cluster)
      : topology_(cluster.topology()), state_(cluster.decision().record().checkpoint().state()) {}

  const runtime::ServerSet& servers() const { return servers_; }
  bool HasEveryStatus() const {
    return reporting_servers_.ListServers().size() == topology_.server_count();
  }

  void OnSend(NodeId sender, std::span<const NodeId> /*receivers*/,
              const wire::Envelope& message) override {
    if (message.has_server_status()) reporting_servers_.Insert(sender);
    const auto is_newest = [&](const wire::HeldCheckpoint& checkpoint) {
      return PartitionId(checkpoint.partition()) == topology_.GetPartition(sender) &&
             checkpoint.state().version() >= state_.version();
    };
    if (runtime::IsInitialState(state_) ||
        std::ranges::any_of(message.server_status().storage().checkpoints(), is_newest)) {
      servers_.Insert(sender);
    }
  }

 private:
  const runtime::Topology& topology_;
  const wire::StateId state_;
  runtime::ServerSet servers_;
  runtime::ServerSet reporting_servers_;
};

class PartialFaults {
 public:
  PartialFaults(Simulation& simulation, const runtime::ServerSet& checkpoint_replicas)
      : scheduler_(simulation.scheduler),
        random_(scheduler_.random()),
        cluster_(simulation.cluster),
        topology_(cluster_.topology()),
        end_time_(scheduler_.now() + kFaultDuration),
        gateway_count_(1 + random_.DrawBelow(topology_.gateway_count)),
        checker_(simulation, gateway_count_) {
    std::vector<NodeId> gateways = cluster_.ListNodes();
    std::erase_if(gateways,
                  [&](NodeId node) { return topology_.GetRole(node) != runtime::Role::kGateway; });
    AddHealthyNodes(gateways, gateway_count_);
    AddHealthyNodes(topology_.ListControllers(), topology_.majority());
    for (uint32_t index = 0; index < topology_.partition_count; ++index) {
      AddHealthyServer(PartitionId(index), checkpoint_replicas);
    }
  }

  Duration RunAndCheck() {
    if (random_.DrawBool(0.85)) BreakLinks();
    if (random_.DrawBool(0.4)) HangDisks();
    if (random_.DrawBool(0.3)) DelayNameLookups();
    if (random_.DrawBool(0.3)) RestartGroup();
    return checker_.RunAndCheck(end_time_);
  }

 private:
  void AddHealthyNodes(std::vector<NodeId> candidates, size_t count) {
    for (; count != 0; --count) {
      const NodeId node = scheduler_.DrawElement(candidates);
      std::erase(candidates, node);
      healthy_nodes_.Insert(node);
      scheduler_.Trace("fault: {} stays healthy", topology_.GetName(node));
    }
  }

  // A server that writes no checkpoints must still reach a copy of one (docs/failures.md).
  void AddHealthyServer(PartitionId partition, const runtime::ServerSet& checkpoint_replicas) {
    const NodeId server = scheduler_.DrawElement(topology_.ListGroupMembers(partition));
    AddHealthyNodes({server}, 1);
    if (checkpoint_replicas.Contains(server)) return;
    const std::vector<NodeId> replicas = checkpoint_replicas.ListGroupMembers(topology_, partition);
    scheduler_.Expect(!replicas.empty(), "a group has no copy of the newest checkpoint");
    if (replicas.empty()) return;
    const NodeId source = scheduler_.DrawElement(replicas);
    scheduler_.Trace("fault: {} keeps its disk and its link to {}", topology_.GetName(source),
                     topology_.GetName(server));
    checkpoint_sources_.Insert(source);
    spared_links_.insert(std::minmax(source, server));
    // See KnownIssueTest.ServerCopiesNothingFromPeersThatNoControllerReaches.
    for (const NodeId controller : topology_.ListControllers()) {
      if (healthy_nodes_.Contains(controller))
        spared_links_.insert(std::minmax(source, controller));
    }
  }

  bool MayBreakLink(NodeId node, NodeId peer) const {
    return peer != node && !spared_links_.contains(std::minmax(node, peer));
  }

  std::vector<NodeId> DrawFaultyNodes() {
    const double probability = scheduler_.DrawElement(std::array{0.3, 0.6, 1.0});
    std::vector<NodeId> nodes = cluster_.ListNodes();
    std::erase_if(nodes, [&](NodeId node) {
      return healthy_nodes_.Contains(node) || !random_.DrawBool(probability);
    });
    return nodes;
  }

  // Calls `start_fault` now or in the first half of the minute.
  void ScheduleFault(runtime::Callback start_fault) {
    const Duration delay =
        random_.DrawBool(0.3) ? 0s : scheduler_.DrawDuration(1s, kFaultDuration / 2);
    checker_.AddFaultTime(scheduler_.now() + delay);
    scheduler_.Schedule(delay, std::move(start_fault));
  }

  void RestartNode(NodeId node) {
    const Duration downtime = scheduler_.DrawDuration(10ms, 500ms);
    cluster_.Kill(node, Crash::kProcess, downtime);
    checker_.AddFaultTime(scheduler_.now() + downtime);
  }

  void BreakLinks() {
    const double probability = scheduler_.DrawElement(std::array{0.05, 0.15, 0.3, 0.5, 0.8});
    for (const NodeId node : DrawFaultyNodes()) {
      std::vector<NodeId> receivers;
      std::vector<NodeId> senders;
      for (const NodeId peer : cluster_.ListNodes()) {
        if (!MayBreakLink(node, peer) || !random_.DrawBool(probability)) continue;
        const uint64_t direction = random_.DrawBelow(3);
        if (direction != 1) receivers.push_back(peer);
        if (direction != 0) senders.push_back(peer);
        scheduler_.Trace("fault: cut {} {} {}", topology_.GetName(node),
                         std::array{"->", "<-", "<->"}[direction], topology_.GetName(peer));
      }
      const CutKind kind = scheduler_.DrawElement(kCutKinds);
      cluster_.network().AddCut({node}, receivers, kind, kFaultDuration);
      cluster_.network().AddCut(senders, {node}, kind, kFaultDuration);
    }
  }

  void HangDisks() {
    for (const NodeId node : DrawFaultyNodes()) {
      if (checkpoint_sources_.Contains(node)) continue;
      scheduler_.Trace("fault: the disk of {} hangs", topology_.GetName(node));
      Machine& machine = cluster_.GetMachine(node);
      machine.write_resume_time = end_time_;
      // A frozen file system still serves reads.
      if (random_.DrawBool(0.5)) machine.read_resume_time = end_time_;
    }
  }

  // Only a new link needs a lookup, so a node restarts, and its links to some nodes open late.
  void DelayNameLookups() {
    ScheduleFault([this] {
      const NodeId node = scheduler_.DrawElement(cluster_.ListNodes());
      // A controller rejoins only through a majority of the others, which may not exist.
      if (topology_.GetRole(node) != runtime::Role::kController || !healthy_nodes_.Contains(node)) {
        RestartNode(node);
      }
      const Duration delay =
          std::min(scheduler_.DrawDuration(10s, 2 * kFaultDuration), end_time_ - scheduler_.now());
      std::vector<NodeId> peers = DrawFaultyNodes();
      std::erase_if(peers, [&](NodeId peer) { return !MayBreakLink(node, peer); });
      scheduler_.Trace("fault: the links of {} to {} open after {:.1f} s", topology_.GetName(node),
                       runtime::DescribeNodes(topology_, peers), ToSeconds(delay));
      cluster_.network().AddCut({node}, peers, CutKind::kDelay, delay);
      cluster_.network().AddCut(peers, {node}, CutKind::kDelay, delay);
      checker_.AddFaultTime(scheduler_.now() + delay);
    });
  }

  void RestartGroup() {
    ScheduleFault([this] {
      const PartitionId partition(random_.DrawBelow(topology_.partition_count));
      for (const NodeId server : topology_.ListGroupMembers(partition)) RestartNode(server);
    });
  }

  Scheduler& scheduler_;
  Random& random_;
  SimulatedCluster& cluster_;
  const runtime::Topology& topology_;
  const TimePoint end_time_;
  const uint32_t gateway_count_;
  LivenessChecker checker_;
  runtime::ServerSet healthy_nodes_;       // Their disks, and the links between them, keep working.
  runtime::ServerSet checkpoint_sources_;  // Their disks keep working.
  std::set<std::pair<NodeId, NodeId>> spared_links_;  // Each with the lower id first.
};

}  // namespace

Duration ExpectServiceUnderPartialFaults(Simulation& simulation) {
  CheckpointObserver checkpoints(simulation.cluster);
  simulation.cluster.AddObserver(checkpoints);
  simulation.scheduler.RunFor(2 *
                              runtime::Tuning().GetStatusInterval(simulation.cluster.topology()));
  // A stall of a noisy host can outlast those intervals.
  simulation.scheduler.RunUntil([&] { return checkpoints.HasEveryStatus(); }, kMaxStatusDelay);
  simulation.cluster.RemoveObserver(checkpoints);
  simulation.scheduler.Trace("phase: partial faults");
  return PartialFaults(simulation, checkpoints.servers()).RunAndCheck();
}

}  // namespace neurocut::simulation
