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
  engine::EngineClusterOptions cluster;
  uint32_t load_thread_count = 8;
  uint32_t warmup_step_count = 10;
  uint32_t round_count = 3;
  uint32_t rows_per_step = 8000;
  uint32_t rows_per_scoring_pass = 100;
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
      : traffic_(*network.settings().features, network.settings().input_count(), 1),
        cluster_(network, options.cluster, options.load_thread_count),
        options_(options) {}

  void PrintMemory() {
    uint64_t connection_count = 0;
    uint64_t byte_count = 0;
    for (uint32_t index = 0; index < options_.cluster.partition_count; ++index) {
      connection_count += cluster_.GetPartition(0, index).connection_count();
      byte_count += cluster_.GetPartition(0, index).GetMemoryBytes();
    }
    fmt::print("{} connections in {} partitions, {:.2f} bytes each\n", connection_count,
               options_.cluster.partition_count,
               static_cast<double>(byte_count) / connection_count);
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

  void TimeScoring(bool is_one_version_behind) {
    const std::vector<model::RowBatch> passes = MakeScoringPasses();
    uint64_t slice_count = 0;
    uint64_t byte_count = 0;
    StartTimer();
    for (const model::RowBatch& rows : passes) {
      engine::LocalPass pass =
          is_one_version_behind
              ? cluster_.StartScoring(rows, previous_version_, previous_parameters_)
              : cluster_.StartScoring(rows, cluster_.version(), cluster_.parameters());
      pass.Finish(cluster_.workspace());
      slice_count += pass.slice_count();
      byte_count += pass.payload_byte_count();
    }
    const uint64_t row_count = passes.size() * options_.rows_per_scoring_pass;
    const double milliseconds =
        PrintTime(is_one_version_behind ? "score, 1 behind" : "score", row_count);
    fmt::print("{:6} payload bytes/row {:6.2f} ms/slice\n", byte_count / row_count,
               milliseconds / slice_count);
  }

  // Replays what partition 0 received, without the other partitions' data in the caches, as on a
  // server of its own that is one version behind. Includes decoding the rows.
  void TimeOneServer() {
    struct Recording {
      std::string rows;
      std::vector<std::vector<std::string>> broadcasts;
    };
    std::vector<Recording> recordings;
    for (const model::RowBatch& rows : MakeScoringPasses()) {
      engine::LocalPass pass = cluster_.StartScoring(rows, previous_version_, previous_parameters_);
      pass.Finish(cluster_.workspace());
      recordings.push_back({rows.Encode(), pass.broadcasts()});
    }
    const engine::Partition& partition = cluster_.GetPartition(0, 0);
    StartTimer();
    for (const Recording& recording : recordings) {
      model::RowBatch rows;
      NEUROCUT_CHECK(rows.AppendEncoded(recording.rows, partition.settings().input_count()).ok());
      engine::PassEvaluator pass(partition, previous_version_, previous_parameters_,
                                 std::move(rows));
      for (size_t stage = 0;; ++stage) {
        while (!pass.ComputeSlice(cluster_.workspace())) {
        }
        if (pass.TakeOutput().kind == engine::StageOutputKind::kResult) break;
        std::vector<engine::StageInput> inputs;
        for (const std::string& payload : recording.broadcasts[stage]) {
          inputs.push_back({PartitionId(inputs.size()), payload});
        }
        NEUROCUT_CHECK(pass.AcceptInputs(inputs, cluster_.workspace()).ok());
      }
    }
    PrintTime("score, 1 server", recordings.size() * options_.rows_per_scoring_pass);
    fmt::print("\n");
  }

 private:
  // As many rows as a step has.
  std::vector<model::RowBatch> MakeScoringPasses() {
    const uint32_t row_count = options_.rows_per_scoring_pass;
    std::vector<model::RowBatch> passes((options_.rows_per_step + row_count - 1) / row_count);
    for (model::RowBatch& rows : passes)
      traffic_.AppendRows({}, TakeRows(row_count), row_count, rows);
    return passes;
  }

  // Returns the index of the first of `count` rows that were not used before.
  uint64_t TakeRows(uint32_t count) { return std::exchange(next_row_, next_row_ + count); }

  void StartTimer() {
    start_visit_count_ = cluster_.workspace().visit_count();
    start_milliseconds_ = ReadMilliseconds(options_.cluster.thread_count);
  }

  // Returns the milliseconds since StartTimer.
  double PrintTime(std::string_view name, uint64_t row_count) {
    const double milliseconds =
        ReadMilliseconds(options_.cluster.thread_count) - start_milliseconds_;
    const uint64_t visit_count = cluster_.workspace().visit_count() - start_visit_count_;
    fmt::print("{:16} {:6.2f} ns/visit {:7.1f} us/row {:6} visits/row", name,
               milliseconds * 1e6 / visit_count, milliseconds * 1e3 / row_count,
               visit_count / row_count);
    return milliseconds;
  }

  tools::TrafficGenerator traffic_;
  engine::EngineCluster cluster_;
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
    benchmark.TimeScoring(false);
    benchmark.TimeScoring(true);
    benchmark.TimeOneServer();
  }
}

}  // namespace

BenchmarkFunction ConfigureBenchmark(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.description("Times scoring and training passes of the engine.");
  app.add_option("--partitions", options->cluster.partition_count)->check(CLI::PositiveNumber);
  app.add_option("--threads", options->cluster.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--load-threads", options->load_thread_count)->check(CLI::PositiveNumber);
  app.add_option("--warmup-steps", options->warmup_step_count);
  app.add_option("--rounds", options->round_count);
  app.add_option("--step-rows", options->rows_per_step)
      ->check(CLI::Range(kBenchmarkBatchRowCount, 1U << 20));
  app.add_option("--pass-rows", options->rows_per_scoring_pass)->check(CLI::PositiveNumber);
  return [options](const model::Network& network) { RunBenchmark(network, *options); };
}

}  // namespace neurocut
