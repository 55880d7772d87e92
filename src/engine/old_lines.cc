#include "engine/old_lines.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace neurocut {

// The first write to a huge page can take tens of milliseconds in a virtual machine, and every
// server would stall on it at once. So the memory for a typical step is written here, and never
// freed.
OldLines::OldLines(size_t cell_count)
    : is_saved_(cell_count / kCellsPerLine + 1),
      lines_(std::min<size_t>(cell_count / kCellsPerLine / 32, 1 << 19)) {
  std::fill_n(lines_.data(), lines_.size(), CellLine{});
}

uint64_t OldLines::GetMemoryBytes() const {
  return is_saved_.size_bytes() + lines_.size() * (sizeof(CellLine) + sizeof(LineIndex));
}

void OldLines::Clear() {
  is_saved_.Clear(indices_);
  indices_.clear();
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

void OldLines::WriteCopies(std::span<const Change> changes) {
  for (const auto [index, value] : changes) {
    lines_[is_saved_.Find(index / kCellsPerLine).rank][index % kCellsPerLine].value = value;
  }
}

void OldLines::SwapLines(CellStore& store) {
  constexpr size_t kBlockSize = 512;
  auto* const lines = reinterpret_cast<CellLine*>(store.cells.data());
  for (size_t first = 0; first < indices_.size(); first += kBlockSize) {
    const size_t end = std::min(first + kBlockSize, indices_.size());
    for (size_t position = first; position < end; ++position)
      PrefetchLine(lines + indices_[position]);
    for (size_t position = first; position < end; ++position) {
      lines_[position] = std::exchange(lines[indices_[position]], lines_[position]);
    }
  }
}

void OldLines::FindLines(std::span<const LineIndex> indices, const CellStore& store,
                         const CellLine** addresses) const {
  for (const LineIndex index : indices) is_saved_.Prefetch(index);
  const CellLine* const copies = lines_.data();
  const CellLine* const originals = store.lines();
  for (const LineIndex index : indices) {
    const auto [is_saved, rank] = is_saved_.Find(index);
    *addresses++ = SelectValue(is_saved, copies + rank, originals + index);
  }
}

}  // namespace neurocut
