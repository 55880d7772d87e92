#include "engine/sum_table.h"

namespace neurocut::engine {

void SumTable::SumTerms() {
  const size_t term_count = keys_.size();
  const Writer table = GetWriter();
  representatives_.resize(term_count);
  collided_positions_.resize(term_count);
  sum_positions_.clear();
  Appender sum_positions(sum_positions_, term_count);
  uint32_t* const representatives = representatives_.data();
  uint32_t* collided_end = collided_positions_.data();
  const auto add_term = [&](uint32_t position) __attribute__((always_inline)) {
    const uint32_t key = table.keys[position];
    const uint32_t representative = table.GetSlot(key);
    if (table.keys[representative] != key) [[unlikely]] {
      *collided_end++ = position;
      return;
    }
    const bool is_representative = representative == position;
    table.sums[representative] = AddFixed(
        table.sums[representative], SelectValue(is_representative, Fixed{0}, table.sums[position]));
    representatives[position] = representative;
    sum_positions.AppendIf(is_representative, position);
  };
  for (size_t position = 0; position < term_count; ++position) add_term(position);
  // Each round completes one more key of every slot.
  while (collided_end != collided_positions_.data()) {
    const std::span positions(collided_positions_.data(), collided_end);
    collided_end = positions.data();
    for (const uint32_t position : positions) table.GetSlot(table.keys[position]) = position;
    for (const uint32_t position : positions) add_term(position);
  }
}

}  // namespace neurocut::engine
