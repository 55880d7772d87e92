// Times the engine on a generated network. All partitions are loaded, and take turns on the same
// threads, so a figure is the total cost of a row over all partitions, without any network.

#include <ctime>

#include "base/time.h"
#include "bench/engine/benchmark_main.h"
#include "tests/engine/engine_cluster.h"
#include "tools/traffic/traffic_generator.h"

namespace neurocut {
namespace {

constexpr uint32_t kBatchesPerPass = 5;

struct Options {
  std::vector<uint32_t> group_sizes = {1};
  uint32_t thread_count = 1;
  uint32_t load_thread_count = 8;
  uint32_t warmup_step_count = 10;
  uint32_t round_count = 3;
  uint32_t rows_per_step = 8000;
  std::vector<uint32_t> pass_row_counts = {100};
  uint64_t traffic_seed = 1;
  bool prints_partitions = false;
};

// With one thread this is its CPU time, which other jobs disturb less than the elapsed time.
double ReadMilliseconds(uint32_t thread_count) {
  timespec time{};
  clock_gettime(thread_count == 1 ? CLOCK_THREAD_CPUTIME_ID : CLOCK_MONOTONIC, &time);
  return static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
}

class Benchmark {
 public:
  Benchmark(const model::Network& network, const Options& options)
      : traffic_(*network.settings().features, network.settings().input_count(),
                 options.traffic_seed),
        cluster_(network,
                 {.thread_count = options.thread_count,
                  .assignment = engine::MakeGroupedAssignment(network.settings().layers.size(),
                                                              options.group_sizes)},
                 options.load_thread_count),
        options_(options) {}

  void PrintMemory() {
    uint64_t connection_count = 0;
    uint64_t byte_count = 0;
    for (uint32_t index = 0; index < cluster_.partition_count(); ++index) {
      connection_count += cluster_.GetPartition(0, index).connection_count();
      byte_count += cluster_.GetPartition(0, index).GetMemoryBytes();
    }
    fmt::print("{} connections in {} partitions, {:.2f} bytes each\n", connection_count,
               cluster_.partition_count(), static_cast<double>(byte_count) / connection_count);
  }

  // Includes the gradient sums, the updates and applying the changes.
  void TimeTrainingStep(bool is_reported) {
    std::vector<model::LabelledRows> batches(options_.rows_per_step / kBenchmarkBatchRowCount);
    for (model::LabelledRows& batch : batches) {
      traffic_.AppendLabelledRows({}, TakeRows(kBenchmarkBatchRowCount), kBenchmarkBatchRowCount,
                                  batch);
    }
    previous_version_ = cluster_.version();
    previous_parameters_ = cluster_.parameters();
    StartTimer();
    const engine::LocalStepResult step = cluster_.ApplyStep(batches, kBatchesPerPass);
    cluster_.DropVersionsBefore(previous_version_);
    if (!is_reported) return;
    PrintTime("train", step.totals.row_count);
    fmt::print("{:6} changes/row\n", step.change_count / step.totals.row_count);
  }

  void TimeScoring(uint32_t rows_per_pass, bool is_one_version_behind) {
    const Version version = is_one_version_behind ? previous_version_ : cluster_.version();
    std::vector<Recording> passes = MakePasses(
        rows_per_pass, is_one_version_behind ? previous_parameters_ : cluster_.parameters(),
        /*is_training=*/false);
    uint64_t slice_count = 0;
    StartTimer();
    for (Recording& recording : passes) {
      engine::LocalPass pass = cluster_.StartPass(std::move(recording.input), version);
      pass.Finish(cluster_.workspace());
      slice_count += pass.slice_count();
    }
    const double milliseconds = PrintTime(is_one_version_behind ? "score, 1 behind" : "score",
                                          passes.size() * rows_per_pass);
    fmt::print("{:6.2f} ms/slice\n", milliseconds / slice_count);
  }

  // Records some passes, and replays them for the router and then for one partition after another,
  // so that each has the caches to itself. They read one version behind, as most scoring does.
  void TimeNodes(uint32_t rows_per_pass, bool is_training) {
    std::vector<Recording> passes = MakePasses(rows_per_pass, previous_parameters_, is_training);
    std::vector<engine::GradientAccumulator> gradients;
    while (is_training && gradients.size() < cluster_.partition_count()) {
      gradients.emplace_back(cluster_.GetPartition(0, gradients.size()));
    }
    uint64_t request_bytes = 0;
    uint64_t reply_bytes = 0;
    uint64_t work = 0;
    for (Recording& recording : passes) {
      engine::LocalPass pass = cluster_.StartPass(recording.input, previous_version_, 0, gradients);
      work += pass.Finish(cluster_.workspace()).work;
      recording.exchanges = pass.exchanges();
      for (const engine::LocalExchange& exchange : recording.exchanges) {
        request_bytes += exchange.request.size();
        reply_bytes += exchange.reply.size();
      }
    }
    const uint64_t row_count = passes.size() * rows_per_pass;
    const double start_milliseconds = ReadMilliseconds(1);
    for (Recording& recording : passes) ReplayRouter(recording);
    fmt::print(
        "{:32} {:7.2f} us/row {:6} + {} bytes/row in {} requests and their replies, {} work/row\n",
        is_training ? "train, router" : "score, router",
        (ReadMilliseconds(1) - start_milliseconds) * 1e3 / row_count, request_bytes / row_count,
        reply_bytes / row_count, passes.front().exchanges.size(), work / row_count);
    StartTimer();
    for (uint32_t index = 0; index < cluster_.partition_count(); ++index) {
      const ServerCost cost = ReplayServer(cluster_.GetPartition(0, index), passes);
      if (!options_.prints_partitions) continue;
      fmt::print("  partition {:3} {:6.2f} + {:5.2f} us/row {:5} visits/row {:5} + {} bytes/row\n",
                 index, cost.milliseconds[0] * 1e3 / row_count,
                 cost.milliseconds[1] * 1e3 / row_count, cost.visit_count / row_count,
                 cost.request_bytes / row_count, cost.reply_bytes / row_count);
    }
    PrintTime(is_training ? "train, servers" : "score, servers", row_count);
    fmt::print("\n");
  }

 private:
  struct Recording {
    dataflow::PassInput input;
    std::vector<engine::LocalExchange> exchanges;
  };

  struct ServerCost {
    std::array<double, 2> milliseconds = {};  // Of the forward and the backward requests.
    uint64_t visit_count = 0;
    uint64_t request_bytes = 0;
    uint64_t reply_bytes = 0;
  };

  // As many rows as a step has.
  std::vector<Recording> MakePasses(uint32_t row_count, const model::GlobalParameters& parameters,
                                    bool is_training) {
    std::vector<Recording> passes((options_.rows_per_step + row_count - 1) / row_count);
    for (Recording& recording : passes) {
      model::LabelledRows batch;
      traffic_.AppendLabelledRows({}, TakeRows(row_count), row_count, batch);
      recording.input = {std::move(batch.rows), parameters};
      if (!is_training) continue;
      recording.input.labels = std::move(batch.labels);
      recording.input.slice_row_counts = {row_count};
    }
    return passes;
  }

  // Consumes the input.
  void ReplayRouter(Recording& recording) {
    dataflow::Pass pass(cluster_.graph(), std::move(recording.input), &replay_cache_);
    std::string request;
    for (auto exchange = recording.exchanges.begin(); !pass.is_finished(); pass.FinishHop()) {
      const std::span<const PartitionId> partitions = pass.hop().partitions;
      for (const PartitionId partition : partitions) pass.EncodeRequest(partition, request);
      for (const auto end = exchange + std::ssize(partitions); exchange != end; ++exchange) {
        NEUROCUT_CHECK(pass.AddReply(exchange->partition, exchange->reply).ok());
      }
    }
  }

  // Consumes the requests to `partition`.
  ServerCost ReplayServer(const engine::Partition& partition, std::span<Recording> passes) {
    ServerCost cost;
    const uint64_t start_visit_count = cluster_.workspace().visit_count();
    for (Recording& recording : passes) {
      std::vector<std::optional<dataflow::StageEvaluator>> evaluators(
          cluster_.graph().stage_count());
      engine::GradientAccumulator gradients(partition);
      for (engine::LocalExchange& exchange : recording.exchanges) {
        if (exchange.partition != partition.id()) continue;
        std::optional<dataflow::StageEvaluator>& evaluator = evaluators[exchange.stage_index];
        cost.request_bytes += exchange.request.size();
        cost.reply_bytes += exchange.reply.size();
        const double start_milliseconds = ReadMilliseconds(options_.thread_count);
        if (exchange.is_backward) {
          NEUROCUT_CHECK(evaluator->StartBackward(exchange.request, gradients).ok());
        } else {
          evaluator =
              dataflow::StageEvaluator::Create(cluster_.graph(), partition, previous_version_,
                                               std::move(exchange.request))
                  .value();
        }
        while (!evaluator->ComputeSlice(cluster_.workspace()).value()) {
        }
        NEUROCUT_CHECK(evaluator->TakeReply() == exchange.reply);
        cost.milliseconds[exchange.is_backward ? 1 : 0] +=
            ReadMilliseconds(options_.thread_count) - start_milliseconds;
      }
    }
    cost.visit_count = cluster_.workspace().visit_count() - start_visit_count;
    return cost;
  }

  // Returns the index of the first of `count` rows that were not used before.
  uint64_t TakeRows(uint32_t count) { return std::exchange(next_row_, next_row_ + count); }

  void StartTimer() {
    start_visit_count_ = cluster_.workspace().visit_count();
    start_milliseconds_ = ReadMilliseconds(options_.thread_count);
  }

  // Returns the milliseconds since StartTimer.
  double PrintTime(std::string_view name, uint64_t row_count) {
    const double milliseconds = ReadMilliseconds(options_.thread_count) - start_milliseconds_;
    const uint64_t visit_count = cluster_.workspace().visit_count() - start_visit_count_;
    fmt::print("{:16} {:6.2f} ns/visit {:7.1f} us/row {:6} visits/row", name,
               milliseconds * 1e6 / visit_count, milliseconds * 1e3 / row_count,
               visit_count / row_count);
    return milliseconds;
  }

  tools::TrafficGenerator traffic_;
  engine::EngineCluster cluster_;
  // The cluster's cache has every input of a recorded pass.
  dataflow::InputDestinationCache replay_cache_{cluster_.graph()};
  Options options_;
  uint64_t next_row_ = 0;
  Version previous_version_;
  model::GlobalParameters previous_parameters_;
  double start_milliseconds_ = 0;
  uint64_t start_visit_count_ = 0;
};

void RunBenchmark(const model::Network& network, const Options& options) {
  const TimePoint load_start = BootClock::now();
  Benchmark benchmark(network, options);
  fmt::print("loaded in {:.1f} s: ", ToSeconds(BootClock::now() - load_start));
  benchmark.PrintMemory();
  for (uint32_t step = 0; step < options.warmup_step_count; ++step) {
    benchmark.TimeTrainingStep(false);
  }
  for (uint32_t round = 0; round < options.round_count; ++round) {
    benchmark.TimeTrainingStep(true);
    for (const uint32_t rows_per_pass : options.pass_row_counts) {
      fmt::print("{} rows in a pass:\n", rows_per_pass);
      benchmark.TimeScoring(rows_per_pass, /*is_one_version_behind=*/false);
      benchmark.TimeScoring(rows_per_pass, /*is_one_version_behind=*/true);
      benchmark.TimeNodes(rows_per_pass, /*is_training=*/false);
      benchmark.TimeNodes(rows_per_pass, /*is_training=*/true);
    }
  }
}

}  // namespace

BenchmarkFunction ConfigureBenchmark(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.description("Times scoring and training passes of the engine.");
  AddPartitionsOption(app, options->group_sizes);
  app.add_option("--threads", options->thread_count)->check(CLI::PositiveNumber);
  app.add_option("--load-threads", options->load_thread_count)->check(CLI::PositiveNumber);
  app.add_option("--warmup-steps", options->warmup_step_count);
  app.add_option("--traffic-seed", options->traffic_seed);
  app.add_flag("--print-partitions", options->prints_partitions,
               "Print each partition's forward + backward time and request + reply bytes");
  app.add_option("--rounds", options->round_count);
  app.add_option("--step-rows", options->rows_per_step)
      ->check(CLI::Range(kBenchmarkBatchRowCount, 1U << 20));
  app.add_option("--pass-rows", options->pass_row_counts)
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::PositiveNumber);
  return [options](const model::Network& network) { RunBenchmark(network, *options); };
}

}  // namespace neurocut
