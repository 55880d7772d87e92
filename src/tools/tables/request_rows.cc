#include "tools/tables/request_rows.h"

#include <fmt/format.h>

namespace neurocut::tools {

StatusOr<RequestRowReader> RequestRowReader::Open(const std::string& path,
                                                  const ModelDescription& model,
                                                  TableOptions options) {
  options.has_array_values = !model.features;
  options.features =
      model.features.value_or(model::FeatureSettings{.numeric = {"indices", "values"}});
  ASSIGN_OR_RETURN(auto table, TableReader::Open(path, options));
  RequestRowReader reader(std::move(table), options, model.features ? "transactions" : "inputs");
  if (!model.features) {
    reader.raw_input_parser_ =
        api::JsonRequestParser::Create({.layers = {{.end = model.input_count}}});
  }
  return reader;
}

Status RequestRowReader::ValidateRawInputs(const RequestRow& row) {
  std::string body = fmt::format(R"({{"inputs":[{}]}})", row.json);
  const Status status = raw_input_parser_->ParseScoreRequest(body).status();
  if (status.ok()) return OkStatus();
  std::string_view message = GetMessage(status);
  constexpr std::string_view kRowContext = "inputs[0]: ";
  if (message.starts_with(kRowContext)) message.remove_prefix(kRowContext.size());
  return MakeError(status.code(), "line {}: {}", row.line_number, message);
}

StatusOr<bool> RequestRowReader::ReadRow(RequestRow& row) {
  ASSIGN_OR_RETURN(const bool has_row, table_->ReadRow(table_row_));
  if (!has_row) return false;
  row.json.clear();
  writer_.AppendTransaction(table_row_, row.json);
  valueless_row_count_ += row.json == "{}" ? 1 : 0;
  row.label = table_row_.label;
  row.line_number = table_row_.line_number;
  if (raw_input_parser_) RETURN_IF_ERROR(ValidateRawInputs(row));
  return true;
}

Status RequestRowReader::ReportOmissions(const NoteHandler& on_note) const {
  RETURN_IF_ERROR(table_->ReportSummary(on_note));
  if (valueless_row_count_ > 0) {
    on_note(fmt::format("Warning: {} rows have no value in any field", valueless_row_count_));
  }
  return OkStatus();
}

}  // namespace neurocut::tools
