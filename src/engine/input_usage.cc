#include "engine/input_usage.h"

#include <algorithm>

namespace neurocut::engine {
namespace {

// The standard error of the share is then at most 0.8%.
constexpr uint32_t kMaxSampledCount = 4096;

}  // namespace

InputUsage SampleInputUsage(const Partition& partition) {
  if (!partition.settings().features) return {};
  const CellStore& store = partition.store();
  // Hashes are uniform over the connected inputs, so the first ones are a random sample.
  const model::NeuronId end =
      std::min(partition.settings().connected_input_count(), kMaxSampledCount);
  InputUsage usage;
  for (LocalIndex neuron = 0; neuron < store.layer_offsets[1]; ++neuron) {
    const Cell cell = store.GetCell(store.GetNeuronCell(neuron, kSquareSumField));
    if (cell.key >= end) break;
    ++usage.sampled_count;
    usage.used_count += cell.value > 0;
  }
  return usage;
}

}  // namespace neurocut::engine
