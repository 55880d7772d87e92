#pragma once

#include "plan/model_profile.h"

namespace neurocut::plan {

// The stand-in's proportions and visits, at any size.
inline ModelProfile MakeProfile(double neuron_count, double connection_count) {
  return {{{{0.6 * neuron_count}, 0},
           {{0.28 * neuron_count, 0.555 * connection_count, 3400, 0.28 * neuron_count}, 0},
           {{0.1 * neuron_count, 0.32 * connection_count, 4900, 0.1 * neuron_count}, 1},
           {{0.02 * neuron_count, 0.125 * connection_count, 5300, 0.02 * neuron_count}, 2}}};
}

}  // namespace neurocut::plan
