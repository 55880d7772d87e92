#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "runtime/server_set.h"

namespace neurocut::simulation {

// When the link between each two nodes opens. It serves both directions, and stays open until one
// of the nodes restarts. Each `open_time` argument is the end of a dial that starts now.
class SimulatedLinks {
 public:
  explicit SimulatedLinks(size_t node_count)
      : kept_peers_(node_count), open_times_(node_count * node_count, kDistantFuture) {}

  // kDistantFuture if the link has not been dialled.
  TimePoint GetOpenTime(NodeId node, NodeId peer) const {
    return open_times_[GetIndex(node, peer)];
  }

  // Returns false, and changes nothing, if the link has already been dialled.
  bool DialLink(NodeId node, NodeId peer, TimePoint open_time) {
    if (GetOpenTime(node, peer) != kDistantFuture) return false;
    open_times_[GetIndex(node, peer)] = open_time;
    return true;
  }

  void KeepConnected(NodeId node, std::span<const NodeId> peers, TimePoint open_time) {
    kept_peers_[node.value()] = {};
    for (const NodeId peer : peers) {
      kept_peers_[node.value()].Insert(peer);
      DialLink(node, peer, open_time);
    }
  }

  // Closes the links of a `node` that starts. The peers that keep it connected dial again.
  void ResetLinks(NodeId node, TimePoint open_time) {
    kept_peers_[node.value()] = {};
    for (NodeId peer; peer.value() < kept_peers_.size(); peer = peer.GetNext()) {
      open_times_[GetIndex(node, peer)] =
          kept_peers_[peer.value()].Contains(node) ? open_time : kDistantFuture;
    }
  }

 private:
  size_t GetIndex(NodeId node, NodeId peer) const {
    return std::min(node, peer).value() * kept_peers_.size() + std::max(node, peer).value();
  }

  std::vector<runtime::ServerSet> kept_peers_;  // By node.
  std::vector<TimePoint> open_times_;
};

}  // namespace neurocut::simulation
