// Divides the new rows of a file into batches and steps. See journal/file-steps.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/status.h"
#include "tools/file_training/row_spool.h"

namespace neurocut::tools {

// The options of `neurocut train` with these names.
struct BatchOptions {
  std::optional<uint32_t> batch_rows;
  std::optional<uint64_t> step_rows;
  std::optional<uint64_t> max_rows_in_flight;
};

struct BatchPlan {
  size_t batch_count() const { return offsets.size() - 1; }

  std::vector<size_t> offsets = {0};  // Of each batch in the rows, and of their end.
  // With 1, each batch is a step. Timing then cannot change the model that results.
  uint64_t max_step_rows = 1;
  size_t max_batches_in_flight = 1;
};

// Returns the size of the step that follows `earlier_row_count` of a stream's `row_count` rows.
uint64_t ChooseStreamStepRows(uint64_t earlier_row_count, uint64_t row_count);

// `rows` are indices in `spool`, in the order of sending. The result depends only on the
// arguments. Fails if a batch would exceed the limit on the size of a request.
StatusOr<BatchPlan> PlanBatches(const RowSpool& spool, std::span<const uint64_t> rows,
                                const BatchOptions& options);

// Returns how many rows of `spool` fit in one request, whichever they are.
uint64_t CountRowsThatAlwaysFit(const RowSpool& spool);

}  // namespace neurocut::tools
