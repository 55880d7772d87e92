#include "model/rows.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "model/unit_row_sort.h"

namespace neurocut::model {
namespace {

// Ordering by value too makes the sum of equal neurons independent of the order given.
void SortInputs(std::span<Input> inputs) {
  thread_local const hwy::Sorter kSorter;
  thread_local std::vector<uint64_t> keys;
  keys.resize(inputs.size());
  std::ranges::transform(inputs, keys.begin(), [](const Input& input) {
    return uint64_t{input.neuron} << 32 | std::bit_cast<uint32_t>(input.value);
  });
  if (keys.size() > 1) kSorter(keys.data(), keys.size(), hwy::SortAscending());
  std::ranges::transform(keys, inputs.begin(), [](uint64_t key) {
    return Input{static_cast<NeuronId>(key >> 32),
                 std::bit_cast<float>(static_cast<uint32_t>(key))};
  });
}

}  // namespace

float RowBatch::GetMaxMagnitude() const {
  double max_mean_square = 0;
  for (uint32_t index = 0; index < row_count(); ++index) {
    const uint32_t input_count = offsets_[index + 1] - offsets_[index];
    double square_sum = 0;
    for (const Input& input : std::span(inputs_).subspan(offsets_[index], input_count)) {
      square_sum += double{input.value} * input.value;
    }
    max_mean_square = std::max(max_mean_square, square_sum / std::max(input_count, 1U));
  }
  return static_cast<float>(std::sqrt(max_mean_square));
}

RowBatch RowBatch::CopyRows(uint32_t row_begin, uint32_t row_count) const {
  NEUROCUT_CHECK(uint64_t{row_begin} + row_count < offsets_.size());
  const std::span offsets = std::span(offsets_).subspan(row_begin, row_count + 1);
  RowBatch copy;
  copy.inputs_.assign(inputs_.begin() + offsets.front(), inputs_.begin() + offsets.back());
  for (const uint32_t offset : offsets.subspan(1))
    copy.offsets_.push_back(offset - offsets.front());
  return copy;
}

Status RowBatch::AppendRow(std::span<Input> inputs, uint32_t input_neuron_count) {
  if (inputs.size() > kMaxInputsPerRow) {
    return MakeError(StatusCode::kOutOfRange, "the row has {} inputs; the limit is {}",
                     inputs.size(), kMaxInputsPerRow);
  }
  static_assert(kMaxInputsPerRow <= kMaxInputMass);
  if (!inputs.empty() && SortUnitRow(inputs) && inputs.back().neuron < input_neuron_count) {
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
  SortInputs(inputs);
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

}  // namespace neurocut::model
