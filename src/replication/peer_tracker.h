#pragma once

#include <optional>
#include <vector>

#include "runtime/environment.h"
#include "runtime/node_table.h"

namespace neurocut::replication {

// What a controller has last heard from each controller, itself included, and from each gateway.
class PeerTracker {
 public:
  explicit PeerTracker(runtime::Environment& environment);

  void ObserveHeartbeat(NodeId controller, const wire::Heartbeat& heartbeat);
  void ObserveGateway(NodeId gateway);

  // `node` is a controller or a gateway.
  bool IsAlive(NodeId node) const;
  bool IsMajorityAlive() const;
  bool HasHeardMajorityAfter(TimePoint time) const;
  // Whether the link to `controller` works in both directions, and its disk is not stalled.
  bool IsLogAvailable(NodeId controller) const;
  // Whether the logs of this controller and of a majority are available.
  bool HasLogMajority() const { return HasLogMajoritySince(kDistantFuture); }
  // Also requires that their links and disks have had no timeout for 10 s.
  bool HasStableLogMajority() const;
  // The latest one. Empty before the first.
  const wire::Heartbeat& GetHeartbeat(NodeId controller) const {
    return peers_[GetIndex(controller)].heartbeat;
  }
  bool IsCaughtUp(NodeId controller) const { return GetHeartbeat(controller).is_caught_up(); }
  std::optional<Version> GetDurableVersion(NodeId controller) const;
  // Whether a majority of controllers has the log up to `version` on disk.
  bool IsPublished(Version version) const;
  // The best level that a majority of controllers has, counting only the running ones. Without such
  // a majority it is SUFFICIENT, since nothing commits anyway.
  wire::Heartbeat::LogSpace GetMajorityLogSpace() const;
  // Whether too few of the running controllers for a majority have a log that is not large.
  bool IsMajorityLogLarge() const;
  void CopyTimestamps(wire::Record& record) const;

 private:
  struct Peer {
    TimePoint last_message_time = kDistantPast;
    TimePoint last_timeout_end_time = kDistantPast;
    wire::Heartbeat heartbeat;
  };

  bool HasLogMajoritySince(TimePoint time) const;
  size_t GetIndex(NodeId node) const { return environment_.topology().GetControllerIndex(node); }

  runtime::Environment& environment_;
  std::vector<Peer> peers_;  // By controller index.
  runtime::NodeTable<TimePoint> gateway_message_times_{kDistantPast};
};

}  // namespace neurocut::replication
