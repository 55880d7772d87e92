#include "training/round_runner.h"

#include <algorithm>

#include "dataflow/parcel.h"
#include "dataflow/slice_scheduler.h"
#include "runtime/timing.h"
#include "training/pass_input.h"

namespace neurocut::training {

void RoundRunner::HandleRequest(NodeId gateway, wire::RoundRequest& request) {
  Pipeline& pipeline = pipelines_[request.pipeline_id()];
  if (request.round_index() < pipeline.round_index || request.stages().empty()) return;
  if (request.round_index() == pipeline.round_index && !pipeline.is_answered()) return;
  if (pipeline.round_index == 0) pipeline.first_request_time = environment_.GetTime();
  pipeline.gateway = gateway;
  pipeline.is_large = request.is_large();
  pipeline.round_index = request.round_index();
  pipeline.request_time = environment_.GetTime();
  pipeline.results.clear();
  const Status status = StartRound(pipeline, request);
  if (!status.ok()) SendReply(request.pipeline_id(), pipeline, status);
}

Status RoundRunner::StartRound(Pipeline& pipeline, wire::RoundRequest& request) {
  std::vector<Pass> previous_passes = std::exchange(pipeline.passes, {});
  uint64_t row_count = 0;
  for (wire::StageRequest& stage : *request.mutable_stages()) {
    if (stage.has_start()) {
      ASSIGN_OR_RETURN(Pass pass, StartPass(stage.pass_id(), stage.start()));
      pipeline.passes.push_back(std::move(pass));
    } else {
      const auto found = std::ranges::find(previous_passes, stage.pass_id(), &Pass::id);
      if (found == previous_passes.end()) return absl::UnavailableError("the pass is unknown");
      pipeline.passes.push_back(std::move(*found));
      previous_passes.erase(found);
    }
    Pass& pass = pipeline.passes.back();
    std::ranges::move(*stage.mutable_inputs(), std::back_inserter(pass.inputs));
    if (pass.stage_index + pass.inputs.size() != stage.stage_index()) {
      return MakeError(StatusCode::kDataLoss, "stage {} was requested with the inputs of stage {}",
                       stage.stage_index(), pass.stage_index + pass.inputs.size());
    }
    row_count += pass.row_count;
  }
  pipeline.rank = dataflow::GetScoringRank(
      pipeline.is_large ? pipeline.first_request_time : pipeline.request_time, row_count);
  return OkStatus();
}

StatusOr<RoundRunner::Pass> RoundRunner::StartPass(uint64_t pass_id, const wire::PassStart& start) {
  state::StateHandle state = replica_.Acquire(start.state());
  if (!state) return absl::UnavailableError("the state is not readable");
  ASSIGN_OR_RETURN(PassInput input, ParsePassInput(settings_, start, /*is_training=*/false));
  return Pass{pass_id, input.rows.row_count(), state,
              engine::PassEvaluator(replica_.partition(), state->version(),
                                    std::move(input.parameters), std::move(input.rows))};
}

Duration RoundRunner::GetDelay() const {
  Duration delay{};
  for (const auto& [id, pipeline] : pipelines_) {
    if (pipeline.is_answered()) continue;
    delay = std::max(delay, environment_.GetTime() - pipeline.request_time);
  }
  return delay;
}

bool RoundRunner::ComputeSlice(engine::Workspace& workspace) {
  const auto next = std::ranges::min_element(pipelines_, {}, [this](const auto& entry) {
    const Pipeline& pipeline = entry.second;
    return std::tuple(pipeline.is_answered(), pipeline.is_large == was_last_slice_large_,
                      pipeline.rank);
  });
  if (next == pipelines_.end() || next->second.is_answered()) return false;
  auto& [id, pipeline] = *next;
  was_last_slice_large_ = pipeline.is_large;
  const Status status = ComputePass(pipeline, workspace);
  if (!status.ok() || pipeline.results.size() == pipeline.passes.size()) {
    SendReply(id, pipeline, status);
  }
  return true;
}

Status RoundRunner::ComputePass(Pipeline& pipeline, engine::Workspace& workspace) {
  const engine::Partition& partition = replica_.partition();
  Pass& pass = pipeline.passes[pipeline.results.size()];
  if (pass.is_stage_complete) {
    if (pass.inputs.empty()) return absl::DataLossError("a stage was requested twice");
    const engine::StageInput input{PartitionId(), pass.inputs.front()};
    RETURN_IF_ERROR(pass.evaluator.AcceptInputs({&input, 1}, workspace));
    pass.inputs.pop_front();
    ++pass.stage_index;
  }
  pass.is_stage_complete = pass.evaluator.ComputeSlice(workspace);
  // The gateway already has the outputs of the stages that it sent inputs for.
  if (!pass.is_stage_complete || !pass.inputs.empty()) return OkStatus();

  engine::StageOutput output = pass.evaluator.TakeOutput();
  pass.is_finished = output.kind == engine::StageOutputKind::kResult;
  wire::StageResult& result = pipeline.results.emplace_back();
  if (pass.is_finished) {
    result.set_sum(std::move(output.payloads.front()));
    scored_row_count_ += pass.row_count;
  } else {
    dataflow::AppendParcel(*result.mutable_activations(),
                           {partition.id(), {}, output.payloads.front(), output.destinations});
  }
  return OkStatus();
}

void RoundRunner::SendReply(uint64_t pipeline_id, Pipeline& pipeline, const Status& status) {
  if (!status.ok() && !absl::IsUnavailable(status)) {
    environment_.Log(runtime::Severity::kWarning, GetMessage(status));
  }
  wire::Envelope message;
  wire::RoundReply& reply = *message.mutable_round_reply();
  reply.set_pipeline_id(pipeline_id);
  reply.set_round_index(pipeline.round_index);
  for (wire::StageResult& result : std::exchange(pipeline.results, {})) {
    if (status.ok()) *reply.add_results() = std::move(result);
  }
  environment_.Send(pipeline.gateway, message);
  pipeline.rank = kDistantFuture;
  std::erase_if(pipeline.passes,
                [&](const Pass& pass) { return pass.is_finished || !status.ok(); });
}

void RoundRunner::DiscardIdlePipelines() {
  std::erase_if(pipelines_, [now = environment_.GetTime()](const auto& entry) {
    return now - entry.second.request_time > runtime::kScoringPassTimeout;
  });
}

}  // namespace neurocut::training
