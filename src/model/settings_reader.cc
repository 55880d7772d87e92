#include "model/settings_reader.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "model/feature_settings.h"
#include "model/rows.h"
#include "model/settings_checks.h"

namespace neurocut::model {
namespace {

constexpr uint32_t kInputsPerRowWithoutFeatures = 48;

// Of max_active to target_active. journal/max-active.md has the measurements.
constexpr double kDefaultMaxActiveRatio = 8;

struct LearningRates {
  float connection_rate;
  float bias_rate;
  float clip;
  float output_rate;
};

// journal/default-rates.md and journal/update-rules.md have the measurements behind these defaults.
constexpr float kDefaultSquareSumDecay = 0.001F;
constexpr float kDefaultOutputBiasRate = 0.05F;
constexpr LearningRates kDefaultHiddenRates = {
    .connection_rate = 0.3F, .bias_rate = 0.1F, .clip = 0.1F, .output_rate = 0.01F};

// A sum over a row's inputs moves by the rate times their number, so these defaults fall with it.
constexpr uint32_t kMinScaledInputCount = 6;

float GetDefaultInputOutputRate(uint32_t inputs_per_row, bool has_dense_adagrad) {
  if (has_dense_adagrad) return static_cast<float>(0.14 / std::sqrt(inputs_per_row + 2.0));
  return static_cast<float>(2.4 / std::max(inputs_per_row, kMinScaledInputCount));
}

LearningRates GetDefaultDenseRates(uint32_t inputs_per_row, bool has_dense_adagrad) {
  const double input_count = std::max(inputs_per_row, kMinScaledInputCount);
  const auto clip = static_cast<float>(0.125 / std::sqrt(input_count));
  if (has_dense_adagrad) {
    // Biases of 0 keep the layer inactive for a row without inputs, which so scores the base rate.
    return {.connection_rate = static_cast<float>(1.7 / (inputs_per_row + 2.0)),
            .bias_rate = 0,
            .clip = clip,
            .output_rate = 0.15F};
  }
  return {.connection_rate = static_cast<float>(1.2 / input_count),
          .bias_rate = 0.01F,
          .clip = clip,
          .output_rate = 0.05F};
}

// Sets `member` of each layer from the key `path`, or else to `default_value` if there is one.
void ReadLayerValues(TomlReader& reader, const std::string& path, double maximum,
                     std::optional<float> default_value, float LayerSettings::* member,
                     std::span<LayerSettings> layers) {
  const auto values = reader.ReadRepeatedNumber(path, layers.size(), 0, maximum);
  for (size_t index = 0; index < layers.size(); ++index) {
    float& value = layers[index].*member;
    value = values ? static_cast<float>((*values)[index]) : default_value.value_or(value);
  }
}

void ReadMaxActive(TomlReader& reader, uint32_t defaults_version, std::span<LayerSettings> layers) {
  const auto values =
      reader.ReadRepeatedNumber("training.hidden.max_active", layers.size(), 0, kMaxNeuronCount);
  const double default_ratio = defaults_version >= 2 ? kDefaultMaxActiveRatio : 0;
  for (size_t index = 0; LayerSettings & layer : layers) {
    layer.max_active = static_cast<uint32_t>(
        std::ceil(values ? (*values)[index++] : default_ratio * layer.target_active));
  }
}

void ReadRates(TomlReader& reader, const std::string& table, const LearningRates& defaults,
               std::span<LayerSettings> layers) {
  ReadLayerValues(reader, table + ".connection_rate", kMaxRate, defaults.connection_rate,
                  &LayerSettings::connection_rate, layers);
  ReadLayerValues(reader, table + ".bias_rate", kMaxRate, defaults.bias_rate,
                  &LayerSettings::bias_rate, layers);
  ReadLayerValues(reader, table + ".clip", kMaxParameter, defaults.clip, &LayerSettings::clip,
                  layers);
  ReadLayerValues(reader, table + ".output_rate", kMaxRate, defaults.output_rate,
                  &LayerSettings::output_rate, layers);
}

void ReadUpdateRules(TomlReader& reader, NetworkKind kind, ModelSettings& settings) {
  // These defaults were tuned on fields, and would overwrite a stored network's output_bias.
  const bool is_default =
      settings.defaults_version >= 3 && settings.features && kind != NetworkKind::kStored;
  settings.has_base_rate_bias = reader.ReadBoolean("training.base_rate_bias").value_or(is_default);
  settings.layers.back().has_packed_adagrad =
      reader.ReadBoolean("training.dense_adagrad").value_or(is_default) &&
      kind != NetworkKind::kGenerated && settings.layers.size() > 1;
  const float decay = reader.ReadNumber("training.square_sum_decay", 0, 1)
                          .value_or(is_default ? kDefaultSquareSumDecay : 0);
  for (LayerSettings& layer : settings.layers) layer.square_sum_decay = decay;
}

}  // namespace

uint32_t ReadCommonSettings(TomlReader& reader, NetworkKind kind, ModelSettings& settings) {
  settings.features = ReadFeatureSettings(reader, settings.defaults_version);
  settings.guards = ReadGuardSettings(reader);
  const uint32_t inputs_per_row =
      reader.ReadInteger("network.inputs_per_row", 1, kMaxInputsPerRow)
          .value_or(settings.features
                        ? std::max(std::lround(SumFieldWeights(*settings.features)), 1L)
                        : kInputsPerRowWithoutFeatures);
  settings.inputs_per_row = inputs_per_row;
  settings.has_weighted_regulation =
      reader.ReadBoolean("training.weighted_regulation").value_or(settings.defaults_version >= 2);
  settings.has_relative_regulation =
      reader.ReadBoolean("training.relative_regulation").value_or(settings.defaults_version >= 4);
  settings.activation_cap =
      reader.ReadNumber("network.activation_cap", kMinActivationCap, kMaxActivationCap)
          .value_or(settings.activation_cap);
  settings.max_visits_per_row = reader.ReadInteger("network.max_visits_per_row", 1, kMaxVisitLimit)
                                    .value_or(settings.max_visits_per_row);
  settings.output_bias_rate =
      reader.ReadNumber("training.output_bias_rate", 0, kMaxRate).value_or(kDefaultOutputBiasRate);

  const std::span layers(settings.layers);
  const size_t dense_count = kind == NetworkKind::kGeneratedWithDenseLayer ? 1 : 0;
  ReadUpdateRules(reader, kind, settings);
  const bool has_dense_adagrad = layers.back().has_packed_adagrad;
  const std::span hidden_layers = layers.subspan(1, layers.size() - 1 - dense_count);
  layers[0].output_rate =
      reader.ReadNumber("training.input.output_rate", 0, kMaxRate)
          .value_or(GetDefaultInputOutputRate(inputs_per_row, has_dense_adagrad));
  ReadRates(reader, "training.hidden", kDefaultHiddenRates, hidden_layers);
  ReadLayerValues(reader, "training.hidden.target_active", kMaxHiddenMass, std::nullopt,
                  &LayerSettings::target_active, hidden_layers);
  ReadMaxActive(reader, settings.defaults_version, hidden_layers);
  ReadRates(reader, "training.dense", GetDefaultDenseRates(inputs_per_row, has_dense_adagrad),
            layers.last(dense_count));
  return inputs_per_row;
}

}  // namespace neurocut::model
