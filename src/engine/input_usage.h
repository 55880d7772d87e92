// How many of a partition's hashed inputs have been trained.
#pragma once

#include <cstdint>

#include "engine/partition.h"

namespace neurocut::engine {

struct InputUsage {
  uint32_t sampled_count = 0;
  uint32_t used_count = 0;  // Of the sampled inputs, those that training has changed.
};

// Counts the partition's part of a fixed sample of the connected inputs, in a few microseconds. So
// the sums over all partitions do not depend on the layout. Both counts are 0 for a model without
// features, whose inputs are not hashed. It may see a part of a prepared version, and does not
// detect memory errors.
InputUsage SampleInputUsage(const Partition& partition);

}  // namespace neurocut::engine
