// Hashed neurons make a comparison sort mispredict every other branch, so these sorts use vectors.
#include "model/unit_row_sort.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>

// Highway compiles this file once for each instruction set, and picks one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/unit_row_sort.cc"
#include <hwy/foreach_target.h>  // Must precede highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace neurocut::model::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// hwy::Sorter makes a system call, which a row of up to this size does not repay.
constexpr size_t kMaxShortRowSize = 64;

// Counts the smaller neurons for each input.
bool SortShortRow(std::span<Input> inputs) {
  constexpr hn::CappedTag<uint32_t, 16> kTag;
  std::array<NeuronId, kMaxShortRowSize> neurons{};  // The padding has rank 0.
  std::ranges::transform(inputs, neurons.begin(), &Input::neuron);
  std::array<uint32_t, kMaxShortRowSize> ranks;
  auto rank_sums = hn::Zero(kTag);
  for (size_t begin = 0; begin < inputs.size(); begin += hn::Lanes(kTag)) {
    const auto block = hn::LoadU(kTag, &neurons[begin]);
    auto block_ranks = hn::Zero(kTag);
#pragma GCC unroll 8
    for (const NeuronId other : std::span(neurons).first(inputs.size())) {
      // A true comparison is -1 in its lane.
      block_ranks =
          hn::Sub(block_ranks, hn::VecFromMask(kTag, hn::Lt(hn::Set(kTag, other), block)));
    }
    hn::StoreU(block_ranks, kTag, &ranks[begin]);
    rank_sums = hn::Add(rank_sums, block_ranks);
  }
  // Each pair of distinct neurons adds 1 to the sum.
  const size_t pair_count = inputs.size() * (inputs.size() - 1) / 2;
  if (hn::GetLane(hn::SumOfLanes(kTag, rank_sums)) != pair_count) return false;
  for (size_t index = 0; index < inputs.size(); ++index) {
    inputs[ranks[index]].neuron = neurons[index];
  }
  return true;
}

bool SortLongRow(std::span<Input> inputs) {
  std::vector<NeuronId> neurons(inputs.size());
  std::ranges::transform(inputs, neurons.begin(), &Input::neuron);
  hwy::Sorter()(neurons.data(), neurons.size(), hwy::SortAscending());
  for (size_t index = 0; index < inputs.size(); ++index) inputs[index].neuron = neurons[index];
  return std::ranges::adjacent_find(neurons) == neurons.end();
}

}  // namespace

bool SortUnitRowWithVectors(std::span<Input> inputs) {
  for (const Input& input : inputs) {
    if (input.value != 1) return false;
  }
  return inputs.size() <= kMaxShortRowSize ? SortShortRow(inputs) : SortLongRow(inputs);
}

}  // namespace neurocut::model::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::model {

HWY_EXPORT(SortUnitRowWithVectors);

bool SortUnitRow(std::span<Input> inputs) {
  return HWY_DYNAMIC_DISPATCH(SortUnitRowWithVectors)(inputs);
}

}  // namespace neurocut::model
#endif
