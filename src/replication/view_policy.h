// Chooses the servers that can work together while some links are broken. It keeps no state.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "runtime/node_table.h"
#include "runtime/server_set.h"
#include "runtime/topology.h"

namespace neurocut::replication {

// A link works unless one of its ends reports the other as unreachable.
class LinkGraph {
 public:
  const runtime::ServerSet& GetUnreachableNodes(NodeId node) const {
    return unreachable_nodes_[node];
  }
  void SetUnreachableNodes(NodeId node, runtime::ServerSet peers) {
    unreachable_nodes_[node] = std::move(peers);
  }
  // Discards every report that `node` is unreachable.
  void MarkReachable(NodeId node) {
    for (runtime::ServerSet& peers : unreachable_nodes_) peers.Erase(node);
  }
  bool AreConnected(NodeId first, NodeId second) const {
    return !GetUnreachableNodes(first).Contains(second) &&
           !GetUnreachableNodes(second).Contains(first);
  }
  // Those of `peers` that `node` is connected to. A node is connected to itself.
  std::vector<NodeId> SelectConnected(NodeId node, std::vector<NodeId> peers) const;
  size_t CountConnected(NodeId node, std::span<const NodeId> peers) const;

 private:
  runtime::NodeTable<runtime::ServerSet> unreachable_nodes_;
};

struct ViewCandidates {
  // The nodes that are connected to the choosing controller.
  std::vector<NodeId> servers;
  std::vector<NodeId> gateways;
  // Each tier has the servers that could obtain the committed state in one way, cheapest first.
  std::vector<runtime::ServerSet> tiers;
  // The servers whose report is overdue. Of a broken link's two ends, that one is probably paused.
  runtime::ServerSet late_servers;
};

struct ViewChoice {
  runtime::ServerSet servers;    // Pairwise connected, with at least one of each partition.
  std::vector<NodeId> gateways;  // Those connected to one of `servers` in each partition.
};

// Returns the first tier's choice that serves every gateway. Failing that, it returns the first one
// with the most gateways, preferably with a standby in each group, or nothing if no tier has a
// connected server for each partition. The problem is NP-hard, so the search is bounded, and may
// then miss a better choice.
std::optional<ViewChoice> ChooseView(const runtime::Topology& topology, const LinkGraph& links,
                                     ViewCandidates candidates);

}  // namespace neurocut::replication
