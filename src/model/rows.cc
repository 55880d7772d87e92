#include "model/rows.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>

namespace neurocut {
namespace {

constexpr size_t kMaxShortRowSize = 64;

// Whether the neurons ascend strictly and all values are 1.
bool IsSortedUnitRow(std::span<const Input> inputs) {
  int64_t previous = -1;
  for (const Input& input : inputs) {
    if (input.value != 1 || int64_t{input.neuron} <= previous) return false;
    previous = input.neuron;
  }
  return true;
}

// Sorts by counting the smaller neurons for each input. Neurons from 2^31 up come first.
void SortShortUnitRow(std::span<Input> inputs) {
  using Lanes = int32_t __attribute__((vector_size(16)));
  constexpr size_t kLaneCount = 4;
  std::array<int32_t, kMaxShortRowSize> neurons{};
  for (size_t index = 0; index < inputs.size(); ++index) neurons[index] = inputs[index].neuron;
  std::array<int32_t, kMaxShortRowSize> ranks;
  for (size_t begin = 0; begin < inputs.size(); begin += 4 * kLaneCount) {
    Lanes block[4];
    Lanes block_ranks[4] = {};
    std::memcpy(block, &neurons[begin], sizeof(block));
    for (const int32_t other : std::span(neurons).first(inputs.size())) {
      // A true comparison is -1 in its lane.
#pragma GCC unroll 4
      for (size_t part = 0; part < 4; ++part) block_ranks[part] -= other < block[part];
    }
    std::memcpy(&ranks[begin], block_ranks, sizeof(block_ranks));
  }
  // Equal neurons have equal ranks, and take consecutive positions.
  std::array<uint8_t, kMaxShortRowSize> tie_counts{};
  for (size_t index = 0; index < inputs.size(); ++index) {
    inputs[ranks[index] + tie_counts[ranks[index]]++].neuron = neurons[index];
  }
}

// Hashed neurons make a comparison sort mispredict every other branch, so a row whose values are
// all 1 gets a vector sort first. hwy::Sorter makes a system call, which a short row does not
// repay.
void PresortUnitRow(std::span<Input> inputs) {
  if (std::ranges::is_sorted(inputs, {}, &Input::neuron) ||
      std::ranges::any_of(inputs, [](const Input& input) { return input.value != 1; })) {
    return;
  }
  if (inputs.size() <= kMaxShortRowSize) return SortShortUnitRow(inputs);
  std::vector<NeuronId> neurons(inputs.size());
  std::ranges::transform(inputs, neurons.begin(), &Input::neuron);
  hwy::Sorter()(neurons.data(), neurons.size(), hwy::SortAscending());
  for (size_t index = 0; index < inputs.size(); ++index) inputs[index].neuron = neurons[index];
}

}  // namespace

Status RowBatch::AppendRow(std::span<Input> inputs, uint32_t input_neuron_count) {
  if (inputs.size() > kMaxInputsPerRow) {
    return MakeError(StatusCode::kOutOfRange, "the row has {} inputs; the limit is {}",
                     inputs.size(), kMaxInputsPerRow);
  }
  static_assert(kMaxInputsPerRow <= kMaxInputMass);
  PresortUnitRow(inputs);
  if (!inputs.empty() && inputs.back().neuron < input_neuron_count && IsSortedUnitRow(inputs)) {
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

}  // namespace neurocut
