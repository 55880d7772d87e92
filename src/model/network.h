// The initial parameters of a model, whether generated or stored. All methods are thread-safe.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "model/arithmetic.h"
#include "model/layer_assignment.h"
#include "model/settings.h"
#include "model/source_layers.h"

namespace neurocut::model {

struct NeuronParameters {
  float bias = 0;
  AdagradParameter output_weight;
};

struct Connection {
  NeuronId target = 0;
  float weight = 0;
};

// Connections grouped by source. Sources ascend and have at least one connection each, and the
// targets of one source ascend strictly.
struct SourceRows {
  std::vector<NeuronId> sources;
  std::vector<uint32_t> connection_counts;  // One for each source.
  std::vector<Connection> connections;
};

// One partition's neurons and their incoming connections. It must not outlive its Network.
class NetworkSlice {
 public:
  virtual ~NetworkSlice() = default;

  // In ascending order; may be empty.
  virtual std::span<const NeuronId> GetNeuronIds() const = 0;
  // `index` is a position in GetNeuronIds().
  virtual NeuronParameters GetNeuron(uint32_t index) const = 0;
  // Has bit p % 64 set for each partition p that the neuron has a connection into. Further bits may
  // be set, which only costs traffic.
  virtual uint64_t GetDestinations(uint32_t /*index*/) const { return ~uint64_t{0}; }
  // Of this partition's connections. Empty if nothing is known beyond the settings.
  virtual SourceLayers GetSourceLayers() const { return {}; }
  // Replaces `rows` with the connections from the sources in [begin, end) into this partition.
  virtual Status ReadConnections(NeuronId begin, NeuronId end, SourceRows& rows) const = 0;
};

class Network {
 public:
  virtual ~Network() = default;

  virtual const ModelSettings& settings() const = 0;
  // Changes whenever a setting or an initial parameter changes.
  virtual uint64_t GetFingerprint() const = 0;
  // Also changes if a stored network assigns its neurons to other partitions.
  virtual uint64_t GetPartitionedFingerprint() const { return GetFingerprint(); }
  // Exact for a stored network, and within 1% for a large generated one.
  virtual uint64_t EstimateConnectionCount() const = 0;

  virtual NeuronParameters GetNeuron(NeuronId neuron) const = 0;
  // Replaces `connections` with the outgoing connections of `source`, by ascending target.
  virtual void GetConnections(NeuronId source, std::vector<Connection>& connections) const = 0;

  // Cuts the neuron ids into ranges with about `connection_count` outgoing connections each, and
  // returns their boundaries, from 0 to the neuron count.
  virtual std::vector<NeuronId> SplitSources(uint64_t connection_count) const;

  // The slices of one `assignment` hold each neuron and connection exactly once.
  virtual StatusOr<std::unique_ptr<NetworkSlice>> OpenSlice(
      PartitionId partition, const LayerAssignment& assignment) const = 0;
};

inline LayerAssignment MakeUniformAssignment(const Network& network, uint32_t partition_count) {
  return LayerAssignment::MakeUniform(network.settings().layers.size(), partition_count);
}

}  // namespace neurocut::model
