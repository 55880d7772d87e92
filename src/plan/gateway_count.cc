#include "plan/gateway_count.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

namespace neurocut::plan {
namespace {

// CPU seconds for one row of the stand-in; journal/capacity-estimate.md has the measurements.
constexpr double kStandardVisitCount = 13'500;
// On all threads, most of it for TLS and parsing.
constexpr double kScoreCost = 11e-6;
constexpr double kTrainedRowCost = 4e-6;

// On the one thread that routes a gateway's passes and forwards its batches.
struct RoutingCost {
  double per_score = 0;
  double per_score_and_request = 0;
  double per_trained_row = 0;
};
constexpr RoutingCost kLoopbackCost = {4e-6, 0.5e-6, 1e-6};
constexpr RoutingCost kNetworkCost = {4e-6, 1.6e-6, 3e-6};

// The rest is for the messages of each pass, for bursts and for slow hosts.
constexpr double kMaxUtilization = 0.4;

}  // namespace

uint32_t CountPassRequests(const ModelProfile& model, const model::LayerAssignment& assignment) {
  constexpr uint32_t kWholeStages = UINT32_MAX;
  std::set<std::pair<uint32_t, PartitionId>> requests;
  for (size_t index = 0; index < model.layers.size(); ++index) {
    const std::vector<PartitionId>& partitions = assignment.layer_partitions[index];
    for (const PartitionId partition : partitions) {
      requests.emplace(partitions.size() == 1 ? kWholeStages : model.layers[index].stage_index,
                       partition);
    }
  }
  return requests.size();
}

uint32_t EstimateGatewayCount(const ModelProfile& model, const model::LayerAssignment& assignment,
                              StatedLoad load, GatewayLinks links, uint32_t core_count) {
  const RoutingCost cost = links == GatewayLinks::kLoopback ? kLoopbackCost : kNetworkCost;
  // The activations in a request grow with the visits.
  const double request_cores = load.scored_rows_per_second * cost.per_score_and_request *
                               CountPassRequests(model, assignment) *
                               model.GetTotalSize().visit_count / kStandardVisitCount;
  double busy_count = request_cores + load.scored_rows_per_second * cost.per_score +
                      load.trained_rows_per_second * cost.per_trained_row;
  if (core_count != 0) {
    const double total_cores = request_cores + load.scored_rows_per_second * kScoreCost +
                               load.trained_rows_per_second * kTrainedRowCost;
    busy_count = std::max(busy_count, total_cores / core_count);
  }
  return std::clamp<double>(std::ceil(busy_count / kMaxUtilization), 1, INT32_MAX);
}

}  // namespace neurocut::plan
