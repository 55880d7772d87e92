#include "tools/client/id_columns.h"

#include <absl/container/flat_hash_set.h>

namespace neurocut::tools {
namespace {

// These bound the memory. A file with more candidates has no id columns, because a subset of them
// might lack the one that distinguishes its rows from those of other files.
constexpr size_t kSampleRowCount = 1000;
constexpr size_t kMaxCandidateCount = 32;

}  // namespace

void IdColumnFinder::AddRow(std::span<const CellHash> cells) {
  if (row_count_ > 0) return AppendCandidateCells(cells);
  sample_rows_.emplace_back(cells.begin(), cells.end());
  if (sample_rows_.size() == kSampleRowCount) SelectCandidateColumns();
}

void IdColumnFinder::FinishInput() {
  if (row_count_ == 0) SelectCandidateColumns();
}

std::vector<uint64_t> IdColumnFinder::ComputeIdHashes(uint64_t prefix_row_count,
                                                      uint64_t distinct_row_count) const {
  std::vector<uint64_t> id_hashes(row_count_);
  for (const auto& [name, values] : candidate_columns_) {
    std::vector<uint64_t> prefix_values = values;
    prefix_values.resize(prefix_row_count);
    if (!DistinguishesRows(CountDistinctHashes(std::move(prefix_values)), distinct_row_count))
      continue;
    for (size_t index = 0; index < values.size(); ++index) id_hashes[index] += values[index];
  }
  return id_hashes;
}

void IdColumnFinder::SelectCandidateColumns() {
  absl::flat_hash_set<uint64_t> values;
  absl::flat_hash_map<uint64_t, size_t> distinct_counts;  // By CellHash::name.
  for (const std::vector<CellHash>& cells : sample_rows_) {
    for (const CellHash& cell : cells) {
      if (values.insert(cell.value).second) ++distinct_counts[cell.name];
    }
  }
  for (const auto& [name, distinct_count] : distinct_counts) {
    if (2 * distinct_count > sample_rows_.size()) candidate_columns_.try_emplace(name);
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
    column->second.resize(row_count_);
    column->second.back() += cell.value;
  }
}

}  // namespace neurocut::tools
