#include "engine/dirty_cells.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace neurocut::engine {
namespace {

// A block's checksum is the sum of these terms, so a mark updates it in constant time, and keeps
// any earlier mismatch. Each step is a bijection, so no error within one word is missed. The shift
// keeps equal flips of high bits in two words from cancelling.
uint64_t HashWord(uint64_t word, size_t word_index) {
  constexpr uint64_t kOddFactor = 0x9e3779b97f4a7c15;
  const uint64_t factor = kOddFactor * (2 * (word_index % DirtyCells::kWordsPerBlock) + 1);
  return (word ^ word >> 32) * factor;
}

uint64_t HashBlock(const uint64_t* words) {
  uint64_t sum = 0;
  for (size_t index = 0; index < DirtyCells::kWordsPerBlock; ++index) {
    sum += HashWord(words[index], index);
  }
  return sum;
}

}  // namespace

DirtyCells::DirtyCells(size_t cell_count)
    : cell_count_(cell_count), blocks_((cell_count + kCellsPerBlock - 1) / kCellsPerBlock) {
  for (HugePageArray<uint64_t>& words : bitmaps_) {
    words = HugePageArray<uint64_t>(blocks_.size() * kWordsPerBlock);
    // The first write to a huge page can take tens of milliseconds in a virtual machine. Without
    // this, every server would stall on them at once, at the first step and the first checkpoint.
    std::fill_n(words.data(), words.size(), 0);
  }
}

std::array<std::string_view, 4> DirtyCells::ListArrays() const {
  return {ViewBytes(bitmaps_[kSinceCut].span()), ViewBytes(bitmaps_[kIncrement].span()),
          ViewBytes(bitmaps_[kBeforeCut].span()), ViewBytes(blocks_)};
}

uint64_t DirtyCells::GetMemoryBytes() const {
  uint64_t byte_count = 0;
  for (const std::string_view bytes : ListArrays()) byte_count += bytes.size();
  return byte_count;
}

void DirtyCells::MarkCells(std::span<const Change> changes) {
  uint64_t* const words = bitmaps_[kSinceCut].data();
  for (const Change& change : changes) {
    PrefetchLine(words + change.index / kCellsPerWord);
    PrefetchLine(&blocks_[change.index / kCellsPerBlock]);
  }
  for (const Change& change : changes) {
    Block& block = blocks_[change.index / kCellsPerBlock];
    if (block.cut_count != cut_count_) ApplyMissedCuts(change.index / kCellsPerBlock);
    const size_t word_index = change.index / kCellsPerWord;
    const uint64_t old_word = words[word_index];
    const uint64_t new_word = old_word | uint64_t{1} << (change.index % kCellsPerWord);
    words[word_index] = new_word;
    block.checksums[kSinceCut] += HashWord(new_word, word_index) - HashWord(old_word, word_index);
  }
}

void DirtyCells::HandleMemoryError(size_t block_index, Words output) const {
  has_memory_error_.store(true, std::memory_order_relaxed);
  const size_t count = std::min(kCellsPerBlock, cell_count_ - block_index * kCellsPerBlock);
  for (size_t offset = 0; offset < count; ++offset) {
    output[offset / kCellsPerWord] |= uint64_t{1} << (offset % kCellsPerWord);
  }
}

void DirtyCells::MergeBlock(Bitmap bitmap, size_t block_index, Words output) const {
  const uint64_t* const words = bitmaps_[bitmap].data() + block_index * kWordsPerBlock;
  if (HashBlock(words) != blocks_[block_index].checksums[bitmap]) {
    return HandleMemoryError(block_index, output);
  }
  for (size_t index = 0; index < kWordsPerBlock; ++index) output[index] |= words[index];
}

void DirtyCells::ReadBlock(ChunkScope scope, size_t block_index, Words output) const {
  std::ranges::fill(output, 0);
  const Block& block = blocks_[block_index];
  if (scope == ChunkScope::kSinceLoad) {
    MergeBlock(kBeforeCut, block_index, output);
    MergeBlock(kSinceCut, block_index, output);
  } else if (block.cut_count != ~block.inverted_cut_count) {
    HandleMemoryError(block_index, output);
  } else if (block.cut_count == cut_count_) {
    MergeBlock(kIncrement, block_index, output);
  } else if (block.cut_count + 1 == cut_count_) {
    MergeBlock(kSinceCut, block_index, output);
  }
}

void DirtyCells::WriteBlock(Bitmap bitmap, size_t block_index, Words words) {
  std::ranges::copy(words, bitmaps_[bitmap].data() + block_index * kWordsPerBlock);
  blocks_[block_index].checksums[bitmap] = HashBlock(words.data());
}

void DirtyCells::ApplyMissedCuts(size_t block_index) {
  std::array<uint64_t, kWordsPerBlock> words{};
  ReadBlock(ChunkScope::kSinceLastCut, block_index, words);
  WriteBlock(kIncrement, block_index, words);
  ReadBlock(ChunkScope::kSinceLoad, block_index, words);
  WriteBlock(kBeforeCut, block_index, words);
  Block& block = blocks_[block_index];
  // With a damaged count, the marks may be of the present increment.
  if (block.cut_count == ~block.inverted_cut_count) {
    std::fill_n(bitmaps_[kSinceCut].data() + block_index * kWordsPerBlock, kWordsPerBlock, 0);
    block.checksums[kSinceCut] = 0;
  }
  block.cut_count = cut_count_;
  block.inverted_cut_count = ~cut_count_;
}

}  // namespace neurocut::engine
