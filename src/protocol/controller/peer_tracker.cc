#include "protocol/controller/peer_tracker.h"

#include <algorithm>
#include <ranges>

namespace neurocut {
namespace {

constexpr Duration kPeerTimeout = 500ms;
constexpr Duration kStabilityWindow = 10s;
// Longer than three TCP retransmission timeouts, so that a lossy gateway seldom moves the role.
constexpr Duration kGatewayReachabilityTimeout = 2s;

}  // namespace

PeerTracker::PeerTracker(Environment& environment)
    : environment_(environment),
      peers_(environment.topology().controller_count + environment.topology().gateway_count) {}

void PeerTracker::ObserveHeartbeat(NodeId controller, const wire::Heartbeat& heartbeat) {
  Peer& peer = peers_[GetIndex(controller)];
  // The silence before a restart says nothing about the link.
  if (peer.heartbeat.stamp().incarnation() == heartbeat.stamp().incarnation()) {
    if (peer.heartbeat.stamp().time_ns() > heartbeat.stamp().time_ns()) return;
    if (!IsAlive(controller)) peer.last_timeout_end_time = environment_.GetTime();
  }
  peer.last_message_time = environment_.GetTime();
  peer.heartbeat = heartbeat;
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

bool PeerTracker::HasStableMajority() const {
  const Topology& topology = environment_.topology();
  const TimePoint window_start = environment_.GetTime() - kStabilityWindow;
  return std::ranges::count_if(topology.ListControllers(), [&](NodeId controller) {
           return IsAlive(controller) &&
                  peers_[GetIndex(controller)].last_timeout_end_time < window_start;
         }) >= topology.majority();
}

uint32_t PeerTracker::CountReachableGateways() const {
  return std::ranges::count_if(peers_ | std::views::drop(environment_.topology().controller_count),
                               [this](const Peer& peer) {
                                 return environment_.GetTime() - peer.last_message_time <
                                        kGatewayReachabilityTimeout;
                               });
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

void PeerTracker::CopyStamps(wire::Record& record) const {
  record.clear_stamps();
  for (uint32_t index = 0; index < environment_.topology().controller_count; ++index) {
    *record.add_stamps() = peers_[index].heartbeat.stamp();
  }
}

}  // namespace neurocut
