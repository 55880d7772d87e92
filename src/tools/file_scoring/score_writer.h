// The output of `neurocut score`.
#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <utility>

#include "model/explanation.h"

namespace neurocut::tools {

std::vector<std::string> ListReasonColumns(size_t reason_count);

// Formats CSV with a header and one record for each row: its ids, score and version, and any extra
// columns. Not thread-safe.
class ScoreWriter {
 public:
  // If `escapes_formulas`, a cell that a spreadsheet would evaluate gets a leading apostrophe.
  ScoreWriter(std::span<const std::string> id_columns, bool escapes_formulas,
              std::span<const std::string> extra_columns = {});

  void AddRow(std::span<const std::string> ids) { pending_ids_.push_back(FormatIds(ids)); }
  // Completes the oldest rows that have no score yet.
  void AddScores(std::span<const float> scores, uint64_t version);
  // Completes one row, with a value for each extra column. NaN gives an empty cell.
  void AddScore(float score, uint64_t version, std::span<const float> extra_values);
  // The same for the extra columns of ListReasonColumns(reason_count).
  void AddReasons(float score, uint64_t version, std::span<const model::Reason> reasons,
                  size_t reason_count);
  // Returns the text that was completed since the last call.
  std::string TakeText() { return std::exchange(text_, ""); }

  uint64_t escaped_cell_count() const { return escaped_cell_count_; }

 private:
  std::string FormatIds(std::span<const std::string> ids);

  const bool escapes_formulas_;
  uint64_t escaped_cell_count_ = 0;
  std::deque<std::string> pending_ids_;
  std::string text_;
};

}  // namespace neurocut::tools
