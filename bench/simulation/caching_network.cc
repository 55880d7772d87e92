#include "bench/simulation/caching_network.h"

#include <map>
#include <optional>
#include <utility>

namespace neurocut::simulation {
namespace {

using model::NeuronId;

struct SliceCache {
  std::unique_ptr<model::NetworkSlice> slice;
  std::vector<std::optional<uint64_t>> destinations;                // By neuron index.
  std::map<std::pair<NeuronId, NeuronId>, model::SourceRows> rows;  // By range of sources.
};

class CachingSlice final : public model::NetworkSlice {
 public:
  explicit CachingSlice(SliceCache& cache) : cache_(cache) {}

  std::span<const NeuronId> GetNeuronIds() const override { return cache_.slice->GetNeuronIds(); }
  model::NeuronParameters GetNeuron(uint32_t index) const override {
    return cache_.slice->GetNeuron(index);
  }

  uint64_t GetDestinations(uint32_t index) const override {
    std::optional<uint64_t>& destinations = cache_.destinations[index];
    if (!destinations) destinations = cache_.slice->GetDestinations(index);
    return *destinations;
  }

  Status ReadConnections(NeuronId begin, NeuronId end, model::SourceRows& rows) const override {
    if (const auto entry = cache_.rows.find({begin, end}); entry != cache_.rows.end()) {
      rows = entry->second;
      return OkStatus();
    }
    RETURN_IF_ERROR(cache_.slice->ReadConnections(begin, end, rows));
    cache_.rows[{begin, end}] = rows;
    return OkStatus();
  }

 private:
  SliceCache& cache_;
};

class CachingNetwork final : public model::Network {
 public:
  explicit CachingNetwork(std::unique_ptr<model::Network> network)
      : network_(std::move(network)), connection_count_(network_->EstimateConnectionCount()) {}

  const model::ModelSettings& settings() const override { return network_->settings(); }
  uint64_t GetFingerprint() const override { return network_->GetFingerprint(); }
  uint64_t EstimateConnectionCount() const override { return connection_count_; }
  model::NeuronParameters GetNeuron(NeuronId neuron) const override {
    return network_->GetNeuron(neuron);
  }
  void GetConnections(NeuronId source, std::vector<model::Connection>& connections) const override {
    network_->GetConnections(source, connections);
  }

  StatusOr<std::unique_ptr<model::NetworkSlice>> OpenSlice(
      PartitionId partition, const model::LayerAssignment& assignment) const override {
    SliceCache& cache = caches_[partition];
    if (!cache.slice) {
      ASSIGN_OR_RETURN(cache.slice, network_->OpenSlice(partition, assignment));
      cache.destinations.resize(cache.slice->GetNeuronIds().size());
    }
    return std::make_unique<CachingSlice>(cache);
  }

 private:
  std::unique_ptr<model::Network> network_;
  uint64_t connection_count_;
  mutable std::map<PartitionId, SliceCache> caches_;
};

}  // namespace

std::unique_ptr<model::Network> CreateCachingNetwork(std::unique_ptr<model::Network> network) {
  return std::make_unique<CachingNetwork>(std::move(network));
}

}  // namespace neurocut::simulation
