#include "dataflow/stage_task.h"

#include <utility>

#include "base/bytes.h"

namespace neurocut::dataflow {
namespace {

Status StartHop(StageTask& task, const plan::StageGraph& graph) {
  if (task.is_backward && !task.forward_hop) {
    return task.evaluator->StartBackward(task.payload, *task.gradient_sums);
  }
  std::string& payload = task.forward_hop ? *task.forward_hop->mutable_payload() : task.payload;
  ASSIGN_OR_RETURN(task.evaluator,
                   StageEvaluator::Create(graph, task.context.partition, task.context.version,
                                          std::move(payload)));
  task.evaluator->SplitRows(task.range_count);
  return OkStatus();
}

}  // namespace

bool StageTask::ComputeSlice(const plan::StageGraph& graph, engine::Workspace& workspace) {
  if (!std::exchange(is_hop_started, true)) status = StartHop(*this, graph);
  if (!status.ok()) return true;
  if (!is_hop_complete) {
    const StatusOr<bool> is_complete = evaluator->ComputeSlice(workspace);
    status = is_complete.status();
    if (!status.ok() || !*is_complete) return !status.ok();
  }
  if (forward_hop) {
    // It has no message, which would blame the batches: the other replica may be the wrong one.
    if (HashBytes(evaluator->TakeReply()) != forward_hop->reply_hash()) {
      status = absl::UnavailableError("");
    }
    forward_hop.reset();
    is_hop_started = false;
    return !status.ok();
  }
  if (!retained_task_id) return true;
  is_hop_complete = true;
  return gradient_sums->SealTables(workspace.threads());
}

}  // namespace neurocut::dataflow
