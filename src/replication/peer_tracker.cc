#include "replication/peer_tracker.h"

#include <algorithm>

#include "runtime/server_set.h"

namespace neurocut::replication {

PeerTracker::PeerTracker(runtime::Environment& environment)
    : environment_(environment), peers_(environment.topology().controller_count) {}

void PeerTracker::ObserveHeartbeat(NodeId controller, const wire::Heartbeat& heartbeat) {
  Peer& peer = peers_[GetIndex(controller)];
  // The silence before a restart says nothing about the link.
  if (peer.heartbeat.timestamp().incarnation() == heartbeat.timestamp().incarnation()) {
    if (peer.heartbeat.timestamp().time_ns() > heartbeat.timestamp().time_ns()) return;
    if (!IsAlive(controller)) peer.last_timeout_end_time = environment_.GetTime();
  }
  if (heartbeat.failures().is_disk_stalled()) peer.last_timeout_end_time = environment_.GetTime();
  peer.last_message_time = environment_.GetTime();
  peer.heartbeat = heartbeat;
}

void PeerTracker::ObserveGateway(NodeId gateway) {
  gateway_message_times_[gateway] = environment_.GetTime();
}

bool PeerTracker::IsAlive(NodeId node) const {
  const TimePoint message_time = environment_.topology().GetRole(node) == runtime::Role::kGateway
                                     ? gateway_message_times_[node]
                                     : peers_[GetIndex(node)].last_message_time;
  return environment_.GetTime() - message_time < environment_.tuning().ping_timeout;
}

bool PeerTracker::IsMajorityAlive() const {
  return HasHeardMajorityAfter(environment_.GetTime() - environment_.tuning().ping_timeout);
}

bool PeerTracker::HasHeardMajorityAfter(TimePoint time) const {
  const runtime::Topology& topology = environment_.topology();
  return std::ranges::count_if(topology.ListControllers(), [&](NodeId controller) {
           return peers_[GetIndex(controller)].last_message_time > time;
         }) >= topology.majority();
}

bool PeerTracker::IsLogAvailable(NodeId controller) const {
  const wire::FailureReport& failures = GetHeartbeat(controller).failures();
  return IsAlive(controller) && !failures.is_disk_stalled() &&
         !runtime::ServerSet(failures.unreachable_nodes()).Contains(environment_.self());
}

bool PeerTracker::HasLogMajoritySince(TimePoint time) const {
  const runtime::Topology& topology = environment_.topology();
  const auto is_available = [&](NodeId controller) {
    return IsLogAvailable(controller) && peers_[GetIndex(controller)].last_timeout_end_time < time;
  };
  return is_available(environment_.self()) &&
         std::ranges::count_if(topology.ListControllers(), is_available) >= topology.majority();
}

bool PeerTracker::HasStableLogMajority() const {
  return HasLogMajoritySince(environment_.GetTime() - environment_.tuning().stability_window);
}

std::optional<Version> PeerTracker::GetDurableVersion(NodeId controller) const {
  const wire::Heartbeat& heartbeat = GetHeartbeat(controller);
  if (!heartbeat.has_durable_version()) return std::nullopt;
  return Version(heartbeat.durable_version());
}

bool PeerTracker::IsPublished(Version version) const {
  return std::ranges::count_if(peers_, [version](const Peer& peer) {
           return peer.heartbeat.has_durable_version() &&
                  Version(peer.heartbeat.durable_version()) >= version;
         }) >= environment_.topology().majority();
}

wire::Heartbeat::LogSpace PeerTracker::GetMajorityLogSpace() const {
  const runtime::Topology& topology = environment_.topology();
  std::vector<wire::Heartbeat::LogSpace> levels;
  for (const NodeId controller : topology.ListControllers()) {
    if (IsAlive(controller)) levels.push_back(GetHeartbeat(controller).log_space());
  }
  if (levels.size() < topology.majority()) return wire::Heartbeat::SUFFICIENT;
  std::ranges::sort(levels);
  return levels[topology.majority() - 1];
}

bool PeerTracker::IsMajorityLogLarge() const {
  const runtime::Topology& topology = environment_.topology();
  size_t large_count = 0;
  size_t small_count = 0;
  for (const NodeId controller : topology.ListControllers()) {
    if (IsAlive(controller))
      ++(GetHeartbeat(controller).is_log_large() ? large_count : small_count);
  }
  return large_count != 0 && small_count < topology.majority();
}

void PeerTracker::CopyTimestamps(wire::Record& record) const {
  record.clear_timestamps();
  for (uint32_t index = 0; index < environment_.topology().controller_count; ++index) {
    *record.add_timestamps() = peers_[index].heartbeat.timestamp();
  }
}

}  // namespace neurocut::replication
