// Orders the batches of all files of a command. See journal/time-order.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "tools/file_training/batch_plan.h"
#include "tools/file_training/send_plan.h"

namespace neurocut::tools {

struct ScheduledBatch {
  bool is_first() const { return begin == 0; }
  std::span<const uint64_t> rows() const {
    return std::span(file->new_rows).first(end).subspan(begin);
  }
  // The batches take the sequences of the skipped rows too, because gaps are limited.
  uint64_t first_sequence() const { return is_first() ? 0 : file->offsets[begin]; }
  uint64_t last_sequence() const {
    return (end < file->offsets.size() ? file->offsets[end] : file->record.row_count) - 1;
  }

  const FilePlan* file = nullptr;
  size_t begin = 0;  // In file->new_rows.
  size_t end = 0;
  uint64_t max_step_rows = 1;  // As in BatchPlan.
  size_t max_batches_in_flight = 1;
  // It marks a row as skipped that an earlier batch of another file must have applied.
  bool has_repeated_rows = false;
  int64_t time = 0;  // The key of the order.
  // Of its first sequence, among all rows of the command. Files without new rows count first.
  uint64_t position = 0;
};

// Returns the batches in the order of sending: by time with `is_sorted_by_time`, and else file by
// file. Those of one file keep their order. They point into `plan`. Fails like PlanBatches.
StatusOr<std::vector<ScheduledBatch>> ScheduleBatches(const RowSpool& spool, const SendPlan& plan,
                                                      const BatchOptions& options,
                                                      bool is_sorted_by_time);

}  // namespace neurocut::tools
