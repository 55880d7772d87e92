// The gateways that a load needs (docs/operations.md).
#pragma once

#include <cstdint>

#include "model/layer_assignment.h"
#include "plan/model_profile.h"

namespace neurocut::plan {

struct StatedLoad {
  bool is_empty() const { return scored_rows_per_second == 0 && trained_rows_per_second == 0; }

  double scored_rows_per_second = 0;
  double trained_rows_per_second = 0;
};

// How a gateway reaches the servers.
enum class GatewayLinks { kLoopback, kNetwork };

// The planner chooses no more gateways than this.
inline constexpr uint32_t kMaxPlannedGatewayCount = 64;

// The requests of one scoring pass. A run of whole stages on one partition counts as one.
uint32_t CountPassRequests(const ModelProfile& model, const model::LayerAssignment& assignment);

// At least 1, and without a spare. `core_count` is of each gateway, or 0 if it is unknown.
uint32_t EstimateGatewayCount(const ModelProfile& model, const model::LayerAssignment& assignment,
                              StatedLoad load, GatewayLinks links, uint32_t core_count);

}  // namespace neurocut::plan
