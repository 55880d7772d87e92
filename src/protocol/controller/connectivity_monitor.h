#pragma once

#include "protocol/controller/peer_tracker.h"
#include "protocol/controller/report_table.h"
#include "protocol/controller/view_policy.h"

namespace neurocut {

// Applies the view policy to the nodes' reports, as if this controller were the coordinator, and
// compares the result with those of the other controllers. A failed node is silent for every
// controller, so only a difference shows a fault of one's own links or disk.
class ConnectivityMonitor {
 public:
  // The arguments must outlive this object.
  ConnectivityMonitor(Environment& environment, const PeerTracker& peers,
                      const ReportTable& reports)
      : environment_(environment), peers_(peers), reports_(reports) {}

  const ReportTable& reports() const { return reports_; }
  // The reporting servers that must stay out of the view because of their broken links.
  const ServerSet& disconnected_servers() const { return disconnected_servers_; }

  // `head` is empty before the first commit. The servers of `view` hold `state`; both are the
  // coordinator's own, and on another controller those of `head`.
  TimePoint Advance(const wire::Record& head, const wire::StateId& state, const ServerSet& view);
  wire::Connectivity GetConnectivity() const;

  // Whether a controller other than `coordinator` reports a higher connectivity than this one has.
  bool HasBetterConnectedPeer(NodeId coordinator) const;
  // Returns whether this controller, the coordinator since `takeover_time`, has been worse
  // connected than another at every call for a second.
  bool DecideResignation(TimePoint takeover_time);

 private:
  ViewCandidates ListCandidates(const wire::Record& head, const wire::StateId& state,
                                const ServerSet& view) const;
  void RequestLinkScans();

  Environment& environment_;
  const PeerTracker& peers_;
  const ReportTable& reports_;
  ServerSet disconnected_servers_;
  wire::Connectivity connectivity_;  // The fields that Advance computes.
  TimePoint next_update_time_ = kDistantPast;
  TimePoint last_well_connected_time_ = kDistantPast;
};

}  // namespace neurocut
