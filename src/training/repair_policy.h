// Decides which servers change groups to replace lost ones (docs/failures.md). It keeps no state.
#pragma once

#include <string>
#include <vector>

#include "runtime/server_set.h"

namespace neurocut::training {

struct ServerHealth {
  runtime::ServerSet in_sync;
  runtime::ServerSet silent;
  runtime::ServerSet lost;  // Those of `silent` that have been so for the repair delay.
  runtime::ServerSet stalled_disks;
};

struct ServerMove {
  NodeId server;
  PartitionId partition;

  bool operator==(const ServerMove&) const = default;
};

// Empty, unless the silence looks like a fault of the network. No move may then start or go on,
// since the silent servers probably still run, and the others must carry the load.
std::string DescribeWidespreadSilence(const runtime::Topology& topology,
                                      const runtime::ServerSet& silent);

// At most one move into, or out of, each group. A group gets a server only if it has a lost one,
// and needs the server more than its source will. So moves end, and no move is undone when a lost
// server returns. A moving server that the result omits must become active again.
std::vector<ServerMove> PlanMoves(const runtime::Topology& topology, const ServerHealth& health);

}  // namespace neurocut::training
