#pragma once

#include "replication/peer_tracker.h"
#include "replication/report_table.h"
#include "replication/view_policy.h"

namespace neurocut::replication {

// Applies the view policy to the nodes' reports, as if this controller were the coordinator, and
// compares the result with those of the other controllers. A failed node is silent for every
// controller, so only a difference shows a fault of one's own links or disk.
class ConnectivityMonitor {
 public:
  // The arguments must outlive this object.
  ConnectivityMonitor(runtime::Environment& environment, const PeerTracker& peers,
                      const ReportTable& reports)
      : environment_(environment), peers_(peers), reports_(reports) {}

  const ReportTable& reports() const { return reports_; }
  // The reporting servers that must stay out of the view because of their broken links.
  const runtime::ServerSet& disconnected_servers() const { return disconnected_servers_; }

  // `head` is empty before the first commit. The servers of `view` hold `state`; both are the
  // coordinator's own, and on another controller those of `head`.
  TimePoint Advance(const wire::Record& head, const wire::StateId& state,
                    const runtime::ServerSet& view);
  wire::Connectivity GetConnectivity() const;

  // Whether another controller reports a higher connectivity than this one has. `coordinator`
  // counts only if it has resigned.
  bool HasBetterConnectedPeer(NodeId coordinator) const;
  // Returns whether this controller, the coordinator since `takeover_time`, has been worse
  // connected than another at every call for a second.
  bool DecideResignation(TimePoint takeover_time);

  // Whether the last DecideResignation has found a better controller, and an earlier one since the
  // takeover has found none. That lasts for at most a second.
  bool is_resignation_pending() const { return is_resignation_pending_; }

 private:
  ViewCandidates ListCandidates(const wire::Record& head, const wire::StateId& state,
                                const runtime::ServerSet& view) const;
  // Whether all of `servers` in some group are paused or restarting, or have just been.
  bool HasStalledGroup(const runtime::ServerSet& servers,
                       const runtime::ServerSet& late_servers) const;
  void RequestLinkScans();

  runtime::Environment& environment_;
  const PeerTracker& peers_;
  const ReportTable& reports_;
  runtime::ServerSet disconnected_servers_;
  wire::Connectivity connectivity_;  // The fields that Advance computes.
  TimePoint next_update_time_ = kDistantPast;
  TimePoint last_well_connected_time_ = kDistantPast;
  bool is_resignation_pending_ = false;
};

}  // namespace neurocut::replication
