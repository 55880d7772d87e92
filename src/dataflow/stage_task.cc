#include "dataflow/stage_task.h"

#include <utility>

namespace neurocut::dataflow {
namespace {

Status StartHop(StageTask& task, const plan::StageGraph& graph) {
  if (task.is_backward) return task.evaluator->StartBackward(task.payload, *task.gradient_sums);
  ASSIGN_OR_RETURN(task.evaluator,
                   StageEvaluator::Create(graph, task.context.partition, task.context.version,
                                          std::move(task.payload)));
  task.evaluator->SplitRows(task.range_count);
  return OkStatus();
}

}  // namespace

bool StageTask::ComputeSlice(const plan::StageGraph& graph, engine::Workspace& workspace) {
  if (!std::exchange(is_hop_started, true)) status = StartHop(*this, graph);
  if (!status.ok()) return true;
  const StatusOr<bool> is_complete = evaluator->ComputeSlice(workspace);
  status = is_complete.status();
  return is_complete.value_or(true);
}

}  // namespace neurocut::dataflow
