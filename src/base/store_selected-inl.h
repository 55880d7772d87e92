// A vector compress-and-store. Like all Highway code, it is included once for each instruction set.
#if defined(NEUROCUT_BASE_STORE_SELECTED_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef NEUROCUT_BASE_STORE_SELECTED_INL_H_
#undef NEUROCUT_BASE_STORE_SELECTED_INL_H_
#else
#define NEUROCUT_BASE_STORE_SELECTED_INL_H_
#endif

#include <hwy/highway.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <string_view>

HWY_BEFORE_NAMESPACE();
namespace neurocut::simd::HWY_NAMESPACE {

// For each mask of 8 lanes, the indices of its set lanes.
alignas(32) inline constexpr auto kSelectedLanes = [] {
  std::array<std::array<int32_t, 8>, 256> table{};
  for (size_t mask = 0; mask < table.size(); ++mask) {
    size_t count = 0;
    for (int32_t lane = 0; lane < 8; ++lane) {
      if ((mask >> lane & 1) != 0) table[mask][count++] = lane;
    }
  }
  return table;
}();

// Bit i is set if lane i is in `mask`. Requires a vector of at most 32 lanes.
template <typename Tag>
HWY_INLINE uint32_t GetMaskBits(Tag tag, hwy::HWY_NAMESPACE::Mask<Tag> mask) {
#if HWY_TARGET == HWY_AVX2
  // StoreMaskBits would truncate the result to a byte, which costs an instruction.
  if constexpr (sizeof(mask) == sizeof(__m256) && hwy::HWY_NAMESPACE::MaxLanes(Tag()) == 8) {
    return _mm256_movemask_ps(RebindMask(hwy::HWY_NAMESPACE::RebindToFloat<Tag>(), mask).raw);
  }
#endif
  // Highway may write 8 bytes. g++ keeps only an integer of the result's size in a register.
  std::array<uint8_t, 8> bytes;
  hwy::HWY_NAMESPACE::StoreMaskBits(tag, mask, bytes.data());
  hwy::UnsignedFromSize<(hwy::HWY_NAMESPACE::MaxLanes(Tag()) + 7) / 8> bits = 0;
  std::memcpy(&bits, bytes.data(), sizeof(bits));
  return bits;
}

// Returns a vector of 32-bit lanes that starts with the lanes whose bit is set.
template <typename Tag>
HWY_INLINE hwy::HWY_NAMESPACE::Vec<Tag> CompressByBits(Tag tag, hwy::HWY_NAMESPACE::Vec<Tag> lanes,
                                                       uint64_t bits) {
  namespace hn = hwy::HWY_NAMESPACE;
  static_assert(sizeof(hn::TFromD<Tag>) == sizeof(int32_t));
  if constexpr (hn::MaxLanes(Tag()) <= 8) {
    // The Compress of Highway 1.0 has a local table, which g++ copies in each call.
    return hn::TableLookupLanes(lanes, hn::SetTableIndices(tag, kSelectedLanes[bits].data()));
  } else {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
    // Highway's form zeroes the other lanes. On AMD CPUs that waits for the destination register's
    // previous value, which limits a loop to one vector in five cycles.
    return {_mm512_mask_compress_epi32(lanes.raw, bits, lanes.raw)};
#else
    return hn::CompressBits(lanes, reinterpret_cast<const uint8_t*>(&bits));
#endif
  }
}

// CompressByBits for the lanes in `mask`.
template <typename Tag>
HWY_INLINE hwy::HWY_NAMESPACE::Vec<Tag> CompressLanes(Tag tag, hwy::HWY_NAMESPACE::Vec<Tag> lanes,
                                                      hwy::HWY_NAMESPACE::Mask<Tag> mask) {
  return CompressByBits(tag, lanes, GetMaskBits(tag, mask));
}

// Stores the whole result of CompressLanes at `output`.
template <typename Tag>
HWY_INLINE void StoreSelected(Tag tag, hwy::HWY_NAMESPACE::Vec<Tag> lanes,
                              hwy::HWY_NAMESPACE::Mask<Tag> mask,
                              hwy::HWY_NAMESPACE::TFromD<Tag>* output) {
  hwy::HWY_NAMESPACE::StoreU(CompressLanes(tag, lanes, mask), tag, output);
}

// Stores `first` plus the position of each set bit of the byte `bits`, and returns their number. It
// writes 8 elements.
HWY_INLINE size_t StoreBitPositions(size_t bits, uint32_t first, uint32_t* positions) {
  namespace hn = hwy::HWY_NAMESPACE;
  const hn::CappedTag<uint32_t, 8> tag;
  const auto* const offsets = reinterpret_cast<const uint32_t*>(kSelectedLanes[bits].data());
  for (size_t lane = 0; lane < 8; lane += hn::Lanes(tag)) {
    hn::StoreU(hn::Add(hn::Load(tag, offsets + lane), hn::Set(tag, first)), tag, positions + lane);
  }
  return hwy::PopCount(bits);
}

// Stores the position of each set bit of `bytes`, and returns their number. `positions` must have
// room for every bit.
HWY_INLINE size_t ListSetBits(std::string_view bytes, uint32_t* positions) {
  size_t count = 0;
#pragma GCC unroll 4
  for (size_t index = 0; index < bytes.size(); ++index) {
    count += StoreBitPositions(static_cast<uint8_t>(bytes[index]), 8 * index, positions + count);
  }
  return count;
}

}  // namespace neurocut::simd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
