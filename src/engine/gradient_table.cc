#include "engine/gradient_table.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace neurocut {

void GradientTable::AddGradients(std::span<const Gradient> gradients) {
  constexpr size_t kBlockSize = 256;
  while (!gradients.empty()) {
    const std::span<const Gradient> block = gradients.first(std::min(kBlockSize, gradients.size()));
    gradients = gradients.subspan(block.size());
    Reserve(gradients_.size() + block.size());
    for (const Gradient& gradient : block) PrefetchLine(&slots_[GetHomeSlot(gradient.index)]);

    // Whether a parameter is new cannot be predicted, so both cases run the same instructions.
    uint32_t positions[kBlockSize];
    {
      Appender entries(gradients_, block.size());
      for (size_t offset = 0; offset < block.size(); ++offset) {
        const Gradient& gradient = block[offset];
        Slot& slot = FindSlot(gradient.index);
        const bool is_new = slot.index == kNoIndex;
        slot.index = gradient.index;
        slot.position += static_cast<uint32_t>(entries.size()) & -uint32_t{is_new};
        positions[offset] = slot.position;
        entries.AppendIf(is_new, gradient.index, gradient.neuron, gradient.source, Fixed{0});
      }
    }
    for (size_t offset = 0; offset < block.size(); ++offset) {
      Fixed& sum = gradients_[positions[offset]].sum;
      sum = AddFixed(sum, block[offset].sum);
    }
  }
}

inline GradientTable::Slot& GradientTable::FindSlot(ParameterIndex index) {
  size_t position = GetHomeSlot(index);
  // One test for "neither this index nor empty".
  while (std::min(slots_[position].index ^ index, ~slots_[position].index) != 0) {
    position = (position + 1) & (slots_.size() - 1);
  }
  return slots_[position];
}

void GradientTable::Reserve(size_t gradient_count) {
  if (2 * gradient_count <= slots_.size()) return;
  std::vector<Slot> old_slots =
      std::exchange(slots_, std::vector<Slot>(std::bit_ceil(2 * gradient_count)));
  hash_shift_ = 64 - std::countr_zero(slots_.size());
  size_t used_count = 0;
  for (const Slot slot : old_slots) {
    old_slots[used_count] = slot;
    used_count += slot.index != kNoIndex ? 1 : 0;
  }
  // Home slots come from the high bits of the hash, so this writes nearly sequentially.
  for (const Slot slot : std::span(old_slots).first(used_count)) FindSlot(slot.index) = slot;
}

}  // namespace neurocut
