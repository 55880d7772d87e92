// The policy for how the frames of a pass travel, and which partitions lead it.
#pragma once

#include <cstdint>
#include <vector>

#include "dataflow/route.h"
#include "model/settings.h"
#include "runtime/topology.h"
#include "wire/messages.pb.h"

namespace neurocut::dataflow {

// Whether gateways, and not servers, carry the activations of scoring passes.
bool UsesStarForScoring(const runtime::Topology& topology);
// How many pipelines of one gateway share its small requests, so that every scorer has work.
uint32_t GetStarPipelineCount(const runtime::Topology& topology);
// The stage count of a scoring pass in multiples of three, and at least 1. The constants of star
// routing suit three stages, and a server that takes over a partition replays the earlier stages.
uint32_t GetStarDepthFactor(const model::ModelSettings& settings);

bool UsesRelays(uint32_t partition_count);
wire::Routing ChooseRouting(uint32_t partition_count, uint32_t rotation);
Route ChooseRoute(uint32_t partition_count, uint32_t rotation);

// Requires 1 <= routing.group_count() <= partition_count.
Route MakeRoute(uint32_t partition_count, const wire::Routing& routing);

// The partitions that `partition` exchanges frames with, under any rotation.
std::vector<PartitionId> ListPeerPartitions(uint32_t partition_count, PartitionId partition);

// The rotation of a gateway's pass number `pass_index` on one lineup. The gateways divide the
// rotations among them, so each has links to few servers, and each server leads equally often.
uint32_t ChooseGatewayRotation(const runtime::Topology& topology, uint32_t gateway_index,
                               uint32_t pass_index);
bool LeadsForGateway(const runtime::Topology& topology, PartitionId partition,
                     uint32_t gateway_index);

}  // namespace neurocut::dataflow
