#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "model/network.h"
#include "model/rows.h"

namespace neurocut::simulation {

// A small random network. If `has_work_limit`, MakeHeavyRow starts out over the limit, and about
// nine in ten of MakeRandomRows within it.
std::unique_ptr<model::Network> MakeModel(uint64_t seed, bool has_work_limit);

// Every hidden neuron is active and connects to the whole next layer.
std::unique_ptr<model::Network> MakeDenseModel(
    uint32_t layer_count, uint32_t layer_size,
    std::optional<uint64_t> max_visits_per_row = std::nullopt);

// The row with every input set.
model::RowBatch MakeHeavyRow(const model::ModelSettings& settings);

}  // namespace neurocut::simulation
