#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tuple>

#include "base/time.h"
#include "dataflow/stage_evaluator.h"
#include "engine/gradient_accumulator.h"
#include "engine/workspace.h"
#include "wire/passes.pb.h"

namespace neurocut::dataflow {

// What the backward requests of one attempt leave on one server.
struct AttemptGradients {
  explicit AttemptGradients(engine::GradientAccumulator accumulator)
      : sums(std::make_shared<engine::GradientAccumulator>(std::move(accumulator))) {}

  // Backward requests share it, because a worker's slice can outlast an abandoned attempt.
  std::shared_ptr<engine::GradientAccumulator> sums;
  uint32_t backward_count = 0;  // Of the answered requests that are in `sums`.
  Duration busy_duration{};     // For which some request was queued or being computed.

  // The answered requests with is_retained, by MakeTaskId.
  std::map<uint64_t, std::shared_ptr<const engine::GradientAccumulator>> retained_sums;
  uint64_t retained_bytes = 0;
  uint64_t retained_table_size_sum = 0;
  size_t last_table_size = 0;  // Of a retained request.
};

// What a request is computed on.
struct StageContext {
  const engine::Partition& partition;
  Version version;
  std::shared_ptr<const void> version_handle;  // Keeps `version` readable.
  // Training only. The attempt's requests and traces are dropped once it has expired.
  std::weak_ptr<AttemptGradients> gradients;
};

// A stage request on a server. Any thread may call ComputeSlice, but only one at a time.
struct StageTask {
  using Key = std::tuple<NodeId, uint64_t, uint32_t>;  // The router, pass id and stage index.

  bool IsExpired(TimePoint now) const {
    return (is_training && context.gradients.expired()) || now > deadline;
  }
  // Returns true once the request is complete, or has failed with `status`.
  bool ComputeSlice(const plan::StageGraph& graph, engine::Workspace& workspace);

  Key key;
  StageContext context;
  bool is_training = false;
  bool is_bulk = false;
  bool is_backward = false;
  uint32_t rank = 0;
  TimePoint arrival_time;
  TimePoint deadline;
  // The request's until the evaluator has taken it. In a trace, the reply's.
  std::string payload;
  size_t request_bytes = 0;
  std::shared_ptr<engine::GradientAccumulator> gradient_sums;  // Of a backward request.
  std::optional<uint64_t> retained_task_id;  // If set, `gradient_sums` has only this request.
  // Of a backward request without a trace, until the forward hop has been repeated.
  std::optional<wire::StageRequest::ForwardHop> forward_hop;
  std::optional<StageEvaluator> evaluator;
  size_t range_count = 1;  // See StageEvaluator::SplitRows.
  bool is_hop_started = false;
  bool is_hop_complete = false;
  Status status;
};

}  // namespace neurocut::dataflow
