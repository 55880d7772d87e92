// The reference's neuron parameters and connections.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "base/thread_pool.h"
#include "model/network.h"
#include "reference/mapped_array.h"
#include "reference/record_table.h"

namespace neurocut::reference {

// A cached list of connections is padded to a multiple of this size with the target UINT32_MAX.
inline constexpr size_t kConnectionsPerChunk = 16;

// Holds a record for each neuron that has been written or whose connections have been read, and a
// write-back cache of connections that are read from the Network on first use. Eviction keeps only
// the weights that differ from the Network's.
//
// The Get and Prefetch methods are thread-safe. A caller that writes a neuron's parameters or
// connections must have exclusive access to that neuron.
class ParameterStore {
 public:
  // `network` and `thread_pool` must outlive the store.
  ParameterStore(const model::Network& network, ThreadPool& thread_pool,
                 uint64_t cache_limit_bytes);
  ~ParameterStore();

  model::NeuronParameters GetNeuron(model::NeuronId neuron) const {
    const NeuronRecord* record = FindRecord(neuron);
    return record != nullptr ? record->parameters : network_.GetNeuron(neuron);
  }
  // Valid until the next TrimCache.
  model::NeuronParameters& GetMutableNeuron(model::NeuronId neuron);
  const void* GetPrefetchAddress(model::NeuronId neuron) const {
    return segments_[GetSegmentIndex(neuron)].records.GetFirstSlot(GetSlotHash(neuron));
  }
  void PrefetchNeuron(model::NeuronId neuron) const { PrefetchLine(GetPrefetchAddress(neuron)); }

  // Both return the outgoing connections by ascending target, valid until the next TrimCache.
  // `buffer` is scratch memory of the calling thread.
  std::span<const model::Connection> GetConnections(model::NeuronId source,
                                                    std::vector<model::Connection>& buffer) {
    NeuronRecord* record = FindRecord(source);
    if (record == nullptr || !std::atomic_ref(record->is_cached).load(std::memory_order_acquire)) {
      record = &Load(source, buffer);
    }
    return {record->connections, record->count};
  }
  // Requires a call of GetConnections(source) since the last TrimCache.
  std::span<model::Connection> GetMutableConnections(model::NeuronId source) {
    NeuronRecord& record = *FindRecord(source);
    record.is_modified = true;
    return {record.connections, record.count};
  }

  // Evicts connections until the cache is within its limit, and prepares memory for later records
  // and loads. Not thread-safe.
  void TrimCache();
  // Not thread-safe.
  uint64_t GetCachedBytes() const;

 private:
  // The neurons with one value of GetSegmentIndex. Their connections are evicted together.
  struct Segment {
    RecordTable records;
    // Guards insertions of records, and the members below. Readers of `records` share no cache
    // line with it.
    alignas(64) std::mutex mutex;
    std::vector<MappedArray<model::Connection>> blocks;
    std::span<model::Connection> unused;  // The end of the last block.
    uint64_t cached_bytes = 0;
  };

  size_t GetSegmentIndex(model::NeuronId neuron) const {
    return ScaleToRange(neuron * hash_multiplier_, segment_count_);
  }
  // The bits that GetSegmentIndex leaves.
  RecordTable::Hash GetSlotHash(model::NeuronId neuron) const {
    return neuron * hash_multiplier_ * segment_count_;
  }
  NeuronRecord* FindRecord(model::NeuronId neuron) const {
    return segments_[GetSegmentIndex(neuron)].records.Find(neuron, GetSlotHash(neuron));
  }
  // Requires the lock of the neuron's segment.
  NeuronRecord& FindOrInsertRecord(model::NeuronId neuron);
  MappedArray<model::Connection> TakeBlock(size_t min_size);
  void RefillSpareBlocks();
  NeuronRecord& Load(model::NeuronId source, std::vector<model::Connection>& buffer);
  void EvictRecords(std::span<NeuronRecord> slots) const;
  void EvictSegment(Segment& segment);

  const model::Network& network_;
  ThreadPool& thread_pool_;
  const uint64_t cache_limit_bytes_;
  uint64_t hash_multiplier_ = kGoldenRatio64;
  const size_t segment_count_;
  std::vector<Segment> segments_;
  std::mutex spare_blocks_mutex_;
  std::vector<MappedArray<model::Connection>> spare_blocks_;  // Their pages are resident.
  size_t next_evicted_segment_ = 0;
};

inline constexpr size_t kNeuronsPerGroup = 1024;

// Calls task(begin, end) in parallel for the groups of kNeuronsPerGroup ids that cover [begin,
// end).
void RunOverNeurons(ThreadPool& thread_pool, size_t begin, size_t end,
                    absl::FunctionRef<void(model::NeuronId begin, model::NeuronId end)> task);

}  // namespace neurocut::reference
