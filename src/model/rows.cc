#include "model/rows.h"

#include <algorithm>
#include <cmath>

#include "base/bytes.h"

namespace neurocut {

Status RowBatch::AppendRow(std::span<Input> inputs, uint32_t input_neuron_count) {
  if (inputs.size() > kMaxInputsPerRow) {
    return MakeError(StatusCode::kOutOfRange, "the row has {} inputs; the limit is {}",
                     inputs.size(), kMaxInputsPerRow);
  }
  for (const Input& input : inputs) {
    if (input.neuron >= input_neuron_count) {
      return MakeError(StatusCode::kInvalidArgument,
                       "input index {} is out of range; the model has {} inputs", input.neuron,
                       input_neuron_count);
    }
    if (!std::isfinite(input.value)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the value of input index {} is not a finite float32", input.neuron);
    }
  }
  // Ordering by value too makes the sum of equal neurons independent of the order given.
  std::ranges::sort(inputs, {}, [](const Input& input) {
    return uint64_t{input.neuron} << 32 | std::bit_cast<uint32_t>(input.value);
  });
  double mass = 0;
  for (size_t index = 0; index < inputs.size();) {
    Input merged = inputs[index];
    while (++index < inputs.size() && inputs[index].neuron == merged.neuron) {
      merged.value += inputs[index].value;
    }
    mass += std::abs(merged.value);
    if (merged.value != 0) inputs_.push_back(merged);
  }
  if (!(mass <= kMaxInputMass)) {
    inputs_.resize(offsets_.back());
    return MakeError(StatusCode::kOutOfRange,
                     "the magnitudes of the row's input values add up to {:g}; the limit is {}",
                     mass, kMaxInputMass);
  }
  offsets_.push_back(inputs_.size());
  return OkStatus();
}

std::string RowBatch::Encode() const {
  std::string bytes;
  bytes.reserve(row_count() + inputs_.size() * 4);
  for (uint32_t row_index = 0; row_index < row_count(); ++row_index) {
    const std::span<const Input> row = GetRow(row_index);
    AppendVarint(bytes, row.size());
    NeuronId previous = 0;
    for (const Input& input : row) {
      const bool has_value = input.value != 1;
      AppendVarint(bytes, uint64_t{input.neuron - previous} << 1 | uint64_t{has_value});
      if (has_value) AppendValue(bytes, input.value);
      previous = input.neuron;
    }
  }
  return bytes;
}

Status RowBatch::AppendEncoded(std::string_view bytes, uint32_t input_neuron_count) {
  ByteReader reader(bytes);
  while (!reader.empty()) {
    const uint64_t input_count = reader.ReadVarint();
    bool is_valid = input_count <= kMaxInputsPerRow;
    uint64_t neuron = 0;
    double mass = 0;
    for (uint64_t index = 0; is_valid && index < input_count; ++index) {
      const uint64_t code = reader.ReadVarint();
      const float value = (code & 1) != 0 ? reader.ReadValue<float>() : 1;
      neuron += code >> 1;
      mass += std::abs(value);
      is_valid = neuron < input_neuron_count && (index == 0 || code > 1) && value != 0;
      inputs_.push_back({static_cast<NeuronId>(neuron), value});
    }
    if (!is_valid || !reader.ok() || !(mass <= kMaxInputMass)) {
      return MakeError(StatusCode::kDataLoss, "encoded row {} is malformed", row_count());
    }
    offsets_.push_back(inputs_.size());
  }
  return OkStatus();
}

}  // namespace neurocut
