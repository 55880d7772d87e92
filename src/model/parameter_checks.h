// Validation of single neurons and connections. Errors are kInvalidArgument.
#pragma once

#include "base/status.h"
#include "model/edge.h"
#include "model/network.h"

namespace neurocut::model {

// Fails for a parameter outside its range, a bias on an input, and a positive bias in a regulated
// layer.
Status ValidateNeuron(const NeuronParameters& neuron, const LayerSettings& layer);

// Fails for an id or a weight outside its range, and unless the target is in a later layer than the
// source.
Status ValidateEdge(const Edge& edge, const ModelSettings& settings);

}  // namespace neurocut::model
