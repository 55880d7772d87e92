#include "protocol/controller/peer_tracker.h"

#include <algorithm>

namespace neurocut {
namespace {

constexpr Duration kPeerTimeout = 500ms;

}  // namespace

PeerTracker::PeerTracker(Environment& environment)
    : environment_(environment),
      peers_(environment.topology().controller_count + environment.topology().gateway_count) {}

void PeerTracker::ObserveHeartbeat(NodeId controller, const wire::Heartbeat& heartbeat) {
  Peer& peer = peers_[GetIndex(controller)];
  if (peer.stamp.incarnation() == heartbeat.stamp().incarnation() &&
      peer.stamp.time_ns() > heartbeat.stamp().time_ns()) {
    return;
  }
  peer = {environment_.GetTime(), heartbeat.stamp(), heartbeat.is_caught_up()};
  if (heartbeat.has_durable_version()) peer.durable_version = Version(heartbeat.durable_version());
}

void PeerTracker::ObserveGateway(NodeId gateway) {
  peers_[GetIndex(gateway)].last_message_time = environment_.GetTime();
}

bool PeerTracker::IsAlive(NodeId node) const {
  return environment_.GetTime() - peers_[GetIndex(node)].last_message_time < kPeerTimeout;
}

bool PeerTracker::IsMajorityAlive() const {
  return HasHeardMajorityAfter(environment_.GetTime() - kPeerTimeout);
}

bool PeerTracker::HasHeardMajorityAfter(TimePoint time) const {
  const Topology& topology = environment_.topology();
  return std::ranges::count_if(topology.ListControllers(), [&](NodeId controller) {
           return peers_[GetIndex(controller)].last_message_time > time;
         }) >= topology.majority();
}

std::optional<Version> PeerTracker::GetDurableVersion(NodeId controller) const {
  return peers_[GetIndex(controller)].durable_version;
}

bool PeerTracker::IsPublished(Version version) const {
  return std::ranges::count_if(peers_, [version](const Peer& peer) {
           return peer.durable_version >= version;
         }) >= environment_.topology().majority();
}

void PeerTracker::CopyStamps(wire::Record& record) const {
  record.clear_stamps();
  for (uint32_t index = 0; index < environment_.topology().controller_count; ++index) {
    *record.add_stamps() = peers_[index].stamp;
  }
}

}  // namespace neurocut
