#include "engine/cell_store.h"

#include <bit>
#include <cmath>
#include <limits>
#include <memory>
#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "base/destination_bit.h"
#include "base/random.h"

namespace neurocut::engine {
namespace {

constexpr uint32_t kMinPartitionsForDestinations = 16;
constexpr uint64_t kMaxCellCount = std::numeric_limits<ParameterIndex>::max();

// The limit for a SourceIndex that has rare sources by id, and again for a LayerIndex.
size_t GetMaxOptionalIndexBytes(const CellStore& store) {
  return (size_t{1} << 19) + store.connection_count / 2;
}

Status ValidateCellCount(uint64_t cell_count, uint32_t partition_count) {
  if (cell_count <= kMaxCellCount) return OkStatus();
  return MakeError(StatusCode::kOutOfRange,
                   "with {} partitions, one has at least {} parameters (1 for each connection and "
                   "3 for each neuron); the limit is {}, so use more partitions",
                   partition_count, cell_count, kMaxCellCount);
}

// Fills the cells from `first_cell`, which exist already.
Status CopyConnections(const model::SourceRows& rows, ParameterIndex first_cell,
                       uint32_t neuron_count, const RankBitmap& neurons, CellStore& store) {
  for (const model::Connection& connection : rows.connections) {
    if (connection.target >= neuron_count || !neurons.Find(connection.target).is_member) {
      return MakeError(StatusCode::kDataLoss,
                       "the network slice has a connection to neuron {} of another partition",
                       connection.target);
    }
    store.InitializeConnection(first_cell++, neurons.Find(connection.target).rank,
                               connection.weight);
  }
  return OkStatus();
}

// Reads ranges of sources in parallel, a few at a time, so that temporary memory stays small. The
// slice has about 1 / `min_slice_count` of a source's connections at most.
Status LoadConnections(const model::Network& network, const model::NetworkSlice& slice,
                       uint32_t partition_count, size_t min_slice_count, ThreadPool& threads,
                       CellStore& store) {
  constexpr double kConnectionsPerTask = 1 << 16;
  constexpr size_t kTasksPerThread = 8;
  struct Task {
    model::SourceRows rows;
    ParameterIndex first_cell = 0;
    Status status;
  };

  const uint64_t neuron_count = network.settings().neuron_count();
  const uint64_t source_end = network.settings().layers.back().begin;
  const auto sources_per_task = static_cast<uint64_t>(
      std::clamp(kConnectionsPerTask * source_end * min_slice_count /
                     static_cast<double>(network.EstimateConnectionCount() + 1),
                 1.0, 0x1p20));
  const uint64_t neuron_cell_count = slice.GetNeuronIds().size() * kNeuronFieldCount;
  std::vector<Task> task_buffer(threads.thread_count() * kTasksPerThread);

  RankBitmap neurons(neuron_count);
  for (const model::NeuronId id : slice.GetNeuronIds()) neurons.Append(id);
  RankBitmap sources(neuron_count);
  HugePageArray<ParameterIndex> source_offsets(1);
  for (uint64_t begin = 0; begin < source_end; begin += task_buffer.size() * sources_per_task) {
    const std::span tasks =
        std::span(task_buffer)
            .first(std::min(task_buffer.size(), (source_end - begin - 1) / sources_per_task + 1));
    threads.RunTasks(tasks.size(), [&](size_t index, size_t) {
      const uint64_t first = begin + index * sources_per_task;
      tasks[index].status = slice.ReadConnections(
          first, std::min(first + sources_per_task, source_end), tasks[index].rows);
    });
    for (Task& task : tasks) {
      RETURN_IF_ERROR(task.status);
      RETURN_IF_ERROR(ValidateCellCount(
          store.cell_count() + task.rows.connections.size() + neuron_cell_count, partition_count));
      task.first_cell = store.cell_count();
      store.AppendCells(task.rows.connections.size());
      for (size_t index = 0; index < task.rows.sources.size(); ++index) {
        store.connection_count += task.rows.connection_counts[index];
        sources.Append(task.rows.sources[index]);
        source_offsets.Append(store.connection_count);
        while (store.range_source_words.size() * kCellsPerRange < store.connection_count) {
          store.range_source_words.push_back(task.rows.sources[index] / RankBitmap::kIdsPerWord);
        }
      }
      NEUROCUT_CHECK(store.connection_count == store.cell_count());
    }
    threads.RunTasks(tasks.size(), [&](size_t index, size_t) {
      tasks[index].status =
          CopyConnections(tasks[index].rows, tasks[index].first_cell, neuron_count, neurons, store);
    });
    for (const Task& task : tasks) RETURN_IF_ERROR(task.status);
  }
  store.sources = SourceIndex(sources, source_offsets.span(), GetMaxOptionalIndexBytes(store));
  store.layers = LayerIndex(network.settings(), store, GetMaxOptionalIndexBytes(store), threads);
  return OkStatus();
}

// Calls visit(begin, end) in parallel on ranges that cover [0, count).
void VisitRanges(size_t count, ThreadPool& threads, absl::FunctionRef<void(size_t, size_t)> visit) {
  constexpr size_t kRangeSize = 1 << 12;
  threads.RunTasks((count + kRangeSize - 1) / kRangeSize, [&](size_t index, size_t) {
    visit(index * kRangeSize, std::min(count, (index + 1) * kRangeSize));
  });
}

void LoadNeurons(const model::NetworkSlice& slice, ThreadPool& threads, CellStore& store) {
  const std::span<const model::NeuronId> ids = slice.GetNeuronIds();
  if (const std::span inputs = ids.first(store.layer_offsets[1]); !inputs.empty()) {
    store.first_input = inputs.front();
    RankBitmap bitmap(inputs.back() - inputs.front() + 1);
    for (const model::NeuronId id : inputs) bitmap.Append(id - store.first_input);
    store.inputs = bitmap.CopyWords(bitmap.word_count());
  }
  const std::span hidden_ids = ids.subspan(store.first_hidden_neuron());
  store.hidden_ids.Grow(hidden_ids.size());
  std::ranges::copy(hidden_ids, store.hidden_ids.data());
  store.hidden_ids.Append(model::kMaxNeuronCount);
  store.AppendCells(ids.size() * kNeuronFieldCount);
  VisitRanges(ids.size(), threads, [&](size_t begin, size_t end) {
    for (LocalIndex neuron = begin; neuron < end; ++neuron) {
      store.InitializeNeuron(neuron, ids[neuron], slice.GetNeuron(neuron));
    }
  });
}

// With few partitions, they are only if the mean neuron of a sample reaches less than 60% of the
// partitions that the whole sample reaches.
bool AreDestinationsUseful(const model::NetworkSlice& slice, uint32_t partition_count,
                           const CellStore& store) {
  constexpr uint64_t kSampleCount = 256;
  if (partition_count >= kMinPartitionsForDestinations) return true;
  const LocalIndex begin = store.layer_offsets[1];
  const LocalIndex end = store.layer_offsets.end()[-2];
  if (partition_count == 1 || begin >= end) return false;
  uint64_t destination_count = 0;
  uint64_t all_destinations = 0;
  for (uint64_t index = 0; index < kSampleCount; ++index) {
    const uint64_t destinations =
        slice.GetDestinations(begin + (end - begin) * index / kSampleCount);
    destination_count += std::popcount(destinations);
    all_destinations |= destinations;
  }
  return destination_count * 100 < kSampleCount * std::popcount(all_destinations) * 60;
}

void LoadDestinations(const model::ModelSettings& settings, const model::NetworkSlice& slice,
                      ThreadPool& threads, CellStore& store) {
  const LocalIndex first_hidden = store.layer_offsets[1];
  for (uint32_t layer_index = 1; layer_index < settings.layers.size(); ++layer_index) {
    if (!IsBroadcastLayer(settings, layer_index)) continue;
    const LocalIndex first = store.layer_offsets[layer_index];
    const LocalIndex last = store.layer_offsets[layer_index + 1];
    store.destinations.Grow(last - first_hidden - store.destinations.size());
    VisitRanges(last - first, threads, [&](size_t begin, size_t end) {
      for (LocalIndex neuron = first + begin; neuron < first + end; ++neuron) {
        store.destinations[neuron - first_hidden] = slice.GetDestinations(neuron);
      }
    });
  }
}

// Whether a layer may read both inputs and hidden neurons, and so inputs after the first stage.
bool HasLaterInputReader(const model::ModelSettings& settings) {
  return std::ranges::any_of(settings.layers | std::views::drop(2),
                             [](const model::LayerSettings& layer) {
                               const auto& sources = layer.source_layers;
                               return !sources || (sources->size() > 1 && sources->front() == 0);
                             });
}

void LoadInputDestinations(const model::NetworkSlice& slice, ThreadPool& threads,
                           CellStore& store) {
  store.input_destinations.Grow(store.layer_offsets[1]);
  VisitRanges(store.layer_offsets[1], threads, [&](size_t begin, size_t end) {
    for (LocalIndex neuron = begin; neuron < end; ++neuron) {
      store.input_destinations[neuron] = slice.GetDestinations(neuron);
    }
  });
}

}  // namespace

StatusOr<CellStore> CellStore::Load(const model::Network& network, PartitionId partition,
                                    const model::LayerAssignment& assignment, ThreadPool& threads) {
  const uint32_t partition_count = assignment.partition_count;
  // The largest partition has at least the mean, so this refuses before anything is read. The
  // estimate may be 1% too high.
  RETURN_IF_ERROR(ValidateCellCount(network.EstimateConnectionCount() / 100 * 99 / partition_count,
                                    partition_count));
  ASSIGN_OR_RETURN(const std::unique_ptr<model::NetworkSlice> slice,
                   network.OpenSlice(partition, assignment));
  const std::span<const model::NeuronId> ids = slice->GetNeuronIds();
  RETURN_IF_ERROR(ValidateCellCount(ids.size() * kNeuronFieldCount, partition_count));

  CellStore store;
  store.source_layers = slice->GetSourceLayers();
  store.layer_offsets.push_back(0);
  for (const model::LayerSettings& layer : network.settings().layers) {
    store.layer_offsets.push_back(std::ranges::lower_bound(ids, layer.end) - ids.begin());
  }
  if (const size_t count = ids.size() - store.first_hidden_neuron();
      count > kMaxHiddenNeuronCount) {
    return MakeError(StatusCode::kOutOfRange,
                     "with {} partitions, one has {} hidden neurons; the limit is {}, so use more "
                     "partitions",
                     partition_count, count, kMaxHiddenNeuronCount);
  }
  size_t min_slice_count = partition_count;
  for (const uint32_t layer : assignment.ListLayers(partition)) {
    min_slice_count = std::min(min_slice_count, assignment.layer_partitions[layer].size());
  }
  RETURN_IF_ERROR(
      LoadConnections(network, *slice, partition_count, min_slice_count, threads, store));
  LoadNeurons(*slice, threads, store);
  if (AreDestinationsUseful(*slice, partition_count, store)) {
    LoadDestinations(network.settings(), *slice, threads, store);
  }
  if (partition_count >= kMinFilteredInputReaders && HasLaterInputReader(network.settings())) {
    LoadInputDestinations(*slice, threads, store);
  }
  store.ComputeChecksums(threads);
  store.destinations.ComputeChecksums();
  store.input_destinations.ComputeChecksums();
  store.layout_hash = store.HashLayout();
  for (const std::string_view block : store.ListIndexBlocks()) {
    store.index_block_hashes.push_back(HashBytes(block));
  }
  return store;
}

void CellStore::AppendCells(size_t count) {
  cell_count_ += count;
  lines.Grow((cell_count_ + kCellsPerLine - 1) / kCellsPerLine - lines.size());
  write_counts.Grow(lines.size() - write_counts.size());
}

void CellStore::InitializeNeuron(LocalIndex neuron, model::NeuronId id,
                                 model::NeuronParameters parameters) {
  InitializeCell(GetNeuronCell(neuron, kBiasField), id & CellLine::kKeyMask, parameters.bias);
  InitializeCell(GetNeuronCell(neuron, kOutputWeightField), id >> CellLine::kKeyBits,
                 parameters.output_weight.value);
  InitializeCell(GetNeuronCell(neuron, kSquareSumField), 0, parameters.output_weight.square_sum);
}

void CellStore::ComputeChecksums(ThreadPool& threads) {
  VisitRanges(lines.size(), threads, [&](size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) lines[index].SetChecksum(index);
  });
}

void CellStore::SetValues(std::span<const Change> changes) {
  constexpr size_t kBatchSize = 128;
  CellLine* const first_line = lines.data();
  // One element for each run of changes in the same line.
  std::array<CellLine*, kBatchSize> run_lines;
  std::array<CellLine::ValueFlips, kBatchSize> run_flips{};
  for (size_t first = 0; first < changes.size(); first += kBatchSize) {
    const std::span batch = changes.subspan(first, std::min(kBatchSize, changes.size() - first));
    size_t last_run = 0;
    CellLine* previous_line = first_line + batch.front().index / kCellsPerLine;
    VisitWithPrefetch(
        batch.size(), [&](size_t position) { PrefetchCell(batch[position].index); },
        [&](size_t position) {
          const auto [index, value] = batch[position];
          CellLine* const line = first_line + index / kCellsPerLine;
          last_run += static_cast<size_t>(line != std::exchange(previous_line, line));
          run_lines[last_run] = line;
          run_flips[last_run][index % kCellsPerLine] ^=
              line->WriteValue(index % kCellsPerLine, value);
        });
    for (size_t run = 0; run <= last_run; ++run) {
      run_lines[run]->UpdateChecksum(run_flips[run],
                                     IncrementWriteCount(run_lines[run] - first_line));
      run_flips[run] = {};
    }
  }
}

ParameterIndex CellStore::FindLowerBound(ParameterIndex begin, ParameterIndex end,
                                         LocalIndex target) const {
  const auto indices = std::views::iota(begin, end);
  const auto get_target = [this](ParameterIndex index) { return GetTarget(index); };
  return begin + (std::ranges::lower_bound(indices, target, {}, get_target) - indices.begin());
}

uint64_t CellStore::HashLayout() const {
  uint64_t hash = uint64_t{connection_count} << 32 | first_input;
  const auto add_array = [&](std::string_view bytes) { hash = MixBits(hash) + HashBytes(bytes); };
  add_array(ViewBytes(layer_offsets));
  add_array(ViewBytes(layers.skip_flags()));
  for (const auto& layer_indices : source_layers) add_array(ViewBytes(layer_indices));
  return hash;
}

Status CellStore::ValidateChanges(std::span<const Change> changes) const {
  for (const auto& [index, value] : changes) {
    if (index >= cell_count()) {
      return MakeError(StatusCode::kDataLoss,
                       "parameter index {} is out of range; the partition has {} parameters", index,
                       cell_count());
    }
    if (!IsValidValue(index, value)) {
      return MakeError(StatusCode::kDataLoss, "value {} is out of range for parameter index {}",
                       value, index);
    }
  }
  return OkStatus();
}

std::vector<std::string_view> CellStore::ListIndexBlocks() const {
  constexpr size_t kBlockBytes = 256 << 10;
  std::vector<std::string_view> blocks;
  const auto add_array = [&](std::string_view bytes) {
    for (size_t offset = 0; offset < bytes.size(); offset += kBlockBytes) {
      blocks.push_back(bytes.substr(offset, kBlockBytes));
    }
  };
  std::ranges::for_each(sources.ListArrays(), add_array);
  std::ranges::for_each(layers.ListArrays(), add_array);
  add_array(inputs.bytes());
  add_array(ViewBytes(hidden_ids.span()));
  add_array(ViewBytes(layer_offsets));
  add_array(destinations.bytes());
  add_array(input_destinations.bytes());
  add_array(ViewBytes(range_source_words));
  return blocks;
}

uint64_t CellStore::GetMemoryBytes() const {
  return lines.size_bytes() + write_counts.size_bytes() + sources.size_bytes() +
         layers.size_bytes() + inputs.size_bytes() + hidden_ids.size_bytes() +
         destinations.size_bytes() + input_destinations.size_bytes();
}

}  // namespace neurocut::engine
