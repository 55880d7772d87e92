#include "model/rows.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "base/bytes.h"

namespace neurocut {
namespace {

// Decodes the usual inputs, which have the value 1 and at most 4 bytes, with no branch on their
// size. Stops at any other input and near the end of the bytes, and returns the number decoded.
size_t DecodeUnitInputs(ByteReader& reader, uint64_t& neuron, std::span<Input> inputs) {
  const std::string_view bytes = reader.remaining();
  size_t offset = 0;
  size_t count = 0;
  uint64_t last_neuron = neuron;
  for (; count < inputs.size() && offset + sizeof(uint32_t) <= bytes.size(); ++count) {
    uint32_t word = 0;
    std::memcpy(&word, bytes.data() + offset, sizeof(word));
    const uint32_t last_byte_flags = ~word & 0x80808080;
    word &= last_byte_flags ^ (last_byte_flags - 1);
    const uint32_t code =
        (word & 0x7f) | (word >> 1 & 0x3f80) | (word >> 2 & 0x1fc000) | (word >> 3 & 0xfe00000);
    if (last_byte_flags == 0 || code == 0 || (code & 1) != 0) break;
    offset += std::countr_zero(last_byte_flags) / 8 + 1;
    last_neuron += code >> 1;
    inputs[count].neuron = static_cast<NeuronId>(last_neuron);
    inputs[count].value = 1;
  }
  neuron = last_neuron;
  reader.ReadBytes(offset);
  return count;
}

// Returns whether the row keeps the invariant of RowBatch.
bool DecodeRow(ByteReader& reader, uint32_t input_neuron_count, std::span<Input> inputs) {
  uint64_t neuron = 0;
  double mass = 0;
  for (size_t index = 0; index < inputs.size(); ++index) {
    const size_t unit_count = DecodeUnitInputs(reader, neuron, inputs.subspan(index));
    mass += static_cast<double>(unit_count);
    index += unit_count;
    if (index == inputs.size()) break;
    const uint64_t code = reader.ReadVarint();
    const float value = (code & 1) != 0 ? reader.ReadValue<float>() : 1;
    neuron += code >> 1;
    mass += std::abs(value);
    if (neuron >= input_neuron_count || (index > 0 && code <= 1) || value == 0) return false;
    inputs[index] = {static_cast<NeuronId>(neuron), value};
  }
  return (inputs.empty() || neuron < input_neuron_count) && mass <= kMaxInputMass;
}

constexpr size_t kMaxVarintBytes = 5;

// Writes a varint of at most kMaxVarintBytes with no branch on its size, and returns its end.
// `output` must have room for 8 bytes.
inline char* WriteVarint(uint64_t value, char* output) {
  const unsigned last_index = (std::bit_width(value | 1) - 1) / 7;
  const uint64_t word = (value & 0x7f) | (value << 1 & 0x7f00) | (value << 2 & 0x7f0000) |
                        (value << 3 & 0x7f000000) | (value << 4 & 0x7f00000000) |
                        uint64_t{0x80808080} >> (32 - 8 * last_index);
  std::memcpy(output, &word, sizeof(word));
  return output + last_index + 1;
}

// Whether the neurons ascend strictly and all values are 1.
bool IsSortedUnitRow(std::span<const Input> inputs) {
  int64_t previous = -1;
  for (const Input& input : inputs) {
    if (input.value != 1 || int64_t{input.neuron} <= previous) return false;
    previous = input.neuron;
  }
  return true;
}

}  // namespace

Status RowBatch::AppendRow(std::span<Input> inputs, uint32_t input_neuron_count) {
  if (inputs.size() > kMaxInputsPerRow) {
    return MakeError(StatusCode::kOutOfRange, "the row has {} inputs; the limit is {}",
                     inputs.size(), kMaxInputsPerRow);
  }
  if (!inputs.empty() && static_cast<double>(inputs.size()) <= kMaxInputMass &&
      inputs.back().neuron < input_neuron_count && IsSortedUnitRow(inputs)) {
    inputs_.insert(inputs_.end(), inputs.begin(), inputs.end());
    offsets_.push_back(inputs_.size());
    return OkStatus();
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
    for (++index; index < inputs.size() && inputs[index].neuron == merged.neuron; ++index) {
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
  size_t size = 0;
  for (uint32_t row_index = 0; row_index < row_count(); ++row_index) {
    const std::span<const Input> row = GetRow(row_index);
    const size_t max_size = size + (row.size() + 1) * (kMaxVarintBytes + sizeof(float));
    if (row_index == 0) bytes.reserve(max_size + (inputs_.size() - row.size()) * 3 + row_count());
    if (bytes.size() < max_size) bytes.resize(max_size);
    char* output = WriteVarint(row.size(), bytes.data() + size);
    NeuronId previous = 0;
    for (const Input input : row) {
      const bool has_value = input.value != 1;
      output = WriteVarint(uint64_t{input.neuron - previous} << 1 | uint64_t{has_value}, output);
      if (has_value) {
        std::memcpy(output, &input.value, sizeof(float));
        output += sizeof(float);
      }
      previous = input.neuron;
    }
    size = output - bytes.data();
  }
  bytes.resize(size);
  return bytes;
}

Status RowBatch::AppendEncoded(std::string_view bytes, uint32_t input_neuron_count) {
  // An input of a large model takes about 3 bytes.
  if (inputs_.empty()) inputs_.reserve(bytes.size() * 2 / 5);
  ByteReader reader(bytes);
  while (!reader.empty()) {
    const uint64_t input_count = reader.ReadVarint();
    const bool is_count_valid = input_count <= kMaxInputsPerRow;
    if (is_count_valid) inputs_.resize(inputs_.size() + input_count);
    if (!is_count_valid ||
        !DecodeRow(reader, input_neuron_count, std::span(inputs_).last(input_count)) ||
        !reader.ok()) {
      return MakeError(StatusCode::kDataLoss, "encoded row {} is malformed", row_count());
    }
    offsets_.push_back(inputs_.size());
  }
  return OkStatus();
}

}  // namespace neurocut
