#include "training/running_pass.h"

#include "training/pass_input.h"

namespace neurocut::training {
namespace {

dataflow::ExchangeKind GetExchangeKind(engine::StageOutputKind kind) {
  switch (kind) {
    case engine::StageOutputKind::kBroadcast:
      return dataflow::ExchangeKind::kBroadcast;
    case engine::StageOutputKind::kScatter:
      return dataflow::ExchangeKind::kScatter;
    case engine::StageOutputKind::kSum:
      return dataflow::ExchangeKind::kSum;
    case engine::StageOutputKind::kResult:
      break;
  }
  return dataflow::ExchangeKind::kGroupSum;
}

}  // namespace

StatusOr<std::unique_ptr<RunningPass>> RunningPass::Create(runtime::Environment& environment,
                                                           const model::ModelSettings& settings,
                                                           const wire::PassStart& start,
                                                           const engine::Partition& partition,
                                                           state::StateHandle state,
                                                           std::shared_ptr<AttemptWork> work) {
  ASSIGN_OR_RETURN(PassInput input, ParsePassInput(settings, start, work != nullptr));
  auto& [parameters, rows, training] = input;
  const Version version = state->version();
  auto pass = std::make_unique<RunningPass>(environment, start, std::move(state), std::move(work));
  pass->row_count_ = rows.row_count();
  pass->new_row_count_ = start.is_hedge() ? 0 : pass->row_count_;
  if (pass->work_) {
    pass->evaluator_.emplace(partition, version, std::move(parameters), std::move(rows),
                             std::move(training), pass->work_->gradients);
  } else {
    pass->evaluator_.emplace(partition, version, std::move(parameters), std::move(rows));
  }
  return pass;
}

RunningPass::RunningPass(runtime::Environment& environment, const wire::PassStart& start,
                         state::StateHandle state, std::shared_ptr<AttemptWork> work)
    : environment_(environment),
      id_(start.pass_id()),
      client_(start.client()),
      start_time_(environment.GetTime()),
      lineup_(start.lineup().begin(), start.lineup().end()),
      route_(dataflow::MakeRoute(lineup_.size(), start.routing())),
      partition_id_(environment.topology().GetPartition(environment.self())),
      state_(std::move(state)),
      work_(std::move(work)),
      first_hop_sender_count_(
          route_.PlanAllToAll(partition_id_)[route_.GetFirstHopIndex()].sender_count),
      stage_start_time_(start_time_) {}

Status RunningPass::ComputeSlice(engine::Workspace& workspace) {
  if (has_inputs_) RETURN_IF_ERROR(AcceptInputs(workspace));
  if (!evaluator_->ComputeSlice(workspace)) return OkStatus();
  engine::StageOutput output = evaluator_->TakeOutput();
  is_last_exchange_ = output.kind == engine::StageOutputKind::kResult;
  if (is_last_exchange_ && work_) ++work_->completed_pass_count;
  dataflow::RecordFilter filter;
  if (output.kind == engine::StageOutputKind::kBroadcast) {
    filter = {std::bind_front(&engine::PassEvaluator::SplitBroadcast, &*evaluator_),
              std::move(output.destinations)};
  }
  exchange_.emplace(route_, partition_id_, GetExchangeKind(output.kind), std::move(output.payloads),
                    filter);
  for (wire::PassFrame& frame : std::exchange(early_frames_, {})) {
    if (frame.exchange_index() == exchange_index_) {
      RETURN_IF_ERROR(exchange_->AddFrame(frame.hop_index(), std::move(*frame.mutable_content())));
    } else {
      early_frames_.push_back(std::move(frame));
    }
  }
  return AdvanceExchange();
}

void RunningPass::RecordDelay(NodeId sender, const wire::PassFrame& frame,
                              DelayRecorder& recorder) {
  // Without relays, a later stage of a peer also waits for third servers.
  if (frame.hop_index() != route_.GetFirstHopIndex() ||
      (!route_.uses_relays() && frame.exchange_index() != 0)) {
    return;
  }
  member_delays_.push_back({sender, environment_.GetTime() - stage_start_time_});
  if (member_delays_.size() < first_hop_sender_count_) return;
  recorder.AddStage(work_ != nullptr, member_delays_);
  member_delays_.clear();
}

Status RunningPass::AddFrame(wire::PassFrame frame) {
  if (is_runnable() || frame.exchange_index() != exchange_index_) {
    early_frames_.push_back(std::move(frame));
    return OkStatus();
  }
  RETURN_IF_ERROR(exchange_->AddFrame(frame.hop_index(), std::move(*frame.mutable_content())));
  return AdvanceExchange();
}

Status RunningPass::AdvanceExchange() {
  ASSIGN_OR_RETURN(const bool is_complete,
                   exchange_->Advance(std::bind_front(&RunningPass::SendFrame, this)));
  if (!is_complete) return OkStatus();
  stage_start_time_ = environment_.GetTime();
  // The next slice decodes the inputs, after the frames of the last hop have left.
  (is_last_exchange_ ? is_finished_ : has_inputs_) = true;
  ++exchange_index_;
  if (!is_finished_ || route_.GetLeader(partition_id_) != partition_id_) return OkStatus();
  ASSIGN_OR_RETURN(const std::vector<dataflow::Parcel> parcels, exchange_->GetParcels());
  wire::Envelope message;
  message.mutable_pass_result()->set_pass_id(id_);
  message.mutable_pass_result()->mutable_sum()->assign(parcels.front().payload);
  environment_.Send(client_, message);
  return OkStatus();
}

Status RunningPass::AcceptInputs(engine::Workspace& workspace) {
  ASSIGN_OR_RETURN(const std::vector<dataflow::Parcel> parcels, exchange_->GetParcels());
  std::vector<engine::StageInput> inputs;
  inputs.reserve(parcels.size());
  for (const dataflow::Parcel& parcel : parcels) inputs.push_back({parcel.origin, parcel.payload});
  RETURN_IF_ERROR(evaluator_->AcceptInputs(inputs, workspace));
  exchange_.reset();
  has_inputs_ = false;
  return OkStatus();
}

void RunningPass::SendFrame(std::span<const PartitionId> receivers, uint32_t hop_index,
                            std::string_view content) {
  wire::Envelope message;
  wire::PassFrame& frame = *message.mutable_pass_frame();
  frame.set_pass_id(id_);
  frame.set_exchange_index(exchange_index_);
  frame.set_hop_index(hop_index);
  frame.mutable_content()->assign(content);
  std::vector<NodeId> peers;
  peers.reserve(receivers.size());
  for (const PartitionId receiver : receivers) {
    peers.push_back(lineup_[receiver.value()]);
    if (work_) work_->contacted_peers.Insert(peers.back());
  }
  environment_.Multicast(peers, message);
}

}  // namespace neurocut::training
