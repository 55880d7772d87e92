#include "model/load_network.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "base/files.h"
#include "model/directory/model_file.h"
#include "model/directory/stored_network.h"
#include "model/generated_network.h"
#include "model/settings_checks.h"
#include "model/settings_reader.h"

namespace neurocut::model {
namespace {

constexpr size_t kMaxModelFileBytes = 1 << 20;
constexpr uint32_t kMaxDenseNeuronCount = 4096;
constexpr uint32_t kNeuronsPerCommunity = 10'000;
constexpr float kDefaultTargetActive = 64;
// By default at most this share of a small layer is active.
constexpr float kDefaultMaxActiveShare = 0.125F;

GeneratorSettings ReadGeneratorSettings(TomlReader& reader) {
  GeneratorSettings settings;
  const auto read_share = [&](std::string_view path, double& share) {
    share = reader.ReadNumber(path, 0, 1).value_or(share);
  };
  settings.seed = reader.ReadInteger("network.seed", 0, std::numeric_limits<int64_t>::max())
                      .value_or(settings.seed);
  settings.dense_neuron_count = reader.ReadInteger("network.dense_neurons", 0, kMaxDenseNeuronCount)
                                    .value_or(settings.dense_neuron_count);
  settings.fan_out = reader.ReadNumber("network.fan_out", 1, kMaxFanOut).value_or(settings.fan_out);
  read_share("network.local_share", settings.local_share);
  read_share("network.hub_share", settings.hub_share);
  read_share("network.skip_share", settings.skip_share);
  const auto read_deviation = [&](std::string_view path, double& deviation) {
    deviation = reader.ReadNumber(path, 0, kMaxWeightDeviation).value_or(deviation);
  };
  read_deviation("network.input_weight_deviation", settings.input_weight_deviation);
  read_deviation("network.hidden_weight_deviation", settings.hidden_weight_deviation);
  return settings;
}

// A layer may come out empty, which ValidateSparseLayers reports.
std::vector<LayerSettings> DivideIntoLayers(uint32_t neuron_count, std::span<const double> shares) {
  const double share_sum = std::accumulate(shares.begin(), shares.end(), 0.0);
  std::vector<LayerSettings> layers(std::max<size_t>(shares.size(), 1));
  double cumulative_share = 0;
  NeuronId next_id = 0;
  for (size_t index = 0; index < shares.size(); ++index) {
    cumulative_share += shares[index];
    LayerSettings& layer = layers[index];
    layer.begin = next_id;
    layer.end = next_id = __builtin_llrint(cumulative_share / share_sum * neuron_count);
    if (index == 0) continue;
    layer.target_active = std::min(kDefaultTargetActive, kDefaultMaxActiveShare * layer.size());
  }
  return layers;
}

Status ValidateSparseLayers(std::span<const LayerSettings> layers) {
  for (size_t index = 0; index < layers.size(); ++index) {
    const LayerSettings& layer = layers[index];
    if (layer.size() == 0) {
      return MakeError(StatusCode::kInvalidArgument,
                       "layer {} is empty; raise network.neurons or its network.layer_shares entry",
                       index);
    }
    if (index > 0 && !(layer.is_regulated() && layer.target_active <= layer.size())) {
      return MakeError(StatusCode::kInvalidArgument,
                       "training.hidden.target_active is {} for layer {}; expected more than 0 and "
                       "at most the layer's {} neurons",
                       layer.target_active, index, layer.size());
    }
  }
  return OkStatus();
}

// The versions read categories differently. Only the first release wrote directories without the
// key, and those have [contents]; for any other, the author's intent is unknown.
Status RequireDefaultsVersion(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kModelFileName;
  StatusOr<TomlReader> reader = TomlReader::Parse(ReadWholeFile(path).value_or(""));
  if (!reader.ok() || !reader->HasKey("features") || reader->HasKey("contents") ||
      reader->HasKey("defaults.version")) {
    return OkStatus();
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} has [features], but no defaults.version. Add [defaults] with version = {}, "
                   "or with version = {} if a cluster has trained these weights without the key",
                   path.native(), kLatestDefaultsVersion, kFirstDefaultsVersion);
}

StatusOr<std::unique_ptr<Network>> LoadFileOrDirectory(const std::filesystem::path& path,
                                                       ParameterAccess access,
                                                       uint32_t implied_defaults_version,
                                                       size_t max_file_bytes) {
  if (std::error_code ignored; std::filesystem::is_directory(path, ignored)) {
    if (implied_defaults_version != kFirstDefaultsVersion) {
      RETURN_IF_ERROR(RequireDefaultsVersion(path));
    }
    return LoadNetworkDirectory(path, access);
  }
  ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(path));
  if (text.size() > max_file_bytes) {
    return MakeError(StatusCode::kInvalidArgument, "{}: the model file is larger than {} bytes",
                     path.native(), max_file_bytes);
  }
  StatusOr<std::unique_ptr<Network>> network =
      ParseGeneratedNetwork(text, implied_defaults_version);
  if (!network.ok()) return AddContext(network.status(), path.native());
  return network;
}

}  // namespace

StatusOr<std::unique_ptr<Network>> LoadNetwork(const std::filesystem::path& path,
                                               ParameterAccess access,
                                               uint32_t implied_defaults_version) {
  return LoadFileOrDirectory(path, access, implied_defaults_version, kMaxModelFileBytes);
}

StatusOr<std::unique_ptr<Network>> LoadInstalledNetwork(const std::filesystem::path& path,
                                                        ParameterAccess access) {
  // The size limit applied to the original, and the copy may also have [defaults].
  return LoadFileOrDirectory(path, access, kFirstDefaultsVersion, SIZE_MAX);
}

StatusOr<std::unique_ptr<Network>> ParseGeneratedNetwork(std::string_view toml_text,
                                                         uint32_t implied_defaults_version) {
  ASSIGN_OR_RETURN(TomlReader reader, TomlReader::Parse(toml_text));
  if (TomlReader::Parse(toml_text)->HasKey("network.layer_sizes")) {
    return MakeError(StatusCode::kInvalidArgument,
                     "network.layer_sizes belongs to a network directory; pass the directory");
  }
  GeneratorSettings generator = ReadGeneratorSettings(reader);
  const auto neuron_count =
      reader.ReadInteger("network.neurons", 1, kMaxNeuronCount - generator.dense_neuron_count);
  const auto community_count = reader.ReadInteger("network.communities", 1, kMaxNeuronCount);
  const std::vector<double> shares = reader.ReadNumbers("network.layer_shares", 1e-9, 1e12)
                                         .value_or(std::vector{0.60, 0.28, 0.10, 0.02});

  ModelSettings model{.layers = DivideIntoLayers(neuron_count.value_or(0), shares),
                      .defaults_version = ReadDefaultsVersion(reader, implied_defaults_version)};
  const size_t sparse_layer_count = model.layers.size();
  generator.hidden_output_weights =
      reader
          .ReadRepeatedNumber("network.hidden_output_weight", sparse_layer_count - 1, 0,
                              kMaxParameter)
          .value_or(std::vector<double>(sparse_layer_count - 1));
  if (generator.dense_neuron_count > 0) {
    const NeuronId begin = model.neuron_count();
    model.layers.push_back({.begin = begin, .end = begin + generator.dense_neuron_count});
  }
  const uint32_t inputs_per_row =
      ReadCommonSettings(reader,
                         generator.dense_neuron_count > 0 ? NetworkKind::kGeneratedWithDenseLayer
                                                          : NetworkKind::kGenerated,
                         model);
  RETURN_IF_ERROR(reader.Finish());

  if (!neuron_count) return MakeError(StatusCode::kInvalidArgument, "network.neurons is missing");
  if (shares.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "network.layer_shares has no entries");
  }
  const auto sparse_layers = std::span(model.layers).first(sparse_layer_count);
  RETURN_IF_ERROR(ValidateSparseLayers(sparse_layers));
  RETURN_IF_ERROR(ValidateSettings(model));

  const uint32_t smallest_size = std::ranges::min(sparse_layers, {}, &LayerSettings::size).size();
  generator.community_count = community_count.value_or(
      std::clamp<int64_t>(*neuron_count / kNeuronsPerCommunity, 1, smallest_size));
  RETURN_IF_ERROR(CheckRange("network.communities", generator.community_count, 1, smallest_size));

  const double visit_count = EstimateVisitsPerRow(generator, model, inputs_per_row);
  if (visit_count > kMaxVisitLimit) {
    return MakeError(StatusCode::kInvalidArgument,
                     "a typical row would visit {:.0f} connections; the limit is {}. Lower "
                     "network.fan_out, network.dense_neurons or training.hidden.target_active",
                     visit_count, kMaxVisitLimit);
  }
  return CreateGeneratedNetwork(generator, std::move(model), inputs_per_row);
}

std::unique_ptr<Network> CreateBaselineNetwork(const ModelSettings& settings) {
  ModelSettings baseline = settings;
  baseline.layers.resize(1);
  baseline.initial_output_bias = {};
  return CreateGeneratedNetwork({.dense_neuron_count = 0}, std::move(baseline), 1);
}

}  // namespace neurocut::model
