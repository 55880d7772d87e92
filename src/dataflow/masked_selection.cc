#include "dataflow/masked_selection.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dataflow/masked_selection.cc"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

#include "base/store_selected-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::dataflow::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

size_t StoreMasked(std::span<const uint32_t> values, const uint32_t* masks, uint32_t bit,
                   uint32_t* output) {
  const hn::ScalableTag<uint32_t> tag;
  size_t count = 0;
  size_t index = 0;
  for (; index + hn::Lanes(tag) <= values.size(); index += hn::Lanes(tag)) {
    const auto is_selected = hn::TestBit(hn::LoadU(tag, masks + index), hn::Set(tag, bit));
    simd::HWY_NAMESPACE::StoreSelected(tag, hn::LoadU(tag, &values[index]), is_selected,
                                       output + count);
    count += hn::CountTrue(tag, is_selected);
  }
  for (; index < values.size(); ++index) {
    output[count] = values[index];
    count += (masks[index] & bit) != 0 ? 1 : 0;
  }
  return count;
}

}  // namespace neurocut::dataflow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::dataflow {

HWY_EXPORT(StoreMasked);

engine::ScratchArray<uint32_t> SelectMasked(std::span<const uint32_t> values,
                                            std::span<const uint32_t> masks, uint32_t bit) {
  NEUROCUT_CHECK(masks.size() == values.size());
  engine::ScratchArray<uint32_t> selection(values.size());
  selection.resize(HWY_DYNAMIC_DISPATCH(StoreMasked)(values, masks.data(), bit, selection.data()));
  return selection;
}

}  // namespace neurocut::dataflow
#endif
