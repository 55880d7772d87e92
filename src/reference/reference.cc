#include "reference/reference.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/prefetch.h"
#include "model/sample_weights.h"
#include "model/update_rules.h"
#include "reference/network_scan.h"

namespace neurocut::reference {
namespace {

constexpr size_t kMinShardsPerThread = 4;
constexpr size_t kMaxShardCount = 4096;
// With one shard for this many rows, a shard's table of sums fits the second-level cache.
constexpr size_t kRowsPerShard = 128;
// Terms move to the shards in bulk, so that several share each TLB miss.
constexpr size_t kMaxPendingTermCount = 16'384;
// The neurons whose records can share a 4 KiB page share a shard, for the same reason.
constexpr size_t kNeuronsPerPage = 128;
// About a quarter of a shard's terms have distinct keys.
constexpr double kSlotsPerTerm = 1.25;

// Prefetches get_address(index) and calls process(index) for each index below `count`. Prefetches
// that miss the TLB overlap only if they are consecutive, so they are issued in blocks.
void RunWithPrefetch(size_t count, auto get_address, auto process) {
  constexpr size_t kBlockSize = 256;
  for (size_t begin = 0; begin < count; begin += kBlockSize) {
    const size_t end = std::min(begin + kBlockSize, count);
    for (size_t index = begin; index < end; ++index) PrefetchLine(get_address(index));
    for (size_t index = begin; index < end; ++index) process(index);
  }
}

// Calls task(row_index, thread_index) in parallel. Claiming one row at a time would make the
// threads contend for the pool's counter and for the cache lines of the results.
void RunOverRows(ThreadPool& thread_pool, size_t row_count, ThreadPool::Task task) {
  constexpr size_t kRowsPerTask = 4;
  thread_pool.RunTasks((row_count + kRowsPerTask - 1) / kRowsPerTask,
                       [&](size_t task_index, size_t thread_index) {
                         const size_t end = std::min((task_index + 1) * kRowsPerTask, row_count);
                         for (size_t index = task_index * kRowsPerTask; index < end; ++index)
                           task(index, thread_index);
                       });
}

void MoveToShards(GradientTerms& terms, std::span<GradientTerms> shards) {
  const auto find_shard = [&](model::NeuronId neuron) -> GradientTerms& {
    return shards[ScaleToRange(MixBits(neuron / kNeuronsPerPage), shards.size())];
  };
  for (const NeuronGradient& term : terms.neurons) find_shard(term.neuron).neurons.push_back(term);
  for (const ConnectionGradient& term : terms.connections) {
    find_shard(term.source).connections.push_back(term);
  }
  terms.neurons.clear();
  terms.connections.clear();
}

}  // namespace

Reference::Reference(const model::Network& network, ThreadPool& thread_pool,
                     uint64_t cache_limit_bytes)
    : network_(network),
      thread_pool_(thread_pool),
      state_{network.settings(), ParameterStore(network, thread_pool, cache_limit_bytes),
             model::GetInitialGlobalParameters(network.settings()),
             SummarizeBiases(network, thread_pool)},
      version_(network.settings().initial_version) {
  for (size_t index = 0; index < thread_pool.thread_count(); ++index) {
    workers_.push_back({RowEvaluator(state_)});
  }
}

std::vector<model::Connection> Reference::GetConnections(model::NeuronId source) {
  std::vector<model::Connection> connections;
  const std::span<const model::Connection> cached =
      state_.store.GetConnections(source, connections);
  connections.assign(cached.begin(), cached.end());
  state_.store.TrimCache();
  return connections;
}

model::Digest Reference::GetDigest() {
  if (!initial_digest_) initial_digest_ = HashNetwork(network_, thread_pool_);
  return *initial_digest_ + digest_change_ + model::ComputeDigest(state_.global_parameters);
}

std::vector<ReferenceRowResult> Reference::Score(const model::RowBatch& rows) {
  return Score(std::span(&rows, 1));
}

std::vector<ReferenceRowResult> Reference::Score(std::span<const model::RowBatch> batches) {
  std::vector<std::span<const model::Input>> rows;
  for (const model::RowBatch& batch : batches) {
    for (uint32_t index = 0; index < batch.row_count(); ++index) {
      rows.push_back(batch.GetRow(index));
    }
  }
  std::vector<ReferenceRowResult> results(rows.size());
  RunOverRows(thread_pool_, rows.size(), [&](size_t index, size_t thread_index) {
    results[index] = workers_[thread_index].evaluator.RunForward(rows[index]);
  });
  state_.store.TrimCache();
  return results;
}

std::vector<float> Reference::MeasureNeuronActivity(std::span<const model::LabelledRows> batches) {
  std::vector<float> activity(state_.settings.neuron_count());
  std::atomic<uint64_t> row_count = 0;
  constexpr size_t kBatchesPerTrim = 1000;
  while (!batches.empty()) {
    const size_t batch_count = std::min(batches.size(), kBatchesPerTrim);
    RunOverRows(thread_pool_, batch_count, [&](size_t batch_index, size_t thread_index) {
      const model::RowBatch& rows = batches[batch_index].rows;
      RowEvaluator& evaluator = workers_[thread_index].evaluator;
      row_count += rows.row_count();
      for (uint32_t index = 0; index < rows.row_count(); ++index) {
        if (evaluator.RunForward(rows.GetRow(index)).is_over_work_limit) continue;
        for (const model::NeuronId id : evaluator.ListActiveNeurons())
          std::atomic_ref(activity[id]) += 1;
      }
    });
    state_.store.TrimCache();
    batches = batches.subspan(batch_count);
  }
  const auto divisor = static_cast<float>(std::max<uint64_t>(row_count, 1));
  for (float& share : activity) share /= divisor;
  return activity;
}

ReferenceStepResult Reference::ApplyStep(std::span<const model::LabelledRows> batches) {
  version_ = version_.GetNext();
  ReferenceStepResult result;
  result.batches.resize(batches.size());
  model::LabelWeights weights = label_weights_.value_or(model::kFullLabelWeights);
  const auto recompute_gradients = [&] {
    for (Worker& worker : workers_) std::ranges::fill(worker.shards, GradientTerms());
    NEUROCUT_CHECK(ComputeGradients(batches, weights, result));
  };
  if (!ComputeGradients(batches, weights, result)) recompute_gradients();
  const model::StepLabels labels = SumLabels(batches, result);
  if (!label_weights_) {
    const model::FeedLimit& limit = state_.settings.guards.feed_limit;
    weights = feed_usage_.ChooseWeights(limit, labels);
    feed_usage_.AddStep(limit, labels, weights);
    if (weights != model::kFullLabelWeights) recompute_gradients();
  }

  ReferenceTotals& totals = result.totals;
  totals.active_counts.resize(state_.settings.layers.size());
  for (const Worker& worker : workers_) {
    totals.row_count += worker.totals.row_count;
    totals.output_bias_gradient += worker.totals.output_bias_gradient;
    totals.visit_count += worker.totals.visit_count;
    totals.gradient_connection_count += worker.totals.gradient_connection_count;
    for (size_t index = 0; index < totals.active_counts.size(); ++index) {
      totals.active_counts[index] += worker.totals.active_counts[index];
    }
  }

  for (size_t index = 0; index < batches.size(); ++index) {
    if (result.batches[index].is_rejected) continue;
    const model::RowBatch& rows = batches[index].rows;
    totals.row_weights +=
        model::ComputeRowWeights(state_.settings, arithmetic_version_, rows, 0, rows.row_count());
  }

  std::vector<ShardUpdate> updates(totals.row_count > 0 ? shard_count_ : 0);
  thread_pool_.RunTasks(updates.size(), [&](size_t shard_index, size_t thread_index) {
    ShardUpdate update;
    UpdateNeurons(shard_index, workers_[thread_index], update);
    UpdateConnections(shard_index, workers_[thread_index], update);
    updates[shard_index] = std::move(update);
  });
  for (const ShardUpdate& update : updates) {
    digest_change_ += update.digest_change;
    for (const model::NeuronId neuron : update.raised_biases) AddToBiasSummary(neuron);
  }
  state_.global_parameters =
      model::UpdateGlobalParameters(step_settings_, state_.global_parameters, totals);
  state_.store.TrimCache();
  return result;
}

ReferenceStepResult Reference::ReplayStep(std::span<const model::LabelledRows> batches) {
  state_.max_visits_per_row = model::kMaxVisitLimit;
  ReferenceStepResult result = ApplyStep(batches);
  state_.max_visits_per_row = state_.settings.max_visits_per_row;
  return result;
}

model::StepLabels Reference::SumLabels(std::span<const model::LabelledRows> batches,
                                       ReferenceStepResult& result) const {
  model::LabelRowCounts row_counts{};
  for (size_t index = 0; index < batches.size(); ++index) {
    if (result.batches[index].is_rejected) continue;
    for (const uint8_t label : batches[index].labels) ++row_counts[label != 0];
  }
  for (const Worker& worker : workers_) {
    for (const bool label : {false, true}) {
      result.totals.label_errors[label] += worker.totals.label_errors[label];
      result.totals.extra_weights[label] += worker.totals.extra_weights[label];
    }
  }
  return result.totals.WeighLabels(row_counts);
}

bool Reference::ComputeGradients(std::span<const model::LabelledRows> batches,
                                 model::LabelWeights weights, ReferenceStepResult& result) {
  for (Worker& worker : workers_) {
    worker.totals = {};
    worker.totals.active_counts.resize(state_.settings.layers.size());
  }
  std::vector<std::pair<size_t, uint32_t>> rows;  // The batch's index and the row's.
  for (size_t batch_index = 0; batch_index < batches.size(); ++batch_index) {
    if (result.batches[batch_index].is_rejected) continue;
    const uint32_t row_count = batches[batch_index].rows.row_count();
    NEUROCUT_CHECK(batches[batch_index].labels.size() == row_count);
    result.batches[batch_index].rows.resize(row_count);
    for (uint32_t index = 0; index < row_count; ++index) rows.emplace_back(batch_index, index);
  }
  NEUROCUT_CHECK(rows.size() <= model::kMaxRowsPerStep);
  shard_count_ = std::max(std::min(rows.size() / kRowsPerShard, kMaxShardCount),
                          kMinShardsPerThread * workers_.size());
  for (Worker& worker : workers_)
    worker.shards.resize(std::max(worker.shards.size(), shard_count_));

  const model::OutputErrorRule error_rule(step_settings_, state_.global_parameters.output_bias,
                                          arithmetic_version_ == model::kFirstArithmeticVersion
                                              ? initial_output_bias_rate_
                                              : step_settings_.output_bias_rate,
                                          weights);
  RunOverRows(thread_pool_, rows.size(), [&](size_t task_index, size_t thread_index) {
    const auto [batch_index, row_index] = rows[task_index];
    const model::LabelledRows& batch = batches[batch_index];
    Worker& worker = workers_[thread_index];
    const ReferenceRowResult row = worker.evaluator.RunForward(batch.rows.GetRow(row_index));
    result.batches[batch_index].rows[row_index] = row;
    if (row.is_over_work_limit) return;
    worker.evaluator.RunBackward(error_rule, batch.labels[row_index] != 0,
                                 model::GetSampleWeight(batch.weights, row_index),
                                 worker.pending_terms, worker.totals);
    if (worker.pending_terms.neurons.size() + worker.pending_terms.connections.size() >=
        kMaxPendingTermCount) {
      MoveToShards(worker.pending_terms, std::span(worker.shards).first(shard_count_));
    }
  });
  thread_pool_.RunTasks(workers_.size(), [&](size_t index, size_t) {
    MoveToShards(workers_[index].pending_terms,
                 std::span(workers_[index].shards).first(shard_count_));
  });

  bool is_usable = true;
  for (const auto& [batch_index, row_index] : rows) {
    if (result.batches[batch_index].rows[row_index].is_over_work_limit) {
      result.batches[batch_index].is_rejected = true;
      is_usable = false;
    }
  }
  return is_usable;
}

void Reference::UpdateNeurons(size_t shard_index, Worker& scratch, ShardUpdate& update) {
  SumTable<NeuronSums>& sums = scratch.neuron_sums;
  size_t term_count = 0;
  for (const Worker& worker : workers_) term_count += worker.shards[shard_index].neurons.size();
  sums.Reset(term_count, kSlotsPerTerm);
  for (Worker& worker : workers_) {
    for (const NeuronGradient& term : worker.shards[shard_index].neurons) {
      NeuronSums& gradient = sums.FindOrAdd(term.neuron);
      gradient.bias += term.bias;
      gradient.output_weight += term.output_weight;
    }
    worker.shards[shard_index].neurons.clear();
  }
  const auto entries = sums.GetEntries();
  const auto get_neuron = [&](size_t index) {
    return state_.store.GetPrefetchAddress(entries[index].key);
  };
  RunWithPrefetch(entries.size(), get_neuron, [&](size_t index) {
    const auto& [neuron, gradient] = entries[index];
    const size_t layer_index = FindLayerIndex(neuron);
    const model::LayerSettings& layer = step_settings_.layers[layer_index];
    model::NeuronParameters& parameters = state_.store.GetMutableNeuron(neuron);
    update.digest_change -= HashNeuron(neuron, parameters);
    parameters.bias =
        model::ApplyClippedSgd(parameters.bias, gradient.bias, layer.bias_rate, layer.clip,
                               layer.is_regulated() ? 0 : model::kMaxParameter);
    parameters.output_weight =
        model::UpdateOutputWeight(parameters.output_weight, gradient.output_weight, layer);
    update.digest_change += HashNeuron(neuron, parameters);
    if (gradient.bias != 0 && (parameters.bias > state_.bias_summaries[layer_index].upper_bound ||
                               CanActivateAlone(layer, parameters.bias))) {
      update.raised_biases.push_back(neuron);
    }
  });
}

void Reference::UpdateConnections(size_t shard_index, Worker& scratch, ShardUpdate& update) {
  SumTable<model::Fixed>& sums = scratch.connection_sums;
  size_t term_count = 0;
  for (const Worker& worker : workers_) term_count += worker.shards[shard_index].connections.size();
  sums.Reset(term_count, kSlotsPerTerm);
  for (Worker& worker : workers_) {
    for (const ConnectionGradient& term : worker.shards[shard_index].connections) {
      sums.FindOrAdd(uint64_t{term.source} << 32 | term.connection_index) += term.weight;
    }
    worker.shards[shard_index].connections.clear();
  }
  const auto entries = sums.GetEntries();
  std::vector<model::Connection*>& connections = scratch.summed_connections;
  connections.clear();
  for (const auto& [key, gradient] : entries) {
    connections.push_back(&state_.store.GetMutableConnections(key >> 32)[key & UINT32_MAX]);
  }
  const auto get_connection = [&](size_t index) { return connections[index]; };
  RunWithPrefetch(entries.size(), get_connection, [&](size_t index) {
    const auto [key, gradient] = entries[index];
    const model::NeuronId source = key >> 32;
    auto& [target, weight] = *connections[index];
    const model::LayerSettings& layer = step_settings_.layers[FindLayerIndex(target)];
    update.digest_change -= model::HashConnection(source, target, weight);
    weight = model::UpdateConnectionWeight(weight, gradient, layer);
    update.digest_change += model::HashConnection(source, target, weight);
  });
}

void Reference::AddToBiasSummary(model::NeuronId neuron) {
  const size_t layer_index = FindLayerIndex(neuron);
  const float bias = state_.store.GetNeuron(neuron).bias;
  BiasSummary& summary = state_.bias_summaries[layer_index];
  summary.upper_bound = std::max(summary.upper_bound, bias);
  if (CanActivateAlone(state_.settings.layers[layer_index], bias)) {
    summary.spontaneous_neurons.insert(neuron);
  }
}

size_t Reference::FindLayerIndex(model::NeuronId neuron) const {
  const std::vector<model::LayerSettings>& layers = state_.settings.layers;
  return std::ranges::upper_bound(layers, neuron, {}, &model::LayerSettings::end) - layers.begin();
}

}  // namespace neurocut::reference
