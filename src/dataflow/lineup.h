#pragma once

#include <cstdint>
#include <vector>

#include "dataflow/roster.h"

namespace neurocut::dataflow {

// The server that evaluates each partition in one pass.
using Lineup = std::vector<NodeId>;

// The lineups that a set of servers can form for scoring. Each takes one position of the roster, so
// a missing server changes only its own lineup.
class LineupSet {
 public:
  LineupSet() = default;
  LineupSet(const runtime::Topology& topology, const Roster& roster,
            const runtime::ServerSet& servers);

  // The median size of a group, or 0 if some group is empty.
  uint32_t size() const { return candidates_.size(); }
  // Where the position's own server is missing, successive passes take its substitutes in turn.
  Lineup BuildLineup(uint32_t index, uint32_t pass_index) const;

 private:
  std::vector<std::vector<std::vector<NodeId>>> candidates_;  // For each lineup and partition.
};

}  // namespace neurocut::dataflow
