// Runs the benchmark's load on a simulated cluster with a cost model (docs/promises.md).
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "base/allocator.h"
#include "bench/simulation/caching_network.h"
#include "bench/simulation/faults.h"
#include "bench/simulation/open_loop_load.h"
#include "bench/simulation/row_scaling.h"
#include "bench/simulation/usage_recorder.h"
#include "cluster/cluster_config.h"
#include "model/load_network.h"

namespace neurocut::simulation {
namespace {

constexpr double kBaseScoresPerSecond = 25'000;
constexpr double kBaseTrainingRowsPerSecond = 40'000;
constexpr uint32_t kRowsPerBatch = 100;
// With 16 gateways, this leaves about three simulated rows in each scoring pass.
constexpr double kDefaultRowScalePerLoad = 4;
constexpr Duration kStartTimeout = 30s;
// After the end of the load. A batch that is still unacknowledged has missed the benchmark's limit.
constexpr Duration kAcknowledgementTimeout = 2s;

struct BenchmarkOptions {
  uint64_t seed = 1;
  double scoring_load = 1;
  double training_load = 1;
  uint32_t row_scale = 0;
  uint32_t warmup_seconds = 1;
  uint32_t measured_seconds = 2;
  std::vector<std::string> fault_names;
  uint32_t fault_seconds = 2;
  bool is_tracing = false;
  bool prints_servers = false;
  // One element each for a cut by community, or one for each hidden layer.
  std::vector<uint32_t> partition_counts = {22, 13, 5};
  std::vector<uint32_t> replica_counts = {9, 10, 14};
  ClusterOptions cluster{.controller_count = 5,
                         .gateway_count = 16,
                         .checkpoint_interval = cluster::kDefaultCheckpointIntervalMs * 1ms,
                         .slice_duration = 10us,
                         .links = {.min_delay = 700us, .max_delay = 1400us}};
};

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
  return runtime::ServerSet(cluster.decision().record().view()).ListServers().size() ==
         cluster.topology().server_count();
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

Status RunBenchmark(const std::string& model_path, BenchmarkOptions options) {
  const Duration duration = options.measured_seconds * 1s;
  if (options.fault_names.size() * options.fault_seconds >= options.measured_seconds) {
    return absl::InvalidArgumentError(
        "--seconds must exceed --fault-seconds times the number of faults");
  }
  ASSIGN_OR_RETURN(std::unique_ptr<model::Network> network, model::LoadNetwork(model_path));
  network = CreateCachingNetwork(std::move(network));
  if (!network->settings().features) {
    return MakeError(StatusCode::kInvalidArgument, "the model {} has no [features] table",
                     model_path);
  }
  RETURN_IF_ERROR(ApplyPlacement(network->settings().layers.size(), options));
  const CostModel costs = ScaleCosts(options.cluster.costs.value(), options.row_scale);
  options.cluster.costs = costs;
  options.cluster.tuning = ScaleTuning(options.cluster.tuning, options.row_scale);
  Scheduler scheduler(options.seed, options.is_tracing ? stdout : nullptr);
  SimulatedCluster cluster(scheduler, *network, options.cluster);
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
       .start_time = start_time,
       .end_time = start_time + duration});
  scheduler.RunFor(start_time - scheduler.now());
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

  fmt::print("{} servers; each simulated row stands for {}\n", cluster.topology().server_count(),
             options.row_scale);
  load.PrintReport();
  usage.PrintReport(options.row_scale);
  if (options.prints_servers) usage.PrintServers(options.row_scale);
  return OkStatus();
}

void AddClusterOptions(CLI::App& app, BenchmarkOptions& options) {
  const CLI::Range count_range(1, 1000);
  app.add_option("--partitions", options.partition_counts,
                 "One count, or one for each hidden layer")
      ->check(count_range);
  app.add_option("--replicas", options.replica_counts, "One count for each of --partitions")
      ->check(count_range);
  app.add_option("--gateways", options.cluster.gateway_count)->check(count_range);
  app.add_option("--controllers", options.cluster.controller_count)
      ->check(CLI::IsMember({1, 3, 5}));
  CostModel& costs = options.cluster.costs.emplace();
  const auto add_cost = [&](const std::string& name, double& nanoseconds) {
    app.add_option(name, nanoseconds)->check(CLI::Range(0.0, 1e6))->group("Costs");
  };
  add_cost("--visit-ns", costs.nanoseconds_per_visit);
  add_cost("--gradient-ns", costs.nanoseconds_per_gradient);
  add_cost("--change-ns", costs.nanoseconds_per_change);
  add_cost("--event-loop-byte-ns", costs.event_loop.nanoseconds_per_byte);
  add_cost("--network-byte-ns", costs.network.nanoseconds_per_byte);
}

void AddTuningOptions(CLI::App& app, runtime::Tuning& tuning) {
  const auto add_setting = [&](const std::string& name, auto& value) {
    app.add_option(name, value)->check(CLI::PositiveNumber)->group("Tuning");
  };
  add_setting("--max-scoring-pass-size", tuning.scoring.max_scoring_pass_size);
  add_setting("--training-pass-size", tuning.steps.training_pass_size);
  add_setting("--max-training-pass-size", tuning.steps.max_training_pass_size);
  add_setting("--pass-interval-share", tuning.scoring.pass_interval_share);
  add_setting("--max-router-count", tuning.steps.max_router_count);
  app.add_flag_callback(
         "--shared-trainers",
         [&tuning] { tuning.steps.trainer_mode = runtime::TrainerMode::kShared; },
         "Every server scores and trains")
      ->group("Tuning");
}

int RunProgram(int argc, char** argv) {
  BenchmarkOptions options;
  std::string model_path = NEUROCUT_DEFAULT_MODEL;
  std::optional<double> training_load;
  CLI::App app("Runs the benchmark's load on a simulated cluster with a cost model.");
  app.option_defaults()->always_capture_default();
  app.add_option("--load", options.scoring_load, "The multiple of the base load")
      ->check(CLI::Range(0.001, 100.0));
  app.add_option("--training-load", training_load, "Replaces --load for training")
      ->check(CLI::Range(0.0, 100.0));
  app.add_option("--row-scale", options.row_scale,
                 "The rows that a simulated row stands for; 0 means 4 times the load")
      ->check(CLI::Range(0, 1000));
  app.add_option("--warmup-seconds", options.warmup_seconds);
  app.add_option("--seconds", options.measured_seconds)->check(CLI::PositiveNumber);
  app.add_option("--fault", options.fault_names, "Each starts an equal share of --seconds")
      ->check(CLI::IsMember(ListFaults()));
  app.add_option("--fault-seconds", options.fault_seconds, "The duration of each fault");
  app.add_option("--model", model_path);
  app.add_option("--seed", options.seed);
  app.add_flag("--trace", options.is_tracing, "Print faults and logs");
  app.add_flag("--print-servers", options.prints_servers, "Print the usage of every server");
  AddClusterOptions(app, options);
  AddTuningOptions(app, options.cluster.tuning);
  CLI11_PARSE(app, argc, argv);
  options.training_load = training_load.value_or(options.scoring_load);
  if (options.row_scale == 0) {
    options.row_scale = static_cast<uint32_t>(
        std::ceil(kDefaultRowScalePerLoad * std::max(options.scoring_load, options.training_load)));
  }
  RetainFreedMemory();
  const Status status = RunBenchmark(model_path, options);
  if (!status.ok()) fmt::print(stderr, "{}\n", GetMessage(status));
  return status.ok() ? 0 : 1;
}

}  // namespace
}  // namespace neurocut::simulation

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  return neurocut::simulation::RunProgram(argc, argv);
}
