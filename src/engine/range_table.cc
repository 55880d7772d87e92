#include "engine/range_table.h"

#include "engine/prefetched_loop.h"
#include "engine/scratch_array.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/range_table.cc"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace neurocut::engine::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Block = RangeTable::Block;
using WideBlock = RangeTable::WideBlock;

// The bytes from kCacheLineBytes - n on select the first n bytes of a line.
alignas(kCacheLineBytes) constexpr auto kPrefixMasks = [] {
  std::array<uint8_t, 2 * kCacheLineBytes> masks{};
  std::fill_n(masks.begin(), kCacheLineBytes, UINT8_MAX);
  return masks;
}();

// The sum of the first `count` sizes. `block` must start a cache line.
HWY_INLINE uint32_t SumSizes(const Block& block, size_t count) {
#if HWY_TARGET == HWY_SCALAR
  return std::accumulate(block.sizes.data(), &block.sizes[count], 0U);
#else
  const hn::CappedTag<uint8_t, kCacheLineBytes / 2> tag;
  const hn::Repartition<uint64_t, decltype(tag)> sum_tag;
  const auto* const bytes = reinterpret_cast<const uint8_t*>(&block);
  const uint8_t* const masks = &kPrefixMasks[kCacheLineBytes - count];
  auto sums = hn::Zero(sum_tag);
#pragma GCC unroll 4
  for (size_t offset = 0; offset < kCacheLineBytes; offset += hn::Lanes(tag)) {
    sums = hn::Add(
        sums, hn::SumsOf8(hn::And(hn::Load(tag, bytes + offset), hn::LoadU(tag, masks + offset))));
  }
  return hn::GetLane(hn::SumOfLanes(sum_tag, sums));
#endif
}

// RangeTable::FindRanges, except that a key of a wide block gets its wide key and kWideSize. Sets
// `has_wide_block` if there is such a key.
bool FindBlockRanges(const CheckedArray<Block>& blocks, uint32_t max_key, std::span<uint32_t> keys,
                     uint32_t* sizes, bool& has_wide_block) {
  const Block* const first_block = &blocks[0];
  uint32_t syndromes = 0;
  uint32_t size_bits = 0;
  VisitWithPrefetch(
      keys.size(),
      [&](size_t position) HWY_ATTR {
        // `sizes` holds the block's index until the visit.
        const uint32_t key = std::min(keys[position], max_key);
        const uint32_t block_index = key / Block::kKeyCount;
        sizes[position] = block_index;
        keys[position] = key - block_index * Block::kKeyCount;
        PrefetchLine(&CheckedArray<Block>::GetElement(first_block, block_index));
      },
      [&](size_t position) HWY_ATTR {
        const Block& block = CheckedArray<Block>::GetElement(first_block, sizes[position]);
        const uint32_t slot = keys[position];
        const uint32_t size = block.sizes[slot];
        syndromes |= CheckedArray<Block>::ComputeSyndrome(block);
        keys[position] =
            block.base + SelectValue(size == Block::kWideSize, slot, SumSizes(block, slot));
        sizes[position] = size;
        size_bits |= size + 1;
      });
  has_wide_block = size_bits > Block::kWideSize;
  return syndromes == 0;
}

}  // namespace neurocut::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::engine {

HWY_EXPORT(FindBlockRanges);

void RangeTable::FinishRanges() {
  std::fill(pending_sizes_.begin() + key_count_ % Block::kKeyCount, pending_sizes_.end(), 0);
  AppendBlock();
  blocks_.ComputeChecksums();
  wide_blocks_.ComputeChecksums();
}

void RangeTable::AppendBlock() {
  Block block = {.base = pending_offset_};
  if (std::ranges::max(pending_sizes_) < Block::kWideSize) {
    std::ranges::copy(pending_sizes_, block.sizes.begin());
    pending_offset_ = std::accumulate(pending_sizes_.begin(), pending_sizes_.end(), block.base);
    return blocks_.Append(block);
  }
  static_assert(Block::kKeyCount % WideBlock::kKeyCount == 0);
  block.sizes.fill(Block::kWideSize);
  block.base = wide_blocks_.size() * WideBlock::kKeyCount;
  blocks_.Append(block);
  for (size_t slot = 0; slot < Block::kKeyCount;) {
    WideBlock wide_block = {{pending_offset_}};
    for (uint32_t& offset : std::span(wide_block.offsets).subspan(1)) {
      offset = pending_offset_ += pending_sizes_[slot++];
    }
    wide_blocks_.Append(wide_block);
  }
}

bool RangeTable::FindRanges(std::span<uint32_t> keys, uint32_t* sizes) const {
  bool has_wide_block = false;
  if (!HWY_DYNAMIC_DISPATCH(FindBlockRanges)(blocks_, key_count_, keys, sizes, has_wide_block)) {
    return false;
  }
  if (!has_wide_block) return true;
  ScratchArray<uint32_t> positions;
  {
    Appender appender(positions, keys.size());
    for (uint32_t position = 0; position < keys.size(); ++position) {
      appender.AppendIf(sizes[position] == Block::kWideSize, position);
    }
  }
  uint32_t syndromes = 0;
  VisitWithPrefetch(
      positions.size(),
      [&](size_t index) {
        PrefetchLine(&wide_blocks_[keys[positions[index]] / WideBlock::kKeyCount]);
      },
      [&](size_t index) {
        const uint32_t position = positions[index];
        const WideBlock& block = wide_blocks_[keys[position] / WideBlock::kKeyCount];
        const uint32_t* const offset = &block.offsets[keys[position] % WideBlock::kKeyCount];
        syndromes |= CheckedArray<WideBlock>::ComputeSyndrome(block);
        keys[position] = offset[0];
        sizes[position] = offset[1] - offset[0];
      });
  return syndromes == 0;
}

}  // namespace neurocut::engine
#endif
