#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "tests/simulation/noisy_hosts.h"

namespace neurocut::simulation {

// Starts stalls that last until the end of the run. The result may be null, and must outlive every
// run of `scheduler`.
using NoiseProfile = std::function<std::unique_ptr<NoisyHosts>(
    Scheduler& scheduler, SimulatedCluster& cluster, uint64_t seed)>;

// By name. "noisy" is the whole measured noise, and the names that end in "-only" are its parts.
std::map<std::string, NoiseProfile> ListNoiseProfiles();

}  // namespace neurocut::simulation
