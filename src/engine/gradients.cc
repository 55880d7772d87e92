#include "engine/gradients.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/bytes.h"
#include "engine/signed_varint.h"

namespace neurocut {
namespace {

// Encoding, decoding or applying a gradient takes some tens of nanoseconds.
constexpr size_t kGradientsPerSlice = 6'000;

// Connections, output weights and the biases of hidden neurons have gradients.
bool HasGradient(const CellStore& store, ParameterIndex index) {
  if (store.IsConnection(index)) return true;
  if (index >= store.cells.size()) return false;
  const NeuronField field = store.GetField(index);
  return field == kOutputWeightField ||
         (field == kBiasField && store.GetNeuron(index) >= store.layer_offsets[1]);
}

// Unlike ==, this distinguishes -0 from +0, as the digest does.
bool HasSameBits(float left, float right) {
  return std::bit_cast<uint32_t>(left) == std::bit_cast<uint32_t>(right);
}

}  // namespace

void GradientAccumulator::AddGradients(std::span<const Gradient> gradients) {
  NEUROCUT_CHECK(encoded_count_ == 0);
  table_.AddGradients(gradients);
}

bool GradientAccumulator::EncodeShards(std::vector<std::string>& shards) {
  NEUROCUT_CHECK(!shards.empty());
  const std::span<const Gradient> gradients = table_.gradients();
  const size_t end = std::min(gradients.size(), encoded_count_ + kGradientsPerSlice);
  for (; encoded_count_ < end; ++encoded_count_) {
    const Gradient& gradient = gradients[encoded_count_];
    if (gradient.sum == 0) continue;
    std::string& shard = shards[MixBits(gradient.neuron) % shards.size()];
    AppendValue(shard, gradient.index);
    if (partition_->store().IsConnection(gradient.index)) AppendValue(shard, gradient.source);
    AppendSignedVarint(shard, gradient.sum);
  }
  return encoded_count_ == gradients.size();
}

void ShardUpdater::AddGradients(std::string encoded_shard) {
  NEUROCUT_CHECK(decoded_byte_count_ == 0 && updated_count_ == 0);
  encoded_shards_.push_back(std::move(encoded_shard));
}

StatusOr<bool> ShardUpdater::ComputeSlice() {
  size_t remaining_count = kGradientsPerSlice;
  while (!encoded_shards_.empty()) {
    if (remaining_count == 0) return false;
    ASSIGN_OR_RETURN(const size_t decoded_count, DecodeGradients(remaining_count));
    remaining_count -= decoded_count;
  }

  const ParameterReader reader = partition_->OpenVersion(partition_->newest_version());
  const CellStore& store = reader.store();
  changes_.reserve(2 * table_.gradients().size());
  std::span<const Gradient> gradients = table_.gradients().subspan(updated_count_);
  gradients = gradients.first(std::min(gradients.size(), remaining_count));
  const Cell* const cells = store.cells.data();
  for (const Gradient& gradient : gradients) PrefetchLine(cells + gradient.index);
  // The digest term of a connection needs the id in its target's cell.
  for (const Gradient& gradient : gradients) {
    const ParameterIndex target_cell = store.GetNeuronCell(cells[gradient.index].key);
    PrefetchLine(cells + (store.IsConnection(gradient.index) ? target_cell : gradient.index + 1));
  }
  for (const Gradient& gradient : gradients) UpdateParameter(reader, gradient);
  updated_count_ += gradients.size();
  return updated_count_ == table_.gradients().size();
}

StatusOr<size_t> ShardUpdater::DecodeGradients(size_t max_count) {
  const CellStore& store = partition_->store();
  const std::string_view shard = encoded_shards_.back();
  ByteReader reader(shard.substr(decoded_byte_count_));
  decoded_gradients_.clear();
  while (!reader.empty() && decoded_gradients_.size() < max_count) {
    Gradient gradient{.index = reader.ReadValue<ParameterIndex>()};
    if (store.IsConnection(gradient.index)) gradient.source = reader.ReadValue<NeuronId>();
    gradient.sum = ReadSignedVarint(reader);
    if (!reader.ok() || !HasGradient(store, gradient.index)) {
      return MakeError(StatusCode::kDataLoss, "the gradient of parameter index {} is malformed",
                       gradient.index);
    }
    decoded_gradients_.push_back(gradient);
  }
  table_.AddGradients(decoded_gradients_);
  decoded_byte_count_ = reader.empty() ? 0 : shard.size() - reader.remaining().size();
  if (reader.empty()) encoded_shards_.pop_back();
  return decoded_gradients_.size();
}

void ShardUpdater::UpdateParameter(const ParameterReader& reader, const Gradient& gradient) {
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

void ShardUpdater::SetConnection(const Gradient& gradient, Cell cell, float weight) {
  const CellStore& store = partition_->store();
  if (HasSameBits(cell.value, weight)) return;
  const NeuronId target = store.cells[store.GetNeuronCell(cell.key)].key;
  changes_.push_back({gradient.index, weight});
  digest_change_ += HashConnection(gradient.source, target, weight) -
                    HashConnection(gradient.source, target, cell.value);
}

void ShardUpdater::SetNeuronCell(ParameterIndex index, Cell cell, float value) {
  const CellStore& store = partition_->store();
  if (HasSameBits(cell.value, value)) return;
  const NeuronField field = store.GetField(index);
  changes_.push_back({index, value});
  digest_change_ += HashNeuronCell(field, {cell.key, value}) - HashNeuronCell(field, cell);
}

}  // namespace neurocut
