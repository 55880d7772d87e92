// Activity regulation: how a step moves the threshold of a regulated layer.
// journal/regulation.md has the measurements behind the rule.
#pragma once

#include <cstdint>
#include <span>

#include "model/rows.h"
#include "model/settings.h"

namespace neurocut::model {

// How many typical rows a set of rows is worth. A row with few inputs activates few neurons
// whatever the threshold, and how few depends on the network, so its weight is a range. A typical
// row has weight 1 exactly. The weights of disjoint sets add up.
struct RowWeights {
  Fixed lower = 0;
  Fixed upper = 0;

  RowWeights& operator+=(const RowWeights& other) {
    lower += other.lower;
    upper += other.upper;
    return *this;
  }
  bool operator==(const RowWeights&) const = default;
};

// Of the rows [row_begin, row_end), in a step of `arithmetic_version`.
RowWeights ComputeRowWeights(const ModelSettings& settings, uint32_t arithmetic_version,
                             const RowBatch& rows, uint32_t row_begin, uint32_t row_end);

// `active_count` sums a layer's active neurons over the step's `row_count` > 0 rows. The threshold
// rises if that exceeds weights.upper * target_active, and falls if it is below
// weights.lower * target_active. `is_relative` is ModelSettings::has_relative_regulation.
float RegulateThreshold(float threshold, uint64_t active_count, uint64_t row_count,
                        RowWeights weights, float target_active, bool is_relative = false);

}  // namespace neurocut::model
