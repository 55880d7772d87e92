// The single-machine reference: the definition of every score and version, against which the
// cluster is checked. It shares the arithmetic primitives with the engine, and nothing else.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/thread_pool.h"
#include "model/global_parameters.h"
#include "model/network.h"
#include "model/rows.h"
#include "reference/row_evaluator.h"

namespace neurocut::reference {

struct ReferenceBatchResult {
  std::vector<ReferenceRowResult> rows;  // Scored before the step.
  bool is_rejected = false;              // A row is over the work limit, so none was applied.
};

struct ReferenceStepResult {
  std::vector<ReferenceBatchResult> batches;
  ReferenceTotals totals;  // Over the batches that are not rejected.
};

// Holds one version. Not thread-safe. Results do not depend on the thread count or the cache limit.
// Every row's neurons must be below the network's input_count().
class Reference {
 public:
  static constexpr uint64_t kDefaultCacheLimitBytes = uint64_t{12} << 30;

  // `network` and `thread_pool` must outlive the reference. Between calls, cached connections take
  // at most `cache_limit_bytes`; see ParameterStore for the other memory.
  Reference(const model::Network& network, ThreadPool& thread_pool,
            uint64_t cache_limit_bytes = kDefaultCacheLimitBytes);

  Version version() const { return version_; }
  const model::GlobalParameters& global_parameters() const { return state_.global_parameters; }
  model::NeuronParameters GetNeuron(model::NeuronId neuron) const {
    return state_.store.GetNeuron(neuron);
  }
  std::vector<model::Connection> GetConnections(model::NeuronId source);
  uint64_t GetCachedBytes() const { return state_.store.GetCachedBytes(); }

  // The first call reads the whole network.
  model::Digest GetDigest();

  std::vector<ReferenceRowResult> Score(const model::RowBatch& rows);
  // Returns the results of all batches' rows, in order.
  std::vector<ReferenceRowResult> Score(std::span<const model::RowBatch> batches);

  // For each neuron, the share of the rows in which it is active. A row over the work limit counts
  // as having no active neuron.
  std::vector<float> MeasureNeuronActivity(std::span<const model::LabelledRows> batches);

  // Later steps use the rates of `settings`, which must otherwise equal those of the network.
  void SetRates(model::ModelSettings settings) { step_settings_ = std::move(settings); }
  // Later steps use `arithmetic_version`. Version 1 needs the cluster's `initial_output_bias_rate`.
  void SetArithmeticVersion(uint32_t arithmetic_version, float initial_output_bias_rate) {
    arithmetic_version_ = arithmetic_version;
    initial_output_bias_rate_ = initial_output_bias_rate;
  }
  // Later steps use `weights`, which a record of cluster version 4 may have. With nullopt, they
  // compute those that this version would have given them.
  void SetLabelWeights(std::optional<model::LabelWeights> weights) { label_weights_ = weights; }
  // Advances to the next version. `batches` may be empty, and holds at most kMaxRowsPerStep rows.
  ReferenceStepResult ApplyStep(std::span<const model::LabelledRows> batches);
  // The same for batches that a cluster has acknowledged, with kMaxVisitLimit as the limit of a
  // row.
  ReferenceStepResult ReplayStep(std::span<const model::LabelledRows> batches);

 private:
  struct NeuronSums {
    model::Fixed bias = 0;
    model::Fixed output_weight = 0;
  };

  struct alignas(64) Worker {
    RowEvaluator evaluator;
    // Both are empty between steps. The terms of a neuron and its connections share a shard.
    GradientTerms pending_terms;
    std::vector<GradientTerms> shards;
    ReferenceTotals totals;
    SumTable<NeuronSums> neuron_sums;
    SumTable<model::Fixed> connection_sums;
    std::vector<model::Connection*>
        summed_connections;  // Parallel to the entries of connection_sums.
  };

  // What the update of one shard changed.
  struct ShardUpdate {
    model::Digest digest_change = 0;
    std::vector<model::NeuronId>
        raised_biases;  // Neurons that their layer's BiasSummary may not cover.
  };

  // Evaluates the batches that `result` does not mark as rejected, and leaves their gradient terms
  // in the workers. Returns false if it rejected another batch: the terms are then not usable.
  bool ComputeGradients(std::span<const model::LabelledRows> batches, model::LabelWeights weights,
                        ReferenceStepResult& result);
  // Of the rows that ComputeGradients has evaluated.
  // Also sets the label_errors and extra_weights of `result`.
  model::StepLabels SumLabels(std::span<const model::LabelledRows> batches,
                              ReferenceStepResult& result) const;
  // Both consume the shard's terms in all workers. `scratch` is the calling thread's worker.
  void UpdateNeurons(size_t shard_index, Worker& scratch, ShardUpdate& update);
  void UpdateConnections(size_t shard_index, Worker& scratch, ShardUpdate& update);
  void AddToBiasSummary(model::NeuronId neuron);
  size_t FindLayerIndex(model::NeuronId neuron) const;

  const model::Network& network_;
  ThreadPool& thread_pool_;
  ReferenceState state_;
  model::ModelSettings step_settings_ = network_.settings();
  uint32_t arithmetic_version_ = model::kArithmeticVersion;
  float initial_output_bias_rate_ = 0;
  std::optional<model::LabelWeights> label_weights_ = model::kFullLabelWeights;
  model::FeedUsage feed_usage_;
  std::vector<Worker> workers_;  // One for each thread.
  size_t shard_count_ = 0;       // Of the current step.
  Version version_;
  // Both leave out the global parameters.
  std::optional<model::Digest> initial_digest_;
  model::Digest digest_change_ = 0;
};

}  // namespace neurocut::reference
