// A router and its servers in one thread, with function calls as the exchange. Any error aborts.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/random.h"
#include "dataflow/pass.h"
#include "dataflow/stage_evaluator.h"

namespace neurocut::engine {

using dataflow::RowResult;

// Consecutive groups of partitions, which share the hidden layers evenly and in order. The first
// group also has the inputs.
model::LayerAssignment MakeGroupedAssignment(size_t layer_count,
                                             const std::vector<uint32_t>& group_sizes);
// Each layer is on one partition, on the partitions of the previous layer, or on a random subset.
model::LayerAssignment DrawLayerAssignment(size_t layer_count, uint32_t partition_count,
                                           Random& random);

struct LocalExchange {
  uint32_t stage_index = 0;
  bool is_backward = false;
  PartitionId partition;
  std::string request;
  std::string reply;
};

class LocalPass {
 public:
  // `partitions` and, in training, `gradients` are indexed by partition. `seed` decides the order
  // in which replies arrive.
  LocalPass(const plan::StageGraph& graph, std::vector<const Partition*> partitions,
            Version version, dataflow::PassInput input,
            std::span<GradientAccumulator> gradients = {}, uint64_t seed = 0,
            dataflow::InputDestinationCache* cache = nullptr);

  // Runs one slice of each unanswered request. Returns true once the pass is finished.
  bool Advance(Workspace& workspace);
  const dataflow::PassResult& Finish(Workspace& workspace);

  const dataflow::Pass& pass() const { return pass_; }
  // By hop.
  const std::vector<LocalExchange>& exchanges() const { return exchanges_; }
  uint64_t slice_count() const { return slice_count_; }
  // Of all requests and replies so far.
  uint64_t CountPayloadBytes() const;

 private:
  struct Call {
    PartitionId partition;
    dataflow::StageEvaluator evaluator;
    bool is_answered = false;
  };

  void StartHop();

  const plan::StageGraph* graph_;
  std::vector<const Partition*> partitions_;
  Version version_;
  std::span<GradientAccumulator> gradients_;
  Random random_;
  dataflow::Pass pass_;
  std::vector<std::vector<Call>> calls_;  // By stage, in the order of their exchanges.
  size_t unanswered_count_ = 0;
  std::vector<LocalExchange> exchanges_;
  uint64_t slice_count_ = 0;
};

}  // namespace neurocut::engine
