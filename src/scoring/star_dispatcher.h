#pragma once

#include <cstdint>
#include <list>
#include <memory>

#include "scoring/score_dispatcher.h"
#include "scoring/star_pipeline.h"

namespace neurocut::scoring {

// Runs scoring work with star routing: the gateway itself carries the activations between the
// partitions. Small requests share a few permanent pipelines, and other work gets its own.
class StarDispatcher final : public ScoreDispatcher {
 public:
  // The arguments must outlive this object.
  StarDispatcher(runtime::Environment& environment, const model::ModelSettings& settings,
                 const replication::VersionReader& versions);

  void Submit(const std::shared_ptr<ScoringWork>& work) override;
  TimePoint GetNextSubmitTime(TimePoint last_submit_time, size_t pending_count) const override;
  bool CanReachEveryPartition() const override { return context_.monitor.lineups().size() != 0; }

  void HandleMessage(NodeId sender, wire::Envelope& message) override;
  void HandleLinkFailure(NodeId peer) override;
  TimePoint Advance() override;

 private:
  StarContext context_;
  uint32_t shared_count_;
  std::list<StarPipeline> pipelines_;  // The first shared_count_ are permanent.
  uint32_t next_server_offset_ = 0;
};

}  // namespace neurocut::scoring
