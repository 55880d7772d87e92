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
// Beyond these, a step's fixed time is a small part of it, and it would delay other producers.
constexpr uint64_t kMaxEnlargedStepRows = 1600;
constexpr uint64_t kMaxEnlargedStepVisitCount = 2'000'000;
// Times the share of the rarer label. An enlarged step adds about the same log loss at any share,
// which is several percent of the total at a share of 1%.
constexpr uint64_t kEnlargedStepRowsPerShare = 40'000;
// HasCorrelatedLabels needs this many blocks, and fails at this many standard deviations.
constexpr uint64_t kMinBlockCount = 32;
constexpr double kMaxStandardScore = 4;

// Small steps learn better and large steps finish sooner, so this grows with the square root.
uint64_t ChooseBaseStepRows(uint64_t row_count) {
  const auto step_rows = static_cast<uint64_t>(0.5 * std::sqrt(row_count));
  return std::clamp<uint64_t>(step_rows - step_rows % kMinStepRows, kMinStepRows,
                              model::kMaxRowsPerRequest);
}

// Whether the positive counts of consecutive blocks differ more than independent rows explain
// (von Neumann's mean square successive difference). A row then predicts others of its block.
bool HasCorrelatedLabels(const std::vector<bool>& labels, size_t block_rows) {
  std::vector<int64_t> counts(labels.size() / block_rows);
  for (size_t index = 0; index < counts.size() * block_rows; ++index) {
    counts[index / block_rows] += labels[index] ? 1 : 0;
  }
  int64_t positive_count = counts.front();
  int64_t square_sum = 0;
  for (size_t index = 1; index < counts.size(); ++index) {
    positive_count += counts[index];
    square_sum += (counts[index] - counts[index - 1]) * (counts[index] - counts[index - 1]);
  }
  const auto block_count = static_cast<double>(counts.size());
  const double mean = static_cast<double>(positive_count) / block_count;
  const double expected_square_sum = 2 * (block_count - 1) * mean * (1 - mean / block_rows);
  return square_sum > expected_square_sum * (1 + kMaxStandardScore * std::sqrt(3 / block_count));
}

uint64_t EstimateVisitsPerRow(const ModelDescription& model) {
  const uint64_t input_count =
      model.features ? model.features->categorical.size() + model.features->numeric.size()
                     : model.input_count;
  return std::max<uint64_t>(1, input_count * (1 + model.neuron_count - model.input_count));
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

uint64_t ChooseMaxStepRows(const std::vector<bool>& labels, const ModelDescription& model) {
  if (labels.empty()) return kMinStepRows;
  const uint64_t positive_count = std::ranges::count(labels, true);
  const uint64_t rare_count = std::min(positive_count, labels.size() - positive_count);
  const uint64_t limit = std::min({kEnlargedStepRowsPerShare * rare_count / labels.size(),
                                   kMaxEnlargedStepRows, labels.size() / kMinBlockCount,
                                   kMaxEnlargedStepVisitCount / EstimateVisitsPerRow(model)});
  uint64_t step_rows = ChooseBaseStepRows(labels.size());
  // Small blocks show a correlation between near rows best.
  if (2 * step_rows > limit || HasCorrelatedLabels(labels, step_rows)) return step_rows;
  while (2 * step_rows <= limit && !HasCorrelatedLabels(labels, 2 * step_rows)) step_rows *= 2;
  return step_rows;
}

uint64_t ChooseStreamStepRows(uint64_t earlier_row_count, uint64_t row_count) {
  return std::clamp(earlier_row_count / kEarlierRowsPerStepRow, kMinStepRows,
                    ChooseBaseStepRows(row_count));
}

StatusOr<BatchPlan> PlanBatches(const RowSpool& spool, std::span<const uint64_t> rows,
                                const ModelDescription& model, const BatchOptions& options) {
  const std::optional<uint64_t> step_rows =
      options.step_rows ? options.step_rows : options.max_rows_in_flight;
  BatchPlan plan{.max_batches_in_flight = options.max_rows_in_flight ? 1 : kStepsInFlight};
  uint64_t max_batch_rows = step_rows.value_or(0);
  if (options.batch_rows || step_rows > model::kMaxRowsPerRequest) {
    const uint64_t batch_rows = options.batch_rows.value_or(kMinStepRows);
    plan.max_step_rows = step_rows.value_or(std::max(ChooseBaseStepRows(rows.size()), batch_rows));
    max_batch_rows = std::min(batch_rows, plan.max_step_rows);
    plan.max_batches_in_flight *= plan.max_step_rows / max_batch_rows;
  } else if (!step_rows) {
    std::vector<bool> labels;
    for (const uint64_t row : rows) labels.push_back(spool.GetLabel(row));
    max_batch_rows = ChooseMaxStepRows(labels, model);
  }
  for (size_t begin = 0; begin < rows.size(); begin = plan.offsets.back()) {
    const uint64_t batch_rows =
        options.batch_rows || step_rows
            ? max_batch_rows
            : std::clamp(begin / kEarlierRowsPerStepRow, kMinStepRows, max_batch_rows);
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
