#include "tools/tables/row_order.h"

#include "tools/tables/label_order.h"

namespace neurocut::tools {
namespace {

class OrderCheckingReader final : public TableReader {
 public:
  explicit OrderCheckingReader(std::unique_ptr<TableReader> table) : table_(std::move(table)) {}

  StatusOr<bool> ReadRow(TableRow& row) override {
    ASSIGN_OR_RETURN(const bool has_row, table_->ReadRow(row));
    if (has_row) {
      checker_.AddRow(row.label, row.line_number);
    } else {
      RETURN_IF_ERROR(checker_.CheckOrder());
    }
    return has_row;
  }

  Status ReportSummary(const NoteHandler& on_note) const override {
    return table_->ReportSummary(on_note);
  }

 private:
  std::unique_ptr<TableReader> table_;
  LabelOrderChecker checker_;
};

}  // namespace

std::unique_ptr<TableReader> ApplyRowOrder(std::unique_ptr<TableReader> table, RowOrder order) {
  if (order != RowOrder::kFileUnlessGrouped) return table;
  return std::make_unique<OrderCheckingReader>(std::move(table));
}

}  // namespace neurocut::tools
