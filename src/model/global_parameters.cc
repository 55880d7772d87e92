#include "model/global_parameters.h"

#include "model/update_rules.h"

namespace neurocut::model {
namespace {

double SumSampleWeights(uint64_t row_count, Fixed extra_weight) {
  return static_cast<double>(ToFixed(static_cast<double>(row_count)) + extra_weight) * 0x1p-32;
}

}  // namespace

StepLabels StepTotals::WeighLabels(LabelRowCounts row_counts) const {
  return {{SumSampleWeights(row_counts[0], extra_weights[0]),
           SumSampleWeights(row_counts[1], extra_weights[1])},
          label_errors};
}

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
  parameters.output_bias = UpdateOutputBias(
      settings, parameters.output_bias, totals.output_bias_gradient,
      SumSampleWeights(totals.row_count, totals.extra_weights[0] + totals.extra_weights[1]));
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
