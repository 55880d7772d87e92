// Times the engine on a generated network. All partitions are loaded, and take turns on the same
// threads, so a figure is the total cost of a row over all partitions, without any network.
#include <CLI/CLI.hpp>
#include <exception>

#include "base/time.h"
#include "model/load_network.h"
#include "tests/engine/local_cluster.h"
#include "traffic/traffic_generator.h"

namespace neurocut {
namespace {

constexpr uint32_t kRowsPerBatch = 100;
constexpr uint32_t kBatchesPerStep = 40;
constexpr uint32_t kBatchesPerPass = 5;
constexpr uint32_t kRowsPerScoringPass = 250;
constexpr uint32_t kScoringPassCount = 16;

struct Options {
  std::string model_path;
  LocalClusterOptions cluster;
  uint32_t load_thread_count = 8;
  uint32_t warmup_step_count = 10;
  uint32_t round_count = 3;
};

class Benchmark {
 public:
  Benchmark(const Network& network, const Options& options)
      : traffic_(*network.settings().features, network.settings().input_count(), 1),
        cluster_(network, options.cluster, options.load_thread_count),
        partition_count_(options.cluster.partition_count) {}

  void PrintMemory() {
    uint64_t connection_count = 0;
    uint64_t byte_count = 0;
    for (uint32_t index = 0; index < partition_count_; ++index) {
      connection_count += cluster_.GetPartition(0, index).connection_count();
      byte_count += cluster_.GetPartition(0, index).GetMemoryBytes();
    }
    fmt::print("{} connections in {} partitions, {:.2f} bytes each\n", connection_count,
               partition_count_, static_cast<double>(byte_count) / connection_count);
  }

  // Includes the gradient sums, the updates and applying the changes.
  void TimeTrainingStep(bool is_reported) {
    std::vector<LabelledRows> batches(kBatchesPerStep);
    for (LabelledRows& batch : batches) {
      traffic_.AppendLabelledRows({}, TakeRows(kRowsPerBatch), kRowsPerBatch, batch);
    }
    previous_version_ = cluster_.version();
    previous_parameters_ = cluster_.parameters();
    StartTimer();
    cluster_.DropVersionsBefore(previous_version_);
    const LocalStepResult step = cluster_.ApplyStep(batches, kBatchesPerPass);
    if (!is_reported) return;
    PrintTime("train", step.totals.row_count);
    fmt::print("{:6} changes/row\n", step.change_count / step.totals.row_count);
  }

  void TimeScoring(bool is_one_version_behind) {
    std::vector<RowBatch> passes(kScoringPassCount);
    for (RowBatch& rows : passes) {
      traffic_.AppendRows({}, TakeRows(kRowsPerScoringPass), kRowsPerScoringPass, rows);
    }
    uint64_t slice_count = 0;
    uint64_t byte_count = 0;
    StartTimer();
    for (const RowBatch& rows : passes) {
      LocalPass pass = is_one_version_behind
                           ? cluster_.StartScoring(rows, previous_version_, previous_parameters_)
                           : cluster_.StartScoring(rows, cluster_.version(), cluster_.parameters());
      pass.Finish(cluster_.workspace());
      slice_count += pass.slice_count();
      byte_count += pass.payload_byte_count();
    }
    constexpr uint32_t kRowCount = kScoringPassCount * kRowsPerScoringPass;
    const double milliseconds =
        PrintTime(is_one_version_behind ? "score, 1 behind" : "score", kRowCount);
    fmt::print("{:6} payload bytes/row {:6.2f} ms/slice\n", byte_count / kRowCount,
               milliseconds / slice_count);
  }

 private:
  // Returns the index of the first of `count` rows that were not used before.
  uint64_t TakeRows(uint32_t count) { return std::exchange(next_row_, next_row_ + count); }

  void StartTimer() {
    start_visit_count_ = cluster_.workspace().visit_count();
    start_time_ = BootClock::now();
  }

  // Returns the milliseconds since StartTimer.
  double PrintTime(std::string_view name, uint64_t row_count) {
    const double milliseconds = ToMilliseconds(BootClock::now() - start_time_);
    const uint64_t visit_count = cluster_.workspace().visit_count() - start_visit_count_;
    fmt::print("{:16} {:6.2f} ns/visit {:7.1f} us/row {:6} visits/row", name,
               milliseconds * 1e6 / visit_count, milliseconds * 1e3 / row_count,
               visit_count / row_count);
    return milliseconds;
  }

  TrafficGenerator traffic_;
  LocalCluster cluster_;
  uint32_t partition_count_;
  uint64_t next_row_ = 0;
  Version previous_version_;
  GlobalParameters previous_parameters_;
  TimePoint start_time_;
  uint64_t start_visit_count_ = 0;
};

Status RunBenchmark(const Options& options) {
  ASSIGN_OR_RETURN(const std::unique_ptr<Network> network, LoadNetwork(options.model_path));
  if (!network->settings().features) {
    return MakeError(StatusCode::kInvalidArgument, "{} has no [features]", options.model_path);
  }
  const TimePoint load_start = BootClock::now();
  Benchmark benchmark(*network, options);
  fmt::print("loaded in {:.1f} s: ", ToSeconds(BootClock::now() - load_start));
  benchmark.PrintMemory();
  for (uint32_t step = 0; step < options.warmup_step_count; ++step) {
    benchmark.TimeTrainingStep(false);
  }
  for (uint32_t round = 0; round < options.round_count; ++round) {
    benchmark.TimeTrainingStep(true);
    benchmark.TimeScoring(false);
    benchmark.TimeScoring(true);
  }
  return OkStatus();
}

}  // namespace
}  // namespace neurocut

int main(int argc, char** argv) try {
  neurocut::Options options;
  CLI::App app("Times scoring and training passes of the engine.");
  app.option_defaults()->always_capture_default();
  app.add_option("model", options.model_path, "Model file")->required();
  app.add_option("--partitions", options.cluster.partition_count)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.cluster.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--load-threads", options.load_thread_count)->check(CLI::PositiveNumber);
  app.add_option("--warmup-steps", options.warmup_step_count);
  app.add_option("--rounds", options.round_count);
  CLI11_PARSE(app, argc, argv);
  const neurocut::Status status = neurocut::RunBenchmark(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", neurocut::GetMessage(status));
  return status.ok() ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
