// The backward pass over a LayerOutput. It reads no cells.
#pragma once

#include <cstdint>
#include <span>

#include "engine/gradient_table.h"
#include "engine/layer_kernel.h"

namespace neurocut::engine {

// The estimated nanoseconds for computing one gradient and adding it to a GradientTable.
inline constexpr int64_t kGradientTime = 18;

// Appends the gradients of one row's `neurons`. For each neuron, `error_sums` has the sum of the
// error terms from later layers, and `errors` gets its error, which is 0 outside the linear range.
// A neuron whose activation has been set to 0 has no gradients.
void AppendNeuronGradients(const Partition& partition, uint32_t layer_index, float output_error,
                           std::span<const ActiveNeuron> neurons, const model::Fixed* error_sums,
                           float* errors, ScratchArray<Gradient>& gradients);

// `target_errors` is indexed by TracedConnection::target_position.
void AppendConnectionGradients(std::span<const TracedConnection> connections,
                               const float* target_errors, ScratchArray<Gradient>& gradients);

}  // namespace neurocut::engine
