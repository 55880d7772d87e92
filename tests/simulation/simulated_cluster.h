#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "model/network.h"
#include "runtime/gateway_service.h"
#include "tests/simulation/observer.h"
#include "tests/simulation/simulated_links.h"
#include "tests/simulation/simulated_network.h"
#include "tests/simulation/simulated_process.h"
#include "tests/simulation/simulated_register.h"

namespace neurocut::simulation {

struct ClusterOptions {
  uint32_t partition_count = 2;
  uint32_t replica_count = 3;
  uint32_t controller_count = 3;
  uint32_t gateway_count = 2;
  uint32_t zone_count = 0;  // Servers are dealt to the zones in turn; 0 gives each its own.
  Duration checkpoint_interval = 2s;
  // Each process has a topology of its own unless this is 0. A moved server counts as added.
  uint32_t max_added_node_count = 0;
  Duration repair_delay{};
  Duration snapshot_interval = 1h;
  uint64_t snapshot_budget_bytes = 0;
  uint64_t max_log_memory_bytes = UINT64_MAX;
  uint32_t max_first_cluster_version = UINT32_MAX;
  Duration slice_duration = 100us;
  Duration max_disk_job_duration = 4ms;
  LinkConditions links;
  // Charges CPU time for messages and computation, on one core for a server and two for any other
  // node. Set it to estimate capacity (journal/cost-model.md). Fault scenarios leave it out, so
  // that their bounds depend on the protocol's timeouts alone.
  std::optional<CostModel> costs;
  // Replaces partition_count. By default, every partition has a slice of every layer.
  std::optional<model::LayerAssignment> assignment;
  // Unless it is empty, it replaces partition_count: consecutive ranges of this many partitions
  // get the model's hidden layers in turn.
  std::vector<uint32_t> layer_partition_counts;
  // By partition. Unless it is empty, it replaces replica_count.
  std::vector<uint32_t> replica_counts;
  runtime::Tuning tuning;
};

enum class Crash {
  kProcess,  // Peers get link failures, and the page cache survives.
  kPower,    // Peers are told nothing, unsynced writes are lost and the clock starts again.
};

// The real ServerNode, ControllerNode and GatewayNode on simulated machines. A node that halts is
// restarted, and fails the simulation unless its disk is full.
class SimulatedCluster final : private ProcessHost {
 public:
  // Plants bugs. It may change a message on arrival, and drops it by returning false.
  using Interceptor = std::function<bool(NodeId sender, NodeId receiver, wire::Envelope& message)>;

  // The reference arguments must outlive this object. The nodes start once `scheduler` runs.
  SimulatedCluster(Scheduler& scheduler, const model::Network& model,
                   const ClusterOptions& options);

  // The committed one.
  const runtime::Topology& topology() const override { return topology_; }
  const runtime::Tuning& tuning() const override { return tuning_; }
  SimulatedNetwork& network() { return network_; }
  SimulatedRegister& consensus() { return consensus_; }
  Machine& GetMachine(NodeId node) { return machines_[node.value()]; }
  bool IsUp(NodeId node) const { return processes_[node.value()] != nullptr; }
  // Requires IsUp(node).
  runtime::Node& GetNode(NodeId node) { return processes_[node.value()]->node(); }
  std::vector<NodeId> ListNodes() const { return topology_.ListNodes(); }
  // The register's value.
  const wire::Decision& decision() const { return decision_; }
  NodeId GetCoordinator() const;

  // `observer` must outlive every run of the scheduler until it is removed.
  void AddObserver(Observer& observer) { observers_.push_back(&observer); }
  void RemoveObserver(Observer& observer) { std::erase(observers_, &observer); }
  void set_interceptor(Interceptor interceptor) { interceptor_ = std::move(interceptor); }
  // For the controllers that start later; see ControllerOptions.
  void set_accepted_omission_version(Version version) { accepted_omission_version_ = version; }
  void set_lost_fallback_version(Version version) { lost_fallback_version_ = version; }

  // The node restarts after `downtime`, or as already planned if it is down.
  void Kill(NodeId node, Crash crash, Duration downtime);
  // Starts a node that is down now, before its downtime has ended.
  void Start(NodeId node);
  void Pause(NodeId node, Duration duration);
  // Stops the event loop and the network thread of any process of `node`. Unlike after Pause, its
  // jobs and its member of the register go on.
  void StallHost(NodeId node, Duration duration);
  // Runs `call` on the gateway's thread. If the gateway is down or dies, handlers are never called.
  void CallGateway(NodeId gateway, std::move_only_function<void(runtime::GatewayService&)> call);
  // Hands `message` to `receiver` at once, bypassing the network and the interceptor.
  void Deliver(NodeId sender, NodeId receiver, wire::Envelope message);

 private:
  struct Packet {
    NodeId sender;
    NodeId receiver;
    wire::Envelope message;
    std::optional<uint64_t> charged_size;  // Absent if the message costs no CPU time.
    std::shared_ptr<const wire::Configuration> configuration;  // The sender's; null for the first.
  };

  void Transmit(NodeId sender, std::span<const NodeId> receivers,
                const wire::Envelope& message) override;
  void KeepConnected(NodeId node, std::span<const NodeId> peers) override;
  void HandleLog(NodeId node, std::string_view message) override;
  void HandleHalt(NodeId node, const Status& error) override;

  void ResetClock(NodeId node);
  // Dials the link if it is closed, and returns the time at which it opens. Requires costs_.
  TimePoint OpenLink(NodeId sender, NodeId receiver);
  // A packet's stages, in order. Only a packet with a charged_size has the first.
  void SendOnNetworkThread(Packet packet);
  void StartTransit(Packet packet, TimePoint departure_time);
  void HandleArrival(Packet packet);
  void ReceiveOnNetworkThread(Packet packet);
  void PostPacket(Packet packet);
  void ReportLinkFailure(NodeId node, NodeId peer);
  void HandleWrite(const std::string& bytes, bool is_late);

  // Whether the node's machine knows that it is removed, or that it is a drained gateway.
  bool HasEnded(NodeId node) const;
  std::shared_ptr<const wire::Configuration> GetConfiguration(NodeId node) const;
  // To that of the node's cluster file, which is the first configuration with the node.
  void ResetTopology(NodeId node);
  void ObserveConfiguration(const wire::Configuration& configuration);
  void EndIfRemoved(NodeId node);
  // Returns whether `receiver` gets the packet's message.
  bool ExchangeConfigurations(SimulatedProcess& receiver, const Packet& packet);

  Scheduler& scheduler_;
  const model::Network& model_;
  const Duration checkpoint_interval_;
  const Duration snapshot_interval_;
  const uint64_t snapshot_budget_bytes_;
  const uint64_t max_log_memory_bytes_;
  const uint32_t max_first_cluster_version_;
  const Duration repair_delay_;
  const runtime::Topology first_topology_;
  runtime::Topology topology_;
  std::vector<std::shared_ptr<const wire::Configuration>> configurations_{1};  // By number.
  const std::optional<CostModel> costs_;
  SimulatedLinks links_;  // Empty without costs_.
  const runtime::Tuning tuning_;
  SimulatedNetwork network_;
  SimulatedRegister consensus_;
  std::vector<Machine> machines_;
  std::vector<bool> has_power_;
  std::vector<std::shared_ptr<SimulatedProcess>> processes_;  // Null while the node is down.
  std::vector<Observer*> observers_;
  Interceptor interceptor_;
  Version accepted_omission_version_;
  Version lost_fallback_version_;
  wire::Decision decision_;
};

}  // namespace neurocut::simulation
