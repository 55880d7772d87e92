#include "model/global_parameters.h"

#include "model/update_rules.h"

namespace neurocut::model {

GlobalParameters GetInitialGlobalParameters(const ModelSettings& settings) {
  GlobalParameters parameters{.output_bias = settings.initial_output_bias};
  for (const LayerSettings& layer : settings.layers) {
    parameters.thresholds.push_back(layer.initial_threshold);
  }
  return parameters;
}

GlobalParameters UpdateGlobalParameters(const ModelSettings& settings, GlobalParameters parameters,
                                        const StepTotals& totals) {
  if (totals.row_count == 0) return parameters;
  parameters.output_bias = UpdateOutputBias(settings, parameters.output_bias,
                                            totals.output_bias_gradient, totals.row_count);
  for (size_t index = 1; index < settings.layers.size(); ++index) {
    const LayerSettings& layer = settings.layers[index];
    if (!layer.is_regulated()) continue;
    parameters.thresholds[index] = RegulateThreshold(
        parameters.thresholds[index], totals.active_counts[index], totals.row_count,
        totals.row_weights, layer.target_active, settings.has_relative_regulation);
  }
  return parameters;
}

Digest ComputeDigest(const GlobalParameters& parameters) {
  Digest digest = HashParameter(ParameterKind::kOutputBias, 0, parameters.output_bias.value) +
                  HashParameter(ParameterKind::kOutputBias, 1, parameters.output_bias.square_sum);
  for (uint32_t index = 0; index < parameters.thresholds.size(); ++index) {
    digest += HashParameter(ParameterKind::kThreshold, index, parameters.thresholds[index]);
  }
  return digest;
}

}  // namespace neurocut::model
