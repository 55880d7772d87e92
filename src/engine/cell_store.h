// The memory layout of one partition's parameters; docs/architecture.md describes it.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cmath>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "base/thread_pool.h"
#include "engine/cell_line.h"
#include "engine/checked_array.h"
#include "engine/layer_index.h"
#include "engine/prefetched_loop.h"
#include "engine/rank_bitmap.h"
#include "engine/source_index.h"
#include "model/network.h"

namespace neurocut::engine {

// Position of a parameter in its partition. It is the same on every replica of the partition.
using ParameterIndex = uint32_t;
// Rank of a neuron's id among the neurons of its partition.
using LocalIndex = uint32_t;

struct Change {
  ParameterIndex index = 0;
  float value = 0;

  bool operator==(const Change&) const = default;
};

// One parameter as it is read. `key` never changes: it is the target's LocalIndex in a connection
// cell, and the NeuronId in a neuron cell.
struct Cell {
  uint32_t key;
  float value;
};

// Replicas keep a digest for each aligned range of this many cells; see range_digests.h.
inline constexpr size_t kCellsPerRange = 1 << 22;

// The offsets of one neuron's adjacent cells.
enum NeuronField : uint32_t { kBiasField, kOutputWeightField, kSquareSumField, kNeuronFieldCount };

// Whether a stage ends with this layer because its activations are broadcast. Every partition has
// the inputs already.
inline bool IsBroadcastLayer(const model::ModelSettings& settings, uint32_t layer_index) {
  return layer_index > 0 && layer_index + 1 < settings.layers.size() &&
         settings.layers[layer_index].has_outgoing_connections;
}

// The stored key of a connection is its target's rank among the partition's hidden neurons. That of
// a bias is the low bits of the neuron's id, that of an output weight the other bits, and that of a
// square sum 0. Only the values change after loading, and only through SetValue and SetValues.
struct CellStore {
  static constexpr size_t kMaxHiddenNeuronCount = size_t{1} << CellLine::kKeyBits;

  // Fails with kOutOfRange if ParameterIndex cannot number the partition's parameters, or if it has
  // more than kMaxHiddenNeuronCount hidden neurons.
  static StatusOr<CellStore> Load(const model::Network& network, PartitionId partition,
                                  const model::LayerAssignment& assignment, ThreadPool& threads);

  // These four build the cells, in this order. layer_offsets must be set.
  void AppendCells(size_t count);
  void InitializeConnection(ParameterIndex index, LocalIndex target, float weight) {
    InitializeCell(index, target - first_hidden_neuron(), weight);
  }
  void InitializeNeuron(LocalIndex neuron, model::NeuronId id, model::NeuronParameters parameters);
  void ComputeChecksums(ThreadPool& threads);

  size_t cell_count() const { return cell_count_; }
  size_t range_count() const { return (cell_count() + kCellsPerRange - 1) / kCellsPerRange; }
  LocalIndex first_hidden_neuron() const { return layer_offsets[1]; }
  const CellLine& GetLine(ParameterIndex index) const { return lines[index / kCellsPerLine]; }
  const float& GetValue(ParameterIndex index) const {
    return GetLine(index).values[index % kCellsPerLine];
  }
  uint32_t GetStoredKey(ParameterIndex index) const {
    return GetLine(index).GetKey(index % kCellsPerLine);
  }
  LocalIndex GetTarget(ParameterIndex connection) const {
    return first_hidden_neuron() + GetStoredKey(connection);
  }
  static model::NeuronId JoinNeuronId(uint32_t bias_key, uint32_t output_weight_key) {
    return bias_key | output_weight_key << CellLine::kKeyBits;
  }
  model::NeuronId GetNeuronId(LocalIndex neuron) const {
    return JoinNeuronId(GetStoredKey(GetNeuronCell(neuron, kBiasField)),
                        GetStoredKey(GetNeuronCell(neuron, kOutputWeightField)));
  }
  Cell GetCell(ParameterIndex index) const {
    return {IsConnection(index) ? GetTarget(index) : GetNeuronId(GetNeuron(index)),
            GetValue(index)};
  }
  // The first of the connections [begin, end) whose target is at least `target`, or `end`.
  ParameterIndex FindLowerBound(ParameterIndex begin, ParameterIndex end, LocalIndex target) const;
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
  // A binary search whose comparisons are not branches.
  uint32_t FindLayer(LocalIndex neuron) const {
    size_t layer = 0;
    for (size_t count = layer_offsets.size() - 1; count > 1; count -= count / 2) {
      layer += count / 2 & -size_t{layer_offsets[layer + count / 2] <= neuron};
    }
    return layer;
  }
  // The number of connections among `records`, which ascend by their member `index`.
  template <typename Record>
  size_t CountConnections(std::span<Record> records) const {
    return std::ranges::lower_bound(records, connection_count, {}, &Record::index) -
           records.begin();
  }

  // See CellLine::SetValue. Calls for different lines may run concurrently.
  void SetValue(ParameterIndex index, float value) {
    lines[index / kCellsPerLine].SetValue(index % kCellsPerLine, value,
                                          IncrementWriteCount(index / kCellsPerLine));
  }
  // The same for each of `changes`. It is faster, most of all if they ascend by index.
  void SetValues(std::span<const Change> changes);

  // Whether a reader has found a memory error. Results that were incomplete at that time are then
  // invalid. It never becomes false again. These three are thread-safe.
  bool is_corrupt() const { return std::atomic_ref(has_failed_check).load(); }
  // Returns `is_intact`, and makes is_corrupt() true if that is false.
  bool RecordCheck(bool is_intact) const {
    if (!is_intact) std::atomic_ref(has_failed_check).store(true);
    return is_intact;
  }
  // 0 if the line of the cell `index` is intact.
  [[gnu::always_inline]] uint32_t ComputeSyndrome(ParameterIndex index) const {
    return GetLine(index).ComputeSyndrome(index / kCellsPerLine,
                                          write_counts[index / kCellsPerLine]);
  }
  // Prefetches what ComputeSyndrome(index) reads.
  [[gnu::always_inline]] void PrefetchCell(ParameterIndex index) const {
    PrefetchLine(&GetLine(index));
    PrefetchLine(&write_counts[index / kCellsPerLine]);
  }
  // The same for the lines of the non-empty range [begin, end).
  [[gnu::always_inline]] uint32_t ComputeSyndromes(ParameterIndex begin, ParameterIndex end) const {
    uint32_t syndromes = 0;
    for (LineIndex index = begin / kCellsPerLine; index <= (end - 1) / kCellsPerLine; ++index) {
      syndromes |= lines[index].ComputeSyndrome(index, write_counts[index]);
    }
    return syndromes;
  }
  // RecordCheck for the line of the cell get_index(item) of each of `items`.
  template <typename Item, typename Projection = decltype(&std::remove_const_t<Item>::index)>
  bool VerifyCells(std::span<Item> items,
                   Projection get_index = &std::remove_const_t<Item>::index) const {
    uint32_t syndromes = 0;
    VisitWithPrefetch(
        items.size(),
        [&](size_t position) { PrefetchCell(std::invoke(get_index, items[position])); },
        [&](size_t position) {
          syndromes |= ComputeSyndrome(std::invoke(get_index, items[position]));
        });
    return RecordCheck(syndromes == 0);
  }
  // RecordCheck for the lines that an update of `records` reads: of each connection and its
  // target's id, and of each neuron. They ascend by their member `index`. Those beyond the cells
  // are skipped.
  template <typename Record>
  bool VerifyParameters(std::span<Record> records) const {
    const std::span connections = records.first(CountConnections(records));
    const std::span neurons(records.begin() + connections.size(),
                            std::ranges::lower_bound(records, cell_count(), {}, &Record::index));
    const auto verify_neurons = [this](std::span<Record> part, auto get_neuron, uint32_t count) {
      uint32_t syndromes = 0;
      const auto get_cell = [&](size_t position) {
        return GetNeuronCell(get_neuron(part[position].index));
      };
      VisitWithPrefetch(
          part.size(),
          [&](size_t position) {
            PrefetchCell(get_cell(position));
            PrefetchLine(&GetLine(get_cell(position) + count - 1));
          },
          [&](size_t position) {
            syndromes |= ComputeSyndromes(get_cell(position), get_cell(position) + count);
          });
      return RecordCheck(syndromes == 0);
    };
    return VerifyCells(connections) &&
           verify_neurons(
               connections, [this](ParameterIndex index) { return GetTarget(index); },
               kOutputWeightField + 1) &&
           verify_neurons(
               neurons, [this](ParameterIndex index) { return GetNeuron(index); },
               kNeuronFieldCount);
  }
  // Of the members that passes read and that are too small for a CheckedArray.
  uint64_t HashLayout() const;

  // Whether `value` is within the range of the cell `index`.
  bool IsValidValue(ParameterIndex index, float value) const {
    if (IsConnection(index)) return std::abs(value) <= model::kMaxParameter;
    // A table lookup, since the field is unpredictable.
    static constexpr float kMinValues[] = {-model::kMaxParameter, -model::kMaxParameter, 0};
    static constexpr float kMaxValues[] = {model::kMaxParameter, model::kMaxParameter,
                                           model::kMaxSquareSum};
    return value >= kMinValues[GetField(index)] && value <= kMaxValues[GetField(index)];
  }
  // Fails with kDataLoss unless each change names a cell and its value is within that cell's range.
  Status ValidateChanges(std::span<const Change> changes) const;
  // The memory of the arrays other than `lines` and `write_counts`, in blocks of at most 256 KiB.
  std::vector<std::string_view> ListIndexBlocks() const;
  uint64_t GetMemoryBytes() const;

  // The connections by source and then by target, followed by the neurons.
  HugePageArray<CellLine> lines;
  HugePageArray<WriteCount> write_counts;  // One for each line.
  uint32_t connection_count = 0;
  SourceIndex sources;
  LayerIndex layers;
  // The input neurons of this partition, as id - first_input. The rank is the LocalIndex.
  CheckedArray<RankBitmap::Word> inputs;
  model::NeuronId first_input = 0;
  // The id of each connection key, and then kMaxNeuronCount. Only digests read it: they look up
  // every target, and this array is a sixth the size of the neurons' cells.
  HugePageArray<model::NeuronId> hidden_ids;
  // Layer l has the local indices [layer_offsets[l], layer_offsets[l + 1]).
  std::vector<LocalIndex> layer_offsets;
  // NetworkSlice::GetDestinations of the broadcast layers, from local index layer_offsets[1] on. It
  // is empty if there are so few partitions that nearly every neuron reaches all of them.
  CheckedArray<uint64_t> destinations;
  // The same for the inputs. Empty unless many partitions may read them after the first stage.
  CheckedArray<uint64_t> input_destinations;
  model::SourceLayers source_layers;  // NetworkSlice::GetSourceLayers.
  // For each range that starts with a connection, the word of `sources` that has its source.
  std::vector<uint32_t> range_source_words;
  // HashBytes of each element of ListIndexBlocks().
  std::vector<uint64_t> index_block_hashes;
  uint64_t layout_hash = 0;  // HashLayout() at the time of loading.
  mutable bool has_failed_check = false;

 private:
  // Returns the flipped bits.
  uint32_t IncrementWriteCount(LineIndex index) {
    const WriteCount old_count = write_counts[index];
    const auto new_count = static_cast<WriteCount>(old_count + 1);
    // CellLineReader::FindLines may read it concurrently.
    std::atomic_ref(write_counts[index]).store(new_count, std::memory_order_relaxed);
    return old_count ^ new_count;
  }
  void InitializeCell(ParameterIndex index, uint32_t key, float value) {
    CellLine& line = lines[index / kCellsPerLine];
    line.key_words[index % kCellsPerLine] = key;
    line.values[index % kCellsPerLine] = value;
  }

  size_t cell_count_ = 0;
};

// The digest term of a neuron cell.
inline model::Digest HashNeuronCell(NeuronField field, Cell cell) {
  constexpr model::ParameterKind kKinds[] = {model::ParameterKind::kBias,
                                             model::ParameterKind::kOutputWeight,
                                             model::ParameterKind::kOutputSquareSum};
  return model::HashParameter(kKinds[field], cell.key, cell.value);
}

}  // namespace neurocut::engine
