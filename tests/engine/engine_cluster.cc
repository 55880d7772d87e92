#include "tests/engine/engine_cluster.h"

#include <algorithm>
#include <map>
#include <utility>

namespace neurocut::engine {
namespace {

CellDifference MakeNeuronRecord(const Partition& partition, LocalIndex neuron,
                                std::span<const Change> changes) {
  const CellStore& store = partition.store();
  std::array<Cell, kNeuronFieldCount> old_cells{};
  partition.OpenVersion(partition.newest_version())
      .ReadCells(store.GetNeuronCell(neuron), old_cells);
  std::array new_cells = old_cells;
  for (const auto [index, value] : changes) new_cells[store.GetField(index)].value = value;
  old_cells[kSquareSumField].value = PredictSquareSum(
      {old_cells[kOutputWeightField].value, old_cells[kSquareSumField].value},
      new_cells[kOutputWeightField].value, partition.settings().layers[store.FindLayer(neuron)]);
  CellDifference record = {store.connection_count + neuron};
  for (size_t field = 0; field < kNeuronFieldCount; ++field) {
    record.differences[field] = SubtractBits(new_cells[field].value, old_cells[field].value);
  }
  return record;
}

}  // namespace

std::vector<std::string> EncodeDeltas(const Partition& partition, std::span<const Change> changes,
                                      size_t shard_count) {
  const ParameterReader reader = partition.OpenVersion(partition.newest_version());
  const CellStore& store = reader.store();
  std::vector<CellDifference> records;
  std::map<LocalIndex, std::vector<Change>> neuron_changes;
  for (const auto [index, value] : changes) {
    if (store.IsConnection(index)) {
      records.push_back({index, {SubtractBits(value, reader.ReadValue(index))}});
    } else if (index < store.cell_count()) {
      neuron_changes[store.GetNeuron(index)].push_back({index, value});
    } else {
      records.push_back({store.connection_count + store.GetNeuron(index)});
    }
  }
  for (const auto& [neuron, field_changes] : neuron_changes) {
    records.push_back(MakeNeuronRecord(partition, neuron, field_changes));
  }
  std::ranges::sort(records, {}, &CellDifference::index);
  std::vector<std::vector<CellDifference>> shards(shard_count);
  for (size_t position = 0; position < records.size(); ++position) {
    shards[MixBits(position) % shard_count].push_back(records[position]);
  }
  std::vector<std::string> deltas(shard_count);
  for (size_t shard = 0; shard < shard_count; ++shard) {
    AppendRecords<CellDifference>(deltas[shard], shards[shard]);
  }
  return deltas;
}

void AddStepTotals(const model::StepTotals& totals, model::StepTotals& sum) {
  sum.row_count += totals.row_count;
  sum.output_bias_gradient += totals.output_bias_gradient;
  sum.row_weights += totals.row_weights;
  sum.active_counts.resize(totals.active_counts.size());
  std::ranges::transform(sum.active_counts, totals.active_counts, sum.active_counts.begin(),
                         std::plus());
}

EngineCluster::EngineCluster(const model::Network& network, const EngineClusterOptions& options,
                             uint32_t load_thread_count)
    : settings_(network.settings()),
      graph_(settings_,
             options.assignment.value_or(MakeUniformAssignment(network, options.partition_count))),
      threads_(options.thread_count),
      workspace_(threads_),
      replicas_(options.replica_count),
      version_(settings_.initial_version),
      parameters_(model::GetInitialGlobalParameters(settings_)) {
  ThreadPool load_threads(load_thread_count);
  for (auto& replica : replicas_) {
    for (uint32_t index = 0; index < partition_count(); ++index) {
      replica.push_back(
          Partition::Load(network, PartitionId(index), graph_.assignment(), load_threads).value());
    }
  }
}

model::Digest EngineCluster::ComputePartitionsDigest(uint32_t replica) {
  model::Digest digest = 0;
  for (const auto& partition : replicas_[replica]) digest += partition->ComputeDigest(threads_);
  return digest;
}

LocalPass EngineCluster::StartPass(dataflow::PassInput input, Version version, uint32_t replica,
                                   std::span<GradientAccumulator> gradients) {
  std::vector<const Partition*> partitions;
  for (const auto& partition : replicas_[replica]) partitions.push_back(partition.get());
  return {graph_,    std::move(partitions), version,      std::move(input),
          gradients, ++pass_count_,         &input_cache_};
}

LocalPass EngineCluster::StartScoring(const model::RowBatch& rows, Version version,
                                      const model::GlobalParameters& parameters, uint32_t replica) {
  return StartPass({rows, parameters}, version, replica);
}

std::vector<RowResult> EngineCluster::ScoreRows(const model::RowBatch& rows, uint32_t replica) {
  return StartScoring(rows, version_, parameters_, replica).Finish(workspace_).rows;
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
  for (uint32_t partition = 0; partition < partition_count(); ++partition) {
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
  dataflow::PassInput input = {.parameters = parameters_};
  for (const model::LabelledRows& batch : batches) {
    NEUROCUT_CHECK(input.rows.AppendEncoded(batch.rows.Encode(), settings_.input_count()).ok());
    input.labels.insert(input.labels.end(), batch.labels.begin(), batch.labels.end());
    input.slice_row_counts.push_back(batch.rows.row_count());
  }
  LocalPass pass = StartPass(std::move(input), version_, replica, gradients);
  const dataflow::PassResult& result = pass.Finish(workspace_);
  AddStepTotals(result.totals, step.totals);
  auto next_row = result.rows.begin();
  for (const model::LabelledRows& batch : batches) {
    const auto& batch_rows = step.batches.emplace_back(next_row, next_row + batch.rows.row_count());
    next_row += batch.rows.row_count();
    if (std::ranges::any_of(batch_rows, &RowResult::is_over_work_limit)) continue;
    for (const RowResult& row : batch_rows) step.visit_count += row.visit_count;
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
