#include "client/request_rows.h"

#include <fmt/ranges.h>

#include "http/json_text.h"

namespace neurocut {
namespace {

std::string JoinNames(std::vector<std::string> names) {
  for (std::string& name : names) name = QuoteExcerpt(name);
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

StatusOr<RequestRowReader> RequestRowReader::Open(const std::string& path,
                                                  const ModelDescription& model,
                                                  TableOptions options) {
  options.has_array_values = !model.features;
  options.features = model.features.value_or(FeatureSettings{.numeric = {"indices", "values"}});
  ASSIGN_OR_RETURN(auto table, TableReader::Open(path, options));
  return RequestRowReader(std::move(table), options.features,
                          model.features ? "transactions" : "inputs");
}

StatusOr<bool> RequestRowReader::ReadRow(RequestRow& row) {
  ASSIGN_OR_RETURN(const bool has_row, table_->ReadRow(table_row_));
  if (!has_row) return false;
  row.json.clear();
  writer_.AppendTransaction(table_row_, row.json);
  row.label = table_row_.label;
  row.line_number = table_row_.line_number;
  return true;
}

Status RequestRowReader::ReportOmissions(const NoteHandler& on_note) const {
  if (const auto columns = table_->ListIgnoredColumns(); !columns.empty()) {
    on_note("Leaving out columns that are not fields of the model: " + JoinNames(columns));
  }
  if (const uint64_t row_count = table_->GetEmptyRowCount(); row_count > 0) {
    on_note(fmt::format("Leaving out {} rows whose cells are all empty", row_count));
  }
  const std::vector<std::string> fields = table_->ListMissingFields();
  if (fields.empty()) return OkStatus();
  if (fields.size() == table_row_.values.size()) {
    return MakeError(StatusCode::kInvalidArgument, "the file has none of the model's fields: {}",
                     JoinNames(fields));
  }
  on_note("Warning: the file has no column for these fields of the model: " + JoinNames(fields));
  return OkStatus();
}

}  // namespace neurocut
