#include "tests/engine/engine_cluster.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace neurocut::engine {
namespace {

std::string SumPayloads(const std::vector<StageOutput>& outputs) {
  std::vector<uint64_t> sum;
  for (const StageOutput& output : outputs) {
    const std::vector<uint64_t> terms = CopyArray<uint64_t>(output.payloads.at(0)).value();
    sum.resize(std::max(sum.size(), terms.size()));
    std::transform(terms.begin(), terms.end(), sum.begin(), sum.begin(), std::plus());
  }
  return std::string(ViewBytes(sum));
}

}  // namespace

std::vector<std::string> EncodeDeltas(const Partition& partition, std::span<const Change> changes,
                                      size_t shard_count) {
  const ParameterReader reader = partition.OpenVersion(partition.newest_version());
  std::vector<std::string> deltas(shard_count);
  for (size_t shard = 0; shard < shard_count; ++shard) {
    std::vector<CellDifference> differences;
    for (size_t position = shard; position < changes.size(); position += shard_count) {
      const auto [index, value] = changes[position];
      const float old_value = index < reader.store().cells.size() ? reader.ReadValue(index) : 0;
      differences.push_back(CellDifference::Compute(index, old_value, value));
    }
    std::ranges::sort(differences, {}, &CellDifference::index);
    AppendRecords<CellDifference>(deltas[shard], differences);
  }
  return deltas;
}

LocalPass::LocalPass(std::vector<PassEvaluator> evaluators, uint64_t seed)
    : evaluators_(std::move(evaluators)), is_stage_complete_(evaluators_.size()), random_(seed) {}

bool LocalPass::Advance(Workspace& workspace) {
  for (size_t index = 0; index < evaluators_.size(); ++index) {
    if (is_stage_complete_[index]) continue;
    is_stage_complete_[index] = evaluators_[index].ComputeSlice(workspace);
    ++slice_count_;
  }
  if (std::ranges::count(is_stage_complete_, false) > 0) return false;
  is_stage_complete_.flip();

  std::vector<StageOutput> outputs;
  for (PassEvaluator& evaluator : evaluators_) {
    outputs.push_back(evaluator.TakeOutput());
    NEUROCUT_CHECK(outputs.back().kind == outputs.front().kind);
    for (const std::string& bytes : outputs.back().payloads) payload_byte_count_ += bytes.size();
  }
  stage_kinds_.push_back(outputs.front().kind);
  if (outputs.front().kind == StageOutputKind::kResult) {
    result_ = SumPayloads(outputs);
    return true;
  }
  if (outputs.front().kind == StageOutputKind::kBroadcast) {
    broadcasts_.emplace_back();
    for (StageOutput& output : outputs) {
      if (!output.destinations.empty()) SplitBroadcast(output);
      broadcasts_.back().push_back(output.payloads[0]);
    }
  }
  DeliverOutputs(outputs, workspace);
  return false;
}

void LocalPass::Finish(Workspace& workspace) {
  while (!Advance(workspace)) {
  }
}

void LocalPass::SplitBroadcast(StageOutput& output) const {
  std::vector<uint64_t> filters(evaluators_.size());
  for (size_t index = 0; index < filters.size(); ++index)
    filters[index] = uint64_t{1} << index % 64;
  std::vector<std::string> payloads(filters.size());
  NEUROCUT_CHECK(
      evaluators_[0].SplitBroadcast(output.payloads[0], output.destinations, filters, payloads));
  output.payloads = std::move(payloads);
}

void LocalPass::DeliverOutputs(const std::vector<StageOutput>& outputs, Workspace& workspace) {
  const StageOutputKind kind = outputs.front().kind;
  const std::string sum = kind == StageOutputKind::kSum ? SumPayloads(outputs) : "";
  std::vector<StageInput> inputs;
  for (size_t destination = 0; destination < evaluators_.size(); ++destination) {
    inputs.clear();
    if (kind == StageOutputKind::kSum) inputs.push_back({.payload = sum});
    for (uint32_t origin = 0; kind != StageOutputKind::kSum && origin < outputs.size(); ++origin) {
      const std::vector<std::string>& payloads = outputs[origin].payloads;
      const std::string& payload = payloads.at(payloads.size() > 1 ? destination : 0);
      if (payload.empty()) continue;
      inputs.push_back({PartitionId(origin), payload});
      std::swap(inputs.back(), inputs[random_.DrawBelow(inputs.size())]);
    }
    NEUROCUT_CHECK(evaluators_[destination].AcceptInputs(inputs, workspace).ok());
  }
}

EngineCluster::EngineCluster(const model::Network& network, const EngineClusterOptions& options,
                             uint32_t load_thread_count)
    : settings_(network.settings()),
      options_(options),
      threads_(options.thread_count),
      workspace_(threads_),
      replicas_(options.replica_count),
      version_(settings_.initial_version),
      parameters_(model::GetInitialGlobalParameters(settings_)) {
  ThreadPool load_threads(load_thread_count);
  for (auto& replica : replicas_) {
    for (uint32_t index = 0; index < options.partition_count; ++index) {
      replica.push_back(Partition::Load(network, PartitionId(index),
                                        MakeUniformAssignment(network, options.partition_count),
                                        load_threads)
                            .value());
    }
  }
}

model::Digest EngineCluster::ComputePartitionsDigest(uint32_t replica) {
  model::Digest digest = 0;
  for (const auto& partition : replicas_[replica]) digest += partition->ComputeDigest(threads_);
  return digest;
}

LocalPass EngineCluster::StartScoring(const model::RowBatch& rows, Version version,
                                      const model::GlobalParameters& parameters, uint32_t replica) {
  std::vector<PassEvaluator> evaluators;
  for (const auto& partition : replicas_[replica]) {
    evaluators.emplace_back(*partition, version, parameters, rows);
  }
  return {std::move(evaluators), ++pass_count_};
}

std::vector<RowResult> EngineCluster::ScoreRows(const model::RowBatch& rows, uint32_t replica) {
  LocalPass pass = StartScoring(rows, version_, parameters_, replica);
  pass.Finish(workspace_);
  return DecodeScoringResult(settings_, parameters_.output_bias.value, rows.row_count(),
                             pass.result())
      .value();
}

LocalStepResult EngineCluster::ApplyStep(std::span<const model::LabelledRows> batches,
                                         size_t batches_per_pass) {
  std::vector<std::vector<GradientAccumulator>> gradients(replicas_.size());
  for (size_t replica = 0; replica < replicas_.size(); ++replica) {
    for (const auto& partition : replicas_[replica])
      gradients[replica].emplace_back(*partition, gradient_table_size_);
  }
  LocalStepResult step;
  step.totals.active_counts.resize(settings_.layers.size());
  for (size_t first = 0; first < batches.size(); first += batches_per_pass) {
    const uint32_t replica = pass_count_ % replicas_.size();
    RunTrainingPass(batches.subspan(first, std::min(batches_per_pass, batches.size() - first)),
                    replica, gradients[replica], step);
  }
  version_ = version_.GetNext();
  for (uint32_t partition = 0; partition < options_.partition_count; ++partition) {
    const std::vector<std::string> deltas = ComputeDeltas(partition, gradients);
    step.change_count += ParsedLists::Parse(deltas)->record_count;
    for (auto& replica : replicas_) {
      replica[partition]->PrepareDeltas(version_, deltas);
      while (!replica[partition]->ComputePreparationSlice(threads_).value()) {
      }
      NEUROCUT_CHECK(replica[partition]->PromotePreparedVersion().ok());
    }
  }
  parameters_ = model::UpdateGlobalParameters(settings_, parameters_, step.totals);
  return step;
}

void EngineCluster::DropVersionsBefore(Version version) {
  for (auto& replica : replicas_) {
    for (auto& partition : replica) partition->DropVersionsBefore(version);
  }
}

void EngineCluster::RunTrainingPass(std::span<const model::LabelledRows> batches, uint32_t replica,
                                    std::span<GradientAccumulator> gradients,
                                    LocalStepResult& step) {
  model::RowBatch rows;
  TrainingInput training;
  for (const model::LabelledRows& batch : batches) {
    NEUROCUT_CHECK(rows.AppendEncoded(batch.rows.Encode(), settings_.input_count()).ok());
    training.labels.insert(training.labels.end(), batch.labels.begin(), batch.labels.end());
    training.batch_row_counts.push_back(batch.rows.row_count());
  }
  std::vector<PassEvaluator> evaluators;
  evaluators.reserve(options_.partition_count);
  for (uint32_t index = 0; index < options_.partition_count; ++index) {
    evaluators.emplace_back(GetPartition(replica, index), version_, parameters_, rows, training,
                            gradients[index]);
  }
  LocalPass pass(std::move(evaluators), ++pass_count_);
  pass.Finish(workspace_);
  const TrainingResult result = DecodeTrainingResult(settings_, parameters_.output_bias.value,
                                                     rows.row_count(), pass.result())
                                    .value();

  step.visit_count += result.visit_count;
  std::ranges::transform(step.totals.active_counts, result.active_counts,
                         step.totals.active_counts.begin(), std::plus());
  auto next_row = result.rows.begin();
  for (const model::LabelledRows& batch : batches) {
    const auto& batch_rows = step.batches.emplace_back(next_row, next_row + batch.rows.row_count());
    next_row += batch.rows.row_count();
    if (std::ranges::any_of(batch_rows, &RowResult::is_over_work_limit)) continue;
    step.totals.row_count += batch_rows.size();
    step.totals.row_weights += model::ComputeRowWeights(settings_, batch.rows);
    for (size_t row = 0; row < batch_rows.size(); ++row) {
      step.totals.output_bias_gradient +=
          model::ToFixed(model::ComputeOutputError(batch_rows[row].logit, batch.labels[row] != 0));
    }
  }
}

std::vector<std::string> EngineCluster::ComputeDeltas(
    uint32_t partition, std::vector<std::vector<GradientAccumulator>>& gradients) {
  std::vector<ShardUpdater> updaters;
  updaters.reserve(replicas_.size());
  for (const auto& replica : replicas_) updaters.emplace_back(*replica[partition]);
  for (auto& replica_gradients : gradients) {
    std::vector<std::string> shards(updaters.size());
    while (!replica_gradients[partition].EncodeShards(shards, threads_)) {
    }
    gradient_table_size_ = replica_gradients[partition].GetTableSize();
    for (size_t shard = 0; shard < shards.size(); ++shard) {
      updaters[shard].AddGradients(std::move(shards[shard]));
    }
  }
  std::vector<std::string> deltas;
  for (ShardUpdater& updater : updaters) {
    while (!updater.ComputeSlice(threads_).value()) {
    }
    deltas.push_back(updater.TakeDelta());
    digest_change_ += updater.digest_change();
  }
  return deltas;
}

}  // namespace neurocut::engine
