#include "engine/shard_updater.h"

#include <algorithm>
#include <utility>

#include "engine/index_ranges.h"
#include "engine/range_digests.h"
#include "model/update_rules.h"

namespace neurocut::engine {
namespace {

[[gnu::noinline]] Status MakeInvalidIndexError(ParameterIndex index) {
  return MakeError(StatusCode::kDataLoss, "parameter index {} cannot have a gradient", index);
}

}  // namespace

void ShardUpdater::AddGradients(std::string encoded_shard) {
  NEUROCUT_CHECK(ranges_.empty());
  encoded_shards_.push_back(std::move(encoded_shard));
}

StatusOr<bool> ShardUpdater::ComputeSlice(ThreadPool& threads) {
  const CellStore& store = partition_->store();
  RETURN_IF_ERROR(partition_->VerifyLayout());
  if (ranges_.empty()) {
    ASSIGN_OR_RETURN(lists_, ParsedLists::Parse(encoded_shards_));
    std::vector bounds = lists_.SplitIndices(ChooseRangeCount(lists_.record_count, threads));
    // A neuron has one record, so its gradients must be in one range.
    for (ParameterIndex& bound : bounds) {
      if (!store.IsConnection(bound) && bound < store.cell_count()) bound -= store.GetField(bound);
    }
    overwritten_hashes_.resize(store.range_count());
    for (size_t range = 0; range + 1 < bounds.size(); ++range) {
      ranges_.push_back({partition_,
                         layers_,
                         {lists_, bounds[range], bounds[range + 1]},
                         overwritten_hashes_,
                         std::vector<model::Digest>(overwritten_hashes_.size())});
    }
    work_ = StartRanges(ranges_, threads);
  }
  return work_->ComputeSlice();
}

std::string ShardUpdater::TakeDelta() {
  std::string delta = std::move(ranges_.front().delta);
  for (const Range& range : std::span(ranges_).subspan(1)) delta += range.delta;
  return delta;
}

model::Digest ShardUpdater::digest_change() const { return SumDigests(SumDigestChanges()); }

std::vector<model::Digest> ShardUpdater::SumDigestChanges() const {
  std::vector<model::Digest> sums(partition_->store().range_count());
  for (const Range& range : ranges_) {
    std::ranges::transform(sums, range.digest_changes, sums.begin(), std::plus());
  }
  return sums;
}

Status ShardUpdater::Range::ComputeSlice() {
  constexpr size_t kGradientsPerSlice = 6'000;
  constexpr size_t kDeltaBytesPerGradient = 5;
  delta.reserve(merger.max_record_count() * kDeltaBytesPerGradient);
  const ParameterReader reader = partition->OpenVersion(partition->newest_version());
  for (size_t count = 0; count < kGradientsPerSlice && !is_complete();) {
    ASSIGN_OR_RETURN(const std::span<Gradient> gradients, merger.MergeNext());
    count += gradients.size();
    const std::span<const Gradient> sums = SumByIndex(gradients);
    const size_t connection_count = reader.store().CountConnections(sums);
    const size_t hashed_count = differences.size();
    // A corrupt value can absorb its update. It is then in no delta, and no later check reads it.
    if (!reader.store().VerifyParameters(sums)) return partition->CheckMemory();
    UpdateConnections(reader, sums.first(connection_count));
    RETURN_IF_ERROR(UpdateNeurons(reader, sums.subspan(connection_count)));
    AddOverwrittenHashes(reader, std::span(differences).subspan(hashed_count), overwritten_hashes);
  }
  AppendRecords<CellDifference>(delta, differences);
  differences.clear();
  return OkStatus();
}

[[gnu::flatten]] void ShardUpdater::Range::UpdateConnections(const ParameterReader reader,
                                                             std::span<const Gradient> gradients) {
  const CellStore& store = reader.store();
  const model::LayerSettings* const first_layer = layers;
  Appender appender(differences, gradients.size());
  for (const auto [index, source, sum] : gradients) {
    const LocalIndex target = store.GetTarget(index);
    const float weight = reader.ReadValue(index);
    const model::LayerSettings& layer = first_layer[store.FindLayer(target)];
    const float new_weight = model::UpdateConnectionWeight(weight, sum, layer);
    const model::NeuronId target_id = store.GetNeuronId(target);
    digest_changes[index / kCellsPerRange] += model::HashConnection(source, target_id, new_weight) -
                                              model::HashConnection(source, target_id, weight);
    const uint32_t difference = SubtractBits(new_weight, weight);
    appender.AppendIf(difference != 0, index, difference);
  }
}

Status ShardUpdater::Range::UpdateNeurons(const ParameterReader reader,
                                          std::span<const Gradient> gradients) {
  const CellStore& store = reader.store();
  const ParameterIndex first_hidden_cell = store.GetNeuronCell(store.layer_offsets[1]);
  size_t count = neuron_sums.size();
  neuron_sums.resize(count + gradients.size());
  std::ranges::fill(std::span(neuron_sums).subspan(count), NeuronSums{});
  LocalIndex last_neuron = count == 0 ? kNoParameterIndex : neuron_sums[0].neuron;
  for (const auto& [index, source, sum] : gradients) {
    const NeuronField field = store.GetField(index);
    if (index >= store.cell_count() ||
        (index < first_hidden_cell ? field != kOutputWeightField : field == kSquareSumField)) {
      return MakeInvalidIndexError(index);
    }
    const LocalIndex neuron = store.GetNeuron(index);
    count += neuron != std::exchange(last_neuron, neuron) ? 1 : 0;
    neuron_sums[count - 1].neuron = neuron;
    neuron_sums[count - 1].sums[field] = sum;
  }
  if (count == 0) return OkStatus();
  // The last neuron's second sum may come with the next call.
  const size_t pending_count = is_complete() ? 0 : 1;
  ApplyNeuronSums(reader, std::span(neuron_sums).first(count - pending_count));
  neuron_sums[0] = neuron_sums[count - 1];
  neuron_sums.resize(pending_count);
  return OkStatus();
}

[[gnu::flatten]] void ShardUpdater::Range::ApplyNeuronSums(const ParameterReader reader,
                                                           std::span<const NeuronSums> neurons) {
  if (neurons.empty()) return;
  const CellStore& store = reader.store();
  Appender appender(differences, neurons.size());
  uint32_t layer_index = store.FindLayer(neurons.front().neuron);
  for (const auto& [neuron, sums] : neurons) {
    while (neuron >= store.layer_offsets[layer_index + 1]) ++layer_index;
    const model::LayerSettings& layer = layers[layer_index];
    // The encoding of a delta does not depend on later changes of the rates.
    const model::LayerSettings& initial_layer = partition->settings().layers[layer_index];
    const ParameterIndex index = store.GetNeuronCell(neuron);
    const model::NeuronId id = store.GetNeuronId(neuron);
    const Cell bias = {id, reader.ReadValue(index + kBiasField)};
    const Cell weight = {id, reader.ReadValue(index + kOutputWeightField)};
    const Cell square_sum = {id, reader.ReadValue(index + kSquareSumField)};
    const model::AdagradParameter output = {weight.value, square_sum.value};
    const float new_bias =
        model::ApplyClippedSgd(bias.value, sums[kBiasField], layer.bias_rate, layer.clip,
                               layer.is_regulated() ? 0 : model::kMaxParameter);
    const model::AdagradParameter new_output =
        model::UpdateOutputWeight(output, sums[kOutputWeightField], layer);
    uint32_t changed_bits = 0;
    const auto record_value = [&](NeuronField field, Cell cell, float value) {
      changed_bits |= SubtractBits(value, cell.value);
      digest_changes[(index + field) / kCellsPerRange] +=
          HashNeuronCell(field, {cell.key, value}) - HashNeuronCell(field, cell);
    };
    if (layer_index > 0) record_value(kBiasField, bias, new_bias);
    record_value(kOutputWeightField, weight, new_output.value);
    record_value(kSquareSumField, square_sum, new_output.square_sum);
    appender.AppendIf(changed_bits != 0, store.connection_count + neuron,
                      SubtractBits(new_bias, bias.value),
                      SubtractBits(new_output.value, weight.value),
                      SubtractBits(new_output.square_sum,
                                   PredictSquareSum(output, new_output.value, initial_layer)));
  }
}

}  // namespace neurocut::engine
