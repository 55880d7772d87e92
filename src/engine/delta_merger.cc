#include "engine/delta_merger.h"

#include <algorithm>
#include <utility>

#include "engine/index_ranges.h"

namespace neurocut::engine {

DeltaMerger::DeltaMerger(ParsedLists deltas, ThreadPool& threads) : deltas_(std::move(deltas)) {
  const std::vector bounds = deltas_.SplitIndices(ChooseRangeCount(difference_count(), threads));
  for (size_t range = 0; range + 1 < bounds.size(); ++range) {
    ranges_.push_back({{deltas_, bounds[range], bounds[range + 1]}});
  }
  work_ = StartRanges(ranges_, threads);
}

Status DeltaMerger::Range::ComputeSlice() {
  constexpr size_t kDifferencesPerSlice = 16'000;
  differences.reserve(merger.max_record_count());
  for (const size_t end = differences.size() + kDifferencesPerSlice;
       differences.size() < end && !is_complete();) {
    ASSIGN_OR_RETURN(const std::span<CellDifference> merged, merger.MergeNext());
    const auto duplicate = std::ranges::adjacent_find(merged, {}, &CellDifference::index);
    if (duplicate != merged.end()) {
      return MakeError(StatusCode::kDataLoss, "two deltas change parameter index {}",
                       duplicate->index);
    }
    differences.insert(differences.end(), merged.begin(), merged.end());
  }
  return OkStatus();
}

size_t DeltaMerger::CountCells(const CellStore& store) const {
  size_t cell_count = 0;
  for (const Range& range : ranges_) cell_count += engine::CountCells(range.differences, store);
  return cell_count;
}

std::span<const CellDifference> DeltaMerger::TakeDifferences(size_t max_count) {
  for (Range& range : ranges_) {
    const size_t count = std::min(max_count, range.differences.size() - range.taken_count);
    if (count == 0) continue;
    range.taken_count += count;
    return std::span(range.differences).first(range.taken_count).last(count);
  }
  return {};
}

}  // namespace neurocut::engine
