#pragma once

#include "tools/import/edge_spool.h"
#include "tools/import/neuron_table.h"

namespace neurocut::tools {

// Sets each neuron's layer to the length of the longest path that ends in it. `edges` hold indices
// into `table`. Reads them at most once for each layer, and twice if they are in topological order.
// Fails, naming the neurons, for a cycle or for more than kMaxLayerCount layers.
Status ComputeLayers(EdgeSpool& edges, NeuronTable& table);

}  // namespace neurocut::tools
