#include "reference/parameter_store.h"

#include <algorithm>
#include <bit>

namespace neurocut {
namespace {

uint64_t CountAllocatedBytes(uint32_t connection_count) {
  constexpr uint64_t kAllocatorOverheadBytes = 16;
  return connection_count * sizeof(Connection) + kAllocatorOverheadBytes;
}

}  // namespace

void RunOverNeurons(ThreadPool& thread_pool, size_t begin, size_t end,
                    absl::FunctionRef<void(NeuronId begin, NeuronId end)> task) {
  constexpr size_t kNeuronsPerTask = 1024;
  const size_t task_count = (end - begin + kNeuronsPerTask - 1) / kNeuronsPerTask;
  thread_pool.RunTasks(task_count, [&](size_t task_index, size_t) {
    const size_t task_begin = begin + task_index * kNeuronsPerTask;
    task(task_begin, std::min(task_begin + kNeuronsPerTask, end));
  });
}

ParameterStore::ParameterStore(const Network& network, ThreadPool& thread_pool,
                               uint64_t cache_limit_bytes)
    : network_(network),
      thread_pool_(thread_pool),
      cache_limit_bytes_(cache_limit_bytes),
      records_(network.settings().neuron_count()) {
  RunOverNeurons(thread_pool_, 0, records_.size(), [&](NeuronId begin, NeuronId end) {
    for (NeuronId neuron = begin; neuron < end; ++neuron) {
      records_[neuron].parameters = network_.GetNeuron(neuron);
    }
  });
}

void ParameterStore::Load(NeuronId source) {
  Record& record = records_[source];
  Stripe& stripe = stripes_[source % stripes_.size()];
  const std::lock_guard lock(stripe.mutex);
  if (record.connection_count != kNotCached) return;
  network_.GetConnections(source, stripe.buffer);
  if (const auto found = stripe.modified_weights.find(source);
      found != stripe.modified_weights.end()) {
    for (const auto [index, weight] : found->second) stripe.buffer[index].weight = weight;
  }
  record.connections = std::make_unique<Connection[]>(stripe.buffer.size());
  std::ranges::copy(stripe.buffer, record.connections.get());
  cached_bytes_ += CountAllocatedBytes(stripe.buffer.size());
  record.connection_count.store(stripe.buffer.size(), std::memory_order_release);
}

uint64_t ParameterStore::Evict(NeuronId source) {
  Record& record = records_[source];
  const uint32_t connection_count = record.connection_count;
  if (connection_count == kNotCached) return 0;
  if (record.is_modified) {
    Stripe& stripe = stripes_[source % stripes_.size()];
    const std::lock_guard lock(stripe.mutex);
    network_.GetConnections(source, stripe.buffer);
    std::vector<ModifiedWeight>& modified_weights = stripe.modified_weights[source];
    modified_weights.clear();
    for (uint32_t index = 0; index < connection_count; ++index) {
      const float weight = record.connections[index].weight;
      if (std::bit_cast<uint32_t>(weight) != std::bit_cast<uint32_t>(stripe.buffer[index].weight)) {
        modified_weights.push_back({index, weight});
      }
    }
    modified_weights.shrink_to_fit();
  }
  record.connections.reset();
  record.connection_count = kNotCached;
  record.is_modified = false;
  return CountAllocatedBytes(connection_count);
}

// Round-robin eviction needs no bookkeeping on reads, and costs a hot neuron one load per cycle.
void ParameterStore::TrimCache() {
  constexpr size_t kSweepsPerCycle = 256;
  while (cached_bytes_ > cache_limit_bytes_) {
    const size_t sweep_end =
        std::min(next_evicted_neuron_ + records_.size() / kSweepsPerCycle + 1, records_.size());
    RunOverNeurons(thread_pool_, next_evicted_neuron_, sweep_end,
                   [&](NeuronId begin, NeuronId end) {
                     uint64_t freed_bytes = 0;
                     for (NeuronId neuron = begin; neuron < end; ++neuron) {
                       freed_bytes += Evict(neuron);
                     }
                     cached_bytes_ -= freed_bytes;
                   });
    next_evicted_neuron_ = sweep_end % records_.size();
  }
}

}  // namespace neurocut
