// Measures the reference's rates on generated traffic, in alternating steps and scoring calls.
#include <absl/strings/numbers.h>

#include <cstdio>

#include "base/time.h"
#include "model/load_network.h"
#include "reference/reference.h"
#include "traffic/traffic_generator.h"

namespace neurocut {
namespace {

constexpr uint64_t kRowsPerStep = 4000;
constexpr uint64_t kStepsPerRound = 20;
constexpr int kRoundCount = 4;

Status RunBenchmark(const char* model_path, size_t thread_count, uint64_t cache_mib) {
  ASSIGN_OR_RETURN(const auto network, LoadNetwork(model_path));
  const ModelSettings& settings = network->settings();
  if (!settings.features) {
    return MakeError(StatusCode::kInvalidArgument, "{} has no [features]", model_path);
  }
  const TrafficGenerator traffic(*settings.features, settings.input_count(), 1);
  ThreadPool thread_pool(thread_count);
  Reference reference(*network, thread_pool, cache_mib << 20);
  uint64_t first_row = 0;
  for (int round = 0; round < kRoundCount; ++round) {
    Duration training_time{};
    Duration scoring_time{};
    uint64_t visit_count = 0;
    for (uint64_t step = 0; step < kStepsPerRound; ++step, first_row += kRowsPerStep) {
      LabelledRows training_rows;
      RowBatch scoring_rows;
      traffic.AppendLabelledRows({.id = 0}, first_row, kRowsPerStep, training_rows);
      traffic.AppendRows({.id = 1}, first_row, kRowsPerStep, scoring_rows);
      const TimePoint start_time = BootClock::now();
      visit_count += reference.ApplyStep({&training_rows, 1}).totals.visit_count;
      const TimePoint step_end_time = BootClock::now();
      reference.Score(scoring_rows);
      training_time += step_end_time - start_time;
      scoring_time += BootClock::now() - step_end_time;
    }
    const uint64_t row_count = kRowsPerStep * kStepsPerRound;
    fmt::print("{:.0f} trained rows/s, {:.0f} scored rows/s, {} visits/row, {} MiB cached\n",
               row_count / ToSeconds(training_time), row_count / ToSeconds(scoring_time),
               visit_count / row_count, reference.GetCachedBytes() >> 20);
  }
  const TimePoint start_time = BootClock::now();
  const Digest digest = reference.GetDigest();
  fmt::print("digest {:016x} in {:.1f} s\n", digest, ToSeconds(BootClock::now() - start_time));
  return OkStatus();
}

}  // namespace
}  // namespace neurocut

// NOLINTNEXTLINE(bugprone-exception-escape): an unexpected exception aborts with its message.
int main(int argc, char** argv) {
  size_t thread_count = 0;
  uint64_t cache_mib = 0;
  if (argc != 4 || !absl::SimpleAtoi(argv[2], &thread_count) ||
      !absl::SimpleAtoi(argv[3], &cache_mib)) {
    fmt::print(stderr, "usage: reference_throughput MODEL THREAD_COUNT CACHE_MIB\n");
    return 2;
  }
  const neurocut::Status status = neurocut::RunBenchmark(argv[1], thread_count, cache_mib);
  if (!status.ok()) fmt::print(stderr, "{}\n", neurocut::GetMessage(status));
  return status.ok() ? 0 : 1;
}
