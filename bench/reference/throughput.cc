// Measures the reference's rates on generated traffic, in alternating steps and scoring calls.
#include <absl/strings/numbers.h>

#include <cstdio>
#include <ctime>

#include "base/time.h"
#include "model/load_network.h"
#include "reference/reference.h"
#include "traffic/traffic_generator.h"

namespace neurocut {
namespace {

constexpr uint64_t kRowsPerStep = 4000;
constexpr uint64_t kStepsPerRound = 20;

// The time of all threads, and the elapsed time.
struct Cost {
  void Measure(const auto& function) {
    const std::clock_t start_clock = std::clock();
    const TimePoint start_time = BootClock::now();
    function();
    cpu_seconds += static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC;
    elapsed_seconds += ToSeconds(BootClock::now() - start_time);
  }

  std::string Format(uint64_t row_count) const {
    return fmt::format("{:.1f} CPU us/row, {:.0f} rows/s", 1e6 * cpu_seconds / row_count,
                       row_count / elapsed_seconds);
  }

  double cpu_seconds = 0;
  double elapsed_seconds = 0;
};

Status RunBenchmark(const char* model_path, size_t thread_count, uint64_t cache_mib,
                    int round_count) {
  ASSIGN_OR_RETURN(const auto network, LoadNetwork(model_path));
  const ModelSettings& settings = network->settings();
  if (!settings.features) {
    return MakeError(StatusCode::kInvalidArgument, "{} has no [features]", model_path);
  }
  const TrafficGenerator traffic(*settings.features, settings.input_count(), 1);
  ThreadPool thread_pool(thread_count);
  Reference reference(*network, thread_pool, cache_mib << 20);
  uint64_t first_row = 0;
  uint64_t checksum = 0;
  for (int round = 0; round < round_count; ++round) {
    Cost training;
    Cost scoring;
    uint64_t visit_count = 0;
    for (uint64_t step = 0; step < kStepsPerRound; ++step, first_row += kRowsPerStep) {
      LabelledRows training_rows;
      RowBatch scoring_rows;
      traffic.AppendLabelledRows({.id = 0}, first_row, kRowsPerStep, training_rows);
      traffic.AppendRows({.id = 1}, first_row, kRowsPerStep, scoring_rows);
      training.Measure(
          [&] { visit_count += reference.ApplyStep({&training_rows, 1}).totals.visit_count; });
      scoring.Measure([&] {
        for (const ReferenceRowResult& row : reference.Score(scoring_rows)) {
          checksum = CombineHashes(checksum, std::bit_cast<uint32_t>(row.logit));
        }
      });
    }
    const uint64_t row_count = kRowsPerStep * kStepsPerRound;
    fmt::print(
        "training: {}; scoring: {}; {} visits/row; {} MiB cached, {} evicted; checksum {:016x}\n",
        training.Format(row_count), scoring.Format(row_count), visit_count / row_count,
        reference.GetCachedBytes() >> 20, reference.GetEvictedWeightBytes() >> 20, checksum);
    std::fflush(stdout);
  }
  return OkStatus();
}

}  // namespace
}  // namespace neurocut

// NOLINTNEXTLINE(bugprone-exception-escape): an unexpected exception aborts with its message.
int main(int argc, char** argv) {
  size_t thread_count = 0;
  uint64_t cache_mib = 0;
  int round_count = 0;
  if (argc != 5 || !absl::SimpleAtoi(argv[2], &thread_count) ||
      !absl::SimpleAtoi(argv[3], &cache_mib) || !absl::SimpleAtoi(argv[4], &round_count)) {
    fmt::print(stderr, "usage: reference_throughput MODEL THREAD_COUNT CACHE_MIB ROUND_COUNT\n");
    return 2;
  }
  const neurocut::Status status =
      neurocut::RunBenchmark(argv[1], thread_count, cache_mib, round_count);
  if (!status.ok()) fmt::print(stderr, "{}\n", neurocut::GetMessage(status));
  return status.ok() ? 0 : 1;
}
