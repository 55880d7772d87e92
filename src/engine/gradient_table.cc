#include "engine/gradient_table.h"

#include <bit>
#include <utility>

namespace neurocut {

void GradientTable::AddGradients(std::span<const Gradient> gradients) {
  constexpr size_t kPrefetchDistance = 16;
  Reserve(gradients_.size() + gradients.size());
  for (size_t position = 0; position < gradients.size(); ++position) {
    if (position + kPrefetchDistance < gradients.size()) {
      PrefetchLine(&slots_[GetHomeSlot(gradients[position + kPrefetchDistance].index)]);
    }
    const Gradient& gradient = gradients[position];
    Slot& slot = FindSlot(gradient.index);
    if (slot.end_position == 0) {
      gradients_.Append(gradient);
      slot = {gradient.index, static_cast<uint32_t>(gradients_.size())};
    } else {
      Fixed& sum = gradients_[slot.end_position - 1].sum;
      sum = AddFixed(sum, gradient.sum);
    }
  }
}

GradientTable::Slot& GradientTable::FindSlot(ParameterIndex index) {
  size_t position = GetHomeSlot(index);
  while (slots_[position].end_position != 0 && slots_[position].index != index) {
    position = (position + 1) & (slots_.size() - 1);
  }
  return slots_[position];
}

void GradientTable::Reserve(size_t gradient_count) {
  if (2 * gradient_count <= slots_.size()) return;
  const HugePageArray<Slot> old_slots =
      std::exchange(slots_, HugePageArray<Slot>(std::bit_ceil(2 * gradient_count)));
  hash_shift_ = 64 - std::countr_zero(slots_.size());
  // Home slots come from the high bits of the hash, so this writes nearly sequentially.
  for (const Slot& slot : old_slots.span()) {
    if (slot.end_position != 0) FindSlot(slot.index) = slot;
  }
}

}  // namespace neurocut
