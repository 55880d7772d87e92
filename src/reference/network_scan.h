// What the reference computes from the whole initial network.
#pragma once

#include <vector>

#include "base/thread_pool.h"
#include "model/network.h"
#include "reference/row_evaluator.h"

namespace neurocut::reference {

model::Digest HashNeuron(model::NeuronId neuron, const model::NeuronParameters& parameters);
// It leaves out the global parameters.
model::Digest HashNetwork(const model::Network& network, ThreadPool& thread_pool);

// Whether `bias` alone activates a neuron at any threshold that the layer can reach.
bool CanActivateAlone(const model::LayerSettings& layer, float bias);
// One for each layer. That of the inputs is empty.
std::vector<BiasSummary> SummarizeBiases(const model::Network& network, ThreadPool& thread_pool);

}  // namespace neurocut::reference
