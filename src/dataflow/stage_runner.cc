#include "dataflow/stage_runner.h"

#include <utility>

#include "base/bytes.h"
#include "dataflow/task_id.h"

namespace neurocut::dataflow {
namespace {

void AddAnsweredTask(const StageTask& task, AttemptGradients& gradients) {
  if (!task.retained_task_id) {
    ++gradients.backward_count;
    return;
  }
  gradients.last_table_size = task.gradient_sums->GetTableSize();
  gradients.retained_table_size_sum += gradients.last_table_size;
  // A repeated request has the same sums.
  if (gradients.retained_sums.try_emplace(*task.retained_task_id, task.gradient_sums).second) {
    gradients.retained_bytes += task.gradient_sums->GetSealedBytes();
  }
}

}  // namespace

Duration StageRunner::GetBulkDelay() const {
  const TimePoint now = environment_.GetTime();
  return now - queue_.GetArrivalTime(wire::BULK_SCORING).value_or(now);
}

void StageRunner::HandleRequest(NodeId router, wire::StageRequest& request,
                                std::optional<StageContext> context) {
  if (!wire::PassClass_IsValid(request.pass_class())) return;
  const StageTask::Key key(router, request.pass_id(), request.stage_index());
  if (request.is_cancellation()) {
    traces_.erase(key);
    queue_.CancelTask(key, request.is_backward());
    return;
  }
  if (!context) return SendReply(key, request.is_backward(), absl::UnavailableError(""));
  // The router resends a request that may have been lost.
  if (queue_.Contains(request.pass_class(), key, request.is_backward())) return;
  if (request.is_backward()) return HandleBackwardRequest(key, request, *std::move(context));
  if (const auto trace = traces_.find(key); trace != traces_.end()) {
    return SendReply(key, /*is_backward=*/false, trace->second.payload,
                     MakeReplyFields(trace->second));
  }
  StageTask task = MakeTask(key, request, *std::move(context));
  task.payload = std::move(*request.mutable_payload());
  Enqueue(request.pass_class(), std::move(task));
}

StageTask StageRunner::MakeTask(const StageTask::Key& key, const wire::StageRequest& request,
                                StageContext context) const {
  const TimePoint now = environment_.GetTime();
  return {.key = key,
          .context = std::move(context),
          .is_training = request.pass_class() == wire::TRAINING,
          .is_bulk = request.pass_class() == wire::BULK_SCORING,
          .rank = request.rank(),
          .arrival_time = now,
          .deadline = now + request.timeout_ms() * 1ms};
}

void StageRunner::HandleBackwardRequest(const StageTask::Key& key, wire::StageRequest& request,
                                        StageContext context) {
  auto trace = traces_.extract(key);
  const bool may_repeat_forward_hop =
      request.has_forward_hop() && request.is_retained() && request.pass_class() == wire::TRAINING;
  // The router may have used the forward reply of another replica, in another order.
  const bool has_trace =
      !trace.empty() && (!request.has_forward_hop() ||
                         HashBytes(trace.mapped().payload) == request.forward_hop().reply_hash());
  if (!has_trace && !may_repeat_forward_hop) {
    return SendReply(key, /*is_backward=*/true, absl::UnavailableError(""));
  }
  StageTask task =
      has_trace ? std::move(trace.mapped()) : MakeTask(key, request, std::move(context));
  if (!has_trace) task.forward_hop = std::move(*request.mutable_forward_hop());
  task.is_backward = true;
  task.payload = std::move(*request.mutable_payload());
  task.is_hop_started = false;
  const std::shared_ptr<AttemptGradients> gradients = task.context.gradients.lock();
  if (!gradients) return;
  task.gradient_sums = gradients->sums;
  if (request.is_retained()) {
    task.retained_task_id = MakeTaskId(request.rank(), request.call_index());
    task.gradient_sums = std::make_shared<engine::GradientAccumulator>(task.context.partition,
                                                                       gradients->last_table_size);
  }
  Enqueue(wire::TRAINING, std::move(task));
}

void StageRunner::Enqueue(wire::PassClass pass_class, StageTask task) {
  if (task.is_training && !queue_.GetArrivalTime(pass_class)) {
    busy_start_time_ = environment_.GetTime();
  }
  queue_.Insert(pass_class, std::move(task));
}

bool StageRunner::ComputeSlice(wire::PassClass pass_class) {
  const bool has_computed = queue_.ComputeSlice(pass_class, environment_.GetTime());
  for (StageTask& task : queue_.TakeFinishedTasks()) FinishTask(std::move(task));
  return has_computed;
}

void StageRunner::FinishTask(StageTask task) {
  if (task.is_training) {
    const std::shared_ptr<AttemptGradients> gradients = task.context.gradients.lock();
    if (!gradients) return;
    const TimePoint now = environment_.GetTime();
    gradients->busy_duration += now - std::exchange(busy_start_time_, now);
  }
  // A reply with an error message would blame the request instead of this server.
  if (task.context.partition.is_corrupt()) {
    return SendReply(task.key, task.is_backward, absl::UnavailableError(""));
  }
  if (!task.status.ok()) {
    environment_.Log(runtime::Severity::kWarning,
                     absl::IsUnavailable(task.status)
                         ? "a repeated forward request has another reply than on the first replica"
                         : GetMessage(task.status));
    return SendReply(task.key, task.is_backward, task.status);
  }
  StageEvaluator& evaluator = *task.evaluator;
  if (task.is_training && !task.is_backward) {
    task.payload = evaluator.TakeReply();
    SendReply(task.key, /*is_backward=*/false, task.payload, MakeReplyFields(task));
    const StageTask::Key key = task.key;
    traces_.emplace(key, std::move(task));
    return;
  }
  SendReply(task.key, task.is_backward, evaluator.TakeReply(), MakeReplyFields(task));
  if (task.is_backward) {
    AddAnsweredTask(task, *task.context.gradients.lock());
  } else if (evaluator.stage_index() == 0) {
    scored_row_count_ +=
        static_cast<double>(evaluator.row_count()) / graph_.GetPartitions(0).size();
  }
}

wire::StageReply StageRunner::MakeReplyFields(const StageTask& task) {
  wire::StageReply fields;
  if (task.is_training) {
    fields.set_range_count(task.range_count);
    return fields;
  }
  const TimePoint now = environment_.GetTime();
  fields.set_residence_us((now - task.arrival_time) / 1us);
  fields.set_queue_us(queue_meters_[task.is_bulk ? 1 : 0].RecordReply(task.arrival_time, now) /
                      1us);
  return fields;
}

void StageRunner::SendReply(const StageTask::Key& key, bool is_backward,
                            StatusOr<std::string> payload, wire::StageReply fields) {
  const auto [router, pass_id, stage_index] = key;
  wire::Envelope message;
  wire::StageReply& reply = *message.mutable_stage_reply() = std::move(fields);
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
  std::erase_if(traces_, [now = environment_.GetTime()](const auto& entry) {
    return entry.second.IsExpired(now);
  });
}

void StageRunner::DiscardAll() {
  queue_.DiscardAll();
  traces_.clear();
}

}  // namespace neurocut::dataflow
