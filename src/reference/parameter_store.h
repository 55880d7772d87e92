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

namespace neurocut::reference {

// A cached list of connections is padded to a multiple of this size with the target UINT32_MAX.
inline constexpr size_t kConnectionsPerChunk = 16;

// Holds 32 bytes for each neuron, and a write-back cache of connections that are read from the
// Network on first use. Eviction keeps only the weights that differ from the Network's.
//
// The Get and Prefetch methods are thread-safe. A caller that writes a neuron's parameters or
// connections must have exclusive access to that neuron.
class ParameterStore {
 public:
  // `network` and `thread_pool` must outlive the store.
  ParameterStore(const model::Network& network, ThreadPool& thread_pool,
                 uint64_t cache_limit_bytes);

  const model::NeuronParameters& GetNeuron(model::NeuronId neuron) const {
    return records_[neuron].parameters;
  }
  model::NeuronParameters& GetMutableNeuron(model::NeuronId neuron) {
    return records_[neuron].parameters;
  }
  void PrefetchNeuron(model::NeuronId neuron) const { PrefetchLine(&records_[neuron]); }

  // Both return the outgoing connections by ascending target, valid until the next TrimCache.
  // `buffer` is scratch memory of the calling thread.
  std::span<const model::Connection> GetConnections(model::NeuronId source,
                                                    std::vector<model::Connection>& buffer) {
    Record& record = records_[source];
    if (!record.is_cached.load(std::memory_order_acquire)) Load(source, buffer);
    return {record.connections, record.connection_count};
  }
  // Requires a call of GetConnections(source) since the last TrimCache.
  std::span<model::Connection> GetMutableConnections(model::NeuronId source) {
    Record& record = records_[source];
    record.is_modified = true;
    return {record.connections, record.connection_count};
  }

  // Evicts connections until the cache is within its limit, and prepares up to 512 MiB for
  // later loads. Not thread-safe.
  void TrimCache();
  // Neither is thread-safe.
  uint64_t GetCachedBytes() const;
  uint64_t GetEvictedWeightBytes() const;

 private:
  struct Record {
    model::NeuronParameters parameters;
    uint32_t connection_count;
    model::Connection* connections;  // Into a block of the neuron's segment.
    // The neuron's weights in its group's list are those from the previous neuron's end to this.
    uint32_t modified_weights_end;
    std::atomic<bool> is_cached;  // Stored with release order after `connections`.
    bool is_modified;             // Since the connections were cached.
  };
  static_assert(sizeof(Record) == 32);

  struct ModifiedWeight {
    uint32_t connection_index = 0;
    float weight = 0;
  };

  // The cached connections of segment_size_ consecutive neurons, which are evicted together.
  struct alignas(64) Segment {
    std::mutex mutex;
    std::vector<MappedArray<model::Connection>> blocks;
    std::span<model::Connection> unused;  // The end of the last block.
    uint64_t cached_bytes = 0;
  };

  MappedArray<model::Connection> TakeBlock(size_t min_size);
  void RefillSpareBlocks();
  void Load(model::NeuronId source, std::vector<model::Connection>& buffer);
  // As of the last eviction of `source`.
  std::span<const ModifiedWeight> GetModifiedWeights(model::NeuronId source) const;
  // [begin, end) is one group.
  void EvictGroup(model::NeuronId begin, model::NeuronId end);

  const model::Network& network_;
  ThreadPool& thread_pool_;
  const uint64_t cache_limit_bytes_;
  MappedArray<Record> records_;
  const size_t segment_size_;  // A multiple of kNeuronsPerGroup.
  std::vector<Segment> segments_;
  std::mutex spare_blocks_mutex_;
  std::vector<MappedArray<model::Connection>> spare_blocks_;   // Their pages are resident.
  std::vector<std::vector<ModifiedWeight>> modified_weights_;  // One list for each group.
  size_t next_evicted_segment_ = 0;
};

inline constexpr size_t kNeuronsPerGroup = 1024;

// Calls task(begin, end) in parallel for the groups of kNeuronsPerGroup ids that cover [begin,
// end).
void RunOverNeurons(ThreadPool& thread_pool, size_t begin, size_t end,
                    absl::FunctionRef<void(model::NeuronId begin, model::NeuronId end)> task);

}  // namespace neurocut::reference
