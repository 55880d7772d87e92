#include "protocol/server/peer_checker.h"

namespace neurocut {
namespace {

constexpr Duration kReplyTimeout = 150ms;
// After such a pause between checks, an unanswered probe says nothing about the present.
constexpr Duration kMaxCheckInterval = 1s;

}  // namespace

std::vector<NodeId> PeerChecker::CheckPeers(const std::vector<NodeId>& peers) {
  const TimePoint now = environment_.GetTime();
  if (now - std::exchange(last_check_time_, now) > kMaxCheckInterval) first_probe_times_.clear();
  std::vector<NodeId> silent_peers;
  for (const NodeId peer : peers) {
    const TimePoint first_probe_time = first_probe_times_.try_emplace(peer, now).first->second;
    if (now - first_probe_time > kReplyTimeout) silent_peers.push_back(peer);
  }
  wire::Envelope message;
  message.mutable_probe();
  environment_.Multicast(peers, message);
  return silent_peers;
}

}  // namespace neurocut
