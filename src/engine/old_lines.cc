#include "engine/old_lines.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace neurocut {

uint64_t OldLines::GetMemoryBytes() const {
  return is_saved_.size_bytes() + lines_.size() * (sizeof(CellLine) + sizeof(LineIndex));
}

void OldLines::Clear() {
  stale_count_ += indices_.size();
  indices_.clear();
}

bool OldLines::ComputeClearingSlice() {
  constexpr size_t kLinesPerSlice = 30'000;
  if (stale_count_ == 0) return true;
  const size_t count = std::min(stale_count_, kLinesPerSlice);
  stale_count_ -= count;
  is_saved_.Clear({indices_.data() + stale_count_, count});
  return stale_count_ == 0;
}

void OldLines::SaveLines(std::span<const Change> changes, const CellStore& store) {
  const size_t first_position = indices_.size();
  {
    LineIndex previous_index =
        first_position == 0 ? std::numeric_limits<LineIndex>::max() : indices_.end()[-1];
    Appender indices(indices_, changes.size());
    for (const Change& change : changes) {
      const LineIndex index = change.index / kCellsPerLine;
      indices.AppendIf(index != std::exchange(previous_index, index), index);
    }
  }
  if (lines_.size() < indices_.size()) lines_.Grow(indices_.size() - lines_.size());
  for (size_t position = first_position; position < indices_.size(); ++position) {
    is_saved_.Prefetch(indices_[position]);
  }
  for (size_t position = first_position; position < indices_.size(); ++position) {
    lines_[position] = store.lines()[indices_[position]];
    is_saved_.Append(indices_[position]);
  }
}

void OldLines::FindCopies(std::span<const LineIndex> indices, const CellLine** addresses) const {
  if (indices_.size() == 0) return;
  for (const LineIndex index : indices) is_saved_.Prefetch(index);
  const CellLine* const copies = lines_.data();
  for (const LineIndex index : indices) {
    const auto [is_saved, rank] = is_saved_.Find(index);
    *addresses = SelectValue(is_saved, copies + rank, *addresses);
    ++addresses;
  }
}

}  // namespace neurocut
