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
  for (model::NeuronId id = 0; id < data.neurons.size(); ++id) {
    const Status status = model::ValidateNeuron(
        data.neurons[id], data.settings.layers[model::FindLayerIndex(data.settings, id)]);
    if (!status.ok()) return AddContext(status, fmt::format("neuron {}", id));
  }
  return OkStatus();
}

class ExplicitNetwork final : public model::Network {
 public:
  // `data` is valid, and its edges are sorted by (source, target).
  explicit ExplicitNetwork(ExplicitNetworkData data)
      : data_(std::move(data)), row_offsets_(size_t{settings().neuron_count()} + 1) {
    data_.neurons.resize(settings().neuron_count());
    for (const model::Edge& edge : data_.edges) ++row_offsets_[edge.source + 1];
    std::partial_sum(row_offsets_.begin(), row_offsets_.end(), row_offsets_.begin());
    model::ClearSourceLayers(data_.settings);
    for (const model::Edge& edge : data_.edges) {
      model::AddSourceLayer(model::FindLayerIndex(settings(), edge.source),
                            model::FindLayerIndex(settings(), edge.target), data_.settings);
    }
    fingerprint_ = model::HashSettings(settings());
    for (const auto bytes :
         {ViewBytes(data_.neurons), ViewBytes(data_.edges), ViewBytes(data_.assignment)}) {
      fingerprint_ = HashBytes(bytes, fingerprint_);
    }
  }

  const model::ModelSettings& settings() const override { return data_.settings; }
  uint64_t GetFingerprint() const override { return fingerprint_; }
  uint64_t EstimateConnectionCount() const override { return data_.edges.size(); }
  model::NeuronParameters GetNeuron(model::NeuronId neuron) const override {
    return data_.neurons[neuron];
  }

  void GetConnections(model::NeuronId source,
                      std::vector<model::Connection>& connections) const override {
    connections.clear();
    for (const model::Edge& edge : GetEdges(source))
      connections.push_back({edge.target, edge.weight});
  }

  StatusOr<std::unique_ptr<model::NetworkSlice>> OpenSlice(
      PartitionId partition, const model::LayerAssignment& assignment) const override {
    RETURN_IF_ERROR(model::CheckPartition(settings(), partition, assignment));
    std::vector<model::NeuronId> neuron_ids;
    for (model::NeuronId id = 0; id < settings().neuron_count(); ++id) {
      if (FindPartition(id, assignment) == partition) neuron_ids.push_back(id);
    }
    return std::make_unique<Slice>(*this, std::move(neuron_ids), assignment);
  }

 private:
  PartitionId FindPartition(model::NeuronId neuron,
                            const model::LayerAssignment& assignment) const {
    if (data_.assignment.empty())
      return model::FindDefaultPartition(settings(), neuron, assignment);
    const std::vector<PartitionId>& partitions =
        assignment.layer_partitions[model::FindLayerIndex(settings(), neuron)];
    return partitions[data_.assignment[neuron] % partitions.size()];
  }

  class Slice final : public model::ListedSlice {
   public:
    Slice(const ExplicitNetwork& network, std::vector<model::NeuronId> neuron_ids,
          model::LayerAssignment assignment)
        : model::ListedSlice(network, std::move(neuron_ids)),
          network_(network),
          assignment_(std::move(assignment)),
          is_member_(network.settings().neuron_count()) {
      for (const model::NeuronId id : GetNeuronIds()) is_member_[id] = true;
    }

   private:
    PartitionId FindPartition(model::NeuronId neuron) const override {
      return network_.FindPartition(neuron, assignment_);
    }

    void AppendRows(model::NeuronRange sources, model::SourceRows& rows) const override {
      for (model::NeuronId source = sources.begin; source < sources.end; ++source) {
        const size_t row_offset = rows.connections.size();
        for (const model::Edge& edge : network_.GetEdges(source)) {
          if (is_member_[edge.target]) rows.connections.push_back({edge.target, edge.weight});
        }
        FinishRow(source, row_offset, rows);
      }
    }

    const ExplicitNetwork& network_;
    model::LayerAssignment assignment_;
    std::vector<bool> is_member_;
  };

  std::span<const model::Edge> GetEdges(model::NeuronId source) const {
    return std::span(data_.edges)
        .subspan(row_offsets_[source], row_offsets_[source + 1] - row_offsets_[source]);
  }

  ExplicitNetworkData data_;
  std::vector<uint64_t> row_offsets_;  // Into data_.edges, by source.
  uint64_t fingerprint_ = 0;
};

}  // namespace

StatusOr<std::unique_ptr<model::Network>> CreateExplicitNetwork(ExplicitNetworkData data) {
  RETURN_IF_ERROR(model::ValidateSettings(data.settings));
  RETURN_IF_ERROR(ValidateNeurons(data));
  std::ranges::sort(data.edges, {},
                    [](const model::Edge& edge) { return std::pair(edge.source, edge.target); });
  const model::Edge* previous = nullptr;
  for (const model::Edge& edge : data.edges) {
    Status status = model::ValidateEdge(edge, data.settings);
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
