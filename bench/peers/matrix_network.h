// A network's initial version in the form that sparse matrix libraries take.
#pragma once

#include <cstdint>
#include <vector>

#include "base/status.h"
#include "base/thread_pool.h"
#include "engine/huge_page_array.h"
#include "model/network.h"

namespace neurocut {

// The connections into one layer, as compressed sparse rows. There is a row for each neuron of all
// earlier layers, so one product covers the skip connections too. Columns ascend within a row.
struct LayerMatrix {
  int32_t row_count = 0;
  int32_t column_count = 0;
  engine::HugePageArray<int32_t> offsets;
  engine::HugePageArray<int32_t> columns;  // Relative to the layer's first neuron.
  engine::HugePageArray<float> weights;
  float max_inactive_sum = 0;  // The threshold less the layer's highest bias.
};

struct MatrixNetwork {
  model::ModelSettings settings;
  engine::HugePageArray<model::NeuronParameters> neurons;
  std::vector<LayerMatrix> matrices;  // Element i belongs to layer i + 1.
};

// Fails if the network has no features, a layer has 2^31 connections or more, or a neuron is active
// without any input.
StatusOr<MatrixNetwork> BuildMatrixNetwork(const model::Network& network, ThreadPool& threads);

}  // namespace neurocut
