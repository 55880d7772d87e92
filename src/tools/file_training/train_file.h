// What `neurocut train` does.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "tools/client/blocking_client.h"
#include "tools/file_training/prediction_metrics.h"
#include "tools/tables/request_rows.h"

namespace neurocut::tools {

struct TrainSummary {
  std::string producer_id;  // That of the last rows. Empty if no run has sent a row of the files.
  uint64_t row_count = 0;
  uint64_t positive_count = 0;
  uint64_t applied_row_count = 0;
  // Not new, or applied by an attempt whose acknowledgement was lost.
  uint64_t skipped_row_count = 0;
  uint64_t changed_row_count =
      0;  // Those of the skipped rows that the model has with other values.
  uint64_t version = 0;
  // The applied rows before they were learned, in the order of sending.
  std::vector<Prediction> predictions;
  // The index in `predictions` at which the second half of all rows starts.
  size_t second_half_index = 0;
  double applied_weight = 0;  // The sum of the weights of `predictions`.
  double log_loss_sum = 0;
};

struct TrainOptions {
  std::vector<std::string> paths;
  TableOptions table;
  // If empty, the column that the cluster remembers, if any.
  std::string id_column;
  std::string time_column;
  // Whether this run does without the remembered column.
  bool omits_id_column = false;
  bool omits_time_column = false;
  bool omits_weight_column = false;        // That of `table`.
  std::vector<std::string> statements;     // See Statements::Parse.
  std::optional<std::string> source_name;  // By default each file's base name.
  std::optional<uint32_t> batch_rows;
  std::optional<uint64_t> step_rows;  // The most that one step takes from a file.
  // Instead of step_rows: the same limit, but no rows are sent ahead for the next step.
  std::optional<uint64_t> max_rows_in_flight;
  bool merges_spellings = false;  // Ignores SpooledFile::spelling_error.
  NoteHandler on_note = [](const std::string&) {};
  // Called before the first batch and after each one.
  std::function<void(const TrainSummary&)> on_progress = [](const TrainSummary&) {};
  // Called before another search, with the count of conflicts with other runs so far.
  std::function<void(int)> on_conflict = [](int) {};
};

// Validates all inputs, and then sends their new rows (docs/training-files.md). Succeeds only if
// the model then has each row once. Fails with kAlreadyExists, before it sends a row, if that is in
// doubt. After any error, another call applies no row twice, and `client` must not be reused.
StatusOr<TrainSummary> TrainFiles(BlockingClient& client, const ModelDescription& model,
                                  TrainOptions options);

}  // namespace neurocut::tools
