#include "model/settings_reader.h"

#include <algorithm>
#include <cmath>
#include <span>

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

// journal/default-rates.md has the measurements behind these defaults.
constexpr float kDefaultOutputBiasRate = 0.05F;
constexpr LearningRates kDefaultHiddenRates = {
    .connection_rate = 0.3F, .bias_rate = 0.1F, .clip = 0.1F, .output_rate = 0.01F};

// A sum over a row's inputs moves by the rate times their number, so these defaults fall with it.
constexpr uint32_t kMinScaledInputCount = 6;

float GetDefaultInputOutputRate(uint32_t inputs_per_row) {
  return static_cast<float>(2.4 / std::max(inputs_per_row, kMinScaledInputCount));
}

LearningRates GetDefaultDenseRates(uint32_t inputs_per_row) {
  const double input_count = std::max(inputs_per_row, kMinScaledInputCount);
  return {.connection_rate = static_cast<float>(1.2 / input_count),
          .bias_rate = 0.01F,
          .clip = static_cast<float>(0.125 / std::sqrt(input_count)),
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

}  // namespace

uint32_t ReadCommonSettings(TomlReader& reader, bool has_dense_layer, ModelSettings& settings) {
  if (reader.HasKey("features")) {
    const std::vector<std::string> no_fields;
    settings.features = {
        .categorical = reader.ReadStrings("features.categorical").value_or(no_fields),
        .numeric = reader.ReadStrings("features.numeric").value_or(no_fields),
        .has_canonical_categories = reader.ReadBoolean("features.canonical_categories")
                                        .value_or(settings.defaults_version >= 2)};
  }
  const uint32_t inputs_per_row =
      reader.ReadInteger("network.inputs_per_row", 1, kMaxInputsPerRow)
          .value_or(settings.features
                        ? settings.features->categorical.size() + settings.features->numeric.size()
                        : kInputsPerRowWithoutFeatures);
  settings.inputs_per_row = inputs_per_row;
  settings.has_weighted_regulation =
      reader.ReadBoolean("training.weighted_regulation").value_or(settings.defaults_version >= 2);
  settings.activation_cap =
      reader.ReadNumber("network.activation_cap", kMinActivationCap, kMaxActivationCap)
          .value_or(settings.activation_cap);
  settings.max_visits_per_row = reader.ReadInteger("network.max_visits_per_row", 1, kMaxVisitLimit)
                                    .value_or(settings.max_visits_per_row);
  settings.output_bias_rate =
      reader.ReadNumber("training.output_bias_rate", 0, kMaxRate).value_or(kDefaultOutputBiasRate);

  const std::span layers(settings.layers);
  const size_t dense_count = has_dense_layer ? 1 : 0;
  const std::span hidden_layers = layers.subspan(1, layers.size() - 1 - dense_count);
  layers[0].output_rate = reader.ReadNumber("training.input.output_rate", 0, kMaxRate)
                              .value_or(GetDefaultInputOutputRate(inputs_per_row));
  ReadRates(reader, "training.hidden", kDefaultHiddenRates, hidden_layers);
  ReadLayerValues(reader, "training.hidden.target_active", kMaxHiddenMass, std::nullopt,
                  &LayerSettings::target_active, hidden_layers);
  ReadMaxActive(reader, settings.defaults_version, hidden_layers);
  ReadRates(reader, "training.dense", GetDefaultDenseRates(inputs_per_row),
            layers.last(dense_count));
  return inputs_per_row;
}

}  // namespace neurocut::model
