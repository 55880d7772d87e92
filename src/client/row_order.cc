#include "client/row_order.h"

#include <deque>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/random.h"
#include "client/label_order.h"

namespace neurocut {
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

class ShufflingReader final : public TableReader {
 public:
  ShufflingReader(std::unique_ptr<TableReader> table, RandomAccessFile file)
      : table_(std::move(table)), file_(std::move(file)) {}

  Status StoreRows() {
    uint64_t offset = 0;
    for (TableRow row;; offset += bytes_.size()) {
      ASSIGN_OR_RETURN(const bool has_row, table_->ReadRow(row));
      if (!has_row) return OkStatus();
      bytes_.clear();
      nlohmann::json::to_cbor(std::tie(row.values, row.label, row.line_number), bytes_);
      RETURN_IF_ERROR(file_.WriteBytes(offset, bytes_));
      extents_.push_back({offset, bytes_.size()});
    }
  }

  StatusOr<bool> ReadRow(TableRow& row) override {
    if (extents_.empty()) return false;
    const Extent extent =
        std::exchange(extents_[random_.DrawBelow(extents_.size())], extents_.back());
    extents_.pop_back();
    bytes_.resize(extent.size);
    RETURN_IF_ERROR(file_.ReadArray(extent.offset, std::span(bytes_)));
    const nlohmann::json json = nlohmann::json::from_cbor(bytes_);
    json.at(0).get_to(row.values);
    json.at(1).get_to(row.label);
    json.at(2).get_to(row.line_number);
    return true;
  }

  Status ReportSummary(const NoteHandler& on_note) const override {
    return table_->ReportSummary(on_note);
  }

 private:
  struct Extent {
    uint64_t offset;
    uint64_t size;
  };

  std::unique_ptr<TableReader> table_;
  RandomAccessFile file_;
  std::deque<Extent> extents_;  // Of the unread rows.
  // A repeated run recognizes applied rows by their order, so the permutation must never change.
  Random random_{1};
  std::string bytes_;
};

}  // namespace

StatusOr<std::unique_ptr<TableReader>> ApplyRowOrder(std::unique_ptr<TableReader> table,
                                                     RowOrder order) {
  if (order == RowOrder::kFile) return table;
  if (order == RowOrder::kFileUnlessGrouped) {
    return std::make_unique<OrderCheckingReader>(std::move(table));
  }
  ASSIGN_OR_RETURN(RandomAccessFile file,
                   RandomAccessFile::CreateTemporary(GetTemporaryDirectory()));
  auto reader = std::make_unique<ShufflingReader>(std::move(table), std::move(file));
  RETURN_IF_ERROR(reader->StoreRows());
  return reader;
}

}  // namespace neurocut
