#include "training/pass_runner.h"

#include <algorithm>

#include "dataflow/slice_scheduler.h"
#include "runtime/timing.h"

namespace neurocut::training {
namespace {

constexpr Duration kEarlyFrameTimeout = 5s;

}  // namespace

PassRunner::PassRunner(runtime::Environment& environment, const model::ModelSettings& settings,
                       state::Replica& replica, ThreadPool& threads)
    : environment_(environment), settings_(settings), replica_(replica), workspace_(threads) {}

bool PassRunner::IsValid(const wire::PassStart& start) const {
  const runtime::Topology& topology = environment_.topology();
  const uint32_t group_count = start.routing().group_count();
  return static_cast<uint32_t>(start.lineup_size()) == topology.partition_count &&
         group_count >= 1 && group_count <= topology.partition_count &&
         start.client() < topology.node_count() &&
         std::ranges::max(start.lineup()) < topology.server_count();
}

void PassRunner::StartPass(NodeId sender, const wire::Envelope& message,
                           std::shared_ptr<AttemptWork> work) {
  const wire::PassStart& start = message.pass_start();
  if (!IsValid(start)) return;
  const NodeId client(start.client());
  auto early_frames = early_frames_.extract(start.pass_id());
  state::StateHandle state = replica_.Acquire(start.state());
  if (!state || (start.has_attempt() && !work))
    return DeclinePass(client, start.pass_id(), OkStatus());

  ForwardStart(sender, message, work.get());
  auto pass = RunningPass::Create(environment_, settings_, start, replica_.partition(),
                                  std::move(state), std::move(work));
  if (!pass.ok()) return DeclinePass(client, start.pass_id(), pass.status());
  passes_.push_back(*std::move(pass));
  if (early_frames.empty()) return;
  for (auto& [peer, frame] : early_frames.mapped().frames) HandleFrame(peer, std::move(frame));
}

void PassRunner::ForwardStart(NodeId sender, const wire::Envelope& message, AttemptWork* work) {
  const wire::PassStart& start = message.pass_start();
  const PartitionId self = environment_.topology().GetPartition(environment_.self());
  const dataflow::Route route = dataflow::MakeRoute(start.lineup_size(), start.routing());
  if (route.GetLeader(self) != self) return;
  std::vector<PartitionId> receivers;
  if (start.has_single_entry() && sender == NodeId(start.client())) {
    receivers = route.ListLeaders();
    std::erase(receivers, self);
  }
  std::ranges::copy(route.ListGroupPeers(self), std::back_inserter(receivers));
  std::vector<NodeId> peers;
  for (const PartitionId receiver : receivers) {
    peers.emplace_back(start.lineup(receiver.value()));
    if (work != nullptr) work->contacted_peers.Insert(peers.back());
  }
  if (!peers.empty()) environment_.Multicast(peers, message);
}

void PassRunner::HandleFrame(NodeId sender, wire::PassFrame frame) {
  const auto found = std::ranges::find(passes_, frame.pass_id(), &RunningPass::id);
  if (found == passes_.end()) {
    EarlyFrames& early = early_frames_[frame.pass_id()];
    early.arrival_time = environment_.GetTime();
    early.frames.emplace_back(sender, std::move(frame));
    return;
  }
  RunningPass& pass = **found;
  pass.RecordDelay(sender, frame, delays_);
  SettlePass(pass, pass.AddFrame(std::move(frame)));
}

RunningPass* PassRunner::ChoosePass(PassKind kind) const {
  RunningPass* best = nullptr;
  TimePoint best_rank = kDistantFuture;
  for (const auto& pass : passes_) {
    const bool is_training = pass->work() != nullptr;
    if (!pass->is_runnable() || is_training != (kind == PassKind::kTraining)) continue;
    if (is_training && pass->work()->is_abandoned) continue;
    const TimePoint rank =
        dataflow::GetScoringRank(pass->start_time(), is_training ? 0 : pass->row_count());
    if (rank < best_rank) {
      best = pass.get();
      best_rank = rank;
    }
  }
  return best;
}

Duration PassRunner::GetScoringDelay() const {
  const RunningPass* pass = ChoosePass(PassKind::kScoring);
  return pass == nullptr ? rounds_.GetDelay() : environment_.GetTime() - pass->start_time();
}

bool PassRunner::ComputeSlice(PassKind kind) {
  RunningPass* pass = ChoosePass(kind);
  if (pass == nullptr) return kind == PassKind::kScoring && rounds_.ComputeSlice(workspace_);
  SettlePass(*pass, pass->ComputeSlice(workspace_));
  return true;
}

void PassRunner::SettlePass(RunningPass& pass, const Status& status) {
  if (pass.work() != nullptr) ++training_event_count_;
  if (!status.ok()) {
    DeclinePass(pass.client(), pass.id(), status);
  } else if (!pass.is_finished()) {
    return;
  } else if (pass.work() == nullptr) {
    scored_row_count_ += pass.new_row_count();
  }
  passes_.erase(std::ranges::find(passes_, pass.id(), &RunningPass::id));
}

void PassRunner::DeclinePass(NodeId client, uint64_t pass_id, const Status& error) {
  if (!error.ok()) environment_.Log(runtime::Severity::kWarning, GetMessage(error));
  wire::Envelope message;
  message.mutable_pass_result()->mutable_error()->assign(GetMessage(error));
  message.mutable_pass_result()->set_pass_id(pass_id);
  message.mutable_pass_result()->set_is_declined(true);
  environment_.Send(client, message);
}

void PassRunner::DiscardAllPasses() {
  passes_.clear();
  rounds_.DiscardAllPipelines();
}

void PassRunner::DiscardObsoletePasses() {
  rounds_.DiscardIdlePipelines();
  const TimePoint now = environment_.GetTime();
  std::erase_if(passes_, [now](const auto& pass) {
    return pass->work() != nullptr ? pass->work()->is_abandoned
                                   : now - pass->start_time() > runtime::kScoringPassTimeout;
  });
  std::erase_if(early_frames_, [now](const auto& entry) {
    return now - entry.second.arrival_time > kEarlyFrameTimeout;
  });
}

}  // namespace neurocut::training
