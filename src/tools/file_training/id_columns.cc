#include "tools/file_training/id_columns.h"

#include <absl/container/flat_hash_set.h>

namespace neurocut::tools {
namespace {

// These bound the memory. A file with more candidates has no id columns, because a subset of them
// might lack the one that distinguishes its rows from those of other files.
constexpr size_t kSampleRowCount = 1000;
constexpr size_t kMaxCandidateCount = 32;

bool IsRowNumber(uint64_t name_hash, std::span<const uint64_t> values) {
  uint64_t number = values.front() == HashCellValue(name_hash, "0") ? 0 : 1;
  return std::ranges::all_of(values, [&](uint64_t value) {
    return value == HashCellValue(name_hash, std::to_string(number++));
  });
}

}  // namespace

uint64_t RankedColumns::HashValues(uint64_t row_index, size_t column_count) const {
  uint64_t sum = 0;
  for (const Column& column : std::span(columns).first(column_count))
    sum += column.values[row_index];
  return sum;
}

bool RankedColumns::AreRowNumbers(size_t column_count) const {
  return std::ranges::all_of(std::span(columns).first(column_count), &Column::is_row_number);
}

void IdColumnFinder::AddRow(std::span<const CellHash> cells) {
  if (row_count_ > 0) return AppendCandidateCells(cells);
  sample_rows_.emplace_back(cells.begin(), cells.end());
  if (sample_rows_.size() == kSampleRowCount) SelectCandidateColumns();
}

void IdColumnFinder::FinishInput() {
  if (row_count_ == 0) SelectCandidateColumns();
  for (auto& [name, candidate] : candidate_columns_) candidate.values.resize(row_count_);
}

RankedColumns IdColumnFinder::RankColumns(uint64_t prefix_row_count,
                                          uint64_t distinct_row_count) const {
  RankedColumns ranked;
  for (const auto& [name, candidate] : candidate_columns_) {
    const auto prefix = std::span(candidate.values).first(prefix_row_count);
    const size_t distinct_count = CountDistinctHashes({prefix.begin(), prefix.end()});
    ranked.columns.push_back(
        {candidate.values, distinct_count, candidate.file_order, IsRowNumber(name, prefix)});
    if (DistinguishesRows(distinct_count, distinct_row_count)) ++ranked.id_column_count;
  }
  std::ranges::sort(ranked.columns, {}, [&](const RankedColumns::Column& column) {
    return std::pair(prefix_row_count - column.distinct_count, column.file_order);
  });
  return ranked;
}

void IdColumnFinder::SelectCandidateColumns() {
  absl::flat_hash_set<uint64_t> values;
  absl::flat_hash_map<uint64_t, size_t> distinct_counts;  // By CellHash::name.
  for (const std::vector<CellHash>& cells : sample_rows_) {
    for (const CellHash& cell : cells) {
      if (values.insert(cell.value).second) ++distinct_counts[cell.name];
    }
  }
  for (const std::vector<CellHash>& cells : sample_rows_) {
    for (const CellHash& cell : cells) {
      if (4 * distinct_counts[cell.name] < sample_rows_.size()) continue;
      candidate_columns_.try_emplace(cell.name, Candidate{.file_order = candidate_columns_.size()});
    }
  }
  if (candidate_columns_.size() > kMaxCandidateCount) candidate_columns_.clear();
  for (const std::vector<CellHash>& cells : sample_rows_) AppendCandidateCells(cells);
  sample_rows_.clear();
}

void IdColumnFinder::AppendCandidateCells(std::span<const CellHash> cells) {
  ++row_count_;
  for (const CellHash& cell : cells) {
    const auto column = candidate_columns_.find(cell.name);
    if (column == candidate_columns_.end()) continue;
    column->second.values.resize(row_count_);
    column->second.values.back() += cell.value;
  }
}

}  // namespace neurocut::tools
