#include "engine/gradients.h"

#include <algorithm>
#include <utility>

namespace neurocut {
namespace {

// Encoding, decoding or applying a gradient takes some tens of nanoseconds.
constexpr size_t kGradientsPerSlice = 4'096;

// Connections, output weights and the biases of hidden neurons have gradients.
bool HasGradient(const CellStore& store, ParameterIndex index) {
  if (store.IsConnection(index)) return true;
  if (index >= store.cells.size()) return false;
  const NeuronField field = store.GetField(index);
  return field == kOutputWeightField ||
         (field == kBiasField && store.GetNeuron(index) >= store.layer_offsets[1]);
}

// Adds up the neighbours with equal indices in the non-empty `gradients`, and returns the sums.
std::span<const Gradient> SumByIndex(std::span<Gradient> gradients) {
  size_t last = 0;
  Gradient total = gradients.front();
  for (const Gradient gradient : gradients.subspan(1)) {
    const bool is_same = gradient.index == total.index;
    last += is_same ? 0 : 1;
    total = {gradient.index, gradient.source, AddFixed(gradient.sum, total.sum & -Fixed{is_same})};
    gradients[last] = total;
  }
  return gradients.first(last + 1);
}

}  // namespace

// One server's share of a step has gradients for a quarter or more of the cells that change.
GradientAccumulator::GradientAccumulator(const Partition& partition)
    : partition_(&partition), table_(partition.GetLastChangeCount() / 4) {}

bool GradientAccumulator::EncodeShards(std::vector<std::string>& shards) {
  NEUROCUT_CHECK(!shards.empty());
  if (!table_.ComputeSortingSlice()) return false;
  std::span<const Gradient> gradients = table_.sorted_gradients().subspan(split_count_);
  if (split_count_ == 0) {
    unencoded_gradients_.resize(shards.size());
    constexpr size_t kBytesPerGradient = 6;
    for (std::string& shard : shards) {
      shard.reserve(gradients.size() * kBytesPerGradient / shards.size());
    }
  }
  const bool is_last_slice = gradients.size() <= kGradientsPerSlice;
  if (!is_last_slice) gradients = gradients.first(kGradientsPerSlice);
  split_count_ += gradients.size();

  const auto encode_block = [&](size_t shard) {
    AppendRecords<Gradient>(shards[shard], unencoded_gradients_[shard]);
    unencoded_gradients_[shard].clear();
  };
  const CellStore& store = partition_->store();
  const Cell* const cells = store.cells.data();
  for (size_t position = 0; position < gradients.size(); ++position) {
    constexpr size_t kPrefetchDistance = 64;
    const Gradient& later = gradients[std::min(position + kPrefetchDistance, gradients.size() - 1)];
    if (store.IsConnection(later.index)) PrefetchLine(cells + later.index);
    const Gradient& gradient = gradients[position];
    if (gradient.sum == 0) continue;
    const LocalIndex neuron = store.IsConnection(gradient.index) ? cells[gradient.index].key
                                                                 : store.GetNeuron(gradient.index);
    const size_t shard = ScaleToRange(MixBits(neuron), shards.size());
    unencoded_gradients_[shard].push_back(gradient);
    if (unencoded_gradients_[shard].size() == kMaxRecordsPerBlock) encode_block(shard);
  }
  for (size_t shard = 0; is_last_slice && shard < shards.size(); ++shard) encode_block(shard);
  return is_last_slice;
}

void ShardUpdater::AddGradients(std::string encoded_shard) {
  NEUROCUT_CHECK(!merger_);
  encoded_shards_.push_back(std::move(encoded_shard));
}

StatusOr<bool> ShardUpdater::ComputeSlice() {
  if (!merger_) {
    constexpr size_t kDeltaBytesPerGradient = 5;
    delta_.reserve(merger_.emplace(encoded_shards_).record_count() * kDeltaBytesPerGradient);
  }
  bool is_complete = false;
  for (size_t count = 0; count < kGradientsPerSlice && !is_complete;) {
    ASSIGN_OR_RETURN(const std::span<Gradient> gradients, merger_->MergeNext());
    count += gradients.size();
    is_complete = gradients.empty();
    if (!is_complete) RETURN_IF_ERROR(UpdateParameters(SumByIndex(gradients)));
  }
  AppendRecords<CellDifference>(delta_, unencoded_differences_);
  unencoded_differences_.clear();
  return is_complete;
}

Status ShardUpdater::UpdateParameters(std::span<const Gradient> gradients) {
  const ParameterReader reader = partition_->OpenVersion(partition_->newest_version());
  const CellStore& store = reader.store();
  for (const Gradient& gradient : gradients) {
    if (HasGradient(store, gradient.index)) continue;
    return MakeError(StatusCode::kDataLoss, "parameter index {} cannot have a gradient",
                     gradient.index);
  }
  const Cell* const cells = store.cells.data();
  // A software pipeline of three stages, so that the arithmetic overlaps the cache misses.
  // Positions before the first wrap around.
  constexpr size_t kStageDistance = 24;
  for (size_t position = 0; position < gradients.size() + 2 * kStageDistance; ++position) {
    if (position < gradients.size()) PrefetchLine(cells + gradients[position].index);
    if (position - kStageDistance < gradients.size()) {
      // The digest term of a connection needs the id in its target's cell.
      const ParameterIndex index = gradients[position - kStageDistance].index;
      PrefetchLine(cells +
                   (store.IsConnection(index) ? store.GetNeuronCell(cells[index].key) : index + 1));
    }
    if (position >= 2 * kStageDistance) {
      UpdateParameter(reader, gradients[position - 2 * kStageDistance]);
    }
  }
  return OkStatus();
}

inline void ShardUpdater::UpdateParameter(const ParameterReader& reader, const Gradient& gradient) {
  const CellStore& store = reader.store();
  const ParameterIndex index = gradient.index;
  const Cell cell = reader.ReadCell(index);
  const bool is_connection = store.IsConnection(index);
  const LocalIndex neuron = is_connection ? cell.key : store.GetNeuron(index);
  const LayerSettings& layer = partition_->settings().layers[store.FindLayer(neuron)];
  if (is_connection) {
    SetConnection(gradient, cell,
                  ApplyClippedSgd(cell.value, gradient.sum, layer.connection_rate, layer.clip));
  } else if (store.GetField(index) == kBiasField) {
    SetNeuronCell(index, cell,
                  ApplyClippedSgd(cell.value, gradient.sum, layer.bias_rate, layer.clip,
                                  layer.is_regulated() ? 0 : kMaxParameter));
  } else {
    const ParameterIndex square_sum_index = store.GetNeuronCell(neuron, kSquareSumField);
    const Cell square_sum = reader.ReadCell(square_sum_index);
    const AdagradParameter updated =
        ApplyAdagrad({cell.value, square_sum.value}, gradient.sum, layer.output_rate);
    SetNeuronCell(index, cell, updated.value);
    SetNeuronCell(square_sum_index, square_sum, updated.square_sum);
  }
}

inline void ShardUpdater::AppendDifference(ParameterIndex index, float old_value, float new_value) {
  const auto difference = CellDifference::Compute(index, old_value, new_value);
  if (difference.difference != 0) unencoded_differences_.emplace_back() = difference;
}

inline void ShardUpdater::SetConnection(const Gradient& gradient, Cell cell, float weight) {
  const CellStore& store = partition_->store();
  AppendDifference(gradient.index, cell.value, weight);
  const NeuronId target = store.cells[store.GetNeuronCell(cell.key)].key;
  digest_change_ += HashConnection(gradient.source, target, weight) -
                    HashConnection(gradient.source, target, cell.value);
}

inline void ShardUpdater::SetNeuronCell(ParameterIndex index, Cell cell, float value) {
  const CellStore& store = partition_->store();
  AppendDifference(index, cell.value, value);
  const NeuronField field = store.GetField(index);
  digest_change_ += HashNeuronCell(field, {cell.key, value}) - HashNeuronCell(field, cell);
}

}  // namespace neurocut
