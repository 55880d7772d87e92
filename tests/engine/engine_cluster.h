// Runs the engines of many servers in one process, with function calls as the exchange. Nothing
// here is thread-safe, and any error from the engine aborts.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/random.h"
#include "engine/pass_evaluator.h"
#include "engine/pass_result.h"
#include "engine/shard_updater.h"

namespace neurocut::engine {

// The deltas of `shard_count` shards that make `changes`, in any order, to the newest version.
std::vector<std::string> EncodeDeltas(const Partition& partition, std::span<const Change> changes,
                                      size_t shard_count = 3);
inline Status ApplyChanges(Partition& partition, Version version, std::span<const Change> changes) {
  return partition.ApplyDeltas(version, EncodeDeltas(partition, changes));
}

// One pass on every partition of a model replica.
class LocalPass {
 public:
  // `evaluators` is indexed by partition. `seed` decides the order in which payloads arrive.
  LocalPass(std::vector<PassEvaluator> evaluators, uint64_t seed);

  // Runs one slice on each partition, and the exchange if that completes the stage on all of them.
  // Returns true once result() is set.
  bool Advance(Workspace& workspace);
  void Finish(Workspace& workspace);

  const std::string& result() const { return result_; }
  const std::vector<StageOutputKind>& stage_kinds() const { return stage_kinds_; }
  // What partition 0 received, by stage and then by origin.
  const std::vector<std::vector<std::string>>& broadcasts() const { return broadcasts_; }
  uint64_t slice_count() const { return slice_count_; }
  uint64_t payload_byte_count() const { return payload_byte_count_; }

 private:
  // Replaces the payload with one for each partition, as the relays of a cluster do.
  void SplitBroadcast(StageOutput& output) const;
  void DeliverOutputs(const std::vector<StageOutput>& outputs, Workspace& workspace);

  std::vector<PassEvaluator> evaluators_;
  std::vector<bool> is_stage_complete_;
  Random random_;
  std::string result_;
  std::vector<StageOutputKind> stage_kinds_;
  std::vector<std::vector<std::string>> broadcasts_;
  uint64_t slice_count_ = 0;
  uint64_t payload_byte_count_ = 0;
};

struct EngineClusterOptions {
  uint32_t partition_count = 1;
  uint32_t replica_count = 1;
  uint32_t thread_count = 1;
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

  Version version() const { return version_; }
  const model::GlobalParameters& parameters() const { return parameters_; }
  ThreadPool& threads() { return threads_; }
  Workspace& workspace() { return workspace_; }
  Partition& GetPartition(uint32_t replica, uint32_t partition) {
    return *replicas_[replica][partition];
  }

  // What all steps have added to the digest of the partitions, by ShardUpdater::digest_change.
  model::Digest digest_change() const { return digest_change_; }
  // From every parameter of one model replica, without the global parameters.
  model::Digest ComputePartitionsDigest(uint32_t replica);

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
  EngineClusterOptions options_;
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
