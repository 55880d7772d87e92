#include "model/parameter_checks.h"

#include <algorithm>

#include "model/settings_checks.h"
#include "model/slices.h"

namespace neurocut::model {

Status ValidateNeuron(const NeuronParameters& neuron, const LayerSettings& layer) {
  const bool is_input = layer.begin == 0;
  RETURN_IF_ERROR(CheckRange("bias", neuron.bias, is_input ? 0 : -kMaxParameter,
                             is_input || layer.is_regulated() ? 0 : kMaxParameter));
  RETURN_IF_ERROR(
      CheckRange("output weight", neuron.output_weight.value, -kMaxParameter, kMaxParameter));
  return CheckRange("output square sum", neuron.output_weight.square_sum, 0, kMaxSquareSum);
}

Status ValidateEdge(const Edge& edge, const ModelSettings& settings) {
  RETURN_IF_ERROR(
      CheckRange("neuron id", std::max(edge.source, edge.target), 0, settings.neuron_count() - 1));
  if (FindLayerIndex(settings, edge.target) <= FindLayerIndex(settings, edge.source)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the target is not in a later layer than the source");
  }
  return CheckRange("weight", edge.weight, -kMaxParameter, kMaxParameter);
}

}  // namespace neurocut::model
