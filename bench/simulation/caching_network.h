#pragma once

#include <memory>

#include "model/network.h"

namespace neurocut::simulation {

// Reads each partition of `network` once, however many replicas load it. Unlike other networks, the
// result is not thread-safe, and all its slices must belong to one placement.
std::unique_ptr<model::Network> CreateCachingNetwork(std::unique_ptr<model::Network> network);

}  // namespace neurocut::simulation
