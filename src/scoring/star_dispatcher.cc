#include "scoring/star_dispatcher.h"

#include <algorithm>
#include <ranges>

#include "dataflow/routing.h"

namespace neurocut::scoring {
namespace {

// Bounds the version reads while no work is submitted, as when every score is refused as stale.
constexpr Duration kMinSubmitInterval = 2ms;
constexpr Duration kDelegationInterval = 3ms;

auto& FindNextPipeline(auto& pipelines, uint32_t shared_count) {
  return *std::ranges::min_element(pipelines.begin(), std::next(pipelines.begin(), shared_count),
                                   {}, &StarPipeline::GetNextRoundTime);
}

}  // namespace

StarDispatcher::StarDispatcher(runtime::Environment& environment,
                               const model::ModelSettings& settings,
                               const replication::VersionReader& versions)
    : context_{environment, settings, versions,
               Delegator(environment, versions, dataflow::GetStarDepthFactor(settings),
                         [this](const auto& work) {
                           FindNextPipeline(pipelines_, shared_count_).AddWork(work);
                         })},
      shared_count_(dataflow::GetStarPipelineCount(environment.topology())) {
  for (uint32_t offset = 0; offset < shared_count_; ++offset) {
    pipelines_.emplace_back(context_, offset, /*is_shared=*/true);
  }
}

void StarDispatcher::Submit(const std::shared_ptr<ScoringWork>& work) {
  if (work->has_small_requests) return context_.delegator.Submit(work);
  pipelines_.emplace_back(context_, next_server_offset_++ % shared_count_, /*is_shared=*/false)
      .AddWork(work);
}

TimePoint StarDispatcher::GetNextSubmitTime(TimePoint last_submit_time,
                                            size_t pending_count) const {
  // Without this factor, a round of a deep network would carry a small pass for every stage.
  const auto factor =
      static_cast<int64_t>(std::clamp<size_t>(pending_count, 1, context_.depth_factor));
  if (context_.delegator.HasFasterNeighbour()) {
    return last_submit_time + factor * kDelegationInterval;
  }
  return std::max(last_submit_time + factor * kMinSubmitInterval,
                  FindNextPipeline(pipelines_, shared_count_).GetNextRoundTime());
}

void StarDispatcher::HandleMessage(NodeId sender, wire::Envelope& message) {
  const runtime::Role role = context_.environment.topology().GetRole(sender);
  if (role == runtime::Role::kGateway) context_.delegator.HandleMessage(sender, message);
  if (role != runtime::Role::kServer) return;
  context_.selector.RecordReply(sender);
  if (message.has_probe_reply()) return context_.monitor.HandleReply(sender, message.probe_reply());
  const wire::RoundReply& reply = message.round_reply();
  const auto pipeline = std::ranges::find(pipelines_, reply.pipeline_id(), &StarPipeline::id);
  if (pipeline != pipelines_.end()) pipeline->HandleReply(sender, reply);
}

void StarDispatcher::HandleLinkFailure(NodeId peer) {
  if (context_.environment.topology().GetRole(peer) != runtime::Role::kServer) return;
  context_.monitor.Suspect(peer);
  for (StarPipeline& pipeline : pipelines_) pipeline.HandleFailure(peer);
}

TimePoint StarDispatcher::Advance() {
  if (const auto record = context_.versions.GetPassVersion().record) {
    context_.monitor.SetView(*record);
  }
  context_.selector.InvestigateSilentServers();
  TimePoint deadline = std::min(context_.monitor.Advance(), context_.delegator.Advance());
  for (StarPipeline& pipeline : pipelines_) deadline = std::min(deadline, pipeline.Advance());
  for (auto pipeline = std::next(pipelines_.begin(), shared_count_);
       pipeline != pipelines_.end();) {
    pipeline = pipeline->is_empty() ? pipelines_.erase(pipeline) : std::next(pipeline);
  }
  return deadline;
}

}  // namespace neurocut::scoring
