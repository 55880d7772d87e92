#pragma once

#include <algorithm>
#include <iterator>
#include <vector>

#include "runtime/server_set.h"

namespace neurocut::training {

// The servers of one attempt.
struct Participants {
  runtime::ServerSet owners;  // They run the passes and compute the new values.
  // They only stage the new values: the rest of the view, and the servers that are about to hold
  // the base state and enter the view if the attempt commits.
  runtime::ServerSet followers;

  bool Contains(NodeId server) const {
    return owners.Contains(server) || followers.Contains(server);
  }
  // These list the owners first.
  std::vector<NodeId> ListServers() const {
    std::vector<NodeId> servers = owners.ListServers();
    std::ranges::copy(followers.ListServers(), std::back_inserter(servers));
    return servers;
  }
  std::vector<NodeId> ListGroupMembers(const runtime::Topology& topology,
                                       PartitionId partition) const {
    std::vector<NodeId> members = owners.ListGroupMembers(topology, partition);
    std::ranges::copy(followers.ListGroupMembers(topology, partition), std::back_inserter(members));
    return members;
  }
};

}  // namespace neurocut::training
