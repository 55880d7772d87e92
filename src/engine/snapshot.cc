#include "engine/snapshot.h"

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <utility>

#include "base/bytes.h"

namespace neurocut {
namespace {

constexpr size_t kWordsPerBlock = DirtyCells::kWordsPerBlock;
constexpr size_t kCellsPerBlock = kWordsPerBlock * DirtyCells::kCellsPerWord;

// Estimated costs in nanoseconds. A chunk has at most kChunkWork / kCellWork + kCellsPerBlock
// cells, which is less than 256 KiB.
constexpr uint64_t kChunkWork = 500'000;
constexpr uint64_t kWordWork = 2;
constexpr uint64_t kCellWork = 25;
constexpr uint64_t kStepWork = 40;
constexpr uint64_t kOldValueWork = 2;

}  // namespace

DirtyCells::DirtyCells(size_t cell_count)
    : since_cut_((cell_count + kCellsPerWord - 1) / kCellsPerWord),
      increment_(since_cut_.size()),
      before_cut_(since_cut_.size()),
      block_cut_counts_((cell_count + kCellsPerBlock - 1) / kCellsPerBlock) {
  // The first write to a huge page can take tens of milliseconds in a virtual machine. Without
  // this, every server would stall on them at once, at the first step and at the first checkpoint.
  for (HugePageArray<uint64_t>* words : {&since_cut_, &increment_, &before_cut_}) {
    std::fill_n(words->data(), words->size(), 0);
  }
}

void DirtyCells::MarkCells(std::span<const Change> changes) {
  uint64_t* const words = since_cut_.data();
  for (const Change& change : changes) PrefetchLine(words + change.index / kCellsPerWord);
  for (const Change& change : changes) {
    const size_t block = change.index / kCellsPerBlock;
    if (block_cut_counts_[block] != cut_count_) ApplyMissedCuts(block);
    words[change.index / kCellsPerWord] |= uint64_t{1} << (change.index % kCellsPerWord);
  }
}

void DirtyCells::ApplyMissedCuts(size_t block) {
  const size_t end = std::min(word_count(), (block + 1) * kWordsPerBlock);
  for (size_t index = block * kWordsPerBlock; index < end; ++index) {
    increment_[index] = GetWord(SnapshotScope::kSinceLastCut, index);
    before_cut_[index] |= std::exchange(since_cut_[index], 0);
  }
  block_cut_counts_[block] = cut_count_;
}

SnapshotChunk EncodeSnapshotChunk(const ParameterReader& reader, const DirtyCells& dirty_cells,
                                  SnapshotScope scope, uint64_t cursor) {
  const HugePageArray<Cell>& cells = reader.store().cells;
  SnapshotChunk chunk;
  AppendValue(chunk.bytes, kSnapshotFormatVersion);
  std::vector<ParameterIndex> indices;
  std::array<float, kCellsPerBlock> values;
  ParameterIndex next_index = 0;
  for (uint64_t work = 0; cursor < dirty_cells.word_count() && work < kChunkWork;) {
    indices.clear();
    const uint64_t block_end = std::min(cursor + kWordsPerBlock, dirty_cells.word_count());
    for (; cursor < block_end; ++cursor) {
      for (uint64_t word = dirty_cells.GetWord(scope, cursor); word != 0; word &= word - 1) {
        indices.push_back(cursor * DirtyCells::kCellsPerWord + std::countr_zero(word));
        PrefetchLine(&cells[indices.back()]);
      }
    }
    work += kWordsPerBlock * kWordWork;
    if (indices.empty()) continue;

    const ParameterIndex first = indices.front();
    for (const ParameterIndex index : indices) values[index - first] = cells[index].value;
    reader.VisitOldValues(first, indices.back() + 1, [&](Change change) {
      values[change.index - first] = change.value;
      work += kOldValueWork;
    });
    for (const ParameterIndex index : indices) {
      AppendVarint(chunk.bytes, index - next_index);
      AppendValue(chunk.bytes, values[index - first]);
      next_index = index + 1;
    }
    work += indices.size() * kCellWork + reader.later_step_count() * kStepWork;
  }
  chunk.next_cursor = cursor;
  chunk.is_last = cursor >= dirty_cells.word_count();
  return chunk;
}

StatusOr<std::vector<Change>> DecodeSnapshotChunk(std::string_view bytes) {
  ByteReader reader(bytes);
  if (const auto format = reader.ReadValue<uint8_t>(); format != kSnapshotFormatVersion) {
    return MakeError(StatusCode::kDataLoss, "snapshot chunk has format version {}; expected {}",
                     format, kSnapshotFormatVersion);
  }
  std::vector<Change> changes;
  for (ParameterIndex next_index = 0; !reader.empty(); next_index = changes.back().index + 1) {
    const uint64_t gap = reader.ReadVarint();
    const auto value = reader.ReadValue<float>();
    if (!reader.ok() || gap >= std::numeric_limits<ParameterIndex>::max() - next_index) {
      return MakeError(StatusCode::kDataLoss, "cell {} of a snapshot chunk is malformed",
                       changes.size());
    }
    changes.push_back({static_cast<ParameterIndex>(next_index + gap), value});
  }
  return changes;
}

}  // namespace neurocut
