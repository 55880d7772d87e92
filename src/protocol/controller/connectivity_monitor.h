#pragma once

#include <cstdint>
#include <vector>

#include "protocol/controller/peer_tracker.h"
#include "protocol/server_set.h"

namespace neurocut {

// Compares this controller's links with those that the other controllers report in heartbeats. A
// failed node is silent for every controller, so only a difference shows a fault of one's own
// links.
class ConnectivityMonitor {
 public:
  // The arguments must outlive this object.
  ConnectivityMonitor(Environment& environment, const PeerTracker& peers);

  void ObserveServerStatus(NodeId server);
  void FillHeartbeat(wire::Heartbeat& heartbeat) const;

  // Whether a controller other than `coordinator` reports a higher connectivity than this one has.
  bool HasBetterConnectedPeer(NodeId coordinator) const;
  // Returns whether this controller, the coordinator since `takeover_time`, has been worse
  // connected than another at every call for a second.
  bool DecideResignation(TimePoint takeover_time);

 private:
  uint32_t GetConnectivity() const;
  ServerSet GetReportingServers() const;
  // The heartbeats of the other controllers that could take over from `coordinator`.
  std::vector<const wire::Heartbeat*> ListCandidateHeartbeats(NodeId coordinator) const;
  bool IsCutOffFromGroup() const;

  Environment& environment_;
  const PeerTracker& peers_;
  std::vector<TimePoint> status_times_;  // For each server.
  TimePoint last_well_connected_time_ = kDistantPast;
  TimePoint demotion_end_time_ = kDistantPast;  // The connectivity is 0 until then.
};

}  // namespace neurocut
