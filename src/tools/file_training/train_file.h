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
  std::string producer_id;  // The given one, or that of the last rows; see file_producers.h.
  uint64_t row_count = 0;
  uint64_t positive_count = 0;
  uint64_t applied_row_count = 0;
  // Applied by an earlier run, or by an attempt whose acknowledgement was lost.
  uint64_t skipped_row_count = 0;
  uint64_t version = 0;
  // The applied rows before they were learned, in the order of sending.
  std::vector<Prediction> predictions;
  // The index in `predictions` at which the second half of the file starts.
  size_t second_half_index = 0;
  double log_loss_sum = 0;
};

struct TrainFileOptions {
  std::string path;
  TableOptions table;
  std::optional<std::string> producer_id;  // By default derived from the content.
  std::optional<uint32_t> batch_rows;
  std::optional<uint64_t> step_rows;  // The most that one step takes from this file.
  // Instead of step_rows: the same limit, but no rows are sent ahead for the next step.
  std::optional<uint64_t> max_rows_in_flight;
  bool merges_spellings = false;     // Skips CheckSpellings.
  bool assumes_no_rollback = false;  // Skips CheckRollbacksAreRecorded.
  NoteHandler on_note = [](const std::string&) {};
  // Called before the first batch and after each one.
  std::function<void(const TrainSummary&)> on_progress = [](const TrainSummary&) {};
};

// Small steps learn better and large steps finish sooner, so this grows with the square root.
uint64_t ChooseStepRows(uint64_t row_count);

// Validates the whole input, and then sends the batches that are not applied yet. Succeeds only if
// the model then has each row once. Fails with kAlreadyExists, before it sends a new row, if that
// is in doubt. After any error, another call applies no row twice, and `client` must not be reused.
StatusOr<TrainSummary> TrainFile(BlockingClient& client, const ModelDescription& model,
                                 const TrainFileOptions& options);

}  // namespace neurocut::tools
