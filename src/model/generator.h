// The connections of a generated network. docs/model.md describes their distribution.
//
// A source's row is a pure function of the settings and its id, computed from counter-based hashes
// and IEEE 754 basic operations. Checkpoints and logs depend on that: any change of a result needs
// a new kGeneratorVersion.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "model/network.h"
#include "model/slices.h"
#include "model/target_draws.h"

namespace neurocut::model {

inline constexpr uint32_t kGeneratorVersion = 1;
inline constexpr uint32_t kMaxFanOut = 5000;
// Initial weights end at 3.46 standard deviations, and so stay within kMaxParameter.
inline constexpr double kMaxWeightDeviation = 32;

struct GeneratorSettings {
  uint64_t seed = 1;
  uint32_t community_count = 1;  // At most the size of the smallest sparse layer.
  uint32_t dense_neuron_count = 32;
  double fan_out = 80;       // Mean draws of a source, before duplicates are dropped.
  double local_share = 0.7;  // Of all draws, those inside the source's community.
  double hub_share = 0.5;    // Of the other draws, those that go to hubs.
  double skip_share = 0.1;   // Of the draws that can skip a layer, those that do.
  // Standard deviations of the initial weights into sparse layers, by the layer of their source.
  double input_weight_deviation = 1;
  double hidden_weight_deviation = 1.5;
  // For each sparse hidden layer, the magnitude of its initial output weights. Empty means 0.
  std::vector<double> hidden_output_weights;
};

// Immutable, and so thread-safe.
class Generator {
 public:
  // What the rows of one community's sources in one layer have in common.
  struct SourceGroup {
    NeuronRange sources;
    uint32_t target_layer_count = 0;
    std::array<TargetLayer, 2> target_layers;  // The next layer, and the one after it.
    NeuronRange dense_targets;
    float weight_deviation = 0;
  };

  // Uses only the layers' id ranges of `model`. If there are dense neurons they are its last layer.
  Generator(const GeneratorSettings& settings, ModelSettings model);

  // Except for linear inputs, the neurons below this id have at least one connection into a sparse
  // layer.
  NeuronId sparse_source_count() const { return model_.layers[sparse_layer_count_ - 1].begin; }

  NeuronParameters GetNeuron(NeuronId neuron) const;

  // `selected` has the targets to generate, by layer. If it is empty, all targets are selected.
  SourceGroup FindSourceGroup(NeuronId source, std::span<const NeuronRange> selected) const;
  // Appends the selected connections of `source`, a member of `group`, by ascending target.
  void AppendRow(const SourceGroup& group, NeuronId source,
                 std::vector<Connection>& connections) const;
  // AppendRow for each of `sources`. It is faster if most of them have no selected connection.
  void AppendRows(const SourceGroup& group, NeuronRange sources, SourceRows& rows) const;

  // Generates up to 32,768 rows.
  uint64_t EstimateConnectionCount() const;

 private:
  uint64_t HashSource(NeuronId source) const { return MixBits(seed_ + source * kGoldenRatio64); }
  uint32_t GetFanOut(uint64_t source_hash) const { return fan_out_quantiles_[source_hash >> 48]; }
  // Appends the rows of at most kMaxSourcesPerBlock sources, and writes their sizes.
  void AppendBlock(const SourceGroup& group, NeuronId first_source,
                   std::span<uint32_t> connection_counts,
                   std::vector<Connection>& connections) const;

  GeneratorSettings settings_;
  ModelSettings model_;
  uint64_t seed_;
  uint32_t sparse_layer_count_;  // The input layer included.
  std::vector<uint16_t> fan_out_quantiles_;
};

}  // namespace neurocut::model
