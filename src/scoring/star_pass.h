#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "engine/activation_merger.h"
#include "scoring/score_dispatcher.h"

namespace neurocut::scoring {

// The gateway's side of one pass with star routing. It keeps the inputs of every stage, so any
// server that holds the version can take over a partition at any stage.
class StarPass {
 public:
  StarPass(uint64_t id, uint32_t partition_count, const std::shared_ptr<ScoringWork>& work,
           replication::VersionSnapshot version);

  const std::weak_ptr<ScoringWork>& work() const { return work_; }
  uint32_t row_count() const { return row_count_; }
  // Whether the work has results, or was dropped.
  bool is_finished() const { return work_.expired(); }

  // `is_holder` says that the receiver computed the previous stage.
  void FillRequest(PartitionId partition, bool is_holder, wire::StageRequest& request) const;
  // Call it once for each partition and stage. After an error the pass must be discarded.
  Status AddResult(const wire::StageResult& result);
  // Starts the next stage, or gives the work its results.
  void FinishStage(const model::ModelSettings& settings);

 private:
  uint64_t id_;
  uint32_t partition_count_;
  std::weak_ptr<ScoringWork> work_;
  uint32_t row_count_;
  replication::VersionSnapshot version_;
  wire::PassStart start_;
  std::vector<engine::ActivationMerger> inputs_;  // For each stage but the first.
  // The results of the present stage are in one of these.
  std::optional<engine::ActivationMerger> activations_;
  std::optional<std::string> sum_;
};

}  // namespace neurocut::scoring
