// Measures the replay of `neurocut verify` on a synthetic history with the benchmark's mix of rows.
#include <absl/strings/numbers.h>

#include <cstdio>
#include <ctime>

#include "base/time.h"
#include "model/load_network.h"
#include "tools/verify/replay.h"

namespace neurocut {
namespace {

constexpr uint64_t kRowsPerBatch = 100;
constexpr uint64_t kBatchesPerStep = 400;
constexpr uint64_t kScoresPerStep = 25'000;
constexpr uint64_t kStepsPerDrift = 40;
constexpr uint64_t kStepsPerRound = 10;

// Stream 0 is trained on and stream 1 is scored. The score checksums are absent.
history::History CreateHistory(uint64_t step_count) {
  history::History history;
  history.mutable_generated()->set_traffic_version(tools::kTrafficVersion);
  history.add_producer_ids("producer");
  for (const uint64_t rows_per_step : {kBatchesPerStep * kRowsPerBatch, kScoresPerStep}) {
    history::Stream& stream = *history.add_streams();
    stream.set_id(history.streams_size());
    stream.set_drift_period(kStepsPerDrift * rows_per_step);
  }
  for (uint64_t index = 0; index < step_count * kBatchesPerStep; ++index) {
    history::TrainingBatch& batch = *history.add_batches();
    batch.set_sequence(index);
    batch.set_first_row(index * kRowsPerBatch);
    batch.set_row_count(kRowsPerBatch);
    history::TrainingAttempt& attempt = *batch.add_attempts();
    attempt.set_http_status(200);
    attempt.set_applied_version(1 + index / kBatchesPerStep);
  }
  for (uint64_t step = 0; step < step_count; ++step) {
    history::ScoredVersion& scores = *history.add_scored_versions();
    scores.set_version(step + 1);
    tools::EncodeRowRanges({{step * kScoresPerStep, kScoresPerStep}}, scores);
  }
  return history;
}

Status RunBenchmark(const char* model_path, size_t thread_count, uint64_t cache_mib,
                    uint64_t round_count) {
  ASSIGN_OR_RETURN(const auto network, model::LoadNetwork(model_path));
  const tools::NamedHistory source{"the synthetic history",
                                   CreateHistory(round_count * kStepsPerRound)};
  tools::VerificationReport report;
  ASSIGN_OR_RETURN(const tools::Timeline timeline,
                   tools::BuildTimeline({&source, 1}, network->settings(), report));
  std::clock_t start_clock = 0;
  TimePoint start_time;
  uint64_t start_row_count = 0;
  const auto print_round = [&](uint64_t replayed_row_count, uint64_t) {
    if (report.totals.step_count % kStepsPerRound != 0) return;
    if (const uint64_t row_count = replayed_row_count - start_row_count; row_count > 0) {
      fmt::print(
          "{} rows: {:.1f} CPU us/row, {:.0f} rows/s; {} training visits so far\n",
          replayed_row_count, 1e6 * (std::clock() - start_clock) / CLOCKS_PER_SEC / row_count,
          row_count / ToSeconds(BootClock::now() - start_time), report.totals.training_visit_count);
      std::fflush(stdout);
    }
    start_clock = std::clock();
    start_time = BootClock::now();
    start_row_count = replayed_row_count;
  };
  const tools::ReplayOptions options = {.thread_count = thread_count,
                                        .cache_limit_bytes = cache_mib << 20,
                                        .report_progress = print_round};
  tools::ReplayState state(*network, options);
  return tools::ReplayTimeline(timeline, options, state, report);
}

}  // namespace
}  // namespace neurocut

// NOLINTNEXTLINE(bugprone-exception-escape): an unexpected exception aborts with its message.
int main(int argc, char** argv) {
  size_t thread_count = 0;
  uint64_t cache_mib = 0;
  uint64_t round_count = 0;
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
