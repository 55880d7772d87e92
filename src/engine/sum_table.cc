#include "engine/sum_table.h"

namespace neurocut::engine {

void SumTable::SumTerms(model::Fixed sum_bound) {
  const size_t term_count = keys_.size();
  const Writer table = GetWriter();
  collided_positions_.resize(term_count);
  sum_positions_.clear();
  Appender sum_positions(sum_positions_, term_count);
  uint32_t* const representatives = representatives_.data();
  uint32_t* collided_end = collided_positions_.data();
  const auto add_term = [&](size_t position) __attribute__((always_inline)) {
    const uint32_t key = table.keys[position];
    const uint32_t representative = table.slots[representatives[position]];
    if (table.keys[representative] != key) [[unlikely]] {
      *collided_end++ = position;
      return;
    }
    const model::Fixed term = std::exchange(table.sums[position], 0);
    const model::Fixed sum = model::AddFixed(table.sums[representative], term);
    table.sums[representative] = sum;
    representatives[position] = representative;
    sum_positions.AppendIf(SelectValue(representative == position, sum, sum_bound) > sum_bound,
                           static_cast<uint32_t>(position));
  };
  for (size_t position = 0; position < term_count; ++position) add_term(position);
  // Each round completes one more key of every slot.
  while (collided_end != collided_positions_.data()) {
    const std::span positions(collided_positions_.data(), collided_end);
    collided_end = positions.data();
    for (const uint32_t position : positions) table.slots[representatives[position]] = position;
    for (const uint32_t position : positions) add_term(position);
  }
}

}  // namespace neurocut::engine
