#include "tests/simulation/random_run.h"

#include "tests/simulation/admin_client.h"
#include "tests/simulation/fault_injector.h"
#include "tests/simulation/node_changes.h"
#include "tests/simulation/noisy_hosts.h"
#include "tests/simulation/partial_faults.h"

namespace neurocut::simulation {
namespace {

class MessageTracer final : public Observer {
 public:
  explicit MessageTracer(Simulation& simulation) : simulation_(simulation) {}

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override {
    const runtime::Topology& topology = simulation_.cluster.topology();
    simulation_.scheduler.Trace(
        "message: {} -> {}: type {}, {} bytes", topology.GetName(sender),
        runtime::DescribeNodes(topology, {receivers.begin(), receivers.end()}),
        static_cast<int>(message.body_case()), message.ByteSizeLong());
  }

 private:
  Simulation& simulation_;
};

ClusterOptions DrawClusterOptions(Scheduler& source) {
  Random& random = source.random();
  ClusterOptions options;
  const uint32_t max_partition_count = random.DrawBool(0.88) ? 4 : random.DrawBool(0.8) ? 10 : 24;
  options.partition_count =
      max_partition_count - random.DrawBelow(std::max(4U, max_partition_count / 2));
  options.replica_count = 1 + random.DrawBelow(3);
  options.controller_count = source.DrawElement(std::array{1, 3, 3, 3, 5});
  options.gateway_count = source.DrawElement(std::array{1, 2, 2, 3});
  options.zone_count = source.DrawElement(std::array{0, 0, 2, 3});
  options.checkpoint_interval = source.DrawDuration(300ms, 5s);
  options.slice_duration = source.DrawDuration(20us, 1ms);
  options.max_disk_job_duration = source.DrawDuration(1ms, 30ms);
  options.links.min_delay = source.DrawDuration(20us, 2ms);
  options.links.max_delay = options.links.min_delay * (2 + random.DrawBelow(6));
  // More replicas have dedicated trainers, and members that write no checkpoints.
  if (random.DrawBool(0.15)) options.replica_count += 3;
  return options;
}

// Cuts by layer, and gives each group between one replica and one more than options.replica_count.
void DrawPlacement(size_t layer_count, Random& random, ClusterOptions& options) {
  model::LayerAssignment& assignment = options.assignment.emplace(options.partition_count);
  assignment.layer_partitions.resize(layer_count);
  for (PartitionId partition; partition.value() < options.partition_count;
       partition = partition.GetNext()) {
    assignment.layer_partitions[random.DrawBelow(layer_count)].push_back(partition);
    options.replica_counts.push_back(
        std::max<uint32_t>(1, options.replica_count - 1 + random.DrawBelow(3)));
  }
  for (std::vector<PartitionId>& partitions : assignment.layer_partitions) {
    if (partitions.empty()) partitions.emplace_back(random.DrawBelow(options.partition_count));
  }
}

// Small limits make the workload's small batches take the paths of large ones.
void DrawTuning(Scheduler& source, runtime::Tuning& tuning) {
  tuning.passes.standard_row_work = source.DrawElement(std::array{20'000, 20'000, 50});
  tuning.scoring.max_scoring_pass_size = source.DrawElement(std::array{160, 16, 2});
  tuning.steps.max_training_pass_size = source.DrawElement(std::array{512, 128, 32});
  tuning.steps.training_pass_size = tuning.steps.max_training_pass_size / 2;
  tuning.passes.live_hedge_factor = source.DrawElement(std::array{1.25, 0.5});
  tuning.passes.background_hedge_factor = source.DrawElement(std::array{2.5, 0.5});
  tuning.ping_delay = source.DrawDuration(5ms, 60ms);
  tuning.steps.min_replica_count_for_scorers = source.DrawElement(std::array{5, 100, 1, 1});
  tuning.steps.max_router_count = source.DrawElement(std::array{64, 2});
  tuning.steps.max_owner_count = source.DrawElement(std::array{10, 2, 1});
  tuning.steps.max_passes_per_router = source.DrawElement(std::array{4, 1});
  tuning.passes.pass_budget_factor = source.DrawElement(std::array{8, 2});
  tuning.steps.target_step_duration = source.DrawElement(std::array{400ms, 100ms});
  tuning.steps.max_batch_visit_count = source.DrawElement(std::array{1'000'000'000, 20'000, 1'000});
  tuning.steps.segment_lifetime_versions = source.DrawElement(std::array{128, 8});
}

// Small limits make some snapshots expire, and some rollbacks need downtime.
void DrawAdminLimits(Scheduler& source, ClusterOptions& options) {
  options.snapshot_interval = source.DrawDuration(500ms, 20s);
  options.snapshot_budget_bytes = source.DrawElement(std::array{0, 0, 20'000, 2'000});
  options.tuning.storage.min_spare_memory_bytes =
      source.DrawElement(std::array{1 << 30, 1 << 30, 2'000, 0});
}

// These clusters have few hosts and messages, so the rare stalls are made common.
NoiseOptions DrawNoiseOptions(Scheduler& source) {
  NoiseOptions options;
  options.min_quantile = source.DrawElement(std::array{0.5, 0.95, 0.98, 0.99});
  options.mean_steal_lifetime = source.DrawDuration(4s, 60s);
  options.bulk_link_stall_probability = source.DrawElement(std::array{1e-3, 1e-2});
  options.link_stall_probability = source.DrawElement(std::array{1e-5, 1e-4, 1e-3});
  if (source.random().DrawBool(0.3)) options.gateways = options.servers;
  return options;
}

void ExpectRollbackToOldestSnapshot(AdminClient& admin) {
  if (admin.state().snapshots().empty()) return;
  wire::AdminRequest request =
      MakeAdminRequest(wire::AdminRequest::ROLLBACK, admin.state().snapshots(0).record().version());
  request.set_allows_downtime(true);
  // An automatic snapshot may expire before the request arrives.
  if (admin.state().snapshots(0).is_automatic()) return admin.Call(request).IgnoreError();
  admin.Commit(request);
}

// An idle cluster takes other paths: its versions share one state, and so do its checkpoints.
void ToggleTraining(Simulation& simulation, bool is_producing, TimePoint end_time) {
  Scheduler& scheduler = simulation.scheduler;
  if (scheduler.now() >= end_time) return;
  simulation.clients.set_producing(is_producing);
  scheduler.Schedule(scheduler.DrawDuration(500ms, is_producing ? 4s : 16s),
                     [=, &simulation] { ToggleTraining(simulation, !is_producing, end_time); });
}

// The intervals between requests are `scale` times the usual ones.
void AddClients(Simulation& simulation, int scale) {
  Scheduler& scheduler = simulation.scheduler;
  const uint64_t producer_count = 1 + scheduler.random().DrawBelow(4);
  for (uint64_t index = 0; index < producer_count; ++index) {
    simulation.clients.AddProducer({.interval = scale * scheduler.DrawDuration(40ms, 1s)});
  }
  if (scale == 1 && scheduler.random().DrawBool(0.1)) {
    for (int index = 0; index < 4; ++index) {
      simulation.clients.AddProducer({.interval = 2s, .max_row_count = 1500});
    }
  }
  simulation.clients.AddScorer(scale * scheduler.DrawDuration(30ms, 200ms));
}

// As many controllers as the bootstrap protocol can do without, and the servers of one failure
// domain, except the last of each group.
std::vector<NodeId> DrawDispensableNodes(Simulation& simulation, bool needs_cold_start) {
  const runtime::Topology& topology = simulation.cluster.topology();
  Random& random = simulation.scheduler.random();
  std::vector<NodeId> nodes = topology.ListControllers();
  std::ranges::rotate(nodes, nodes.begin() + random.DrawBelow(nodes.size()));
  nodes.resize(nodes.size() -
               std::min<size_t>(nodes.size(), topology.majority() + (needs_cold_start ? 1 : 0)));
  const uint32_t domain =
      topology.failure_domains[simulation.scheduler.DrawElement(topology.servers()).value()];
  for (uint32_t index = 0; index < topology.partition_count; ++index) {
    std::vector<NodeId> members = topology.ListGroupMembers(PartitionId(index));
    std::erase_if(
        members, [&](NodeId server) { return topology.failure_domains[server.value()] != domain; });
    if (members.size() == topology.GetReplicaCount(PartitionId(index))) members.pop_back();
    std::ranges::copy(members, std::back_inserter(nodes));
  }
  return nodes;
}

// The cluster must serve without some nodes, also after the others have restarted.
void ExpectServiceWithoutSomeNodes(Simulation& simulation) {
  Scheduler& scheduler = simulation.scheduler;
  scheduler.Trace("phase: some nodes stay down");
  const bool loses_all_power = scheduler.random().DrawBool(0.5);
  const std::vector<NodeId> nodes = DrawDispensableNodes(simulation, loses_all_power);
  for (const NodeId node : nodes) simulation.cluster.Kill(node, Crash::kPower, 1h);
  scheduler.RunFor(scheduler.DrawDuration(10ms, 8s));
  if (loses_all_power) simulation.LoseAllPower(100ms);
  simulation.ExpectService();
  for (const NodeId node : nodes) simulation.cluster.Start(node);
}

// Every log file that exists now must soon be deleted.
void ExpectTrimmedLogs(Simulation& simulation) {
  SimulatedCluster& cluster = simulation.cluster;
  std::vector<std::pair<NodeId, std::string>> old_files;
  for (const NodeId controller : cluster.topology().ListControllers()) {
    const std::vector<std::string> names = *cluster.GetMachine(controller).disk.ListFiles();
    for (const std::string& name : names) {
      if (name.starts_with("log-")) old_files.emplace_back(controller, name);
    }
  }
  const auto is_trimmed = [&] {
    return std::ranges::none_of(old_files, [&](const auto& file) {
      return cluster.GetMachine(file.first).disk.GetFileSize(file.second).ok();
    });
  };
  simulation.scheduler.Expect(simulation.scheduler.RunUntil(is_trimmed, 60s),
                              "a controller has not trimmed its log");
}

}  // namespace

RunResult RunSeed(uint64_t seed, const RunOptions& options) {
  Scheduler source(~seed, nullptr);
  ClusterOptions cluster = DrawClusterOptions(source);
  // Only a large model has snapshots of several chunks.
  const bool is_model_large = source.random().DrawBool(0.04) && !options.shape;
  if (is_model_large) cluster.partition_count = 1 + source.random().DrawBelow(2);
  if (options.has_node_changes) cluster.max_added_node_count = 100;
  if (options.has_node_changes && source.random().DrawBool(0.5)) {
    cluster.repair_delay = source.DrawDuration(1s, 4s);
    cluster.replica_count = 4;  // So that some groups can spare a server.
  }
  if (options.shape) std::tie(cluster.partition_count, cluster.replica_count) = *options.shape;
  std::unique_ptr<model::Network> model =
      is_model_large ? MakeDenseModel(3, 100 + 60 * cluster.partition_count)
                     : MakeModel(seed, source.random().DrawBool(0.4));
  if (source.random().DrawBool(0.85) && !options.shape) {
    DrawPlacement(model->settings().layers.size(), source.random(), cluster);
  }
  if (source.random().DrawBool(0.6)) DrawTuning(source, cluster.tuning);
  if (options.has_admin_actions) DrawAdminLimits(source, cluster);
  if (source.random().DrawBool(0.2)) {
    // Every gateway then forwards most of its requests.
    cluster.tuning.scoring.forwarding_slowdown_factor =
        cluster.tuning.scoring.forwarding_latency_share = 0;
  }
  Simulation simulation(seed, std::move(model), cluster, options.trace_file);
  Scheduler& scheduler = simulation.scheduler;
  const std::string description = fmt::format(
      "{} partitions x {} replicas, {} controllers, {} gateways, {} zones", cluster.partition_count,
      cluster.replica_count, cluster.controller_count, cluster.gateway_count, cluster.zone_count);
  scheduler.Trace("seed {}: {}", seed, description);
  MessageTracer tracer(simulation);
  if (options.traces_messages) simulation.cluster.AddObserver(tracer);
  if (options.plant_bug) options.plant_bug(simulation);

  // Wide passes and large models cost the simulator more.
  AddClients(simulation, is_model_large ? 8 : 1 + static_cast<int>(cluster.partition_count) / 4);
  if (options.has_ranges) {
    simulation.clients.AddProducer(
        {.interval = 300ms, .conflict_probability = 0.5, .has_ranges = true});
  }
  const Duration fault_duration = scheduler.DrawDuration(12s, 48s);
  if (scheduler.random().DrawBool(0.3)) {
    ToggleTraining(simulation, true, scheduler.now() + fault_duration);
  }
  AdminClient admin(simulation);
  if (options.has_admin_actions) {
    admin.StartRandomRequests(scheduler.DrawDuration(1s, 8s), scheduler.now() + fault_duration);
  }
  std::optional<NodeChanges> node_changes;
  if (options.has_node_changes) {
    node_changes.emplace(simulation, admin);
    node_changes->StartRandomChanges(scheduler.DrawDuration(3s, 8s),
                                     scheduler.now() + fault_duration);
    if (cluster.repair_delay != 0s)
      node_changes->StartRandomLosses(scheduler.now() + fault_duration);
  }
  FaultInjector faults(simulation, fault_duration);
  std::optional<NoisyHosts> noise;
  if (options.noise != NoiseExtent::kNone) {
    noise.emplace(scheduler, simulation.cluster, DrawNoiseOptions(source), seed);
  }
  scheduler.RunFor(fault_duration);
  if (noise && options.noise == NoiseExtent::kFaults) noise->Stop();
  scheduler.Trace("phase: no new faults");
  if (options.has_admin_actions || node_changes) admin.FinishRequests();
  if (node_changes) node_changes->ExpectCompletion();
  if (options.has_admin_actions) ExpectRollbackToOldestSnapshot(admin);
  simulation.ExpectProgress();
  const Duration recovery_time = scheduler.now().time_since_epoch() - fault_duration;
  if (!faults.has_latent_damage() && scheduler.random().DrawBool(0.5)) {
    // A full disk stops a controller, and the outage leaves none to spare.
    if (const TimePoint release_time = faults.controller_disk_release_time();
        release_time.time_since_epoch() > fault_duration) {
      scheduler.RunFor(std::max<Duration>(0s, release_time - scheduler.now()));
      simulation.ExpectHealth();
    }
    ExpectServiceWithoutSomeNodes(simulation);
  }
  scheduler.Trace("phase: all power fails");
  simulation.LoseAllPower(100ms);
  simulation.ExpectProgress();
  if (scheduler.random().DrawBool(0.25)) ExpectTrimmedLogs(simulation);
  std::optional<Duration> partial_fault_outage;
  if (options.has_partial_faults && !faults.has_latent_damage()) {
    const TimePoint fault_end_time(fault_duration + FaultInjector::kMaxFaultDuration);
    scheduler.RunFor(std::max<Duration>(0s, fault_end_time - scheduler.now()));
    simulation.ExpectHealth();
    if (options.has_admin_actions) {
      admin.ForbidDowntime();
      admin.StartRandomRequests(scheduler.DrawDuration(2s, 16s), scheduler.now() + 50s);
    }
    partial_fault_outage = ExpectServiceUnderPartialFaults(simulation);
    if (options.has_admin_actions) admin.FinishRequests();
    simulation.ExpectProgress();
  }
  std::set<std::string_view> admin_branches = admin.reached_branches();
  if (node_changes) {
    for (const runtime::NodeState state : node_changes->reached_states()) {
      admin_branches.insert(runtime::GetStateName(state));
    }
    if (node_changes->move_count() != 0) admin_branches.insert("moved");
  }
  return {scheduler.failure(),
          description,
          scheduler.GetRunHash(),
          scheduler.event_count(),
          scheduler.now().time_since_epoch(),
          recovery_time,
          simulation.coverage.counts(),
          partial_fault_outage,
          std::move(admin_branches)};
}

}  // namespace neurocut::simulation
