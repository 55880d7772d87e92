#include "training/probe_round.h"

#include <algorithm>
#include <ranges>

namespace neurocut::training {
namespace {

// Among more machines, the longest of their ordinary stalls is longer.
constexpr Duration kTimeoutPerServer = 100us;
// Covers a TCP retransmission timeout, which stalls a link for 200 to 300 ms.
constexpr Duration kStalledLinkTimeout = 350ms;
constexpr Duration kWholePartitionTimeout = 1500ms;
constexpr size_t kIntermediaryCount = 2;
// More late servers than this have a common cause, which is not a single link.
constexpr size_t kMaxIndependentLateCount = 4;

}  // namespace

ProbeRound::ProbeRound(runtime::Environment& environment, const Participants& participants,
                       int timeout_scale, bool checks_peers)
    : environment_(environment),
      participants_(participants),
      timeout_scale_(timeout_scale),
      timeout_(timeout_scale *
               (kMinTimeout + environment.topology().server_count() * kTimeoutPerServer)),
      start_time_(environment.GetTime()) {
  wire::Probe& probe = *probe_.mutable_probe();
  probe.set_id(environment.DrawRandomBits());
  probe.set_checks_peers(checks_peers);
  probe.set_requests_report(true);
}

std::vector<NodeId> ProbeRound::ListAwaitedServers() const {
  const auto servers = std::views::keys(awaited_servers_);
  return {servers.begin(), servers.end()};
}

void ProbeRound::ProbeServers(std::vector<NodeId> servers) {
  std::erase_if(servers, [this](NodeId server) { return probed_servers_.Contains(server); });
  if (servers.empty()) return;
  environment_.Multicast(servers, probe_);
  const TimePoint now = environment_.GetTime();
  for (const NodeId server : servers) {
    probed_servers_.Insert(server);
    awaited_servers_[server] = {now, now + timeout_};
  }
  probed_count_ += servers.size();
}

bool ProbeRound::HandleReply(NodeId sender, const wire::ProbeReply& reply) {
  const auto found =
      awaited_servers_.find(reply.has_route() ? NodeId(reply.route().target()) : sender);
  if (reply.id() != probe_.probe().id() || found == awaited_servers_.end()) return false;
  if (reply.has_route()) {
    AwaitedServer& server = found->second;
    server.deadline =
        std::max(server.deadline, server.probe_time + timeout_scale_ * kStalledLinkTimeout);
    return false;
  }
  awaited_servers_.erase(found);
  // While many replies are missing, the delay is this controller's or the network's.
  if (awaited_servers_.size() > std::max(probed_count_ / 4, kMaxIndependentLateCount)) {
    min_deadline_ = environment_.GetTime() + timeout_scale_ * kMinTimeout;
  }
  return true;
}

void ProbeRound::HandleLinkFailure(NodeId server) {
  const auto found = awaited_servers_.find(server);
  if (found != awaited_servers_.end()) found->second.has_link_failure = true;
}

TimePoint ProbeRound::Advance() {
  ProbeLateServers();
  TimePoint end_time = kDistantPast;
  TimePoint indirect_probe_time = kDistantFuture;
  for (const AwaitedServer& server : std::views::values(awaited_servers_)) {
    if (server.has_link_failure) continue;
    end_time = std::max({end_time, server.deadline, min_deadline_});
    if (!server.is_probed_indirectly) {
      indirect_probe_time = std::min(indirect_probe_time, server.probe_time + timeout_ / 2);
    }
  }
  const TimePoint now = environment_.GetTime();
  // Removing every server of a partition cannot help the step, so those get much longer to answer.
  if (end_time != kDistantPast && now >= end_time && IsWholePartitionSilent()) {
    end_time = start_time_ + kWholePartitionTimeout;
  }
  return now < end_time ? std::min(end_time, indirect_probe_time) : kDistantPast;
}

void ProbeRound::ProbeLateServers() {
  const TimePoint now = environment_.GetTime();
  std::vector<NodeId> late_servers;
  for (auto& [id, server] : awaited_servers_) {
    if (server.is_probed_indirectly || now < server.probe_time + timeout_ / 2) continue;
    server.is_probed_indirectly = true;
    server.deadline = now + timeout_ / 2;
    late_servers.push_back(id);
  }
  if (late_servers.size() <= kMaxIndependentLateCount) {
    for (const NodeId server : late_servers) ProbeIndirectly(server);
  }
  if (late_servers.size() > 1) ProbeServers(participants_.ListServers());
}

void ProbeRound::ProbeIndirectly(NodeId server) {
  const runtime::Topology& topology = environment_.topology();
  std::vector<NodeId> members =
      participants_.ListGroupMembers(topology, topology.GetPartition(server));
  ProbeServers(members);  // For IsWholePartitionSilent.
  std::erase(members, server);
  // The first members are owners, which have open links to their whole group.
  members.resize(std::min(members.size(), kIntermediaryCount));
  wire::Envelope message;
  message.mutable_probe()->set_id(probe_.probe().id());
  wire::ProbeRoute& route = *message.mutable_probe()->mutable_route();
  route.set_origin(environment_.self().value());
  route.set_target(server.value());
  environment_.Multicast(members, message);
}

bool ProbeRound::IsWholePartitionSilent() const {
  const runtime::Topology& topology = environment_.topology();
  std::vector<bool> is_silent(topology.partition_count, true);
  for (const NodeId server : participants_.ListServers()) {
    if (!awaited_servers_.contains(server)) {
      is_silent[topology.GetPartition(server).value()] = false;
    }
  }
  return std::ranges::count(is_silent, true) != 0;
}

}  // namespace neurocut::training
