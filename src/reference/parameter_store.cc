#include "reference/parameter_store.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <utility>

namespace neurocut::reference {
namespace {

// Each segment in use takes at least one huge page, so a small network has few.
constexpr size_t kMaxSegmentCount = 64;
constexpr size_t kMinNeuronsPerSegment = 16'384;
constexpr uint64_t kMinCacheToRecordRatio = 4;
constexpr size_t kConnectionsPerBlock = (32 << 20) / sizeof(model::Connection);
constexpr size_t kConnectionsPerPage = 4096 / sizeof(model::Connection);
constexpr size_t kConnectionsPerHugePage = (2 << 20) / sizeof(model::Connection);
constexpr uint64_t kCachedBytesPerSpareBlock = 128 << 20;
constexpr size_t kMaxSpareBlockCount = 16;

size_t DivideRoundingUp(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

}  // namespace

void RunOverNeurons(ThreadPool& thread_pool, size_t begin, size_t end,
                    absl::FunctionRef<void(model::NeuronId begin, model::NeuronId end)> task) {
  thread_pool.RunTasks(DivideRoundingUp(end - begin, kNeuronsPerGroup), [&](size_t index, size_t) {
    const size_t group_begin = begin + index * kNeuronsPerGroup;
    task(group_begin, std::min(group_begin + kNeuronsPerGroup, end));
  });
}

ParameterStore::ParameterStore(const model::Network& network, ThreadPool& thread_pool,
                               uint64_t cache_limit_bytes)
    : network_(network),
      thread_pool_(thread_pool),
      cache_limit_bytes_(cache_limit_bytes),
      segment_count_(std::clamp<size_t>(
          DivideRoundingUp(network.settings().neuron_count(), kMinNeuronsPerSegment), 1,
          kMaxSegmentCount)),
      segments_(segment_count_) {
  const uint64_t neuron_count = network.settings().neuron_count();
  if (neuron_count * sizeof(NeuronRecord) > cache_limit_bytes / kMinCacheToRecordRatio) return;
  // A slot for every neuron, in order of id, avoids the mispredicted branches of probing.
  hash_multiplier_ = UINT64_MAX / neuron_count;
  for (Segment& segment : segments_) {
    segment.records.ReserveDistinctSlots(DivideRoundingUp(neuron_count, segment_count_) + 1);
  }
}

ParameterStore::~ParameterStore() {
  for (const Segment& segment : segments_) {
    for (const NeuronRecord& record : std::views::join(segment.records.ListArrays())) {
      if (!record.is_cached) delete[] record.modified_weights;
    }
  }
}

NeuronRecord& ParameterStore::FindOrInsertRecord(model::NeuronId neuron) {
  if (NeuronRecord* record = FindRecord(neuron)) return *record;
  return segments_[GetSegmentIndex(neuron)].records.Insert(neuron, GetSlotHash(neuron),
                                                           network_.GetNeuron(neuron));
}

model::NeuronParameters& ParameterStore::GetMutableNeuron(model::NeuronId neuron) {
  if (NeuronRecord* record = FindRecord(neuron)) return record->parameters;
  const std::lock_guard lock(segments_[GetSegmentIndex(neuron)].mutex);
  return FindOrInsertRecord(neuron).parameters;
}

uint64_t ParameterStore::GetCachedBytes() const {
  uint64_t cached_bytes = 0;
  for (const Segment& segment : segments_) cached_bytes += segment.cached_bytes;
  return cached_bytes;
}

MappedArray<model::Connection> ParameterStore::TakeBlock(size_t min_size) {
  const std::lock_guard lock(spare_blocks_mutex_);
  if (spare_blocks_.empty() || min_size > kConnectionsPerBlock) {
    return MappedArray<model::Connection>(std::max(kConnectionsPerBlock, min_size));
  }
  MappedArray<model::Connection> block = std::move(spare_blocks_.back());
  spare_blocks_.pop_back();
  return block;
}

// The first write to a huge page takes milliseconds on a virtual machine. In Load, all other
// threads would soon wait for the segment's mutex; here, they fault on different pages.
void ParameterStore::RefillSpareBlocks() {
  const size_t old_count = spare_blocks_.size();
  const size_t new_count =
      std::min<uint64_t>(GetCachedBytes() / kCachedBytesPerSpareBlock, kMaxSpareBlockCount);
  if (old_count >= new_count) return;
  while (spare_blocks_.size() < new_count) spare_blocks_.emplace_back(kConnectionsPerBlock);
  constexpr size_t kHugePagesPerBlock = kConnectionsPerBlock / kConnectionsPerHugePage;
  thread_pool_.RunTasks((new_count - old_count) * kHugePagesPerBlock, [&](size_t index, size_t) {
    MappedArray<model::Connection>& block = spare_blocks_[old_count + index / kHugePagesPerBlock];
    for (size_t offset = 0; offset < kConnectionsPerHugePage; offset += kConnectionsPerPage) {
      block[index % kHugePagesPerBlock * kConnectionsPerHugePage + offset] = {};
    }
  });
}

NeuronRecord& ParameterStore::Load(model::NeuronId source, std::vector<model::Connection>& buffer) {
  network_.GetConnections(source, buffer);
  const size_t connection_count = buffer.size();
  buffer.resize(DivideRoundingUp(connection_count, kConnectionsPerChunk) * kConnectionsPerChunk,
                {.target = UINT32_MAX});

  Segment& segment = segments_[GetSegmentIndex(source)];
  const std::lock_guard lock(segment.mutex);
  NeuronRecord& record = FindOrInsertRecord(source);
  if (record.is_cached) return record;
  for (const auto [index, weight] : std::span(record.modified_weights, record.count)) {
    buffer[index].weight = weight;
  }
  record.is_modified = record.count != 0;
  delete[] record.modified_weights;
  if (segment.unused.size() < buffer.size()) {
    segment.unused = segment.blocks.emplace_back(TakeBlock(buffer.size())).GetElements();
  }
  std::ranges::copy(buffer, segment.unused.begin());
  record.connections = segment.unused.data();
  record.count = connection_count;
  std::atomic_ref(record.is_cached).store(true, std::memory_order_release);
  segment.unused = segment.unused.subspan(buffer.size());
  segment.cached_bytes += buffer.size() * sizeof(model::Connection);
  return record;
}

void ParameterStore::EvictRecords(std::span<NeuronRecord> slots) const {
  std::vector<ModifiedWeight> weights;
  std::vector<model::Connection> initial;
  for (NeuronRecord& record : slots) {
    if (!std::exchange(record.is_cached, false)) continue;
    weights.clear();
    initial.clear();
    if (record.is_modified) network_.GetConnections(record.key - 1, initial);
    for (uint32_t index = 0; index < initial.size(); ++index) {
      const float weight = record.connections[index].weight;
      if (std::bit_cast<uint32_t>(weight) != std::bit_cast<uint32_t>(initial[index].weight)) {
        weights.push_back({index, weight});
      }
    }
    record.modified_weights = weights.empty() ? nullptr : new ModifiedWeight[weights.size()];
    std::ranges::copy(weights, record.modified_weights);
    record.count = weights.size();
  }
}

void ParameterStore::EvictSegment(Segment& segment) {
  for (const std::span<NeuronRecord> slots : segment.records.ListArrays()) {
    RunOverNeurons(thread_pool_, 0, slots.size(), [&](uint32_t begin, uint32_t end) {
      EvictRecords(slots.subspan(begin, end - begin));
    });
  }
  // A new block would cost a page fault and the clearing of each page.
  for (MappedArray<model::Connection>& block : segment.blocks) {
    if (block.size() != kConnectionsPerBlock || spare_blocks_.size() >= kMaxSpareBlockCount)
      continue;
    spare_blocks_.push_back(std::move(block));
  }
  segment.blocks.clear();
  segment.unused = {};
  segment.cached_bytes = 0;
}

// Round-robin eviction needs no bookkeeping on reads, and costs a hot neuron one load per cycle.
void ParameterStore::TrimCache() {
  if (std::ranges::any_of(segments_, &RecordTable::NeedsRehash, &Segment::records)) {
    // The segments are nearly equal, so all grow together and use all threads.
    thread_pool_.RunTasks(segments_.size(), [&](size_t index, size_t) {
      segments_[index].records.Rehash(
          [this](model::NeuronId neuron) { return GetSlotHash(neuron); });
    });
  }
  while (GetCachedBytes() > cache_limit_bytes_) {
    EvictSegment(segments_[next_evicted_segment_]);
    next_evicted_segment_ = (next_evicted_segment_ + 1) % segments_.size();
  }
  RefillSpareBlocks();
}

}  // namespace neurocut::reference
