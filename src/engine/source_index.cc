#include "engine/source_index.h"

#include <cstddef>
#include <cstring>
#include <limits>
#include <numeric>
#include <utility>

#include "engine/scratch_array.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/source_index.cc"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

#include "base/store_selected-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::engine::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using KeyTag = hn::CappedTag<uint32_t, 16>;

HWY_INLINE hn::Vec<KeyTag> DivideByKeyCount(hn::Vec<KeyTag> keys) {
  const KeyTag tag;
#if HWY_TARGET == HWY_SCALAR
  return hn::Set(tag, hn::GetLane(keys) / OffsetBlock::kKeyCount);
#else
  // With this remainder, the result is exact for every key below 2^32 - 1.
  constexpr int kShift = 36;
  static_assert((uint64_t{1} << kShift) % OffsetBlock::kKeyCount == 1);
  const auto reciprocal = hn::Set(tag, (uint64_t{1} << kShift) / OffsetBlock::kKeyCount);
  const auto successors = hn::Add(keys, hn::Set(tag, 1));
  const auto even = hn::BitCast(tag, hn::MulEven(successors, reciprocal));
  const auto odd = hn::BitCast(tag, hn::MulEven(hn::DupOdd(successors), reciprocal));
  return hn::ShiftRight<kShift - 32>(hn::OddEven(odd, hn::DupOdd(even)));
#endif
}

// SourceIndex::FindRanges for a few keys. Vector loops do the arithmetic, and scalar loops only
// copy from the blocks, because gathers are slower on AMD CPUs.
// NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): each step writes what the next one reads.
class BlockLookup {
 public:
  static constexpr size_t kMaxKeyCount = 1024;

  HWY_INLINE bool FindRanges(const CheckedArray<OffsetBlock>& blocks,
                             const CheckedArray<uint32_t>& wide_offsets, std::span<uint32_t> keys,
                             uint32_t* sizes) {
    LineVerifier verifier;
    for (const uint32_t key : keys) blocks.AddLineTo(verifier, key / OffsetBlock::kKeyCount);
    if (!verifier.VerifyLines()) return false;
    std::memcpy(begins_, keys.data(), keys.size_bytes());
    hn::StoreU(hn::Zero(KeyTag()), KeyTag(), begins_ + keys.size());
    CopyFields(reinterpret_cast<const char*>(blocks.data()), keys.size());
    const std::span wide_positions(wide_positions_, DecodeFields(keys.size()));
    for (const uint32_t position : wide_positions) {
      wide_offsets.AddPairTo(verifier, begins_[position]);
    }
    for (const uint32_t position : wide_positions) {
      const uint32_t* const offset = &wide_offsets[begins_[position]];
      sizes_[position] = offset[1] - offset[0];
      begins_[position] = offset[0];
    }
    std::memcpy(keys.data(), begins_, keys.size_bytes());
    std::memcpy(sizes, sizes_, keys.size_bytes());
    return verifier.VerifyLines();
  }

 private:
  static constexpr size_t kLaneCount = hn::MaxLanes(KeyTag());
  static constexpr size_t kCapacity = kMaxKeyCount + kLaneCount;

  // Sets headers_ and offset_pairs_ for the keys in begins_.
  HWY_INLINE void CopyFields(const char* blocks, size_t count) {
    const KeyTag tag;
    // Each key becomes the byte offset of its block plus its index in that.
    for (size_t first = 0; first < count; first += kLaneCount) {
      const auto keys = hn::Load(tag, begins_ + first);
      const auto padding_bytes = hn::Set(tag, sizeof(OffsetBlock) - OffsetBlock::kKeyCount);
      hn::Store(hn::Add(keys, hn::Mul(DivideByKeyCount(keys), padding_bytes)), tag,
                begins_ + first);
    }
    const size_t padded_count = count + -count % kLaneCount;
#pragma GCC unroll 8
    for (size_t index = 0; index < padded_count; ++index) {
      const size_t offset = begins_[index];
      std::memcpy(&offset_pairs_[index], blocks + offset + offsetof(OffsetBlock, offsets),
                  sizeof(uint16_t));
      std::memcpy(&headers_[2 * index], blocks + (offset & -sizeof(OffsetBlock)), sizeof(uint64_t));
    }
  }

  // Sets begins_, sizes_ and wide_positions_, and returns the number of keys in wide blocks.
  HWY_INLINE size_t DecodeFields(size_t count) {
    const KeyTag tag;
    const auto byte_mask = hn::Set(tag, UINT8_MAX);
    size_t wide_count = 0;
    auto positions = hn::Iota(tag, 0);
    for (size_t first = 0; first < count; first += kLaneCount) {
      hn::Vec<KeyTag> bases;
      hn::Vec<KeyTag> first_offsets;
      hn::LoadInterleaved2(tag, &headers_[2 * first], bases, first_offsets);
      const auto pairs =
          hn::PromoteTo(tag, hn::LoadU(hn::Rebind<uint16_t, KeyTag>(), offset_pairs_ + first));
      const auto offsets = hn::And(pairs, byte_mask);
      hn::Store(hn::Add(bases, offsets), tag, begins_ + first);
      hn::Store(hn::Sub(hn::ShiftRight<8>(pairs), offsets), tag, sizes_ + first);
      const auto is_wide = hn::TestBit(first_offsets, hn::Set(tag, 1));
      simd::HWY_NAMESPACE::StoreSelected(tag, positions, is_wide, wide_positions_ + wide_count);
      wide_count += hn::CountTrue(tag, is_wide);
      positions = hn::Add(positions, hn::Set(tag, kLaneCount));
    }
    return wide_count;
  }

  // The last vector is filled up with the key 0.
  HWY_ALIGN uint32_t begins_[kCapacity];
  HWY_ALIGN uint32_t sizes_[kCapacity];
  HWY_ALIGN uint32_t headers_[2 * kCapacity];  // The first 8 bytes of the key's block.
  uint16_t offset_pairs_[kCapacity];           // The key's offset and the next one.
  uint32_t wide_positions_[kCapacity];
};

bool FindBlockRanges(const CheckedArray<OffsetBlock>& blocks,
                     const CheckedArray<uint32_t>& wide_offsets, std::span<uint32_t> keys,
                     uint32_t* sizes) {
  BlockLookup lookup;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  for (size_t first = 0; first < keys.size(); first += BlockLookup::kMaxKeyCount) {
    const size_t count = std::min(BlockLookup::kMaxKeyCount, keys.size() - first);
    if (!lookup.FindRanges(blocks, wide_offsets, keys.subspan(first, count), sizes + first)) {
      return false;
    }
  }
  return true;
}

}  // namespace neurocut::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::engine {

HWY_EXPORT(FindBlockRanges);

namespace {

// With more ids for each source, blocks for all ids would take over 7 bytes a source.
constexpr size_t kMaxIdsPerSource = 6;

}  // namespace

SourceIndex::SourceIndex(RankBitmap sources, std::span<const uint32_t> offsets,
                         size_t max_flat_bytes)
    : word_count_(sources.word_count()), source_count_(offsets.size() - 1) {
  const size_t id_count = word_count_ * RankBitmap::kIdsPerWord;
  if ((id_count + 1) * sizeof(uint32_t) <= max_flat_bytes) {
    wide_offsets_.Grow(id_count + 1);
    for (size_t id = 0, rank = 0; id < id_count; ++id) {
      wide_offsets_[id] = offsets[rank];
      rank += sources.Find(id).is_member ? 1 : 0;
    }
    wide_offsets_[id_count] = offsets.back();
    wide_offsets_.ComputeChecksums();
    return;
  }
  const bool is_keyed_by_id = id_count <= std::min(source_count_ * kMaxIdsPerSource, kMaxKeyCount);
  const size_t key_count = is_keyed_by_id ? id_count : source_count_;
  blocks_.Grow(key_count / OffsetBlock::kKeyCount + 1);
  std::array<uint32_t, OffsetBlock::kKeyCount + 1> block_offsets{};
  for (size_t key = 0, rank = 0; key <= key_count;) {
    OffsetBlock& block = blocks_[key / OffsetBlock::kKeyCount];
    block.base = block_offsets[0] = offsets[rank];
    for (uint32_t slot = 1; slot <= OffsetBlock::kKeyCount; ++slot, ++key) {
      if (key < key_count) rank += !is_keyed_by_id || sources.Find(key).is_member ? 1 : 0;
      block_offsets[slot] = offsets[rank];
      block.offsets[slot] = offsets[rank] - block.base;
    }
    if (offsets[rank] - block.base > std::numeric_limits<uint8_t>::max()) {
      block.base = wide_offsets_.size() - 1;
      std::iota(block.offsets.begin(), block.offsets.end(), 1);
      for (const uint32_t offset : block_offsets) wide_offsets_.Append(offset);
    }
  }
  if (!is_keyed_by_id) ranks_ = std::move(sources);
  ranks_.ComputeChecksums();
  blocks_.ComputeChecksums();
  wide_offsets_.ComputeChecksums();
}

bool SourceIndex::FindRanges(std::span<uint32_t> ids, uint32_t* sizes) const {
  if (is_flat()) return FindFlatRanges(wide_offsets_, /*first_index=*/0, /*stride=*/1, ids, sizes);
  if (is_keyed_by_rank()) {
    LineVerifier verifier;
    for (const model::NeuronId id : ids) ranks_.AddLineTo(verifier, id);
    if (!verifier.VerifyLines()) return false;
    for (const uint32_t empty_key = source_count_; uint32_t& id : ids) {
      const auto [is_member, rank] = ranks_.Find(id);
      id = SelectValue(is_member, rank, empty_key);
    }
  }
  return HWY_DYNAMIC_DISPATCH(FindBlockRanges)(blocks_, wide_offsets_, ids, sizes);
}

bool FindFlatRanges(const CheckedArray<uint32_t>& offsets, size_t first_index, size_t stride,
                    std::span<uint32_t> keys, uint32_t* sizes) {
  LineVerifier verifier;
  for (const uint32_t key : keys) offsets.AddPairTo(verifier, first_index + key * stride);
  const uint32_t* const first_offset = &offsets[first_index];
#pragma GCC unroll 4
  for (uint32_t& key : keys) {
    const uint32_t begin = first_offset[key * stride];
    *sizes++ = first_offset[key * stride + 1] - begin;
    key = begin;
  }
  return verifier.VerifyLines();
}

}  // namespace neurocut::engine
#endif
