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

// Stores a whole vector of 32-bit lanes at `output` that starts with the lanes in `mask`.
template <typename Tag>
HWY_INLINE void StoreSelected(Tag tag, hwy::HWY_NAMESPACE::Vec<Tag> lanes,
                              hwy::HWY_NAMESPACE::Mask<Tag> mask,
                              hwy::HWY_NAMESPACE::TFromD<Tag>* output) {
  namespace hn = hwy::HWY_NAMESPACE;
  static_assert(sizeof(*output) == sizeof(int32_t));
#if HWY_TARGET == HWY_AVX2 || HWY_TARGET == HWY_SSE4 || HWY_TARGET == HWY_SSSE3 || \
    HWY_TARGET == HWY_NEON
  // On these targets the Compress of Highway 1.0 has a local table, which g++ copies in each call.
  std::array<uint8_t, 8> bits{};
  hn::StoreMaskBits(tag, mask, bits.data());
  const auto indices = hn::SetTableIndices(tag, kSelectedLanes[bits[0]].data());
  hn::StoreU(hn::TableLookupLanes(lanes, indices), tag, output);
#else
  hn::StoreU(hn::Compress(lanes, mask), tag, output);
#endif
}

}  // namespace neurocut::simd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
