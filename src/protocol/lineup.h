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

// The lineups that a set of servers can form. Lineup i takes member i of each replica group, so
// with every server present the lineups are the model replicas.
class LineupSet {
 public:
  LineupSet() = default;
  LineupSet(const Topology& topology, const ServerSet& servers);

  // The median size of a group, or 0 if some group is empty.
  uint32_t size() const { return size_; }
  // A group that has no member `index` lends another, and successive rotations spread that load.
  Lineup BuildLineup(uint32_t index, uint32_t rotation) const;

 private:
  std::vector<std::vector<NodeId>> groups_;
  uint32_t size_ = 0;
};

// The last `count` members of each group in `view`, or all of a smaller group.
ServerSet ChooseTrainers(const Topology& topology, const ServerSet& view, uint32_t count);

// The servers of `usable` that do not train, and all those of a group that would be left with fewer
// than two: a late pass needs somewhere to be repeated.
ServerSet ChooseScorers(const Topology& topology, const ServerSet& usable,
                        const ServerSet& trainers);

wire::Routing ChooseRouting(uint32_t partition_count, bool is_training, uint32_t rotation);

// Requires 1 <= routing.group_count() <= partition_count.
Route MakeRoute(uint32_t partition_count, const wire::Routing& routing);

// Every server that `server` can exchange frames with, in any lineup, and its replica group.
std::vector<NodeId> ListPossiblePeers(const Topology& topology, NodeId server);

}  // namespace neurocut
