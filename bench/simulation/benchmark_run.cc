#include "bench/simulation/benchmark_run.h"
#include "base/drain_trace.h"

#include <fmt/core.h>

#include "bench/simulation/caching_network.h"
#include "bench/simulation/faults.h"
#include "bench/simulation/noise_profiles.h"
#include "bench/simulation/open_loop_load.h"
#include "bench/simulation/row_scaling.h"
#include "bench/simulation/trace_collector.h"
#include "bench/simulation/usage_recorder.h"
#include "model/load_network.h"

namespace neurocut::simulation {
namespace {

constexpr double kBaseScoresPerSecond = 25'000;
constexpr double kBaseTrainingRowsPerSecond = 40'000;
constexpr uint32_t kRowsPerBatch = 100;
// A packet takes about 70 us of a gateway's cores in all. The cost model has only the part of that
// which delays it on three cores.
constexpr double kOneCoreGatewaySlowdown = 1.8;
constexpr Duration kStartTimeout = 30s;
// After the end of the load. A batch that is still unacknowledged has missed the benchmark's limit.
constexpr Duration kAcknowledgementTimeout = 2s;

// Sets the assignment and the replica counts of `options.cluster`.
Status ApplyPlacement(size_t layer_count, BenchmarkOptions& options) {
  const size_t range_count = options.partition_counts.size();
  if (options.replica_counts.size() != range_count ||
      (range_count != 1 && range_count != layer_count - 1)) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "--partitions and --replicas need one value each, or one for each of the {} hidden layers",
        layer_count - 1);
  }
  std::vector<uint32_t>& replica_counts = options.cluster.replica_counts;
  std::vector<std::vector<PartitionId>> layer_partitions(range_count);
  for (size_t range = 0; range < range_count; ++range) {
    for (uint32_t index = 0; index < options.partition_counts[range]; ++index) {
      layer_partitions[range].emplace_back(replica_counts.size());
      replica_counts.push_back(options.replica_counts[range]);
    }
  }
  // The first range also holds the inputs, and in a cut by community every other layer.
  layer_partitions.insert(layer_partitions.begin(), layer_count - range_count,
                          layer_partitions.front());
  options.cluster.assignment.emplace(replica_counts.size(), std::move(layer_partitions));
  return OkStatus();
}

bool IsViewComplete(const SimulatedCluster& cluster) {
  const runtime::ServerSet view(cluster.decision().record().view());
  return std::ranges::all_of(cluster.topology().servers(), [&](NodeId server) {
    return view.Contains(server) && cluster.topology().IsActive(server);
  });
}

// Injects the fault `name` and runs for `duration`.
void RunWithFault(Scheduler& scheduler, SimulatedCluster& cluster, const OpenLoopLoad& load,
                  const std::string& name, Duration fault_duration, Duration duration) {
  const TimePoint end_time = scheduler.now() + duration;
  ListFaults().at(name)(cluster, scheduler.random(), fault_duration);
  scheduler.RunFor(fault_duration);
  const TimePoint fault_end_time = scheduler.now();
  const uint64_t version = cluster.decision().record().version();
  const bool has_recovered = scheduler.RunUntil(
      [&] {
        return cluster.decision().record().version() > version && IsViewComplete(cluster) &&
               load.last_served_time() > fault_end_time;
      },
      end_time - fault_end_time);
  fmt::print("{}: {} {:.2f} s after its end\n", name, has_recovered ? "recovered" : "not recovered",
             ToSeconds(scheduler.now() - fault_end_time));
  scheduler.RunFor(std::max(end_time - scheduler.now(), 0ns));
}

}  // namespace

StatusOr<RunSummary> RunBenchmark(const std::string& model_path, BenchmarkOptions options) {
  const Duration duration = options.measured_seconds * 1s;
  if (options.fault_names.size() * options.fault_seconds >= options.measured_seconds) {
    return absl::InvalidArgumentError(
        "--seconds must exceed --fault-seconds times the number of faults");
  }
  if (options.path.one_core_gateway_count > options.cluster.gateway_count) {
    return absl::InvalidArgumentError("--one-core-gateways must not exceed --gateways");
  }
  ASSIGN_OR_RETURN(std::unique_ptr<model::Network> network, model::LoadNetwork(model_path));
  network = CreateCachingNetwork(std::move(network));
  if (!network->settings().features) {
    return MakeError(StatusCode::kInvalidArgument, "the model {} has no [features] table",
                     model_path);
  }
  RETURN_IF_ERROR(ApplyPlacement(network->settings().layers.size(), options));
  const CostModel costs =
      ScaleCosts(options.cluster.costs.value(), options.row_scale, options.shard_byte_share);
  options.cluster.costs = costs;
  options.cluster.tuning = ScaleTuning(options.cluster.tuning, options.row_scale);
  for (const std::string& name : options.fault_names) {
    if (!name.starts_with("add-") && !name.starts_with("remove-")) continue;
    options.cluster.max_added_node_count +=
        options.cluster.replica_counts.size() * std::ranges::max(options.cluster.replica_counts);
  }
  Scheduler scheduler(options.seed, options.is_tracing ? stdout : nullptr);
  SimulatedCluster cluster(scheduler, *network, options.cluster);
  for (uint32_t index = 0; index < options.path.one_core_gateway_count; ++index) {
    auto cpu = std::make_unique<SimulatedCpu>(scheduler, costs, /*has_network_core=*/false);
    cpu->set_slowdown(cpu->slowdown() * kOneCoreGatewaySlowdown);
    cluster.GetMachine(cluster.topology().GetGateway(index)).cpu = std::move(cpu);
  }
  const bool has_started =
      scheduler.RunUntil([&] { return IsViewComplete(cluster); }, kStartTimeout);
  if (!scheduler.Expect(has_started, "not every server joined the view")) {
    return absl::InternalError(scheduler.failure());
  }

  const TimePoint start_time = scheduler.now() + options.warmup_seconds * 1s;
  OpenLoopLoad load(
      scheduler, cluster, network->settings(),
      {.scores_per_second = options.scoring_load * kBaseScoresPerSecond / options.row_scale,
       .training_rows_per_second =
           options.training_load * kBaseTrainingRowsPerSecond / options.row_scale,
       .rows_per_batch = ScaleRowCount(kRowsPerBatch, options.row_scale),
       .row_scale = options.row_scale,
       .max_pending_batch_count = options.max_pending_batch_count,
       .start_time = start_time,
       .end_time = start_time + duration,
       .path = options.path});
  const std::unique_ptr<NoisyHosts> noise =
      ListNoiseProfiles().at(options.noise_name)(scheduler, cluster, options.seed);
  scheduler.RunFor(start_time - scheduler.now());
  TakeTrace();
  for (int second = 1; second <= static_cast<int>(options.measured_seconds) && options.prints_details; ++second) {
    scheduler.Schedule(second * 1s, [second] {
      std::string text;
      std::istringstream words(TakeTrace());
      for (std::string word; words >> word;) if (word[0] != '+' || word.starts_with("+seg")) text += " " + word;
      fmt::print("DT {}{}\n", second, text);
      fflush(stdout);
    });
  }
  TraceCollector traces(scheduler, cluster, start_time + duration);
  UsageRecorder usage(scheduler, cluster, costs);
  if (options.fault_names.empty()) scheduler.RunFor(duration);
  for (const std::string& name : options.fault_names) {
    RunWithFault(scheduler, cluster, load, name, options.fault_seconds * 1s,
                 duration / std::ssize(options.fault_names));
  }
  usage.StopRecording();
  scheduler.RunUntil([&] { return !load.HasUnansweredScores(); }, runtime::kDefaultScoreTimeout);
  scheduler.RunUntil([&] { return !load.HasUnacknowledgedBatches(); }, kAcknowledgementTimeout);
  if (!scheduler.failure().empty()) return absl::InternalError(scheduler.failure());

  RunSummary summary{.name = fmt::format("{}, {}", options.noise_name, options.seed)};
  load.FillSummary(summary);
  usage.FillSummary(options.row_scale, summary);
  traces.FillSummary(summary);
  if (!options.prints_details) return summary;
  fmt::print("{} servers; each simulated row stands for {}\n", cluster.topology().server_count(),
             options.row_scale);
  load.PrintReport();
  usage.PrintReport(options.row_scale);
  if (options.prints_servers) usage.PrintServers(options.row_scale);
  return summary;
}

}  // namespace neurocut::simulation
