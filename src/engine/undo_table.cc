#include "engine/undo_table.h"

namespace neurocut::engine {
namespace {

constexpr size_t kBitsPerWord = 64;
constexpr size_t kChangesPerSlice = 32'000;
constexpr size_t kAppendsPerSlice = 16'000;
// Limits a slice to the page faults of two huge pages of the bitmap.
constexpr size_t kCellsPerSlice = size_t{1} << 25;

}  // namespace

UndoTable::UndoTable(size_t cell_count)
    : saved_bits_(cell_count / kBitsPerWord + 1), blocks_(cell_count / kCellsPerBlock + 1) {}

uint64_t UndoTable::GetMemoryBytes() const {
  return saved_bits_.size_bytes() + blocks_.size_bytes() + segments_.size_bytes();
}

size_t UndoTable::MergeSlice(std::span<const Change> old_values) {
  constexpr size_t kPrefetchDistance = 32;
  const size_t max_count = std::min(old_values.size(), kChangesPerSlice);
  size_t merged_count = 0;
  for (size_t append_count = 0; merged_count < max_count && append_count < kAppendsPerSlice;
       ++merged_count) {
    const Change old_value = old_values[merged_count];
    if (old_value.index - old_values.front().index >= kCellsPerSlice) break;
    const Change later = old_values[std::min(merged_count + kPrefetchDistance, max_count - 1)];
    PrefetchLine(&saved_bits_[later.index / kBitsPerWord]);
    uint64_t& word = saved_bits_[old_value.index / kBitsPerWord];
    const uint64_t mask = uint64_t{1} << (old_value.index % kBitsPerWord);
    if ((word & mask) != 0) continue;
    word |= mask;
    AppendValue(old_value);
    ++append_count;
  }
  return merged_count;
}

void UndoTable::AppendValue(Change old_value) {
  Block& block = blocks_[old_value.index / kCellsPerBlock];
  const size_t slot = block.value_count++ % kSegmentCapacity;
  if (slot == 0) {
    segments_.Append({.previous_segment_index = block.last_segment_index});
    block.last_segment_index = segments_.size() - 1;
  }
  Segment& segment = segments_[block.last_segment_index];
  segment.cell_offsets[slot] = old_value.index % kCellsPerBlock;
  segment.values[slot] = old_value.value;
}

void UndoTable::RestoreValues(ParameterIndex begin, std::span<Cell> cells) const {
  const size_t end = begin + cells.size();
  for (size_t first_cell = begin - begin % kCellsPerBlock; first_cell < end;
       first_cell += kCellsPerBlock) {
    auto [remaining_count, segment_index] = blocks_[first_cell / kCellsPerBlock];
    while (remaining_count != 0) {
      const Segment& segment = segments_[segment_index];
      const size_t slot_count = (remaining_count - 1) % kSegmentCapacity + 1;
      for (size_t slot = 0; slot < slot_count; ++slot) {
        const size_t index = first_cell + segment.cell_offsets[slot];
        if (index >= begin && index < end) cells[index - begin].value = segment.values[slot];
      }
      remaining_count -= slot_count;
      segment_index = segment.previous_segment_index;
    }
  }
}

}  // namespace neurocut::engine
