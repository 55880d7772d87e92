#include "tools/file_training/batch_schedule.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace neurocut::tools {

StatusOr<std::vector<ScheduledBatch>> ScheduleBatches(const RowSpool& spool, const SendPlan& plan,
                                                      const BatchOptions& options,
                                                      bool is_sorted_by_time) {
  // For each row that a later file repeats, the time of its batch.
  absl::flat_hash_map<uint64_t, int64_t> repeated_row_times;
  for (const FilePlan& file : plan.files) {
    for (const RepeatedRow& row : file.repeated_rows) repeated_row_times[row.first_row_index] = 0;
  }
  // No batch has an earlier time than one that must precede it, and the sort is stable.
  std::vector<ScheduledBatch> batches;
  int64_t max_time = INT64_MIN;
  uint64_t position = 0;
  for (const FilePlan& file : plan.files) {
    if (file.new_rows.empty()) position += file.record.row_count;
    ASSIGN_OR_RETURN(const BatchPlan sizes, PlanBatches(spool, file.new_rows, options));
    int64_t time = file.follows_earlier_files ? max_time : INT64_MIN;
    auto repeated_row = file.repeated_rows.begin();
    for (size_t index = 0; index < sizes.batch_count(); ++index) {
      ScheduledBatch batch{.file = &file,
                           .begin = sizes.offsets[index],
                           .end = sizes.offsets[index + 1],
                           .max_step_rows = sizes.max_step_rows,
                           .max_batches_in_flight = sizes.max_batches_in_flight};
      const std::span<const uint64_t> rows = batch.rows();
      if (is_sorted_by_time) time = std::max(time, spool.times()[rows[rows.size() / 2]].first);
      for (; repeated_row != file.repeated_rows.end() &&
             repeated_row->offset <= batch.last_sequence();
           ++repeated_row) {
        time = std::max(time, repeated_row_times.at(repeated_row->first_row_index));
        batch.has_repeated_rows = true;
      }
      for (const uint64_t row : rows) {
        if (const auto found = repeated_row_times.find(row); found != repeated_row_times.end()) {
          found->second = time;
        }
      }
      batch.time = time;
      batches.push_back(batch);
    }
    max_time = std::max(max_time, time);
  }
  std::ranges::stable_sort(batches, {}, &ScheduledBatch::time);
  for (ScheduledBatch& batch : batches) {
    batch.position = position;
    position += batch.last_sequence() + 1 - batch.first_sequence();
  }
  return batches;
}

}  // namespace neurocut::tools
