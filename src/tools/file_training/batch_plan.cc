#include "tools/file_training/batch_plan.h"

#include <algorithm>
#include <cmath>

#include "api/limits.h"
#include "model/rows.h"

namespace neurocut::tools {
namespace {

// Each row also needs a label, a weight, commas, and its keys in base64, which take 4/3 of their
// size.
constexpr size_t kRowOverheadBytes = 3 + 2 * runtime::kMaxKeysPerRow * sizeof(runtime::RowKey);
constexpr size_t kMaxRowBytesPerBatch = api::HttpLimits().max_body_bytes - (64 << 10);
// The rows of the next step reach the log while the servers compute the present one.
constexpr uint64_t kStepsInFlight = 2;

constexpr uint64_t kMinStepRows = 100;
// A model changes fastest at first, so a step has at most this fraction of the rows before it.
constexpr uint64_t kEarlierRowsPerStepRow = 16;

// Small steps learn better and large steps finish sooner, so this grows with the square root.
uint64_t ChooseBaseStepRows(uint64_t row_count) {
  const auto step_rows = static_cast<uint64_t>(0.5 * std::sqrt(row_count));
  return std::clamp<uint64_t>(step_rows - step_rows % kMinStepRows, kMinStepRows,
                              model::kMaxRowsPerRequest);
}

Status MakeBatchSizeError(const RowSpool& spool, uint64_t row) {
  const uint64_t max_batch_rows = CountRowsThatAlwaysFit(spool);
  return MakeError(StatusCode::kOutOfRange,
                   "the batch with {} would exceed the limit of {} bytes for a request; {}",
                   spool.FormatLines({row}), api::HttpLimits().max_body_bytes,
                   max_batch_rows == 0 ? "remove the longest row"
                                       : fmt::format("pass --batch-rows {}", max_batch_rows));
}

}  // namespace

uint64_t ChooseStreamStepRows(uint64_t earlier_row_count, uint64_t row_count) {
  return std::clamp(earlier_row_count / kEarlierRowsPerStepRow, kMinStepRows,
                    ChooseBaseStepRows(row_count));
}

StatusOr<BatchPlan> PlanBatches(const RowSpool& spool, std::span<const uint64_t> rows,
                                const BatchOptions& options) {
  const std::optional<uint64_t> step_rows =
      options.step_rows ? options.step_rows : options.max_rows_in_flight;
  BatchPlan plan{.max_batches_in_flight = options.max_rows_in_flight ? 1 : kStepsInFlight};
  uint64_t max_batch_rows = step_rows.value_or(0);
  if (options.batch_rows || step_rows > model::kMaxRowsPerRequest) {
    const uint64_t batch_rows = options.batch_rows.value_or(kMinStepRows);
    plan.max_step_rows = step_rows.value_or(std::max(ChooseBaseStepRows(rows.size()), batch_rows));
    max_batch_rows = std::min(batch_rows, plan.max_step_rows);
    plan.max_batches_in_flight *= plan.max_step_rows / max_batch_rows;
  }
  for (size_t begin = 0; begin < rows.size(); begin = plan.offsets.back()) {
    const uint64_t batch_rows =
        options.batch_rows || step_rows ? max_batch_rows : ChooseStreamStepRows(begin, rows.size());
    size_t end = begin;
    for (size_t byte_count = 0; end < std::min(begin + batch_rows, rows.size()); ++end) {
      byte_count += spool.GetJsonSize(rows[end]) + kRowOverheadBytes;
      if (byte_count <= kMaxRowBytesPerBatch) continue;
      if (options.batch_rows || end == begin) return MakeBatchSizeError(spool, rows[end]);
      break;
    }
    plan.offsets.push_back(end);
  }
  return plan;
}

uint64_t CountRowsThatAlwaysFit(const RowSpool& spool) {
  return kMaxRowBytesPerBatch / (spool.max_json_size() + kRowOverheadBytes);
}

}  // namespace neurocut::tools
