// Replays a file's rows on the reference, as a cluster would have scored and learned them.
// See journal/backtests.md.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/status.h"
#include "model/network.h"
#include "tools/client/model_description.h"
#include "tools/file_training/row_spool.h"

namespace neurocut::tools {

struct BacktestOptions {
  int64_t label_delay_seconds = 0;
  // At most model::kMaxRowsPerRequest. By default the steps are those of `neurocut train`.
  std::optional<uint32_t> step_rows;
  size_t thread_count = 1;
  std::function<void(uint64_t scored_row_count)> on_progress = [](uint64_t) {};
};

struct BacktestResult {
  // By row index. NaN for a row without a required field, which a cluster does not score.
  std::vector<float> scores;
  uint64_t initial_version_row_count = 0;  // The rows that were scored before the first step.
  // Of the steps that were learned before the last row was scored.
  uint64_t learned_row_count = 0;
  uint64_t step_count = 0;
  uint32_t max_step_rows = 0;
  double step_wait_seconds_sum = 0;  // From each row to the last row of its step.
};

// Has the members that RowSpool uses.
ModelDescription DescribeModel(const model::ModelSettings& settings);

// Fails if `neurocut train` would refuse the rows of `spool` for the limits that a new cluster has.
Status CheckGuards(const model::ModelSettings& settings, const RowSpool& spool);

// Scores each row after exactly those steps whose rows are all over the delay older. `spool` must
// have been read for `network`, and `times` is its ListSortedTimes. Fails for a row that the
// encoding or the work limit refuses, and for a learned step that exceeds a derived run limit. The
// result does not depend on the thread count.
StatusOr<BacktestResult> RunBacktest(const model::Network& network, RowSpool& spool,
                                     std::span<const int64_t> times,
                                     const BacktestOptions& options);

}  // namespace neurocut::tools
