#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/status.h"
#include "engine/gradient_accumulator.h"
#include "engine/partition.h"
#include "engine/workspace.h"
#include "plan/stage_graph.h"

namespace neurocut::dataflow {

// A server's side of one stage of a pass. Movable, and not thread-safe.
class StageEvaluator {
 public:
  // Starts the forward hop. Fails with kDataLoss on a malformed `request`. The references must
  // outlive it and `version` must stay readable; the partition may gain versions between calls.
  static StatusOr<StageEvaluator> Create(const plan::StageGraph& graph,
                                         const engine::Partition& partition, Version version,
                                         std::string request);
  StageEvaluator(StageEvaluator&&) noexcept;
  StageEvaluator& operator=(StageEvaluator&&) noexcept;
  ~StageEvaluator();

  uint32_t row_count() const;
  uint32_t stage_index() const;
  // Of the forward hop so far, in the unit of PassResult's work.
  uint64_t work() const;

  // Computes about 0.3 ms of the present hop on each thread, and returns true once it is complete.
  // Fails with kDataLoss on a request that turns out to be malformed.
  StatusOr<bool> ComputeSlice(engine::Workspace& workspace);

  // Call it before the first slice. With a `range_count` above 1, ComputeSlice divides the rows
  // into up to that many ranges and leaves them to the caller, whose threads need not wait for each
  // other.
  void SplitRows(size_t range_count);
  // After ComputeSlice: the number of ranges that must be complete before its next call.
  size_t GetPendingRangeCount() const;
  // Computes about 0.3 ms of a pending range on the first thread of `workspace`, and returns true
  // once it is complete. Calls for different ranges may run concurrently.
  bool ComputeRangeSlice(size_t range_index, engine::Workspace& workspace);

  // Call once after each complete hop.
  std::string TakeReply();

  // Starts the backward hop, after the forward hop's TakeReply. Fails if that was not a training
  // request. Only the backward hop touches `gradients`, so a forward hop may be discarded freely.
  Status StartBackward(std::string_view request, engine::GradientAccumulator& gradients);

 private:
  struct State;

  explicit StageEvaluator(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace neurocut::dataflow
