#pragma once

#include <array>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <tuple>

#include "dataflow/stage_evaluator.h"
#include "engine/gradient_accumulator.h"
#include "engine/workspace.h"
#include "runtime/environment.h"

namespace neurocut::dataflow {

// What the backward requests of one attempt leave on one server.
struct AttemptGradients {
  engine::GradientAccumulator sums;
  uint32_t backward_count = 0;  // Of the requests that have been answered.
  Duration busy_duration{};     // For which some request was queued or being computed.
};

// What a request is computed on.
struct StageContext {
  const engine::Partition& partition;
  Version version;
  std::shared_ptr<const void> version_handle;  // Keeps `version` readable.
  // Training only. The attempt's requests and traces are dropped once it has expired.
  std::weak_ptr<AttemptGradients> gradients;
};

// A server's queues of stage requests. It keeps nothing of a scoring request after its reply, and
// the trace of a training request until the backward request.
class StageRunner {
 public:
  // The arguments must outlive this object.
  StageRunner(runtime::Environment& environment, const plan::StageGraph& graph, ThreadPool& threads)
      : environment_(environment), graph_(graph), workspace_(threads) {}

  const engine::Workspace& workspace() const { return workspace_; }
  // Summed over all servers, this is the number of rows scored, and a little more for hedges.
  double scored_row_count() const { return scored_row_count_; }
  // The age of the oldest live scoring request, or 0.
  Duration GetScoringDelay() const;

  // Declines the request if there is no `context`.
  void HandleRequest(NodeId router, wire::StageRequest& request,
                     std::optional<StageContext> context);
  // Returns false if `pass_class` has no request.
  bool ComputeSlice(wire::PassClass pass_class);
  void DiscardExpiredTraces();
  void DiscardAll();

 private:
  using TaskKey = std::tuple<NodeId, uint64_t, uint32_t>;  // The router, pass id and stage index.

  struct Task {
    TaskKey key;
    StageContext context;
    bool is_training = false;
    bool is_backward = false;
    uint32_t rank = 0;
    TimePoint arrival_time;
    TimePoint deadline;
    // The request's until the evaluator has taken it. In a trace, the reply's.
    std::string payload;
    std::optional<StageEvaluator> evaluator;
    uint32_t slice_count = 0;
  };

  bool IsExpired(const Task& task) const;
  void Enqueue(wire::PassClass pass_class, Task task);
  StatusOr<bool> ComputeTaskSlice(Task& task);
  void FinishTask(Task task);
  void SendReply(const TaskKey& key, bool is_backward, StatusOr<std::string> payload);

  runtime::Environment& environment_;
  const plan::StageGraph& graph_;
  engine::Workspace workspace_;
  std::array<std::list<Task>, wire::PassClass_ARRAYSIZE> queues_;  // By class.
  std::map<TaskKey, Task> traces_;  // The answered forward requests of training passes.
  TimePoint busy_start_time_;       // Of the interval that is not yet in a busy_duration.
  double scored_row_count_ = 0;
};

}  // namespace neurocut::dataflow
