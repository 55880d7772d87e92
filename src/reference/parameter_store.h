// The reference's neuron parameters and connections.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "model/network.h"

namespace neurocut {

// Holds 32 bytes for each neuron, and a write-back cache of connections that are read from the
// Network on first use. Eviction keeps only the weights that differ from the Network's.
//
// The Get and Prefetch methods are thread-safe. A caller that writes a neuron's parameters or
// connections must have exclusive access to that neuron.
class ParameterStore {
 public:
  // `network` and `thread_pool` must outlive the store.
  ParameterStore(const Network& network, ThreadPool& thread_pool, uint64_t cache_limit_bytes);

  const NeuronParameters& GetNeuron(NeuronId neuron) const { return records_[neuron].parameters; }
  NeuronParameters& GetMutableNeuron(NeuronId neuron) { return records_[neuron].parameters; }
  void PrefetchNeuron(NeuronId neuron) const { __builtin_prefetch(&records_[neuron]); }

  // Both return the outgoing connections by ascending target, valid until the next TrimCache.
  std::span<const Connection> GetConnections(NeuronId source) { return Fetch(source); }
  std::span<Connection> GetMutableConnections(NeuronId source) {
    records_[source].is_modified = true;
    return Fetch(source);
  }

  // Evicts connections until the cache is within its limit. Not thread-safe.
  void TrimCache();
  uint64_t GetCachedBytes() const { return cached_bytes_; }

 private:
  static constexpr uint32_t kNotCached = UINT32_MAX;

  struct alignas(32) Record {
    NeuronParameters parameters;
    // Stored with release order after `connections`.
    std::atomic<uint32_t> connection_count = kNotCached;
    std::unique_ptr<Connection[]> connections;
    bool is_modified = false;  // Since the connections were cached.
  };

  struct ModifiedWeight {
    uint32_t connection_index = 0;
    float weight = 0;
  };

  // A neuron belongs to the stripe at index neuron % stripes_.size().
  struct Stripe {
    std::mutex mutex;
    // As of each source's last eviction.
    absl::flat_hash_map<NeuronId, std::vector<ModifiedWeight>> modified_weights;
    std::vector<Connection> buffer;
  };

  std::span<Connection> Fetch(NeuronId source) {
    Record& record = records_[source];
    if (record.connection_count.load(std::memory_order_acquire) == kNotCached) Load(source);
    return {record.connections.get(), record.connection_count.load(std::memory_order_relaxed)};
  }
  void Load(NeuronId source);
  // Returns the number of bytes freed.
  uint64_t Evict(NeuronId source);

  const Network& network_;
  ThreadPool& thread_pool_;
  const uint64_t cache_limit_bytes_;
  std::vector<Record> records_;
  std::array<Stripe, 1024> stripes_;
  std::atomic<uint64_t> cached_bytes_ = 0;
  size_t next_evicted_neuron_ = 0;
};

// Calls task(begin, end) in parallel for short ranges that together cover [begin, end).
void RunOverNeurons(ThreadPool& thread_pool, size_t begin, size_t end,
                    absl::FunctionRef<void(NeuronId begin, NeuronId end)> task);

}  // namespace neurocut
