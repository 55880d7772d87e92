#include "tools/inspect/capacity.h"

#include "cluster/cluster_config.h"
#include "plan/sizing.h"

namespace neurocut::tools {
namespace {

// CPU seconds of one row, summed over the servers. journal/capacity-estimate.md has the
// measurements.
struct RowCost {
  double per_visit = 0;
  // A partition receives an activation and looks up its connections. Not every partition gets
  // every activation, so this is an upper bound.
  double per_active_neuron_and_partition = 0;
  // Each replica applies the changes and writes checkpoints.
  double per_active_neuron_and_replica = 0;
};

constexpr RowCost kScoringCost = {8e-9, 25e-9, 0};
constexpr RowCost kTrainingCost = {15e-9, 25e-9, 100e-9};
// Messages cost each server this much however few rows a pass has.
constexpr double kMessageCoresPerServer = 0.2;

double EstimateBusyCores(RowWork work, const plan::Placement& placement,
                         const CapacityRequest& request) {
  const double server_count = placement.CountServers();
  const double mean_replica_count = server_count / placement.partition_count();
  const auto get_row_seconds = [&](RowCost cost) {
    return work.visit_count * cost.per_visit +
           work.active_neuron_count *
               (placement.partition_count() * cost.per_active_neuron_and_partition +
                mean_replica_count * cost.per_active_neuron_and_replica);
  };
  return request.scored_rows_per_second * get_row_seconds(kScoringCost) +
         request.trained_rows_per_second * get_row_seconds(kTrainingCost) +
         server_count * kMessageCoresPerServer;
}

}  // namespace

StatusOr<CapacityEstimate> EstimateCapacity(const plan::ModelProfile& model, RowWork work,
                                            const CapacityRequest& request) {
  for (uint32_t server_count = 1; server_count <= cluster::kMaxNodeCount; ++server_count) {
    const StatusOr<plan::Placement> placement = plan::PlanCluster(
        model, server_count, request.server_bytes, {.partition_count = request.partition_count});
    if (!placement.ok() ||
        std::ranges::min(placement->replica_counts) < request.min_replica_count) {
      continue;
    }
    const double busy_core_count = EstimateBusyCores(work, *placement, request);
    if (busy_core_count <= kTargetUtilization * server_count * request.server_core_count) {
      return CapacityEstimate{busy_core_count, *placement};
    }
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "no layout of up to {} servers with {} cores and {} holds {} replicas and "
                   "carries the load; raise --cores or --memory, or lower --replicas",
                   cluster::kMaxNodeCount, request.server_core_count,
                   plan::FormatBytes(request.server_bytes), request.min_replica_count);
}

}  // namespace neurocut::tools
