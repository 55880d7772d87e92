#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "model/global_parameters.h"
#include "model/rows.h"
#include "plan/stage_graph.h"

namespace neurocut::dataflow {

class InputDestinationCache;

struct PassInput {
  model::RowBatch rows;
  model::GlobalParameters parameters;
  // A pass of several rows ends early, with is_over_budget, once its work exceeds this. Servers
  // stop as soon as their own share does, so time and memory stay bounded.
  uint64_t work_budget = UINT64_MAX;
  // Scoring only, from cluster version 5 on. Replies then leave out what the router needs to apply
  // max_active, and the pass ends early, with needs_candidates, if that would remove a neuron.
  bool omits_candidates = false;

  // Training only: one label for each row, and the rows as consecutive slices. A slice with a row
  // over the work limit is rejected, and adds nothing to any gradient.
  std::vector<uint8_t> labels;
  std::vector<float> sample_weights;  // See model/sample_weights.h.
  std::vector<uint32_t> slice_row_counts;
  std::optional<float> output_bias_rate;  // Of the step. If absent, that of the model.
  model::LabelWeights label_weights = model::kFullLabelWeights;
  uint32_t arithmetic_version = model::kArithmeticVersion;  // Older only in a replay.
  // The rows are acknowledged, so kMaxVisitLimit replaces max_visits_per_row. After a memory error,
  // a replay can visit more connections than the original step did.
  bool is_replay = false;
};

struct RowResult {
  float logit = 0;  // Not meaningful if the row is over the work limit.
  bool is_over_work_limit = false;
  uint64_t visit_count = 0;
};

struct PassResult {
  // If set, only `work` is meaningful (as a lower bound), and no gradient has been added.
  bool is_over_budget = false;
  // Whether a pass of these rows cannot finish with omits_candidates. If this one had that, only
  // `work` is meaningful (as a lower bound).
  bool needs_candidates = false;
  // The cost of the forward pass, in visits: each source and active neuron counts as several.
  uint64_t work = 0;
  std::vector<RowResult> rows;
  // Training only: all that model::UpdateGlobalParameters needs of this pass, the output bias
  // gradient included. The coordinator only adds up the passes' totals, and never sees rows.
  model::StepTotals totals;
};

// One request to each of `partitions`, and its reply.
struct Hop {
  uint32_t stage_index = 0;
  // The request must go to the StageEvaluator whose reply to this stage's forward hop was added.
  bool is_backward = false;
  std::span<const PartitionId> partitions;
};

// The router's side of one pass: the forward stages in order, and in training then each of them
// backward, in reverse order. It does no I/O. Movable, and not thread-safe.
class Pass {
 public:
  // `graph` and `cache`, which may be null, must outlive it. The caller validates `input`: one
  // threshold for each layer, input ids of this model, and labels and slices that cover the rows.
  // The pass trains if it has a slice. `cache` changes only its requests and its work.
  Pass(const plan::StageGraph& graph, PassInput input, InputDestinationCache* cache = nullptr);
  Pass(Pass&&) noexcept;
  Pass& operator=(Pass&&) noexcept;
  ~Pass();

  bool is_finished() const;
  const PassResult& result() const;  // Requires is_finished().

  // These require that the pass is not finished.
  Hop hop() const;
  // Replaces `payload`. A forward request is self-contained (stage, thresholds, budget, sources),
  // so any replica can compute it. May be called several times for one partition, for hedges.
  void EncodeRequest(PartitionId partition, std::string& payload) const;
  // One call for each partition must succeed. A malformed payload fails and changes nothing.
  Status AddReply(PartitionId partition, std::string_view payload);
  // Merges the replies, applies max_active, and goes on to the next hop.
  void FinishHop();

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace neurocut::dataflow
