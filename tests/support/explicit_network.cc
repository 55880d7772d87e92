#include "tests/support/explicit_network.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/bytes.h"
#include "model/parameter_checks.h"
#include "model/settings_checks.h"
#include "model/slices.h"

namespace neurocut {
namespace {

Status ValidateNeurons(const ExplicitNetworkData& data) {
  const uint32_t neuron_count = data.settings.neuron_count();
  for (const auto& [name, size] : {std::pair("neurons", data.neurons.size()),
                                   std::pair("assignment", data.assignment.size())}) {
    if (size != 0 && size != neuron_count) {
      return MakeError(StatusCode::kInvalidArgument, "{} has {} entries; expected {}", name, size,
                       neuron_count);
    }
  }
  for (NeuronId id = 0; id < data.neurons.size(); ++id) {
    const Status status =
        ValidateNeuron(data.neurons[id], data.settings.layers[FindLayerIndex(data.settings, id)]);
    if (!status.ok()) return AddContext(status, fmt::format("neuron {}", id));
  }
  return OkStatus();
}

class ExplicitNetwork final : public Network {
 public:
  // `data` is valid, and its edges are sorted by (source, target).
  explicit ExplicitNetwork(ExplicitNetworkData data)
      : data_(std::move(data)), row_offsets_(size_t{settings().neuron_count()} + 1) {
    data_.neurons.resize(settings().neuron_count());
    for (const Edge& edge : data_.edges) ++row_offsets_[edge.source + 1];
    std::partial_sum(row_offsets_.begin(), row_offsets_.end(), row_offsets_.begin());
    for (LayerSettings& layer : data_.settings.layers) {
      layer.has_outgoing_connections = row_offsets_[layer.end] > row_offsets_[layer.begin];
    }
    fingerprint_ = HashSettings(settings());
    for (const auto bytes :
         {ViewBytes(data_.neurons), ViewBytes(data_.edges), ViewBytes(data_.assignment)}) {
      fingerprint_ = HashBytes(bytes, fingerprint_);
    }
  }

  const ModelSettings& settings() const override { return data_.settings; }
  uint64_t GetFingerprint() const override { return fingerprint_; }
  uint64_t EstimateConnectionCount() const override { return data_.edges.size(); }
  NeuronParameters GetNeuron(NeuronId neuron) const override { return data_.neurons[neuron]; }

  void GetConnections(NeuronId source, std::vector<Connection>& connections) const override {
    connections.clear();
    for (const Edge& edge : GetEdges(source)) connections.push_back({edge.target, edge.weight});
  }

  StatusOr<std::unique_ptr<NetworkSlice>> OpenSlice(PartitionId partition,
                                                    uint32_t partition_count) const override {
    RETURN_IF_ERROR(CheckPartition(partition, partition_count));
    std::vector<NeuronId> neuron_ids;
    for (NeuronId id = 0; id < settings().neuron_count(); ++id) {
      if (FindPartition(id, partition_count) == partition) neuron_ids.push_back(id);
    }
    return std::make_unique<Slice>(*this, std::move(neuron_ids), partition_count);
  }

 private:
  PartitionId FindPartition(NeuronId neuron, uint32_t partition_count) const {
    return data_.assignment.empty() ? FindDefaultPartition(settings(), neuron, partition_count)
                                    : PartitionId(data_.assignment[neuron] % partition_count);
  }

  class Slice final : public ListedSlice {
   public:
    Slice(const ExplicitNetwork& network, std::vector<NeuronId> neuron_ids,
          uint32_t partition_count)
        : ListedSlice(network, std::move(neuron_ids)),
          network_(network),
          partition_count_(partition_count),
          is_member_(network.settings().neuron_count()) {
      for (const NeuronId id : GetNeuronIds()) is_member_[id] = true;
    }

   private:
    PartitionId FindPartition(NeuronId neuron) const override {
      return network_.FindPartition(neuron, partition_count_);
    }

    void AppendRows(NeuronRange sources, SourceRows& rows) const override {
      for (NeuronId source = sources.begin; source < sources.end; ++source) {
        const size_t row_offset = rows.connections.size();
        for (const Edge& edge : network_.GetEdges(source)) {
          if (is_member_[edge.target]) rows.connections.push_back({edge.target, edge.weight});
        }
        FinishRow(source, row_offset, rows);
      }
    }

    const ExplicitNetwork& network_;
    uint32_t partition_count_;
    std::vector<bool> is_member_;
  };

  std::span<const Edge> GetEdges(NeuronId source) const {
    return std::span(data_.edges)
        .subspan(row_offsets_[source], row_offsets_[source + 1] - row_offsets_[source]);
  }

  ExplicitNetworkData data_;
  std::vector<uint64_t> row_offsets_;  // Into data_.edges, by source.
  uint64_t fingerprint_ = 0;
};

}  // namespace

StatusOr<std::unique_ptr<Network>> CreateExplicitNetwork(ExplicitNetworkData data) {
  RETURN_IF_ERROR(ValidateSettings(data.settings));
  RETURN_IF_ERROR(ValidateNeurons(data));
  std::ranges::sort(data.edges, {},
                    [](const Edge& edge) { return std::pair(edge.source, edge.target); });
  const Edge* previous = nullptr;
  for (const Edge& edge : data.edges) {
    Status status = ValidateEdge(edge, data.settings);
    if (previous != nullptr && previous->source == edge.source && previous->target == edge.target) {
      status.Update(absl::InvalidArgumentError("it is listed twice"));
    }
    if (!status.ok()) {
      return AddContext(status, fmt::format("connection {} -> {}", edge.source, edge.target));
    }
    previous = &edge;
  }
  return std::make_unique<ExplicitNetwork>(std::move(data));
}

}  // namespace neurocut
