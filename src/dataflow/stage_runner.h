#pragma once

#include <array>
#include <map>
#include <optional>

#include "dataflow/queue_meter.h"
#include "dataflow/stage_task.h"
#include "dataflow/task_queue.h"
#include "engine/workspace.h"
#include "runtime/environment.h"

namespace neurocut::dataflow {

// A server's queues of stage requests. It keeps nothing of a scoring request after its reply, and
// the trace of a training request until the backward request.
class StageRunner {
 public:
  // The arguments must outlive this object.
  StageRunner(runtime::Environment& environment, const plan::StageGraph& graph, ThreadPool& threads,
              uint64_t min_range_work = TaskQueue::kMinRangeWork)
      : environment_(environment),
        graph_(graph),
        workspace_(threads),
        queue_(graph_, workspace_, [this] { environment_.RequestAdvance(); }, min_range_work) {}

  const engine::Workspace& workspace() const { return workspace_; }
  // Summed over all servers, this is the number of rows scored, and a little more for hedges.
  double scored_row_count() const { return scored_row_count_; }
  uint64_t training_slice_count() const { return queue_.training_slice_count(); }
  bool HasRequests() const { return !queue_.IsEmpty(); }
  // The age of the first bulk scoring request, or 0.
  Duration GetBulkDelay() const;

  // Declines the request if there is no `context`.
  void HandleRequest(NodeId router, wire::StageRequest& request,
                     std::optional<StageContext> context);
  void SetOverdueWork(OverdueWork overdue) { queue_.SetOverdueWork(overdue); }
  // Also sends the replies of the requests that workers have finished. Returns false if
  // `pass_class` has no request for the node's thread.
  bool ComputeSlice(wire::PassClass pass_class);
  void DiscardExpiredTraces();
  void DiscardAll();

 private:
  StageTask MakeTask(const StageTask::Key& key, const wire::StageRequest& request,
                     StageContext context) const;
  void HandleBackwardRequest(const StageTask::Key& key, wire::StageRequest& request,
                             StageContext context);
  void Enqueue(wire::PassClass pass_class, StageTask task);
  void FinishTask(StageTask task);
  void SendReply(const StageTask::Key& key, bool is_backward, StatusOr<std::string> payload,
                 wire::StageReply fields = {});
  // Returns a reply with only the delays of a scoring `task`, or the range count of a training one.
  wire::StageReply MakeReplyFields(const StageTask& task);

  runtime::Environment& environment_;
  const plan::StageGraph& graph_;
  engine::Workspace workspace_;
  TaskQueue queue_;
  std::map<StageTask::Key, StageTask> traces_;  // The answered forward requests of training passes.
  TimePoint busy_start_time_;  // Of the interval that is not yet in a busy_duration.
  double scored_row_count_ = 0;
  std::array<QueueMeter, 2> queue_meters_;  // By StageTask::is_bulk.
};

}  // namespace neurocut::dataflow
