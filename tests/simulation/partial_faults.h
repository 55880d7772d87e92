// The liveness check under partial faults (docs/promises.md).
#pragma once

#include "tests/simulation/simulation.h"

namespace neurocut::simulation {

// Draws a majority of controllers, one server of each partition and some gateways. For a minute,
// links break, disks hang and name lookups are slow everywhere else. Expects that at least as many
// gateways serve as were drawn. Requires a healthy cluster with no other fault.
// Returns the longest outage, as LivenessChecker measures it.
Duration ExpectServiceUnderPartialFaults(Simulation& simulation);

}  // namespace neurocut::simulation
