// Estimates from a sample how strongly fields and pairs of fields affect the label, and turns that
// into input weights. journal/field-encoding.md has the measurements.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/thread_pool.h"

namespace neurocut::tools {

// One field's values, numbered consecutively.
struct KeyColumn {
  std::vector<uint32_t> keys;  // By row. 0 stands for an absent value.
  uint32_t key_count = 1;      // Above every key.
};

// Numbers the distinct `values`. The value 0 gets the key 0.
KeyColumn AssignKeys(std::span<const uint64_t> values);

struct FieldEffects {
  struct Field {
    double weight = 1;
    // The probability that two rows have the same value. Near 1, the field's inputs act as a bias.
    double match_probability = 0;
    uint32_t common_key = 0;   // The key of nearly all rows, or 0.
    double rare_weight = 1;    // For the other keys, if there is a common one.
    double absent_weight = 0;  // For key 0, if a minority has it, with another label rate.
  };
  struct Pair {
    size_t first_index = 0;
    size_t second_index = 0;
    double weight = 1;
  };

  std::vector<Field> fields;
  std::vector<Pair> pairs;  // Those that interact significantly, the strongest first.
};

// Each column has one key for each of the `labels`. The result does not depend on `threads`.
FieldEffects EstimateFieldEffects(std::span<const KeyColumn> columns,
                                  std::span<const uint8_t> labels, ThreadPool& threads);

// Returns what a field's weight gains from the effect that rows in different `groups` share. An
// effect within one group adds nothing. Memory grows with the product of the two key counts.
double EstimateRecurringWeightGain(const KeyColumn& column, const KeyColumn& groups,
                                   std::span<const uint8_t> labels);

}  // namespace neurocut::tools
