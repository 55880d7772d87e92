#pragma once

#include <functional>
#include <map>
#include <string>

#include "tests/simulation/simulated_cluster.h"

namespace neurocut::simulation {

// Starts a fault now. After `duration`, nodes resume or restart, and links work again.
using Fault = std::function<void(SimulatedCluster& cluster, Random& random, Duration duration)>;

// The benchmark's faults, by name.
std::map<std::string, Fault> ListFaults();

}  // namespace neurocut::simulation
