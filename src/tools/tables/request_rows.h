// A table's rows in the form that requests carry.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "api/json_request_parser.h"
#include "tools/client/model_description.h"
#include "tools/tables/table_reader.h"

namespace neurocut::tools {

struct RequestRow {
  std::string json;
  bool label = false;
  uint64_t line_number = 0;
};

// Yields transactions, or raw inputs for a model without features. Not thread-safe.
class RequestRowReader {
 public:
  // Replaces `options.features` with the model's.
  static StatusOr<RequestRowReader> Open(const std::string& path, const ModelDescription& model,
                                         TableOptions options);

  const TableOptions& options() const { return options_; }
  // "transactions" or "inputs".
  std::string_view request_key() const { return request_key_; }

  // Returns false at the end of the input.
  StatusOr<bool> ReadRow(RequestRow& row);
  // The cells of the last row.
  const TableRow& table_row() const { return table_row_; }

  // The TableRow::ids of the last row.
  const std::vector<std::string>& ids() const { return table_row_.ids; }

  // Reports the table's summary, and how many rows had no value.
  Status ReportOmissions(const NoteHandler& on_note) const;

 private:
  RequestRowReader(std::unique_ptr<TableReader> table, const TableOptions& options,
                   std::string_view request_key)
      : table_(std::move(table)),
        options_(options),
        writer_(options.features),
        request_key_(request_key) {}

  Status ValidateRawInputs(const RequestRow& row);

  std::unique_ptr<TableReader> table_;
  TableOptions options_;
  TransactionWriter writer_;
  std::string_view request_key_;
  // The gateway's parser. Only for raw inputs, because the table reader validates fields.
  std::unique_ptr<api::JsonRequestParser> raw_input_parser_;
  TableRow table_row_;
  uint64_t valueless_row_count_ = 0;
};

}  // namespace neurocut::tools
