#include "engine/range_table.h"

#include "engine/prefetched_loop.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/range_table.cc"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

#include "base/store_selected-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::engine::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Block = RangeTable::Block;
using WideBlock = RangeTable::WideBlock;
template <typename T>
using BlockArray = RangeTable::BlockArray<T>;
constexpr size_t kBlockBytes = RangeTable::kBlockBytes;

// The bytes from kBlockBytes - n on select the first n bytes of a block.
alignas(kCacheLineBytes) constexpr auto kPrefixMasks = [] {
  std::array<uint8_t, 2 * kBlockBytes> masks{};
  std::fill_n(masks.begin(), kBlockBytes, UINT8_MAX);
  return masks;
}();

// The sum of the first `count` sizes. `block` must be in a BlockArray.
HWY_INLINE uint32_t SumSizes(const Block& block, size_t count) {
#if HWY_TARGET == HWY_SCALAR
  return std::accumulate(block.sizes.data(), &block.sizes[count], 0U);
#else
  const hn::CappedTag<uint8_t, kBlockBytes> tag;
  const hn::Repartition<uint64_t, decltype(tag)> sum_tag;
  const auto* const bytes = reinterpret_cast<const uint8_t*>(&block);
  const uint8_t* const masks = &kPrefixMasks[kBlockBytes - count];
  auto sums = hn::Zero(sum_tag);
#pragma GCC unroll 4
  for (size_t offset = 0; offset < kBlockBytes; offset += hn::Lanes(tag)) {
    sums = hn::Add(
        sums, hn::SumsOf8(hn::And(hn::Load(tag, bytes + offset), hn::LoadU(tag, masks + offset))));
  }
  return hn::GetLane(hn::SumOfLanes(sum_tag, sums));
#endif
}

using KeyTag = hn::CappedTag<uint32_t, 16>;

HWY_INLINE hn::Vec<KeyTag> DivideByKeyCount(hn::Vec<KeyTag> keys) {
  const KeyTag tag;
#if HWY_TARGET == HWY_SCALAR
  return hn::Set(tag, hn::GetLane(keys) / Block::kKeyCount);
#else
  // The rounded reciprocal of 3 is exact for dividends below 2^29.
  static_assert(Block::kKeyCount == 8 * 3);
  const auto reciprocal = hn::Set(tag, UINT32_MAX / 3 + 1);
  const auto dividends = hn::ShiftRight<3>(keys);
  const auto even = hn::BitCast(tag, hn::MulEven(dividends, reciprocal));
  const auto odd = hn::BitCast(tag, hn::MulEven(hn::DupOdd(dividends), reciprocal));
  return hn::OddEven(odd, hn::DupOdd(even));
#endif
}

// RangeTable::FindRanges for a few keys. Vector loops do the arithmetic, and scalar loops only read
// the blocks, because gathers are slower on AMD CPUs.
// NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): each step writes what the next one reads.
class BlockLookup {
 public:
  static constexpr size_t kMaxKeyCount = 1024;

  HWY_INLINE bool FindRanges(const BlockArray<Block>& blocks,
                             const BlockArray<WideBlock>& wide_blocks, uint32_t max_key,
                             std::span<uint32_t> keys, uint32_t* sizes) {
    SplitKeys(keys, max_key);
    if (!ReadBlocks(&blocks[0], keys, sizes)) return false;
    const std::span positions(wide_positions_, ListWidePositions({sizes, keys.size()}));
    if (positions.empty()) return true;
    const WideBlock* const first_wide_block = &wide_blocks[0];
    uint32_t syndromes = 0;
    VisitWithPrefetch(
        positions.size(),
        [&](size_t index) HWY_ATTR {
          const uint32_t position = positions[index];
          // The key has become base + slot * kWideSize.
          keys[position] -= slots_[position] * (Block::kWideSize - 1);
          PrefetchLine(&GetBlock(first_wide_block, keys[position] / WideBlock::kKeyCount));
        },
        [&](size_t index) HWY_ATTR {
          const uint32_t position = positions[index];
          const WideBlock& block =
              GetBlock(first_wide_block, keys[position] / WideBlock::kKeyCount);
          const uint32_t* const offset = &block.offsets[keys[position] % WideBlock::kKeyCount];
          syndromes |= BlockArray<WideBlock>::ComputeSyndrome(block);
          keys[position] = offset[0];
          sizes[position] = offset[1] - offset[0];
        });
    return syndromes == 0;
  }

 private:
  static constexpr size_t kLaneCount = hn::MaxLanes(KeyTag());

  template <typename T>
  HWY_INLINE static const T& GetBlock(const T* first_block, size_t index) {
    return BlockArray<T>::GetElement(first_block, index);
  }

  // Sets block_indices_ and slots_.
  HWY_INLINE void SplitKeys(std::span<const uint32_t> keys, uint32_t max_key) {
    const KeyTag tag;
    size_t position = 0;
    for (; position + kLaneCount <= keys.size(); position += kLaneCount) {
      const auto lanes = hn::Min(hn::LoadU(tag, &keys[position]), hn::Set(tag, max_key));
      const auto indices = DivideByKeyCount(lanes);
      hn::Store(indices, tag, block_indices_ + position);
      hn::Store(hn::Sub(lanes, hn::Mul(indices, hn::Set(tag, Block::kKeyCount))), tag,
                slots_ + position);
    }
    for (; position < keys.size(); ++position) {
      const uint32_t key = std::min(keys[position], max_key);
      block_indices_[position] = key / Block::kKeyCount;
      slots_[position] = key % Block::kKeyCount;
    }
  }

  // Treats a wide block like any other.
  HWY_INLINE bool ReadBlocks(const Block* first_block, std::span<uint32_t> begins,
                             uint32_t* sizes) {
    uint32_t syndromes = 0;
    VisitWithPrefetch(
        begins.size(),
        [&](size_t position)
            HWY_ATTR { PrefetchLine(&GetBlock(first_block, block_indices_[position])); },
        [&](size_t position) HWY_ATTR {
          const Block& block = GetBlock(first_block, block_indices_[position]);
          const size_t slot = slots_[position];
          syndromes |= BlockArray<Block>::ComputeSyndrome(block);
          const uint32_t begin = block.base + SumSizes(block, slot);
          sizes[position] = block.sizes[slot];
          begins[position] = begin;
        });
    return syndromes == 0;
  }

  // Sets wide_positions_, and returns their number.
  HWY_INLINE size_t ListWidePositions(std::span<const uint32_t> sizes) {
    const KeyTag tag;
    size_t count = 0;
    size_t position = 0;
    for (auto positions = hn::Iota(tag, 0); position + kLaneCount <= sizes.size();
         position += kLaneCount, positions = hn::Add(positions, hn::Set(tag, kLaneCount))) {
      const auto is_wide = hn::Eq(hn::LoadU(tag, &sizes[position]), hn::Set(tag, Block::kWideSize));
      simd::HWY_NAMESPACE::StoreSelected(tag, positions, is_wide, wide_positions_ + count);
      count += hn::CountTrue(tag, is_wide);
    }
    for (; position < sizes.size(); ++position) {
      wide_positions_[count] = position;
      count += static_cast<size_t>(sizes[position] == Block::kWideSize);
    }
    return count;
  }

  HWY_ALIGN uint32_t block_indices_[kMaxKeyCount];
  HWY_ALIGN uint32_t slots_[kMaxKeyCount];
  uint32_t wide_positions_[kMaxKeyCount];
};

bool FindBlockRanges(const BlockArray<Block>& blocks, const BlockArray<WideBlock>& wide_blocks,
                     uint32_t max_key, std::span<uint32_t> keys, uint32_t* sizes) {
  BlockLookup lookup;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  for (size_t first = 0; first < keys.size(); first += BlockLookup::kMaxKeyCount) {
    const std::span part =
        keys.subspan(first, std::min(BlockLookup::kMaxKeyCount, keys.size() - first));
    if (!lookup.FindRanges(blocks, wide_blocks, max_key, part, sizes + first)) return false;
  }
  return true;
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
  return HWY_DYNAMIC_DISPATCH(FindBlockRanges)(blocks_, wide_blocks_, key_count_, keys, sizes);
}

}  // namespace neurocut::engine
#endif
