#include "model/generated_network.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "model/calibration.h"
#include "model/settings_checks.h"

namespace neurocut::model {
namespace {

// Calibration evaluates as many rows as visit about this many connections.
constexpr double kCalibrationVisitCount = 400'000;
constexpr double kMaxCalibrationRowCount = 256;

void SetSourceLayers(const GeneratorSettings& settings, ModelSettings& model) {
  ClearSourceLayers(model);
  uint32_t sparse_layer_count = model.layers.size();
  if (settings.dense_neuron_count > 0) AddSourceLayer(0, --sparse_layer_count, model);
  for (uint32_t index = 1; index < sparse_layer_count; ++index) {
    AddSourceLayer(index - 1, index, model);
    if (index >= 2 && settings.skip_share > 0) AddSourceLayer(index - 2, index, model);
  }
}

class GeneratedSlice final : public ListedSlice {
 public:
  GeneratedSlice(const Network& network, std::vector<NeuronId> neuron_ids,
                 const Generator& generator, LayerAssignment assignment,
                 std::vector<NeuronRange> ranges)
      : ListedSlice(network, std::move(neuron_ids)),
        generator_(generator),
        assignment_(std::move(assignment)),
        ranges_(std::move(ranges)) {}

 private:
  PartitionId FindPartition(NeuronId neuron) const override {
    return FindDefaultPartition(settings(), neuron, assignment_);
  }

  void AppendRows(NeuronRange sources, SourceRows& rows) const override {
    for (NeuronId source = sources.begin; source < sources.end;) {
      const Generator::SourceGroup group = generator_.FindSourceGroup(source, ranges_);
      const NeuronId end = std::min(sources.end, group.sources.end);
      generator_.AppendRows(group, {source, end}, rows);
      source = end;
    }
  }

  const Generator& generator_;
  LayerAssignment assignment_;
  std::vector<NeuronRange> ranges_;  // By layer.
};

class GeneratedNetwork final : public Network {
 public:
  GeneratedNetwork(const GeneratorSettings& settings, ModelSettings model, uint32_t inputs_per_row)
      : model_(std::move(model)), generator_(settings, model_) {
    SetSourceLayers(settings, model_);
    const double row_count =
        kCalibrationVisitCount / (1 + EstimateVisitsPerRow(settings, model_, inputs_per_row));
    const auto read_sparse_connections = [&](NeuronId source,
                                             std::vector<Connection>& connections) {
      Generator::SourceGroup group = generator_.FindSourceGroup(source, {});
      group.dense_targets = {};
      connections.clear();
      generator_.AppendRow(group, source, connections);
    };
    CalibrateThresholds(read_sparse_connections,
                        std::clamp(row_count, 1.0, kMaxCalibrationRowCount), inputs_per_row,
                        model_);

    const std::array<uint64_t, 4> integers = {
        kGeneratorVersion, settings.seed, settings.community_count, settings.dense_neuron_count};
    const std::array numbers = {settings.fan_out,
                                settings.local_share,
                                settings.hub_share,
                                settings.skip_share,
                                settings.input_weight_deviation,
                                settings.hidden_weight_deviation};
    fingerprint_ =
        HashBytes(ViewBytes(numbers), HashBytes(ViewBytes(integers), HashSettings(model_)));
    fingerprint_ = HashBytes(ViewBytes(settings.hidden_output_weights), fingerprint_);
  }

  const ModelSettings& settings() const override { return model_; }
  uint64_t GetFingerprint() const override { return fingerprint_; }
  uint64_t EstimateConnectionCount() const override { return generator_.EstimateConnectionCount(); }
  NeuronParameters GetNeuron(NeuronId neuron) const override {
    return generator_.GetNeuron(neuron);
  }

  void GetConnections(NeuronId source, std::vector<Connection>& connections) const override {
    connections.clear();
    generator_.AppendRow(generator_.FindSourceGroup(source, {}), source, connections);
  }

  StatusOr<std::unique_ptr<NetworkSlice>> OpenSlice(
      PartitionId partition, const LayerAssignment& assignment) const override {
    RETURN_IF_ERROR(CheckPartition(model_, partition, assignment));
    std::vector<NeuronRange> ranges = ListDefaultRanges(model_, partition, assignment);
    std::vector<NeuronId> neuron_ids;
    for (const NeuronRange range : ranges) {
      for (NeuronId id = range.begin; id < range.end; ++id) neuron_ids.push_back(id);
    }
    return std::make_unique<GeneratedSlice>(*this, std::move(neuron_ids), generator_, assignment,
                                            std::move(ranges));
  }

 private:
  ModelSettings model_;
  Generator generator_;
  uint64_t fingerprint_ = 0;
};

}  // namespace

std::unique_ptr<Network> CreateGeneratedNetwork(const GeneratorSettings& generator_settings,
                                                ModelSettings model, uint32_t inputs_per_row) {
  return std::make_unique<GeneratedNetwork>(generator_settings, std::move(model), inputs_per_row);
}

double EstimateVisitsPerRow(const GeneratorSettings& generator_settings, const ModelSettings& model,
                            uint32_t inputs_per_row) {
  const size_t sparse_layer_count =
      model.layers.size() - (generator_settings.dense_neuron_count > 0 ? 1 : 0);
  double source_count = 0;
  for (size_t index = 0; index + 1 < sparse_layer_count; ++index) {
    source_count += index == 0 ? inputs_per_row : model.layers[index].target_active;
  }
  return source_count * generator_settings.fan_out +
         static_cast<double>(inputs_per_row) * generator_settings.dense_neuron_count;
}

}  // namespace neurocut::model
