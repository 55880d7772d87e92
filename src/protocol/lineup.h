// Policies that choose the servers and the routing of a pass.
#pragma once

#include <cstdint>
#include <vector>

#include "exchange/route.h"
#include "protocol/server_set.h"
#include "runtime/topology.h"
#include "wire/messages.pb.h"

namespace neurocut {

// The server that evaluates each partition in one pass.
using Lineup = std::vector<NodeId>;

// The model replicas that have at least half of their servers in `usable`, or else the one that has
// most. Empty if some partition has no usable server.
std::vector<uint32_t> ListUsableReplicas(const Topology& topology, const ServerSet& usable);

// The servers of model replica `replica_index`, which ListUsableReplicas returned. Each unusable
// one is replaced by a member of its group, and successive rotations spread that load over the
// group.
Lineup BuildLineup(const Topology& topology, const ServerSet& usable, uint32_t replica_index,
                   uint32_t rotation);

wire::Routing ChooseRouting(uint32_t partition_count, bool is_training, uint32_t rotation);

// Requires 1 <= routing.group_count() <= partition_count.
Route MakeRoute(uint32_t partition_count, const wire::Routing& routing);

// Every server that `server` can exchange frames with, in any lineup, and its replica group.
std::vector<NodeId> ListPossiblePeers(const Topology& topology, NodeId server);

}  // namespace neurocut
