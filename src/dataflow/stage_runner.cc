#include "dataflow/stage_runner.h"

#include <algorithm>

namespace neurocut::dataflow {
namespace {

// A scoring request that needs more goes to the end of its queue, so that it delays no other much.
constexpr uint32_t kSlicesPerTurn = 12;

}  // namespace

Duration StageRunner::GetScoringDelay() const {
  const std::list<Task>& queue = queues_[wire::LIVE_SCORING];
  return queue.empty() ? Duration() : environment_.GetTime() - queue.front().arrival_time;
}

bool StageRunner::IsExpired(const Task& task) const {
  return (task.is_training && task.context.gradients.expired()) ||
         environment_.GetTime() > task.deadline;
}

void StageRunner::HandleRequest(NodeId router, wire::StageRequest& request,
                                std::optional<StageContext> context) {
  if (!wire::PassClass_IsValid(request.pass_class())) return;
  const TaskKey key(router, request.pass_id(), request.stage_index());
  const auto trace = traces_.find(key);
  if (!context || (request.is_backward() && trace == traces_.end())) {
    return SendReply(key, request.is_backward(), absl::UnavailableError(""));
  }
  if (request.is_backward()) {
    Task task = std::move(traces_.extract(trace).mapped());
    task.is_backward = true;
    task.payload = std::move(*request.mutable_payload());
    task.slice_count = 0;
    return Enqueue(wire::TRAINING, std::move(task));
  }
  // The router resends a request that may have been lost.
  if (trace != traces_.end()) return SendReply(key, /*is_backward=*/false, trace->second.payload);
  if (std::ranges::count(queues_[request.pass_class()], key, &Task::key) != 0) return;
  const TimePoint now = environment_.GetTime();
  Enqueue(request.pass_class(), {.key = key,
                                 .context = *std::move(context),
                                 .is_training = request.pass_class() == wire::TRAINING,
                                 .rank = request.rank(),
                                 .arrival_time = now,
                                 .deadline = now + request.timeout_ms() * 1ms,
                                 .payload = std::move(*request.mutable_payload())});
}

void StageRunner::Enqueue(wire::PassClass pass_class, Task task) {
  std::list<Task>& queue = queues_[pass_class];
  if (queue.empty() && task.is_training) busy_start_time_ = environment_.GetTime();
  auto position = queue.end();
  // A backward request frees its trace, and no other server could take it over.
  const auto get_order = [](const Task& entry) {
    return std::pair(!entry.is_backward, entry.rank);
  };
  while (position != queue.begin() && get_order(*std::prev(position)) > get_order(task)) --position;
  queue.insert(position, std::move(task));
}

bool StageRunner::ComputeSlice(wire::PassClass pass_class) {
  std::list<Task>& queue = queues_[pass_class];
  while (!queue.empty() && IsExpired(queue.front())) queue.pop_front();
  if (queue.empty()) return false;
  Task& task = queue.front();
  const StatusOr<bool> is_complete = ComputeTaskSlice(task);
  if (task.is_training) {
    const TimePoint now = environment_.GetTime();
    task.context.gradients.lock()->busy_duration += now - std::exchange(busy_start_time_, now);
  }
  if (!is_complete.ok()) {
    environment_.Log(runtime::Severity::kWarning, GetMessage(is_complete.status()));
    SendReply(task.key, task.is_backward, is_complete.status());
    queue.pop_front();
  } else if (*is_complete) {
    FinishTask(std::move(task));
    queue.pop_front();
  } else if (!task.is_training && task.slice_count % kSlicesPerTurn == 0) {
    queue.splice(queue.end(), queue, queue.begin());
  }
  return true;
}

StatusOr<bool> StageRunner::ComputeTaskSlice(Task& task) {
  if (task.slice_count++ != 0) return task.evaluator->ComputeSlice(workspace_);
  if (task.is_backward) {
    RETURN_IF_ERROR(task.evaluator->StartBackward(std::move(task.payload),
                                                  task.context.gradients.lock()->sums));
  } else {
    ASSIGN_OR_RETURN(task.evaluator,
                     StageEvaluator::Create(graph_, task.context.partition, task.context.version,
                                            std::move(task.payload)));
  }
  return task.evaluator->ComputeSlice(workspace_);
}

void StageRunner::FinishTask(Task task) {
  StageEvaluator& evaluator = *task.evaluator;
  if (task.is_training && !task.is_backward) {
    task.payload = evaluator.TakeReply();
    SendReply(task.key, /*is_backward=*/false, task.payload);
    const TaskKey key = task.key;
    traces_.emplace(key, std::move(task));
    return;
  }
  SendReply(task.key, task.is_backward, evaluator.TakeReply());
  if (task.is_backward) {
    ++task.context.gradients.lock()->backward_count;
  } else if (evaluator.stage_index() == 0) {
    scored_row_count_ +=
        static_cast<double>(evaluator.row_count()) / graph_.GetPartitions(0).size();
  }
}

void StageRunner::SendReply(const TaskKey& key, bool is_backward, StatusOr<std::string> payload) {
  const auto [router, pass_id, stage_index] = key;
  wire::Envelope message;
  wire::StageReply& reply = *message.mutable_stage_reply();
  reply.set_pass_id(pass_id);
  reply.set_stage_index(stage_index);
  reply.set_is_backward(is_backward);
  if (payload.ok()) {
    reply.set_payload(*std::move(payload));
  } else {
    reply.set_is_declined(true);
    reply.mutable_error()->assign(GetMessage(payload.status()));
  }
  environment_.Send(router, message);
}

void StageRunner::DiscardExpiredTraces() {
  std::erase_if(traces_, [this](const auto& entry) { return IsExpired(entry.second); });
}

void StageRunner::DiscardAll() {
  for (std::list<Task>& queue : queues_) queue.clear();
  traces_.clear();
}

}  // namespace neurocut::dataflow
