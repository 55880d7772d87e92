// The neurons of an edge list, under the user's ids.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "model/arithmetic.h"

namespace neurocut {

struct UserNeuron {
  uint64_t id = 0;
  // With ids that are unique in the whole network, 0 until the layers are computed.
  uint32_t layer_index = 0;
};

// Gives each distinct neuron an index, in the order of first appearance. Not thread-safe.
class NeuronTable {
 public:
  // With `layer_count` 1 ids are unique in the whole network, and otherwise within each layer.
  explicit NeuronTable(size_t layer_count) : indices_(layer_count) {}

  bool has_layer_ids() const { return indices_.size() > 1; }
  std::vector<UserNeuron>& neurons() { return neurons_; }

  // Requires neuron.layer_index < layer_count. Fails beyond kMaxNeuronCount neurons.
  StatusOr<uint32_t> AddNeuron(UserNeuron neuron) {
    const auto [entry, is_new] =
        indices_[neuron.layer_index].try_emplace(neuron.id, neurons_.size());
    if (is_new) neurons_.push_back(neuron);
    if (neurons_.size() <= kMaxNeuronCount) return entry->second;
    return MakeError(StatusCode::kOutOfRange, "the network has more than {} neurons",
                     kMaxNeuronCount);
  }
  void Prefetch(UserNeuron neuron) const { indices_[neuron.layer_index].prefetch(neuron.id); }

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
  std::vector<absl::flat_hash_map<uint64_t, uint32_t>> indices_;  // By layer, and then by id.
  std::vector<UserNeuron> neurons_;
};

}  // namespace neurocut
