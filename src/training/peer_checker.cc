#include "training/peer_checker.h"

namespace neurocut::training {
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

void PeerChecker::HandleIndirectProbe(NodeId sender, const wire::Envelope& message) {
  const wire::Probe& probe = message.probe();
  if (const NodeId target(probe.route().target()); target != environment_.self()) {
    if (target.value() < environment_.topology().server_count()) environment_.Send(target, message);
    return;
  }
  wire::Envelope reply;
  reply.mutable_probe_reply()->set_id(probe.id());
  *reply.mutable_probe_reply()->mutable_route() = probe.route();
  environment_.Send(sender, reply);
}

void PeerChecker::HandleReply(NodeId peer, const wire::Envelope& message) {
  first_probe_times_.erase(peer);
  const wire::ProbeReply& reply = message.probe_reply();
  if (reply.has_route() && environment_.topology().GetRole(NodeId(reply.route().origin())) ==
                               runtime::Role::kController) {
    environment_.Send(NodeId(reply.route().origin()), message);
  }
}

}  // namespace neurocut::training
