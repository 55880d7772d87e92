// Divides the batches of a step into training passes. Sums are in fixed point, so the division has
// no effect on the step's values.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "wire/log.pb.h"

namespace neurocut::training {

// A range in the concatenated rows of the batches of one segment.
struct SegmentRowRange {
  size_t offset = 0;
  size_t count = 0;
};

// A batch, or consecutive rows of one. The servers apply the work limit to each slice separately.
struct BatchSlice {
  size_t row_offset = 0;  // In the segment.
  std::string_view rows;
  std::string_view labels;
};

struct PassPlan {
  size_t segment_index = 0;
  std::vector<BatchSlice> slices;
  // If the only slice is part of a split batch, the rows of that whole batch.
  std::optional<SegmentRowRange> split_batch;
};

// Returns several passes for each large batch, and then one for the other batches of each segment.
// The slices point into `segments`.
std::vector<PassPlan> PlanPasses(std::span<const wire::Segment> segments,
                                 uint32_t input_neuron_count);

}  // namespace neurocut::training
