#pragma once

#include "model/arithmetic.h"

namespace neurocut::model {

// A connection together with its source.
struct Edge {
  NeuronId source = 0;
  NeuronId target = 0;
  float weight = 0;
};

}  // namespace neurocut::model
