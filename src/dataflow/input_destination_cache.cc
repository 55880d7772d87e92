#include "dataflow/input_destination_cache.h"

#include <algorithm>
#include <bit>

#include "base/destination_bit.h"
#include "base/random.h"

namespace neurocut::dataflow {
namespace {

constexpr size_t kMaxEntryCount = 1 << 18;

// For one mask, each input has another tag. No input has the tag of an unused entry.
constexpr uint64_t ComputeTag(model::NeuronId input, uint64_t mask) {
  return MixBits(mask) ^ (uint64_t{1} << 32 | input);
}
static_assert(ComputeTag(0, 0) >> 32 != 0);

}  // namespace

size_t InputDestinationCache::GetEntryIndex(model::NeuronId input) const {
  return (input * kGoldenRatio64 >> 32) * entries_.size() >> 32;
}

void InputDestinationCache::InsertList(PartitionId owner, const ReturnedList& returned) {
  NEUROCUT_CHECK(returned.layer_index == 0);
  const plan::LayerRoute& route = graph_->GetRoute(0);
  const auto& [low_words, high_words] = returned.destinations;
  if (!route.has_first_stage_destinations || low_words.size() == 0) return;
  if (entries_.empty()) {
    entries_.resize(
        std::min(kMaxEntryCount, std::bit_ceil(size_t{graph_->settings().input_count()})));
  }
  const uint64_t owner_bit = std::rotr(GetDestinationBit(owner), route.destination_shift);
  for (size_t index = 0; index < low_words.size(); ++index) {
    const model::NeuronId input = returned.list.neurons[index];
    const uint64_t high_word = high_words.size() == 0 ? 0 : high_words[index];
    const uint64_t mask = high_word << 32 | low_words[index] | owner_bit;
    entries_[GetEntryIndex(input)] = {ComputeTag(input, mask), mask};
  }
}

DestinationWords InputDestinationCache::FindDestinations(
    std::span<const model::NeuronId> inputs) const {
  NEUROCUT_CHECK(!is_empty());
  for (const model::NeuronId input : inputs) __builtin_prefetch(&entries_[GetEntryIndex(input)]);
  DestinationWords words;
  for (engine::ScratchArray<uint32_t>& word : words) word.resize(inputs.size());
  for (size_t index = 0; index < inputs.size(); ++index) {
    const Entry entry = entries_[GetEntryIndex(inputs[index])];
    const uint64_t mask = engine::SelectValue<uint64_t>(
        entry.tag == ComputeTag(inputs[index], entry.mask), entry.mask, UINT64_MAX);
    words[0][index] = static_cast<uint32_t>(mask);
    words[1][index] = mask >> 32;
  }
  return words;
}

}  // namespace neurocut::dataflow
