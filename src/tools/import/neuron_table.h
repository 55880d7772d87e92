// The neurons of an edge list, under the user's ids.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "model/arithmetic.h"

namespace neurocut::tools {

struct UserNeuron {
  uint64_t id = 0;
  // With ids that are unique in the whole network, 0 until the layers are computed.
  uint32_t layer_index = 0;
};

// Gives each distinct neuron an index, in the order of first appearance. Not thread-safe.
class NeuronTable {
 public:
  // With `layer_count` 1 ids are unique in the whole network, and otherwise within each layer.
  explicit NeuronTable(size_t layer_count) : indices_(layer_count), cached_indices_(layer_count) {}

  bool has_layer_ids() const { return indices_.size() > 1; }
  std::vector<UserNeuron>& neurons() { return neurons_; }

  // Requires neuron.layer_index < layer_count. Fails beyond kMaxNeuronCount neurons.
  StatusOr<uint32_t> AddNeuron(UserNeuron neuron) {
    std::vector<uint32_t>& cache = cached_indices_[neuron.layer_index];
    if (neuron.id < cache.size() && cache[neuron.id] != kNotCached) return cache[neuron.id];
    auto& indices = indices_[neuron.layer_index];
    const auto [entry, is_new] = indices.try_emplace(neuron.id, neurons_.size());
    if (is_new) neurons_.push_back(neuron);
    if (neurons_.size() > model::kMaxNeuronCount) {
      return MakeError(StatusCode::kOutOfRange, "the network has more than {} neurons",
                       model::kMaxNeuronCount);
    }
    if (neuron.id < kCachedIdsPerNeuron * indices.size()) {
      if (neuron.id >= cache.size()) cache.resize(neuron.id + 1, kNotCached);
      cache[neuron.id] = entry->second;
    }
    return entry->second;
  }

  [[gnu::always_inline]] void Prefetch(UserNeuron neuron) const {
    const std::vector<uint32_t>& cache = cached_indices_[neuron.layer_index];
    if (neuron.id < cache.size()) __builtin_prefetch(&cache[neuron.id]);
  }

  std::optional<uint32_t> FindNeuron(uint64_t layer_index, uint64_t id) const {
    if (layer_index >= indices_.size()) return std::nullopt;
    const auto entry = indices_[layer_index].find(id);
    return entry == indices_[layer_index].end() ? std::nullopt : std::optional(entry->second);
  }

  std::string DescribeNeuron(uint32_t index) const {
    const auto [id, layer_index] = neurons_[index];
    return has_layer_ids() ? fmt::format("{} of layer {}", id, layer_index) : std::to_string(id);
  }

 private:
  static constexpr uint32_t kNotCached = UINT32_MAX;
  static constexpr uint64_t kCachedIdsPerNeuron = 8;

  std::vector<absl::flat_hash_map<uint64_t, uint32_t>> indices_;  // By layer, and then by id.
  // The same for small ids, which most files have, at one cache miss for each look-up.
  std::vector<std::vector<uint32_t>> cached_indices_;
  std::vector<UserNeuron> neurons_;
};

}  // namespace neurocut::tools
