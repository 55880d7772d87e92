// Runs the engines of many servers in one process, with function calls as the exchange. Nothing
// here is thread-safe, and any error from the engine aborts.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "dataflow/input_destination_cache.h"
#include "engine/shard_updater.h"
#include "tests/engine/local_pass.h"

namespace neurocut::engine {

// The deltas of `shard_count` shards that make `changes`, in any order, to the newest version.
std::vector<std::string> EncodeDeltas(const Partition& partition, std::span<const Change> changes,
                                      size_t shard_count = 3);
inline Status ApplyChanges(Partition& partition, Version version, std::span<const Change> changes) {
  return partition.ApplyDeltas(version, EncodeDeltas(partition, changes));
}

void AddStepTotals(const model::StepTotals& totals, model::StepTotals& sum);

struct EngineClusterOptions {
  uint32_t partition_count = 1;
  uint32_t replica_count = 1;
  uint32_t thread_count = 1;
  // Replaces partition_count. By default every partition has a slice of every layer.
  std::optional<model::LayerAssignment> assignment;
};

struct LocalStepResult {
  std::vector<std::vector<RowResult>> batches;
  model::StepTotals totals;
  uint64_t visit_count = 0;
  uint64_t change_count = 0;
};

class EngineCluster {
 public:
  // `network` must outlive it. Loading uses `load_thread_count` threads.
  EngineCluster(const model::Network& network, const EngineClusterOptions& options,
                uint32_t load_thread_count = 2);

  const plan::StageGraph& graph() const { return graph_; }
  uint32_t partition_count() const { return graph_.assignment().partition_count; }
  Version version() const { return version_; }
  const model::GlobalParameters& parameters() const { return parameters_; }
  dataflow::InputDestinationCache& input_cache() { return input_cache_; }
  ThreadPool& threads() { return threads_; }
  Workspace& workspace() { return workspace_; }
  Partition& GetPartition(uint32_t replica, uint32_t partition) {
    return *replicas_[replica][partition];
  }

  // What all steps have added to the digest of the partitions, by ShardUpdater::digest_change.
  model::Digest digest_change() const { return digest_change_; }
  // From every parameter of one model replica, without the global parameters.
  model::Digest ComputePartitionsDigest(uint32_t replica);

  // In training, `gradients` has one element for each partition.
  LocalPass StartPass(dataflow::PassInput input, Version version, uint32_t replica = 0,
                      std::span<GradientAccumulator> gradients = {});
  LocalPass StartScoring(const model::RowBatch& rows, Version version,
                         const model::GlobalParameters& parameters, uint32_t replica = 0);
  // At the newest version.
  std::vector<RowResult> ScoreRows(const model::RowBatch& rows, uint32_t replica = 0);

  // Trains on `batches`, split over the replicas in passes of up to `batches_per_pass`, and makes
  // the next version. Earlier versions stay readable.
  LocalStepResult ApplyStep(std::span<const model::LabelledRows> batches,
                            size_t batches_per_pass = 2);
  void DropVersionsBefore(Version version);

 private:
  void RunTrainingPass(std::span<const model::LabelledRows> batches, uint32_t replica,
                       std::span<GradientAccumulator> gradients, LocalStepResult& step);
  // `gradients` is indexed by replica and then by partition.
  std::vector<std::string> ComputeDeltas(uint32_t partition,
                                         std::vector<std::vector<GradientAccumulator>>& gradients);

  const model::ModelSettings& settings_;
  plan::StageGraph graph_;
  dataflow::InputDestinationCache input_cache_{graph_};
  ThreadPool threads_;
  Workspace workspace_;
  std::vector<std::vector<std::unique_ptr<Partition>>> replicas_;
  Version version_;
  model::GlobalParameters parameters_;
  model::Digest digest_change_ = 0;
  uint64_t pass_count_ = 0;
  size_t gradient_table_size_ = 0;
};

}  // namespace neurocut::engine
