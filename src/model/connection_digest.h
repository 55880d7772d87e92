#pragma once

#include <span>

#include "model/network.h"

namespace neurocut::model {

// Returns the sum of HashConnection over `connections`, computed with vector instructions.
// `sources` has the source of each connection.
Digest HashConnections(std::span<const NeuronId> sources, std::span<const Connection> connections);

}  // namespace neurocut::model
