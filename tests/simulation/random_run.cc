#include "tests/simulation/random_run.h"

#include "tests/simulation/fault_injector.h"

namespace neurocut::simulation {
namespace {

class MessageTracer final : public Observer {
 public:
  explicit MessageTracer(Simulation& simulation) : simulation_(simulation) {}

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override {
    const Topology& topology = simulation_.cluster.topology();
    simulation_.scheduler.Trace("message: {} -> {}: type {}, {} bytes", topology.GetName(sender),
                                DescribeNodes(topology, {receivers.begin(), receivers.end()}),
                                static_cast<int>(message.body_case()), message.ByteSizeLong());
  }

 private:
  Simulation& simulation_;
};

ClusterOptions DrawClusterOptions(Scheduler& source) {
  Random& random = source.random();
  ClusterOptions options;
  // More than 6 partitions use routing in groups.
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
  return options;
}

void AddClients(Simulation& simulation) {
  Scheduler& scheduler = simulation.scheduler;
  // A pass costs the simulator more the wider it is.
  const int scale = 1 + static_cast<int>(simulation.cluster.topology().partition_count) / 4;
  const uint64_t producer_count = 1 + scheduler.random().DrawBelow(4);
  for (uint64_t index = 0; index < producer_count; ++index) {
    simulation.clients.AddProducer({.interval = scale * scheduler.DrawDuration(40ms, 1s)});
  }
  simulation.clients.AddScorer(scale * scheduler.DrawDuration(30ms, 200ms));
}

// After three more checkpoints, no controller may keep what was logged before them.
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
  if (options.shape) std::tie(cluster.partition_count, cluster.replica_count) = *options.shape;
  Simulation simulation(seed, MakeModel(seed, source.random().DrawBool(0.4)), cluster,
                        options.trace_file);
  Scheduler& scheduler = simulation.scheduler;
  const std::string description = fmt::format(
      "{} partitions x {} replicas, {} controllers, {} gateways, {} zones", cluster.partition_count,
      cluster.replica_count, cluster.controller_count, cluster.gateway_count, cluster.zone_count);
  scheduler.Trace("seed {}: {}", seed, description);
  MessageTracer tracer(simulation);
  if (options.traces_messages) simulation.cluster.AddObserver(tracer);
  if (options.plant_bug) options.plant_bug(simulation);

  AddClients(simulation);
  const Duration fault_duration = scheduler.DrawDuration(8s, 32s);
  FaultInjector faults(simulation, fault_duration);
  scheduler.RunFor(fault_duration);
  scheduler.Trace("phase: no new faults");
  simulation.ExpectProgress();
  scheduler.Trace("phase: all power fails");
  simulation.LoseAllPower(100ms);
  simulation.ExpectProgress();
  if (scheduler.random().DrawBool(0.25)) ExpectTrimmedLogs(simulation);
  return {scheduler.failure(),
          description,
          scheduler.GetRunHash(),
          scheduler.event_count(),
          scheduler.now().time_since_epoch(),
          simulation.coverage.counts()};
}

}  // namespace neurocut::simulation
