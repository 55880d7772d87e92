#include "plan/planner.h"

#include <algorithm>
#include <queue>
#include <tuple>
#include <utility>

#include "base/files.h"
#include "plan/layer_cut.h"
#include "plan/partitioner/assignment.h"
#include "plan/replica_balance.h"
#include "plan/sizing.h"

namespace neurocut::plan {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

// For old versions, buffers, uneven slices and the operating system.
constexpr double kSlackFactor = 1.3;
// A layer cut is less even than a slice of every layer, and may lower the slack to this. It still
// covers the memory budget of a step, which is a quarter of the partition.
constexpr double kLayerCutSlackFactor = 1.25;
// For a requested count that leaves even equal partitions less than kSlackFactor.
constexpr double kRequestedCutSlackFactor = 1.1;
// Every replica applies all changes of its partition, so larger groups add little training
// capacity.
constexpr uint32_t kMaxMeanReplicaCount = 24;
// What the messages of a row cost each partition, in visits (journal/layer-placement.md).
constexpr double kMessageCost = 1500;

Status CheckPartitionCount(ModelSize model, uint32_t partition_count) {
  if (partition_count >= GetMinPartitionCount(model)) return OkStatus();
  return MakeError(kInvalid,
                   "the model needs at least {} partitions, not {}: one holds at most {} "
                   "parameters and {} hidden neurons",
                   GetMinPartitionCount(model), partition_count, kMaxParametersPerPartition,
                   kMaxHiddenNeuronsPerPartition);
}

// Returns `server_count` if the model needs more.
uint32_t ChoosePartitionCount(const ModelProfile& model, uint32_t server_count,
                              uint64_t server_bytes) {
  const ModelSize size = model.GetTotalSize();
  const uint64_t max_server_bytes = server_bytes / kSlackFactor;
  uint32_t min_count = (server_count - 1) / kMaxMeanReplicaCount + 1;
  while (min_count < server_count && !FitsServer(size / min_count, size, max_server_bytes)) {
    ++min_count;
  }
  // A slice of every layer multiplies the requests of a pass by its stages. To avoid that, a layer
  // cut takes more partitions, then some slack, and last a replica of up to half of the groups.
  // It never takes a group's last spare, since one paused server would then stop the service.
  const uint32_t replica_count = std::min(kPreferredMinReplicaCount, server_count / min_count);
  const uint32_t max_count = server_count / replica_count;
  for (uint32_t count = min_count; count <= max_count; ++count) {
    if (FindLayerCut(model, count, max_server_bytes)) return count;
  }
  const uint32_t max_uneven_count =
      replica_count > 2 ? 2 * server_count / (2 * replica_count - 1) : max_count;
  for (uint32_t count = max_count; count <= max_uneven_count; ++count) {
    if (FindLayerCut(model, count, server_bytes / kLayerCutSlackFactor)) return count;
  }
  return min_count;
}

double ChooseSlackFactor(const ModelProfile& model, uint32_t partition_count, uint64_t server_bytes,
                         bool is_requested) {
  const ModelSize size = model.GetTotalSize();
  if (!FitsServer(size / partition_count, size, server_bytes / kSlackFactor)) {
    return is_requested ? kRequestedCutSlackFactor : kSlackFactor;
  }
  const bool needs_slack =
      !FindLayerCut(model, partition_count, server_bytes / kSlackFactor) &&
      FindLayerCut(model, partition_count, server_bytes / kLayerCutSlackFactor);
  return needs_slack ? kLayerCutSlackFactor : kSlackFactor;
}

// Gives each server beyond `min_count` for each partition to the one whose replicas are busiest,
// but first to the smallest groups below kPreferredMinReplicaCount.
std::vector<uint32_t> AllocateReplicas(std::span<const uint32_t> costs, uint32_t server_count,
                                       uint32_t min_count) {
  std::vector<uint32_t> counts(costs.size(), min_count);
  std::priority_queue<std::pair<ReplicaNeed, uint32_t>> busiest;
  const auto add_candidate = [&](uint32_t partition) {
    busiest.emplace(ReplicaNeed(costs[partition], counts[partition]), partition);
  };
  for (uint32_t partition = 0; partition < costs.size(); ++partition) add_candidate(partition);
  for (size_t count = costs.size() * min_count; count < server_count; ++count) {
    const uint32_t partition = busiest.top().second;
    busiest.pop();
    ++counts[partition];
    add_candidate(partition);
  }
  return counts;
}

// Leaves the replica counts empty.
StatusOr<Placement> PlanPartitions(const ModelProfile& model, uint32_t partition_count,
                                   uint64_t max_server_bytes) {
  RETURN_IF_ERROR(CheckPartitionCount(model.GetTotalSize(), partition_count));
  Placement placement;
  if (const std::filesystem::path path = GetAssignmentPath(model.path, partition_count);
      !model.path.empty() && PathExists(path)) {
    std::vector<model::LayerSettings> layers;
    layers.reserve(model.layers.size());
    for (model::NeuronId end = 0; const LayerProfile& layer : model.layers) {
      layers.push_back(
          {.begin = end, .end = end += static_cast<uint32_t>(layer.size.neuron_count)});
    }
    ASSIGN_OR_RETURN(const Assignment neurons,
                     ReadAssignment(path, layers.back().end, partition_count));
    placement.assignment = DeriveLayerAssignment(neurons, layers);
  } else {
    placement.assignment = AssignLayers(model, partition_count, max_server_bytes);
  }
  for (const ModelSize size : ListPartitionSizes(model, placement.assignment)) {
    placement.costs.push_back(std::min<double>(kMessageCost + size.visit_count, UINT32_MAX));
  }
  return placement;
}

}  // namespace

StatusOr<Placement> PlanCluster(const ModelProfile& model, uint32_t server_count,
                                uint64_t server_bytes, LayoutRequest request) {
  uint32_t partition_count = 0;
  if (request.partition_count) {
    partition_count = *request.partition_count;
  } else if (request.replica_count) {
    partition_count = std::max(1U, server_count / *request.replica_count);
  } else {
    partition_count = ChoosePartitionCount(model, server_count, server_bytes);
  }
  const uint32_t min_replica_count = request.replica_count.value_or(
      std::clamp(server_count / partition_count, 1U, kPreferredMinReplicaCount));
  if (uint64_t{partition_count} * min_replica_count > server_count) {
    return MakeError(kInvalid, "{} partitions times {} replicas need more than the {} servers",
                     partition_count, min_replica_count, server_count);
  }
  const bool is_requested = request.partition_count || request.replica_count;
  const double slack_factor = ChooseSlackFactor(model, partition_count, server_bytes, is_requested);
  ASSIGN_OR_RETURN(Placement placement,
                   PlanPartitions(model, partition_count, server_bytes / slack_factor));
  // An explicit choice may use up the slack.
  const double factor = is_requested ? 1 : slack_factor;
  const uint64_t needed_bytes = factor * EstimateLargestServerBytes(model, placement.assignment);
  if (needed_bytes > server_bytes) {
    return MakeError(kInvalid,
                     "with {} partitions a server needs {} of memory, and the smallest has {}; add "
                     "servers or memory",
                     partition_count, FormatBytes(needed_bytes), FormatBytes(server_bytes));
  }
  if (request.replica_count) server_count = partition_count * min_replica_count;
  placement.replica_counts = AllocateReplicas(placement.costs, server_count, min_replica_count);
  return placement;
}

StatusOr<Placement> PlanLocalCluster(const ModelProfile& model,
                                     std::optional<uint32_t> server_count, LayoutRequest request,
                                     uint64_t memory_bytes, size_t core_count) {
  const ModelSize size = model.GetTotalSize();
  uint32_t replica_count = request.replica_count.value_or(kPreferredMinReplicaCount);
  uint32_t partition_count = 0;
  uint32_t extra_server_count = 0;
  if (request.partition_count) {
    partition_count = *request.partition_count;
    if (server_count && !request.replica_count) {
      replica_count = std::max(1U, *server_count / partition_count);
      extra_server_count = *server_count % partition_count;
    }
  } else if (server_count) {
    while (!request.replica_count && *server_count % replica_count != 0) --replica_count;
    partition_count = std::max(1U, *server_count / replica_count);
  } else {
    // Up to 4 partitions: each server gets two cores, and each partition a million connections.
    const uint64_t useful_count = std::min<uint64_t>(
        {4, core_count / (2 * replica_count), static_cast<uint64_t>(size.connection_count / 1e6)});
    partition_count = std::max<uint32_t>(useful_count, GetMinPartitionCount(size));
  }
  const uint32_t planned_count = partition_count * replica_count + extra_server_count;
  if (server_count && *server_count != planned_count) {
    return MakeError(
        kInvalid, "--servers {} is not a multiple of {} replicas{}", *server_count, replica_count,
        request.partition_count ? fmt::format(" that gives {} partitions", partition_count) : "");
  }
  if (planned_count > kMaxPartitionCount) {
    return MakeError(kInvalid, "{} servers exceed the limit of {} nodes", planned_count,
                     kMaxPartitionCount);
  }
  ASSIGN_OR_RETURN(Placement placement, PlanPartitions(model, partition_count, UINT64_MAX));
  placement.replica_counts = AllocateReplicas(placement.costs, planned_count, replica_count);
  uint64_t needed_bytes = 0;
  for (size_t index = 0;
       const ModelSize partition : ListPartitionSizes(model, placement.assignment)) {
    needed_bytes += placement.replica_counts[index++] * EstimateServerBytes(partition, size);
  }
  if (needed_bytes > memory_bytes) {
    return MakeError(kInvalid,
                     "{} servers with {} replicas of this model need {} of memory, and {} is "
                     "available; use fewer --replicas or a smaller model",
                     planned_count, FormatReplicaCounts(placement.replica_counts),
                     FormatBytes(needed_bytes), FormatBytes(memory_bytes));
  }
  return placement;
}

}  // namespace neurocut::plan
