#include "dataflow/routing.h"

#include <algorithm>
#include <cmath>

#include "engine/cell_store.h"

namespace neurocut::dataflow {
namespace {

// journal/routing.md has the measurements behind these limits and the group count.
constexpr uint32_t kMaxDirectPartitionCount = 5;
constexpr uint32_t kMaxGridPartitionCount = 16;
// And journal/star-routing.md has those behind these.
constexpr uint32_t kMaxStarPartitionCount = 64;
constexpr uint32_t kMinNarrowStarReplicaCount = 5;

uint32_t GetGroupCount(uint32_t partition_count) {
  return partition_count <= kMaxDirectPartitionCount
             ? partition_count
             : static_cast<uint32_t>(std::sqrt(partition_count * 0.75));
}

uint32_t GetRotationCount(uint32_t partition_count) {
  return ChooseRoute(partition_count, 0).rotation_count();
}

}  // namespace

bool UsesStarForScoring(const runtime::Topology& topology) {
  const uint32_t count = topology.partition_count;
  return count <= kMaxStarPartitionCount &&
         count > (topology.GetReplicaCount(PartitionId(0)) >= kMinNarrowStarReplicaCount
                      ? kMaxDirectPartitionCount
                      : kMaxGridPartitionCount);
}

uint32_t GetStarPipelineCount(const runtime::Topology& topology) {
  return 1 + (topology.GetReplicaCount(PartitionId(0)) - 1) / (2 * topology.gateway_count);
}

uint32_t GetStarDepthFactor(const model::ModelSettings& settings) {
  uint32_t stage_count = 1;
  for (uint32_t layer_index = 0; layer_index < settings.layers.size(); ++layer_index) {
    if (engine::IsBroadcastLayer(settings, layer_index)) ++stage_count;
  }
  return std::max(1U, stage_count / 3);
}

bool UsesRelays(uint32_t partition_count) { return partition_count > kMaxGridPartitionCount; }

wire::Routing ChooseRouting(uint32_t partition_count, uint32_t rotation) {
  wire::Routing routing;
  routing.set_rotation(rotation);
  routing.set_uses_relays(UsesRelays(partition_count));
  routing.set_group_count(GetGroupCount(partition_count));
  return routing;
}

Route ChooseRoute(uint32_t partition_count, uint32_t rotation) {
  return MakeRoute(partition_count, ChooseRouting(partition_count, rotation));
}

Route MakeRoute(uint32_t partition_count, const wire::Routing& routing) {
  return {partition_count, routing.group_count(), routing.uses_relays(), routing.rotation()};
}

std::vector<PartitionId> ListPeerPartitions(uint32_t partition_count, PartitionId partition) {
  // The grid has the links of every rotation of the relays.
  const Route grid(partition_count, GetGroupCount(partition_count), /*uses_relays=*/false, 0);
  std::vector<PartitionId> peers;
  for (const Hop& hop : grid.PlanAllToAll(partition)) {
    std::ranges::copy(hop.receivers, std::back_inserter(peers));
  }
  return peers;
}

uint32_t ChooseGatewayRotation(const runtime::Topology& topology, uint32_t gateway_index,
                               uint32_t pass_index) {
  const uint32_t rotation_count = GetRotationCount(topology.partition_count);
  return (gateway_index * rotation_count + pass_index % rotation_count) / topology.gateway_count;
}

bool LeadsForGateway(const runtime::Topology& topology, PartitionId partition,
                     uint32_t gateway_index) {
  const uint32_t partition_count = topology.partition_count;
  for (uint32_t index = 0; index < GetRotationCount(partition_count); ++index) {
    const uint32_t rotation = ChooseGatewayRotation(topology, gateway_index, index);
    if (ChooseRoute(partition_count, rotation).GetLeader(partition) == partition) return true;
  }
  return false;
}

}  // namespace neurocut::dataflow
