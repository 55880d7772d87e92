#include "inspect/capacity.h"

#include "cluster/cluster_config.h"

namespace neurocut {

StatusOr<CapacityEstimate> EstimateCapacity(ModelSize model, double visits_per_row,
                                            const CapacityRequest& request) {
  const auto get_row_seconds = [visits_per_row](RowCost cost) {
    return cost.seconds_per_row + visits_per_row * cost.seconds_per_visit;
  };
  const double busy_core_count = request.scored_rows_per_second * get_row_seconds(kScoringCost) +
                                 request.trained_rows_per_second * get_row_seconds(kTrainingCost);
  for (uint32_t server_count = 1; server_count <= kMaxNodeCount; ++server_count) {
    if (kTargetUtilization * server_count * request.server_core_count < busy_core_count) continue;
    const StatusOr<ServerLayout> layout =
        ChooseClusterLayout(model, server_count, request.server_bytes, {});
    if (layout.ok() && layout->server_count() == server_count &&
        layout->replica_count >= request.min_replica_count) {
      return CapacityEstimate{busy_core_count, *layout};
    }
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "no layout of up to {} servers with {} cores and {} holds {} replicas and "
                   "{:.0f} busy cores; raise --cores or --memory, or lower --replicas",
                   kMaxNodeCount, request.server_core_count, FormatBytes(request.server_bytes),
                   request.min_replica_count, busy_core_count);
}

}  // namespace neurocut
