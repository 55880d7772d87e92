#include "reference/parameter_store.h"

#include <algorithm>
#include <bit>

namespace neurocut::reference {
namespace {

// Each segment in use takes at least one huge page, so a small network has few.
constexpr size_t kMaxSegmentCount = 64;
constexpr size_t kMinGroupsPerSegment = 16;
constexpr size_t kConnectionsPerBlock = (32 << 20) / sizeof(model::Connection);
constexpr size_t kConnectionsPerPage = 4096 / sizeof(model::Connection);
constexpr size_t kConnectionsPerHugePage = (2 << 20) / sizeof(model::Connection);
constexpr uint64_t kCachedBytesPerSpareBlock = 128 << 20;
constexpr size_t kMaxSpareBlockCount = 16;

size_t DivideRoundingUp(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

size_t ChooseSegmentSize(size_t neuron_count) {
  return kNeuronsPerGroup *
         std::max(kMinGroupsPerSegment,
                  DivideRoundingUp(neuron_count, kNeuronsPerGroup * kMaxSegmentCount));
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
      records_(network.settings().neuron_count()),
      segment_size_(ChooseSegmentSize(records_.size())),
      segments_(DivideRoundingUp(records_.size(), segment_size_)),
      modified_weights_(DivideRoundingUp(records_.size(), kNeuronsPerGroup)) {
  // With one task for each segment, the threads fault on different huge pages.
  thread_pool_.RunTasks(segments_.size(), [&](size_t index, size_t) {
    const size_t end = std::min((index + 1) * segment_size_, records_.size());
    for (model::NeuronId neuron = index * segment_size_; neuron < end; ++neuron) {
      std::construct_at(&records_[neuron])->parameters = network_.GetNeuron(neuron);
    }
  });
}

uint64_t ParameterStore::GetCachedBytes() const {
  uint64_t cached_bytes = 0;
  for (const Segment& segment : segments_) cached_bytes += segment.cached_bytes;
  return cached_bytes;
}

uint64_t ParameterStore::GetEvictedWeightBytes() const {
  uint64_t weight_count = 0;
  for (const auto& weights : modified_weights_) weight_count += weights.size();
  return weight_count * sizeof(ModifiedWeight);
}

std::span<const ParameterStore::ModifiedWeight> ParameterStore::GetModifiedWeights(
    model::NeuronId source) const {
  const std::span weights = modified_weights_[source / kNeuronsPerGroup];
  if (weights.empty()) return {};
  const uint32_t begin =
      source % kNeuronsPerGroup == 0 ? 0 : records_[source - 1].modified_weights_end;
  return weights.subspan(begin, records_[source].modified_weights_end - begin);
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

void ParameterStore::Load(model::NeuronId source, std::vector<model::Connection>& buffer) {
  network_.GetConnections(source, buffer);
  for (const auto [index, weight] : GetModifiedWeights(source)) buffer[index].weight = weight;
  const size_t connection_count = buffer.size();
  buffer.resize(DivideRoundingUp(connection_count, kConnectionsPerChunk) * kConnectionsPerChunk,
                {.target = UINT32_MAX});

  Record& record = records_[source];
  Segment& segment = segments_[source / segment_size_];
  const std::lock_guard lock(segment.mutex);
  if (record.is_cached) return;
  if (segment.unused.size() < buffer.size()) {
    segment.unused = segment.blocks.emplace_back(TakeBlock(buffer.size())).GetElements();
  }
  std::ranges::copy(buffer, segment.unused.begin());
  record.connections = segment.unused.data();
  record.connection_count = connection_count;
  record.is_cached.store(true, std::memory_order_release);
  segment.unused = segment.unused.subspan(buffer.size());
  segment.cached_bytes += buffer.size() * sizeof(model::Connection);
}

void ParameterStore::EvictGroup(model::NeuronId begin, model::NeuronId end) {
  std::vector<ModifiedWeight>& old_weights = modified_weights_[begin / kNeuronsPerGroup];
  std::vector<ModifiedWeight> weights;
  std::vector<model::Connection> initial;
  uint32_t old_begin = 0;
  for (model::NeuronId source = begin; source < end; ++source) {
    Record& record = records_[source];
    const uint32_t old_end = record.modified_weights_end;
    if (record.is_modified) {
      network_.GetConnections(source, initial);
      for (uint32_t index = 0; index < initial.size(); ++index) {
        const float weight = record.connections[index].weight;
        if (std::bit_cast<uint32_t>(weight) != std::bit_cast<uint32_t>(initial[index].weight)) {
          weights.push_back({index, weight});
        }
      }
    } else {
      weights.insert(weights.end(), old_weights.begin() + old_begin, old_weights.begin() + old_end);
    }
    NEUROCUT_CHECK(weights.size() <= UINT32_MAX);
    old_begin = old_end;
    record.modified_weights_end = weights.size();
    record.is_cached.store(false, std::memory_order_relaxed);
    record.is_modified = false;
  }
  weights.shrink_to_fit();
  old_weights = std::move(weights);
}

// Round-robin eviction needs no bookkeeping on reads, and costs a hot neuron one load per cycle.
void ParameterStore::TrimCache() {
  while (GetCachedBytes() > cache_limit_bytes_) {
    const size_t first_neuron = next_evicted_segment_ * segment_size_;
    RunOverNeurons(thread_pool_, first_neuron,
                   std::min(first_neuron + segment_size_, records_.size()),
                   [&](model::NeuronId begin, model::NeuronId end) { EvictGroup(begin, end); });
    Segment& segment = segments_[next_evicted_segment_];
    segment.blocks.clear();
    segment.unused = {};
    segment.cached_bytes = 0;
    next_evicted_segment_ = (next_evicted_segment_ + 1) % segments_.size();
  }
  RefillSpareBlocks();
}

}  // namespace neurocut::reference
