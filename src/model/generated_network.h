// A network whose connections are generated on demand.
#pragma once

#include <cstdint>
#include <memory>

#include "model/generator.h"
#include "model/network.h"

namespace neurocut::model {

// `model` must pass ValidateSettings. The initial threshold of each regulated layer is replaced by
// the one at which random rows of `inputs_per_row` inputs activate target_active neurons.
//
// A partition is GetLayerPart of each of its layers: a run of communities, of which the first and
// last are split if the layer's partition count does not divide the community count.
std::unique_ptr<Network> CreateGeneratedNetwork(const GeneratorSettings& generator_settings,
                                                ModelSettings model, uint32_t inputs_per_row);

// The visits of a row that has `inputs_per_row` inputs and meets every target_active.
double EstimateVisitsPerRow(const GeneratorSettings& generator_settings, const ModelSettings& model,
                            uint32_t inputs_per_row);

}  // namespace neurocut::model
