#include "dataflow/stage_runner.h"

#include <utility>

namespace neurocut::dataflow {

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
    return;
  }
  const auto trace = traces_.find(key);
  if (!context || (request.is_backward() && trace == traces_.end())) {
    return SendReply(key, request.is_backward(), absl::UnavailableError(""));
  }
  if (request.is_backward()) {
    StageTask task = std::move(traces_.extract(trace).mapped());
    task.is_backward = true;
    task.payload = std::move(*request.mutable_payload());
    task.is_hop_started = false;
    const std::shared_ptr<AttemptGradients> gradients = task.context.gradients.lock();
    if (!gradients) return;
    task.gradient_sums = gradients->sums;
    return Enqueue(wire::TRAINING, std::move(task));
  }
  // The router resends a request that may have been lost.
  if (trace != traces_.end()) return SendReply(key, /*is_backward=*/false, trace->second.payload);
  if (queue_.Contains(request.pass_class(), key)) return;
  const TimePoint now = environment_.GetTime();
  Enqueue(request.pass_class(), {.key = key,
                                 .context = *std::move(context),
                                 .is_training = request.pass_class() == wire::TRAINING,
                                 .is_bulk = request.pass_class() == wire::BULK_SCORING,
                                 .rank = request.rank(),
                                 .arrival_time = now,
                                 .deadline = now + request.timeout_ms() * 1ms,
                                 .payload = std::move(*request.mutable_payload())});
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
    environment_.Log(runtime::Severity::kWarning, GetMessage(task.status));
    return SendReply(task.key, task.is_backward, task.status);
  }
  StageEvaluator& evaluator = *task.evaluator;
  if (task.is_training && !task.is_backward) {
    task.payload = evaluator.TakeReply();
    SendReply(task.key, /*is_backward=*/false, task.payload);
    const StageTask::Key key = task.key;
    traces_.emplace(key, std::move(task));
    return;
  }
  SendReply(task.key, task.is_backward, evaluator.TakeReply(), MeasureDelays(task));
  if (task.is_backward) {
    ++task.context.gradients.lock()->backward_count;
  } else if (evaluator.stage_index() == 0) {
    scored_row_count_ +=
        static_cast<double>(evaluator.row_count()) / graph_.GetPartitions(0).size();
  }
}

wire::StageReply StageRunner::MeasureDelays(const StageTask& task) {
  wire::StageReply delays;
  if (task.is_training) return delays;
  const TimePoint now = environment_.GetTime();
  delays.set_residence_us((now - task.arrival_time) / 1us);
  delays.set_queue_us(queue_meters_[task.is_bulk ? 1 : 0].RecordReply(task.arrival_time, now) /
                      1us);
  return delays;
}

void StageRunner::SendReply(const StageTask::Key& key, bool is_backward,
                            StatusOr<std::string> payload, wire::StageReply delays) {
  const auto [router, pass_id, stage_index] = key;
  wire::Envelope message;
  wire::StageReply& reply = *message.mutable_stage_reply() = std::move(delays);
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
