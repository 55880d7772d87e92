// Divides the batches of a step into training passes. Sums are in fixed point, so the division has
// no effect on the step's values.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "runtime/tuning.h"

namespace neurocut::training {

// A batch, or consecutive rows of one.
struct BatchSlice {
  size_t batch_index = 0;
  uint32_t row_begin = 0;
  uint32_t row_count = 0;
  uint64_t size = 0;  // Estimated, in standard rows.
};

using PassPlan = std::vector<BatchSlice>;

// The fewest passes of at most half the maximum size that keep `router_count` routers equally busy.
// They are fewer and larger where their messages would cost more than their rows. With a backlog,
// a small step gets no extra passes: their fixed cost would keep the size limit from growing.
size_t ChoosePassCount(const runtime::Tuning& tuning, uint64_t total_size, size_t router_count,
                       uint32_t partition_count, bool has_backlog = false);

// Returns about `pass_count` passes of about equal size. Only a slice that is much larger than such
// a pass is split, since a split batch with a row over the work limit costs another attempt.
// Several rows always give several passes if `pass_count` exceeds 1.
std::vector<PassPlan> PlanPasses(std::span<const BatchSlice> slices, size_t pass_count);

// Evenly spaced positions between 0 and 1 for passes that go to the routers in turn, each near its
// router's position. See dataflow/replica_weights.h.
std::vector<float> AssignPositions(std::span<const double> router_positions, size_t pass_count);

}  // namespace neurocut::training
