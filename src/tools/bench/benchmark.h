// One process's share of an open-loop benchmark run; see docs/benchmark.md.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/time.h"
#include "tools/client/endpoint.h"
#include "tools/history/history.pb.h"
#include "tools/tables/table_reader.h"

namespace neurocut::tools {

// The base load, 1x.
inline constexpr double kBaseScoreRate = 25'000;
inline constexpr double kBaseTrainRate = 40'000;

// The history of a longer run could exceed the size limit of a history.
inline constexpr double kMaxBatchesPerProcess = 20'000'000;

struct BenchmarkOptions {
  history::RunSettings settings;
  uint32_t thread_count = 0;  // 0 chooses it from the rates.
  Duration drain_timeout = 30s;
  bool may_train_user_model = false;
  // Seconds since the Unix epoch. Required with several processes.
  std::optional<double> start_wall_time;
  std::string rows_path;             // Empty for generated rows.
  TableOptions table;                // For rows_path. The features are taken from the model.
  std::string pause_data_directory;  // Empty for no pauses.
  // Gets progress lines and warnings on the calling thread.
  std::function<void(std::string_view line)> on_message = [](std::string_view) {};
};

// Blocks until the run ends, and handles SIGINT, SIGTERM and SIGHUP meanwhile. Fails only before
// the first request of the load; every later failure is recorded in the result.
StatusOr<history::History> RunBenchmark(std::span<const Endpoint> endpoints,
                                        const BenchmarkOptions& options);

}  // namespace neurocut::tools
