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
  constexpr size_t kPrefetchDistance = 16;
  size_t remaining_count = kGradientsPerSlice;
  while (!encoded_shards_.empty()) {
    if (remaining_count == 0) return false;
    ASSIGN_OR_RETURN(const size_t decoded_count, DecodeGradients(remaining_count));
    remaining_count -= decoded_count;
  }

  const CellStore& store = partition_->store();
  const std::span<const Gradient> gradients = table_.gradients();
  changes_.reserve(2 * gradients.size());
  const size_t end = std::min(gradients.size(), updated_count_ + remaining_count);
  for (; updated_count_ < end; ++updated_count_) {
    if (updated_count_ + 2 * kPrefetchDistance < gradients.size()) {
      PrefetchLine(&store.cells[gradients[updated_count_ + 2 * kPrefetchDistance].index]);
      // The digest term of a connection needs the id in its target's cell.
      const ParameterIndex upcoming = gradients[updated_count_ + kPrefetchDistance].index;
      if (store.IsConnection(upcoming)) {
        PrefetchLine(&store.cells[store.GetNeuronCell(store.cells[upcoming].key)]);
      }
    }
    UpdateParameter(gradients[updated_count_]);
  }
  return updated_count_ == gradients.size();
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

void ShardUpdater::UpdateParameter(const Gradient& gradient) {
  const CellStore& store = partition_->store();
  const ParameterIndex index = gradient.index;
  const Cell cell = store.cells[index];
  const bool is_connection = store.IsConnection(index);
  const LocalIndex neuron = is_connection ? cell.key : store.GetNeuron(index);
  const LayerSettings& layer = partition_->settings().layers[store.FindLayer(neuron)];
  if (is_connection) {
    SetConnection(gradient,
                  ApplyClippedSgd(cell.value, gradient.sum, layer.connection_rate, layer.clip));
  } else if (store.GetField(index) == kBiasField) {
    SetNeuronCell(index, ApplyClippedSgd(cell.value, gradient.sum, layer.bias_rate, layer.clip,
                                         layer.is_regulated() ? 0 : kMaxParameter));
  } else {
    const ParameterIndex square_sum_index = store.GetNeuronCell(neuron, kSquareSumField);
    const AdagradParameter updated = ApplyAdagrad({cell.value, store.cells[square_sum_index].value},
                                                  gradient.sum, layer.output_rate);
    SetNeuronCell(index, updated.value);
    SetNeuronCell(square_sum_index, updated.square_sum);
  }
}

void ShardUpdater::SetConnection(const Gradient& gradient, float weight) {
  const CellStore& store = partition_->store();
  const Cell cell = store.cells[gradient.index];
  if (HasSameBits(cell.value, weight)) return;
  const NeuronId target = store.cells[store.GetNeuronCell(cell.key)].key;
  changes_.push_back({gradient.index, weight});
  digest_change_ += HashConnection(gradient.source, target, weight) -
                    HashConnection(gradient.source, target, cell.value);
}

void ShardUpdater::SetNeuronCell(ParameterIndex index, float value) {
  const CellStore& store = partition_->store();
  const Cell cell = store.cells[index];
  if (HasSameBits(cell.value, value)) return;
  const NeuronField field = store.GetField(index);
  changes_.push_back({index, value});
  digest_change_ += HashNeuronCell(field, {cell.key, value}) - HashNeuronCell(field, cell);
}

}  // namespace neurocut
