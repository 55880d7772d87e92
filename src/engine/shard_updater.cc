#include "engine/shard_updater.h"

#include <algorithm>
#include <utility>

#include "engine/index_ranges.h"
#include "engine/range_digests.h"

namespace neurocut::engine {
namespace {

// The loops below are software pipelines, so that the arithmetic overlaps the cache misses.
constexpr size_t kStageDistance = 16;

[[gnu::always_inline]] inline void AppendDifference(Appender<CellDifference>& differences,
                                                    ParameterIndex index, float old_value,
                                                    float new_value) {
  const uint32_t difference = CellDifference::Compute(index, old_value, new_value).difference;
  differences.AppendIf(difference != 0, index, difference);
}

[[gnu::noinline]] Status MakeInvalidIndexError(ParameterIndex index) {
  return MakeError(StatusCode::kDataLoss, "parameter index {} cannot have a gradient", index);
}

}  // namespace

void ShardUpdater::AddGradients(std::string encoded_shard) {
  NEUROCUT_CHECK(ranges_.empty());
  encoded_shards_.push_back(std::move(encoded_shard));
}

StatusOr<bool> ShardUpdater::ComputeSlice(ThreadPool& threads) {
  if (ranges_.empty()) {
    ASSIGN_OR_RETURN(lists_, ParsedLists::Parse(encoded_shards_));
    const std::vector bounds = lists_.SplitIndices(ChooseRangeCount(lists_.record_count, threads));
    overwritten_hashes_.resize(partition_->store().range_count());
    for (size_t range = 0; range + 1 < bounds.size(); ++range) {
      ranges_.push_back({partition_,
                         {lists_, bounds[range], bounds[range + 1]},
                         overwritten_hashes_,
                         std::vector<model::Digest>(overwritten_hashes_.size())});
    }
  }
  return ComputeRangeSlices(ranges_, threads);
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
    UpdateConnections(reader, sums.first(connection_count));
    RETURN_IF_ERROR(UpdateNeurons(reader, sums.subspan(connection_count)));
  }
  AddOverwrittenHashes(reader, differences, overwritten_hashes);
  AppendRecords<CellDifference>(delta, differences);
  differences.clear();
  return OkStatus();
}

[[gnu::flatten]] void ShardUpdater::Range::UpdateConnections(const ParameterReader reader,
                                                             std::span<const Gradient> gradients) {
  const CellStore& store = reader.store();
  const Cell* const cells = store.cells.data();
  const Cell* const neuron_cells = cells + store.GetNeuronCell(0);
  const model::LayerSettings* const layers = partition->settings().layers.data();
  Appender appender(differences, gradients.size());
  // Positions before the first wrap around.
  for (size_t position = 0; position < gradients.size() + 2 * kStageDistance; ++position) {
    if (position < gradients.size()) PrefetchLine(cells + gradients[position].index);
    if (position - kStageDistance < gradients.size()) {
      // The digest term of a connection needs the id in its target's cell.
      const size_t target = cells[gradients[position - kStageDistance].index].key;
      PrefetchLine(neuron_cells + target * kNeuronFieldCount);
    }
    if (position < 2 * kStageDistance) continue;
    const auto [index, source, sum] = gradients[position - 2 * kStageDistance];
    const auto [target, weight] = reader.ReadCell(index);
    const model::LayerSettings& layer = layers[store.FindLayer(target)];
    const float new_weight = model::ApplyClippedSgd(weight, sum, layer.connection_rate, layer.clip);
    const model::NeuronId target_id = neuron_cells[size_t{target} * kNeuronFieldCount].key;
    digest_changes[index / kCellsPerRange] += model::HashConnection(source, target_id, new_weight) -
                                              model::HashConnection(source, target_id, weight);
    AppendDifference(appender, index, weight, new_weight);
  }
}

[[gnu::flatten]] Status ShardUpdater::Range::UpdateNeurons(const ParameterReader reader,
                                                           std::span<const Gradient> gradients) {
  if (gradients.empty()) return OkStatus();
  const CellStore& store = reader.store();
  const ParameterIndex last_index = gradients.back().index;
  if (last_index >= store.cells.size()) return MakeInvalidIndexError(last_index);
  const Cell* const cells = store.cells.data();
  Appender appender(differences, 2 * gradients.size() + 1);
  const auto set_cell = [&](NeuronField field, ParameterIndex index, Cell cell, float value) {
    AppendDifference(appender, index, cell.value, value);
    digest_changes[index / kCellsPerRange] +=
        HashNeuronCell(field, {cell.key, value}) - HashNeuronCell(field, cell);
  };
  uint32_t layer_index = store.FindLayer(store.GetNeuron(gradients.front().index));
  for (size_t position = 0; position < gradients.size() + kStageDistance; ++position) {
    if (position < gradients.size()) {
      PrefetchLine(cells + gradients[position].index);
      PrefetchLine(cells + gradients[position].index + 1);
    }
    if (position < kStageDistance) continue;
    const auto [index, source, sum] = gradients[position - kStageDistance];
    while (store.GetNeuron(index) >= store.layer_offsets[layer_index + 1]) ++layer_index;
    const model::LayerSettings& layer = partition->settings().layers[layer_index];
    const Cell cell = reader.ReadCell(index);
    const NeuronField field = store.GetField(index);
    if (field == kOutputWeightField) {
      const Cell square_sum = reader.ReadCell(index + 1);
      const model::AdagradParameter updated =
          model::ApplyAdagrad({cell.value, square_sum.value}, sum, layer.output_rate);
      set_cell(kOutputWeightField, index, cell, updated.value);
      set_cell(kSquareSumField, index + 1, square_sum, updated.square_sum);
      // The new weight depends on the square sum, so the overwritten hashes must cover that.
      appender.AppendIf(
          CellDifference::Compute(index + 1, square_sum.value, updated.square_sum).difference ==
                  0 &&
              updated.value != cell.value,
          index + 1, 0U);
    } else if (field == kBiasField && layer_index > 0) {
      set_cell(kBiasField, index, cell,
               model::ApplyClippedSgd(cell.value, sum, layer.bias_rate, layer.clip,
                                      layer.is_regulated() ? 0 : model::kMaxParameter));
    } else {
      return MakeInvalidIndexError(index);
    }
  }
  return OkStatus();
}

}  // namespace neurocut::engine
