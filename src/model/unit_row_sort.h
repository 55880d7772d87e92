#pragma once

#include <span>

#include "model/rows.h"

namespace neurocut::model {

// If all values of `inputs` are 1 and their neurons are distinct, sorts them by neuron and returns
// true. Otherwise it may reorder them, and returns false.
bool SortUnitRow(std::span<Input> inputs);

}  // namespace neurocut::model
