// The memory layout of one partition's parameters; docs/engine.md describes it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "base/thread_pool.h"
#include "engine/huge_page_array.h"
#include "engine/rank_bitmap.h"
#include "model/network.h"

namespace neurocut {

// Position of a parameter in its partition. It is the same on every replica of the partition.
using ParameterIndex = uint32_t;
// Rank of a neuron's id among the neurons of its partition.
using LocalIndex = uint32_t;

struct Change {
  ParameterIndex index = 0;
  float value = 0;

  bool operator==(const Change&) const = default;
};

// One parameter. `key` never changes: it is the target's LocalIndex in a connection cell, and the
// NeuronId in a neuron cell.
struct Cell {
  uint32_t key;
  float value;
};

// The offsets of one neuron's adjacent cells.
enum NeuronField : uint32_t { kBiasField, kOutputWeightField, kSquareSumField, kNeuronFieldCount };

// Only the values of `cells` change after loading.
struct CellStore {
  // Fails with kOutOfRange if ParameterIndex cannot number the partition's parameters.
  static StatusOr<CellStore> Load(const Network& network, PartitionId partition,
                                  uint32_t partition_count, ThreadPool& threads);

  explicit CellStore(uint32_t network_neuron_count)
      : sources(network_neuron_count), neurons(network_neuron_count) {}

  ParameterIndex GetNeuronCell(LocalIndex neuron, NeuronField field = kBiasField) const {
    return connection_count + neuron * kNeuronFieldCount + field;
  }
  bool IsConnection(ParameterIndex index) const { return index < connection_count; }
  // These two require a neuron cell.
  LocalIndex GetNeuron(ParameterIndex index) const {
    return (index - connection_count) / kNeuronFieldCount;
  }
  NeuronField GetField(ParameterIndex index) const {
    return static_cast<NeuronField>((index - connection_count) % kNeuronFieldCount);
  }
  uint32_t FindLayer(LocalIndex neuron) const {
    return std::ranges::upper_bound(layer_offsets, neuron) - layer_offsets.begin() - 1;
  }

  // Fails with kDataLoss unless each change names a cell and its value is within that cell's range.
  Status ValidateChanges(std::span<const Change> changes) const;
  Digest ComputeDigest(ThreadPool& threads) const;
  uint64_t GetMemoryBytes() const;

  // The connections by source and then by target, followed by the neurons.
  HugePageArray<Cell> cells;
  uint32_t connection_count = 0;
  // The neurons with a connection into this partition. The connections of the source with rank r
  // are the cells [source_offsets[r], source_offsets[r + 1]).
  RankBitmap sources;
  HugePageArray<ParameterIndex> source_offsets;
  // If most neurons are sources, every neuron has an offset and r is its id. That spares a lookup.
  bool has_offsets_by_id = false;
  // The neurons of this partition. The rank is the LocalIndex.
  RankBitmap neurons;
  // Layer l has the local indices [layer_offsets[l], layer_offsets[l + 1]).
  std::vector<LocalIndex> layer_offsets;
  // NetworkSlice::GetDestinations of the hidden neurons, from local index layer_offsets[1] on. It
  // is empty if there are so few partitions that nearly every neuron reaches all of them.
  std::vector<uint64_t> destinations;
};

// The digest term of a neuron cell.
inline Digest HashNeuronCell(NeuronField field, Cell cell) {
  constexpr ParameterKind kKinds[] = {ParameterKind::kBias, ParameterKind::kOutputWeight,
                                      ParameterKind::kOutputSquareSum};
  return HashParameter(kKinds[field], cell.key, cell.value);
}

}  // namespace neurocut
