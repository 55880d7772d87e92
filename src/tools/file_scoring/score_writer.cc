#include "tools/file_scoring/score_writer.h"

#include <cmath>

#include "api/http/json_text.h"
#include "tools/tables/csv_records.h"

namespace neurocut::tools {

std::vector<std::string> ListReasonColumns(size_t reason_count) {
  std::vector<std::string> columns;
  for (size_t rank = 1; rank <= reason_count; ++rank) {
    columns.push_back(fmt::format("reason_{}", rank));
    columns.push_back(fmt::format("contribution_{}", rank));
  }
  return columns;
}

ScoreWriter::ScoreWriter(std::span<const std::string> id_columns, bool escapes_formulas,
                         std::span<const std::string> extra_columns)
    : escapes_formulas_(escapes_formulas),
      text_(FormatIds(id_columns) + "score,version," + FormatIds(extra_columns)) {
  text_.back() = '\n';
}

void ScoreWriter::AddScore(float score, uint64_t version, std::span<const float> extra_values) {
  AddScores({&score, 1}, version);
  for (const float value : extra_values) {
    text_.back() = ',';
    if (!std::isnan(value)) api::AppendFloat(value, text_);
    text_ += '\n';
  }
}

void ScoreWriter::AddReasons(float score, uint64_t version, std::span<const model::Reason> reasons,
                             size_t reason_count) {
  AddScores({&score, 1}, version);
  text_.back() = ',';
  for (size_t index = 0; index < reason_count; ++index) {
    if (index < reasons.size()) {
      text_ += FormatIds({&reasons[index].field, 1});
      api::AppendFloat(reasons[index].contribution, text_);
    } else {
      text_ += ',';
    }
    text_ += ',';
  }
  text_.back() = '\n';
}

void ScoreWriter::AddScores(std::span<const float> scores, uint64_t version) {
  NEUROCUT_CHECK(scores.size() <= pending_ids_.size());
  const std::string line_end = fmt::format(",{}\n", version);
  for (const float score : scores) {
    text_ += pending_ids_.front();
    pending_ids_.pop_front();
    api::AppendFloat(score, text_);
    text_ += line_end;
  }
}

std::string ScoreWriter::FormatIds(std::span<const std::string> ids) {
  std::string text;
  for (const std::string& id : ids) {
    const bool is_escaped = escapes_formulas_ && IsSpreadsheetFormula(id);
    escaped_cell_count_ += is_escaped ? 1 : 0;
    AppendCsvCell(is_escaped ? "'" + id : id, text);
    text += ',';
  }
  return text;
}

}  // namespace neurocut::tools
