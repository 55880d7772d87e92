#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <string>
#include <vector>

#include "engine/pass_evaluator.h"
#include "runtime/environment.h"
#include "state/replica.h"

namespace neurocut::training {

// A server's side of star routing. For each pipeline of a gateway, it keeps the passes of the
// latest round, and answers a round with one stage of each.
class RoundRunner {
 public:
  // The arguments must outlive this object.
  RoundRunner(runtime::Environment& environment, const model::ModelSettings& settings,
              state::Replica& replica)
      : environment_(environment), settings_(settings), replica_(replica) {}

  uint64_t scored_row_count() const { return scored_row_count_; }

  // Declines the round if the state or an earlier stage of one of its passes is missing. A resent
  // round is ignored while it is running, and computed again if it has been answered.
  void HandleRequest(NodeId gateway, wire::RoundRequest& request);
  // The age of the oldest unanswered round, or 0 if there is none.
  Duration GetDelay() const;
  // Returns false if there is no unanswered round. Large passes get every other slice while small
  // ones wait, and run in the order of their start, so that not all of them time out together.
  bool ComputeSlice(engine::Workspace& workspace);

  void DiscardIdlePipelines();
  void DiscardAllPipelines() { pipelines_.clear(); }

 private:
  struct Pass {
    uint64_t id;
    uint32_t row_count;
    state::StateHandle state;
    engine::PassEvaluator evaluator;
    uint32_t stage_index = 0;
    bool is_stage_complete = false;
    bool is_finished = false;
    std::list<std::string> inputs;  // Of the stages after stage_index.
  };
  struct Pipeline {
    bool is_answered() const { return rank == kDistantFuture; }

    NodeId gateway;
    uint64_t round_index = 0;
    bool is_large = false;
    TimePoint first_request_time;
    TimePoint request_time;
    TimePoint rank = kDistantFuture;  // See GetScoringRank. kDistantFuture once it has answered.
    std::vector<Pass> passes;
    std::vector<wire::StageResult> results;  // Of the first passes.
  };

  Status StartRound(Pipeline& pipeline, wire::RoundRequest& request);
  StatusOr<Pass> StartPass(uint64_t pass_id, const wire::PassStart& start);
  Status ComputePass(Pipeline& pipeline, engine::Workspace& workspace);
  void SendReply(uint64_t pipeline_id, Pipeline& pipeline, const Status& status);

  runtime::Environment& environment_;
  const model::ModelSettings& settings_;
  state::Replica& replica_;
  std::map<uint64_t, Pipeline> pipelines_;  // By id.
  bool was_last_slice_large_ = false;
  uint64_t scored_row_count_ = 0;
};

}  // namespace neurocut::training
