// Runs the benchmark's load on a simulated cluster with a cost model (docs/promises.md).
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cmath>

#include "base/allocator.h"
#include "base/thread_pool.h"
#include "bench/simulation/benchmark_run.h"
#include "bench/simulation/faults.h"
#include "bench/simulation/noise_profiles.h"

namespace neurocut::simulation {
namespace {

// With 16 gateways, this leaves about three simulated rows in each scoring pass.
constexpr double kDefaultRowScalePerLoad = 4;

struct ComparisonOptions {
  std::vector<std::string> noise_names = {"quiet"};
  uint32_t seed_count = 1;
  size_t thread_count = std::min<size_t>(4, CountAvailableCores());
};

// Runs each noise profile with each seed. A single run also prints its details.
Status RunComparison(const std::string& model_path, const BenchmarkOptions& options,
                     const ComparisonOptions& comparison) {
  std::vector<StatusOr<RunSummary>> results(comparison.noise_names.size() * comparison.seed_count);
  ThreadPool threads(comparison.thread_count);
  threads.RunTasks(results.size(), [&](size_t index, size_t /*thread_index*/) {
    BenchmarkOptions run_options = options;
    run_options.noise_name = comparison.noise_names[index / comparison.seed_count];
    run_options.seed += index % comparison.seed_count;
    run_options.prints_details = results.size() == 1;
    results[index] = RunBenchmark(model_path, std::move(run_options));
  });
  std::vector<RunSummary> summaries;
  for (StatusOr<RunSummary>& result : results) {
    RETURN_IF_ERROR(result.status());
    summaries.push_back(*std::move(result));
  }
  PrintSummaries(summaries, comparison.seed_count);
  return OkStatus();
}

void AddComparisonOptions(CLI::App& app, ComparisonOptions& comparison) {
  app.add_option("--noise", comparison.noise_names, "The noise profiles to compare")
      ->check(CLI::IsMember(ListNoiseProfiles()));
  app.add_option("--count", comparison.seed_count, "The number of seeds for each profile")
      ->check(CLI::Range(1, 1000));
  app.add_option("--threads", comparison.thread_count, "Runs at once; each takes up to 3 GB")
      ->check(CLI::Range(1, 1024));
}

void AddClusterOptions(CLI::App& app, BenchmarkOptions& options) {
  const CLI::Range count_range(1, 1000);
  app.add_option("--partitions", options.partition_counts,
                 "One count, or one for each hidden layer")
      ->check(count_range);
  app.add_option("--replicas", options.replica_counts, "One count for each of --partitions")
      ->check(count_range);
  app.add_option("--gateways", options.cluster.gateway_count)->check(count_range);
  app.add_option("--one-core-gateways", options.path.one_core_gateway_count,
                 "The first gateways have one core, and so one thread");
  app.add_option("--client-gateways", options.path.max_gateway_count,
                 "The clients use only this many gateways, from the first on")
      ->check(count_range);
  app.add_option("--http-thread", options.path.has_http_thread,
                 "Whether the other gateways serve clients on a thread of their own");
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
  app.add_option("--shard-byte-share", options.shard_byte_share)
      ->check(CLI::Range(0.0, 1.0))
      ->group("Costs");
  app.add_option("--max-network-slowdown", costs.max_network_slowdown)
      ->check(CLI::Range(1.0, 100.0))
      ->group("Costs");
  app.add_option_function<uint32_t>("--dial-ms",
                                    [&costs](uint32_t value) { costs.dial_duration = value * 1ms; })
      ->group("Costs");
}

void AddTuningOptions(CLI::App& app, runtime::Tuning& tuning) {
  const auto add_setting = [&](const std::string& name, auto& value) {
    app.add_option(name, value)->check(CLI::PositiveNumber)->group("Tuning");
  };
  add_setting("--max-scoring-pass-size", tuning.scoring.max_scoring_pass_size);
  add_setting("--training-pass-size", tuning.steps.training_pass_size);
  add_setting("--max-training-pass-size", tuning.steps.max_training_pass_size);
  add_setting("--pass-interval-share", tuning.scoring.pass_interval_share);
  add_setting("--live-hedge-factor", tuning.passes.live_hedge_factor);
  add_setting("--max-hedge-share", tuning.passes.max_hedge_share);
  add_setting("--forwarding-slowdown-factor", tuning.scoring.forwarding_slowdown_factor);
  add_setting("--duplicate-latency-share", tuning.scoring.duplicate_latency_share);
  add_setting("--max-router-count", tuning.steps.max_router_count);
  add_setting("--max-owner-count", tuning.steps.max_owner_count);
  add_setting("--min-replica-count-for-scorers", tuning.steps.min_replica_count_for_scorers);
}

int RunProgram(int argc, char** argv) {
  BenchmarkOptions options;
  std::string model_path = NEUROCUT_DEFAULT_MODEL;
  std::optional<double> training_load;
  ComparisonOptions comparison;
  CLI::App app("Runs the benchmark's load on a simulated cluster with a cost model.");
  app.option_defaults()->always_capture_default();
  app.add_option("--load", options.scoring_load, "The multiple of the base load")
      ->check(CLI::Range(0.001, 100.0));
  app.add_option("--training-load", training_load, "Replaces --load for training")
      ->check(CLI::Range(0.0, 100.0));
  app.add_option("--row-scale", options.row_scale,
                 "The rows that a simulated row stands for; 0 means 4 times the load")
      ->check(CLI::Range(0, 1000));
  app.add_option("--max-pending-batches", options.max_pending_batch_count,
                 "Skip new batches while this many are unacknowledged")
      ->check(CLI::PositiveNumber);
  app.add_option("--warmup-seconds", options.warmup_seconds);
  app.add_option("--seconds", options.measured_seconds)->check(CLI::PositiveNumber);
  app.add_option("--fault", options.fault_names, "Each starts an equal share of --seconds")
      ->check(CLI::IsMember(ListFaults()));
  app.add_option("--fault-seconds", options.fault_seconds, "The duration of each fault");
  app.add_option("--model", model_path);
  app.add_option("--seed", options.seed);
  app.add_flag("--trace", options.is_tracing, "Print faults and logs");
  app.add_flag("--print-servers", options.prints_servers, "Print the usage of every server");
  AddComparisonOptions(app, comparison);
  AddClusterOptions(app, options);
  AddTuningOptions(app, options.cluster.tuning);
  CLI11_PARSE(app, argc, argv);
  options.training_load = training_load.value_or(options.scoring_load);
  if (options.row_scale == 0) {
    options.row_scale = static_cast<uint32_t>(
        std::ceil(kDefaultRowScalePerLoad * std::max(options.scoring_load, options.training_load)));
  }
  RetainFreedMemory();
  const Status status = RunComparison(model_path, options, comparison);
  if (!status.ok()) fmt::print(stderr, "{}\n", GetMessage(status));
  return status.ok() ? 0 : 1;
}

}  // namespace
}  // namespace neurocut::simulation

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  return neurocut::simulation::RunProgram(argc, argv);
}
