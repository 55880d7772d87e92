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

// Returns a vector of 32-bit lanes that starts with the lanes in `mask`.
template <typename Tag>
HWY_INLINE hwy::HWY_NAMESPACE::Vec<Tag> CompressLanes([[maybe_unused]] Tag tag,
                                                      hwy::HWY_NAMESPACE::Vec<Tag> lanes,
                                                      hwy::HWY_NAMESPACE::Mask<Tag> mask) {
  namespace hn = hwy::HWY_NAMESPACE;
  static_assert(sizeof(hn::TFromD<Tag>) == sizeof(int32_t));
#if HWY_TARGET == HWY_AVX2 || HWY_TARGET == HWY_SSE4 || HWY_TARGET == HWY_SSSE3 || \
    HWY_TARGET == HWY_NEON
  // On these targets the Compress of Highway 1.0 has a local table, which g++ copies in each call.
  std::array<uint8_t, 8> bits{};
  hn::StoreMaskBits(tag, mask, bits.data());
  const auto indices = hn::SetTableIndices(tag, kSelectedLanes[bits[0]].data());
  return hn::TableLookupLanes(lanes, indices);
#elif HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  if constexpr (sizeof(lanes) == sizeof(__m512i)) {
    // Highway's form zeroes the other lanes. On AMD CPUs that waits for the destination register's
    // previous value, which limits a loop to one vector in five cycles.
    return {_mm512_mask_compress_epi32(lanes.raw, mask.raw, lanes.raw)};
  } else {
    return hn::Compress(lanes, mask);
  }
#else
  return hn::Compress(lanes, mask);
#endif
}

// Stores the whole result of CompressLanes at `output`.
template <typename Tag>
HWY_INLINE void StoreSelected(Tag tag, hwy::HWY_NAMESPACE::Vec<Tag> lanes,
                              hwy::HWY_NAMESPACE::Mask<Tag> mask,
                              hwy::HWY_NAMESPACE::TFromD<Tag>* output) {
  hwy::HWY_NAMESPACE::StoreU(CompressLanes(tag, lanes, mask), tag, output);
}

}  // namespace neurocut::simd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
