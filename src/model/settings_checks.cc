#include "model/settings_checks.h"

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "model/feature_settings.h"
#include "model/rows.h"

namespace neurocut::model {
namespace {

Status ValidateLayer(const LayerSettings& layer, NeuronId expected_begin) {
  if (layer.begin != expected_begin || layer.end <= layer.begin) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the id range [{}, {}) must start at {} and must not be empty", layer.begin,
                     layer.end, expected_begin);
  }
  const bool is_input = layer.begin == 0;
  RETURN_IF_ERROR(
      CheckRange("threshold", layer.initial_threshold, 0, is_input ? 0 : kMaxParameter));
  RETURN_IF_ERROR(
      CheckRange("target_active", layer.target_active, 0, is_input ? 0 : kMaxHiddenMass));
  RETURN_IF_ERROR(CheckRange("max_active", layer.max_active, 0, is_input ? 0 : kMaxNeuronCount));
  RETURN_IF_ERROR(CheckRange("connection_rate", layer.connection_rate, 0, kMaxRate));
  RETURN_IF_ERROR(CheckRange("bias_rate", layer.bias_rate, 0, kMaxRate));
  RETURN_IF_ERROR(CheckRange("clip", layer.clip, 0, kMaxParameter));
  return CheckRange("output_rate", layer.output_rate, 0, kMaxRate);
}

}  // namespace

Status CheckRange(std::string_view name, double value, double minimum, double maximum) {
  if (value >= minimum && value <= maximum) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "{} is {:.10g}; expected {:.10g} to {:.10g}", name,
                   value, minimum, maximum);
}

Status ValidateSettings(const ModelSettings& settings) {
  RETURN_IF_ERROR(CheckRange("the number of layers", settings.layers.size(), 1, kMaxLayerCount));
  if (settings.features) {
    RETURN_IF_ERROR(ValidateFeatureSettings(*settings.features, settings.input_count()));
  }
  RETURN_IF_ERROR(ValidateGuardSettings(settings));
  NeuronId begin = 0;
  for (size_t index = 0; index < settings.layers.size(); ++index) {
    const LayerSettings& layer = settings.layers[index];
    RETURN_IF_ERROR(AddContext(ValidateLayer(layer, begin), fmt::format("layer {}", index)));
    begin = layer.end;
  }
  RETURN_IF_ERROR(CheckRange("the number of neurons", settings.neuron_count(), 1, kMaxNeuronCount));
  RETURN_IF_ERROR(
      CheckRange("activation_cap", settings.activation_cap, kMinActivationCap, kMaxActivationCap));
  RETURN_IF_ERROR(CheckRange("inputs_per_row", settings.inputs_per_row, 1, kMaxInputsPerRow));
  RETURN_IF_ERROR(CheckRange("output_bias_rate", settings.output_bias_rate, 0, kMaxRate));
  RETURN_IF_ERROR(CheckRange("max_visits_per_row", settings.max_visits_per_row, 1, kMaxVisitLimit));
  RETURN_IF_ERROR(
      CheckRange("output_bias", settings.initial_output_bias.value, -kMaxParameter, kMaxParameter));
  return CheckRange("output_bias_square_sum", settings.initial_output_bias.square_sum, 0,
                    kMaxSquareSum);
}

uint64_t HashSettings(const ModelSettings& settings) {
  std::string bytes;
  AppendValue(bytes, settings.features.has_value());
  if (settings.features) {
    for (const auto* names : {&settings.features->categorical, &settings.features->numeric}) {
      AppendVarint(bytes, names->size());
      for (const std::string& name : *names) AppendValue(bytes, HashBytes(name));
    }
  }
  AppendVarint(bytes, settings.layers.size());
  for (const LayerSettings& layer : settings.layers) {
    AppendValue(bytes, layer.end);
    AppendValue(bytes,
                std::array{layer.initial_threshold, layer.target_active, layer.connection_rate,
                           layer.bias_rate, layer.clip, layer.output_rate});
  }
  AppendValue(bytes, settings.activation_cap);
  AppendValue(bytes, settings.output_bias_rate);
  AppendValue(bytes, settings.max_visits_per_row);
  AppendValue(bytes, settings.initial_output_bias);
  AppendValue(bytes, settings.initial_version);
  if (settings.initial_applied_rows != 0) AppendValue(bytes, settings.initial_applied_rows);
  if (settings.initial_applied_batch_table_hash)
    AppendValue(bytes, *settings.initial_applied_batch_table_hash);
  // Settings added after defaults version 1 count only if they differ from its behaviour.
  if (settings.features && settings.features->has_canonical_categories)
    bytes += "canonical_categories";
  if (settings.has_weighted_regulation) {
    bytes += "weighted_regulation";
    AppendValue(bytes, settings.inputs_per_row);
  }
  if (std::ranges::any_of(settings.layers, &LayerSettings::max_active)) {
    bytes += "max_active";
    for (const LayerSettings& layer : settings.layers) AppendValue(bytes, layer.max_active);
  }
  if (settings.features) AppendEncodingFingerprint(*settings.features, bytes);
  if (settings.has_base_rate_bias) bytes += "base_rate_bias";
  if (settings.layers.back().has_packed_adagrad) bytes += "dense_adagrad";
  if (settings.layers.front().square_sum_decay > 0) {
    bytes += "square_sum_decay";
    AppendValue(bytes, settings.layers.front().square_sum_decay);
  }
  if (settings.has_relative_regulation) bytes += "relative_regulation";
  bytes += FormatGuardFingerprint(settings.guards);
  return HashBytes(bytes);
}

}  // namespace neurocut::model
