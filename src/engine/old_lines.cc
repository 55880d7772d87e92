#include "engine/old_lines.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace neurocut::engine {

uint64_t OldLines::GetCopyBytes() const {
  return lines_.size() * (sizeof(CellLine) + sizeof(LineIndex));
}

void OldLines::TouchMemory(size_t line_count) {
  is_saved_.TouchMemory();
  std::fill_n(mirrored_bits_.data(), mirrored_bits_.size(), 0);
  lines_.Grow(line_count);
  std::fill_n(lines_.data(), line_count, CellLine{});
}

void OldLines::Clear() {
  stale_count_ += indices_.size();
  indices_.clear();
  ++write_count_;
}

bool OldLines::ComputeClearingSlice() {
  constexpr size_t kLinesPerSlice = 30'000;
  if (stale_count_ == 0) return true;
  const size_t count = std::min(stale_count_, kLinesPerSlice);
  stale_count_ -= count;
  const std::span<const LineIndex> indices(indices_.data() + stale_count_, count);
  is_saved_.Clear(indices);
  for (const LineIndex index : indices) mirrored_bits_[index / RankBitmap::kIdsPerWord] = 0;
  return stale_count_ == 0;
}

void OldLines::AppendLines(std::span<const CellDifference> records, const CellStore& store) {
  LineIndex previous_index =
      line_count() == 0 ? std::numeric_limits<LineIndex>::max() : indices_.end()[-1];
  Appender indices(indices_, 2 * records.size());
  const auto append_line = [&](ParameterIndex cell) {
    const LineIndex index = cell / kCellsPerLine;
    indices.AppendIf(index != std::exchange(previous_index, index), index);
  };
  const size_t connection_count = store.CountConnections(records);
#pragma GCC unroll 4
  for (const CellDifference& record : records.first(connection_count)) append_line(record.index);
  for (const CellDifference& record : records.subspan(connection_count)) {
    const ParameterIndex cell = store.GetNeuronCell(record.index - store.connection_count);
    append_line(cell);
    append_line(cell + kSquareSumField);
  }
  if (lines_.size() < indices.size()) lines_.Grow(indices.size() - lines_.size());
}

[[gnu::flatten]] void OldLines::CopyLines(size_t begin, size_t end, const CellStore& store) {
  const CellLine* const originals = store.lines.data();
  const LineIndex* const indices = indices_.data() + begin;
  CellLine* const copies = lines_.data() + begin;
  const WriteCount* const write_counts = store.write_counts.data();
  const WriteCount copy_write_count = write_count_;
  uint32_t syndromes = 0;
  VisitWithPrefetch(
      end - begin,
      [&](size_t position) {
        PrefetchLine(originals + indices[position]);
        PrefetchLine(write_counts + indices[position]);
        is_saved_.Prefetch(indices[position]);
        PrefetchLine(&mirrored_bits_[indices[position] / RankBitmap::kIdsPerWord]);
      },
      [&](size_t position) {
        const LineIndex index = indices[position];
        syndromes |= originals[index].ComputeSyndrome(index, write_counts[index]);
        copies[position] = originals[index];
        copies[position].AddToSyndrome(write_counts[index] ^ copy_write_count);
        is_saved_.InsertWithParity(index, begin + position);
        mirrored_bits_[index / RankBitmap::kIdsPerWord] |= 1U << index % RankBitmap::kIdsPerWord;
      });
  store.RecordCheck(syndromes == 0);
}

}  // namespace neurocut::engine
