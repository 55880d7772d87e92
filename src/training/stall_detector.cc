#include "training/stall_detector.h"

#include <algorithm>
#include <ranges>

namespace neurocut::training {
namespace {

constexpr int kChecksPerPauseTimeout = 8;
// Keeps the pings from taking much of the coordinator's network interface.
constexpr Duration kPingDelayPerServer = 2ms;
// More unresponsive servers than this have a common cause, which is not a single link.
constexpr size_t kMaxIndependentUnresponsiveCount = 4;
constexpr size_t kSecondObserverCount = 2;
// A server with this many broken links is their common cause.
constexpr int kMinIsolatedLinkCount = 3;
constexpr size_t kMaxPingsPerCheck = 64;
constexpr const char* kStragglerReason = "it is much slower than the others";

// Some hosts of a large cluster are stalled at any time.
size_t GetMaxIndependentCount(const runtime::Topology& topology) {
  return std::max<size_t>(kMaxIndependentUnresponsiveCount, topology.server_count() / 32);
}

// Of the silent servers that other observers must report before all count as failed together. A
// small cluster needs none, since a stall of as many links as servers is as rare as a lost zone.
size_t GetMinConfirmedCount(const runtime::Topology& topology) {
  return topology.server_count() / 64;
}

}  // namespace

void StallDetector::HandleReport(NodeId reporter, const wire::StallReport& report) {
  const TimePoint now = detector_.GetTime();
  if (report.kind() == wire::StallReport::IDLE) {
    const auto wait = waits_.find(reporter);
    if (wait != waits_.end() && wait->second.is_queried && !wait->second.idle_time) {
      wait->second.idle_time = now;
    }
    return;
  }
  const NodeId peer(report.peer());
  if (!detector_.topology().IsServer(peer)) return;
  reports_[{reporter, peer}] = {report.kind(), now};
  detector_.Await(peer, 0ms);
  if (report.kind() != wire::StallReport::SILENT) check_time_ = now;
}

void StallDetector::HandleLinkFailure(NodeId peer) {
  if (!participants_.Contains(peer)) return;
  detector_.Await(peer, 0ms);
  check_time_ = detector_.GetTime();
}

void StallDetector::ObserveProgress(NodeId server) {
  waits_.erase(server);
  progress_time_ = detector_.GetTime();
}

// Servers differ by seconds on a large step, which a new attempt could not make smaller. In any
// other step, removing a slow server costs less than waiting for it.
void StallDetector::ObserveComputation() {
  const runtime::Tuning& tuning = detector_.tuning();
  if ((plan_.batches.size() == 1 || plan_.is_replay) &&
      SumSizes(plan_.batches) > tuning.steps.max_training_pass_size) {
    computation_end_time_ =
        detector_.GetTime() + tuning.GetStatusInterval(detector_.topology()) + tuning.link_timeout;
  }
}

bool StallDetector::MayCatchUp(NodeId server, std::span<const NodeId> awaited_servers) const {
  return plan_.lagging_servers.Contains(server) &&
         detector_.GetSilence(server) < detector_.tuning().ping_timeout &&
         std::ranges::count(awaited_servers, server) == 0 &&
         std::ranges::count(std::views::keys(reports_), server, &Link::second) == 0;
}

std::vector<NodeId> StallDetector::PingServers(std::span<const NodeId> awaited_servers) {
  const Duration ping_delay = std::max<Duration>(detector_.tuning().ping_delay,
                                                 std::ssize(awaited_servers) * kPingDelayPerServer);
  for (const NodeId server : awaited_servers) detector_.Await(server, ping_delay);
  const std::vector<NodeId> participants = participants_.ListServers();
  std::vector<NodeId> unresponsive_servers;
  for (const NodeId server : participants) {
    if (detector_.GetSilence(server)) detector_.Await(server);
    if (!detector_.IsUnresponsive(server) || MayCatchUp(server, awaited_servers)) continue;
    unresponsive_servers.push_back(server);
    silences_[server].unresponsive_time = detector_.GetTime();
  }
  PingAllIfManyAreSilent(participants, unresponsive_servers);
  return unresponsive_servers;
}

// Finding the servers of a failed zone one attempt after another would take too long.
void StallDetector::PingAllIfManyAreSilent(std::span<const NodeId> participants,
                                           std::span<const NodeId> unresponsive_servers) {
  if (!next_pinged_server_) {
    // Where stalled hosts are common, only silences that are long and confirmed hint at a zone.
    const bool needs_confirmation = GetMinConfirmedCount(detector_.topology()) != 0;
    const Duration min_silence = plan_.timeout_scale * detector_.tuning().pause_timeout / 2;
    const runtime::ServerSet reported_servers = ListReportedServers();
    const auto is_evidence = [&](NodeId server) {
      return !needs_confirmation ||
             (reported_servers.Contains(server) && GetSilence(server) >= min_silence);
    };
    if (std::ranges::count_if(unresponsive_servers, is_evidence) <= 1) return;
    next_pinged_server_ = NodeId(0);
  }
  const std::span remaining(std::ranges::lower_bound(participants, *next_pinged_server_),
                            participants.end());
  for (const NodeId server : remaining | std::views::take(kMaxPingsPerCheck)) {
    detector_.Await(server, 0ms);
    next_pinged_server_ = server.GetNext();
  }
}

void StallDetector::PingOneStandby(std::span<const NodeId> unresponsive_servers) {
  const runtime::Topology& topology = detector_.topology();
  for (const NodeId server : unresponsive_servers) {
    // The last members are trainers, whose time matters less than that of scorers.
    for (const NodeId member :
         topology.ListGroupMembers(topology.GetPartition(server)) | std::views::reverse) {
      if (!plan_.view.Contains(member) || detector_.GetSilence(member)) continue;
      detector_.Await(member, 0ms);
      return;
    }
  }
}

runtime::ServerSet StallDetector::ListReportedServers() const {
  runtime::ServerSet servers;
  for (const Link& link : std::views::keys(reports_)) servers.Insert(link.second);
  return servers;
}

Duration StallDetector::GetSilence(NodeId server) const {
  const std::optional<Duration> silence = detector_.GetSilence(server);
  if (!silence) return {};
  // The last ping of a standby is a check old, and this allows as long for its round trip.
  const Duration allowance = 2 * detector_.tuning().pause_timeout / kChecksPerPauseTimeout;
  return std::min(*silence, std::max(*detector_.GetConfirmedSilence(server), {}) + allowance);
}

void StallDetector::RequestSecondObservers(std::span<const NodeId> unresponsive_servers) {
  const runtime::Topology& topology = detector_.topology();
  const Duration pause_timeout = detector_.tuning().pause_timeout;
  size_t queried_count = std::ranges::count_if(
      unresponsive_servers, [this](NodeId server) { return queried_servers_.Contains(server); });
  for (const NodeId server : unresponsive_servers) {
    if (queried_count >= GetMaxIndependentCount(topology)) return;
    // An observer reports after half of the pause timeout, and most stalls end before that matters.
    if (queried_servers_.Contains(server) ||
        detector_.GetSilence(server) < plan_.timeout_scale * pause_timeout - pause_timeout / 2) {
      continue;
    }
    queried_servers_.Insert(server);
    ++queried_count;
    std::vector<NodeId> members =
        participants_.ListGroupMembers(topology, topology.GetPartition(server));
    if (unresponsive_servers.size() <= kMaxIndependentUnresponsiveCount) {
      for (const NodeId member : members)
        detector_.Await(member, 0ms);  // For HasResponsiveStandby.
    }
    std::erase_if(members, [this](NodeId member) { return detector_.IsUnresponsive(member); });
    wire::Envelope message;
    *message.mutable_attempt_query()->mutable_attempt() = plan_.id;
    message.mutable_attempt_query()->set_unresponsive_server(server.value());
    // The last members are trainers, which have open links to their whole group.
    detector_.Multicast(std::span(members).last(std::min(members.size(), kSecondObserverCount)),
                        message);
  }
}

// Removing the last server of a partition cannot help the step.
bool StallDetector::HasResponsiveStandby(NodeId server) const {
  if (plan_.sole_servers.Contains(server) &&
      detector_.GetSilence(server) < detector_.tuning().GetReplyTimeout()) {
    return false;
  }
  const runtime::Topology& topology = detector_.topology();
  return std::ranges::any_of(
      topology.ListGroupMembers(topology.GetPartition(server)), [&](NodeId member) {
        return member != server && plan_.view.Contains(member) && !detector_.GetSilence(member);
      });
}

std::optional<AttemptFailure> StallDetector::FindSilentServers(
    std::vector<NodeId> unresponsive_servers) {
  const runtime::Tuning& tuning = detector_.tuning();
  const TimePoint now = detector_.GetTime();
  const size_t max_independent_count = GetMaxIndependentCount(detector_.topology());
  const size_t last_count = std::exchange(unresponsive_count_, unresponsive_servers.size());
  // While many late replies keep arriving, the delay was this controller's or the network's.
  if (last_count > std::max(unresponsive_count_, max_independent_count)) {
    unresponsive_decrease_time_ = now;
  }
  if (now < unresponsive_decrease_time_ + tuning.pause_timeout / 2) return std::nullopt;
  const runtime::ServerSet reported_servers = ListReportedServers();
  for (const NodeId server : unresponsive_servers) {
    if (reported_servers.Contains(server) &&
        GetSilence(server) >= plan_.timeout_scale * tuning.pause_timeout) {
      confirmed_servers_.Insert(server);
    }
  }
  const bool has_common_cause =
      unresponsive_servers.size() > max_independent_count &&
      confirmed_servers_.ListServers().size() >= GetMinConfirmedCount(detector_.topology());
  if (!has_common_cause) RequestSecondObservers(unresponsive_servers);
  std::erase_if(unresponsive_servers, [&](NodeId server) {
    const Duration timeout = has_common_cause || reported_servers.Contains(server)
                                 ? tuning.pause_timeout
                                 : tuning.link_timeout;
    return GetSilence(server) < plan_.timeout_scale * timeout || !HasResponsiveStandby(server);
  });
  if (unresponsive_servers.empty()) return std::nullopt;
  return AttemptFailure{.failed_servers = std::move(unresponsive_servers),
                        .reason = "no answer to a ping"};
}

std::optional<AttemptFailure> StallDetector::FindReportedServer() {
  // While results keep arriving, an overdue server may only have a longer queue than the others.
  const bool is_advancing =
      detector_.GetTime() <
      std::max(progress_time_ + detector_.tuning().pause_timeout, computation_end_time_);
  const runtime::Topology& topology = detector_.topology();
  std::map<NodeId, int> link_counts;
  for (const Link& link : std::views::keys(reports_)) {
    ++link_counts[link.first];
    ++link_counts[link.second];
  }
  // An isolated server is an end of every broken link, but an attempt may show only one of them.
  const auto get_link_failures = [&](NodeId server) {
    const auto found = plan_.broken_link_times.find(server);
    return std::pair(link_counts[server],
                     found == plan_.broken_link_times.end() ? kDistantPast : found->second);
  };
  for (auto& [link, report] : reports_) {
    if (report.kind == wire::StallReport::SILENT ||
        (report.kind == wire::StallReport::OVERDUE && is_advancing)) {
      continue;
    }
    const auto [reporter, peer] = link;
    // A stall of either end explains the wait. The report is repeated if the wait goes on.
    if (detector_.HasJustResumed(reporter) ||
        (report.kind == wire::StallReport::UNREACHABLE && detector_.HasJustResumed(peer))) {
      report.kind = wire::StallReport::SILENT;
      continue;
    }
    AttemptFailure failure{.failed_servers = {peer}, .reason = kStragglerReason};
    if (report.kind == wire::StallReport::UNREACHABLE && participants_.Contains(peer)) {
      if (detector_.IsUnresponsive(peer)) continue;  // The fault is not the link's.
      const NodeId failed_end = std::ranges::max(peer, reporter, {}, [&](NodeId server) {
        return std::pair(HasResponsiveStandby(server), get_link_failures(server));
      });
      // The peer's standbys soon answer or fail. Until then, each of its reporters would be
      // removed.
      if (failed_end == reporter &&
          link_counts[peer] >= std::max(kMinIsolatedLinkCount, link_counts[reporter] + 1) &&
          participants_.ListGroupMembers(topology, topology.GetPartition(peer)).size() > 1) {
        continue;
      }
      // It is a standby for the other end once it answers the ping that a report has just caused.
      if (get_link_failures(failed_end) < get_link_failures(failed_end == peer ? reporter : peer) &&
          detector_.GetSilence(failed_end) && !detector_.IsUnresponsive(failed_end)) {
        continue;
      }
      failure = {AttemptFailure::Cause::kBrokenLink,
                 {failed_end},
                 "a link between servers does not work",
                 {reporter, peer}};
    }
    if (!HasResponsiveStandby(failure.failed_servers.front())) {
      failure.failed_servers.clear();
      if (report.kind == wire::StallReport::OVERDUE) failure.reason = "a message was lost or late";
    }
    report.kind = wire::StallReport::SILENT;
    return failure;
  }
  return std::nullopt;
}

bool StallDetector::AddSilence(NodeId server, bool is_late, Silences& silences) const {
  const Duration link_timeout = detector_.tuning().link_timeout;
  if (is_late) {
    silences.current = std::min(GetSilence(server), link_timeout);
  } else {
    silences.past_sum += std::exchange(silences.current, {});
  }
  return silences.past_sum != Duration() && detector_.GetTime() >= computation_end_time_ &&
         silences.past_sum + silences.current >= plan_.timeout_scale * link_timeout &&
         HasResponsiveStandby(server);
}

// A very slow server can delay a step by a second although no single wait for it is overdue. Its
// late answers to pings show it.
std::optional<AttemptFailure> StallDetector::FindSlowServer() {
  const Duration link_timeout = detector_.tuning().link_timeout;
  std::erase_if(silences_, [&](const auto& entry) {
    return unresponsive_count_ > kMaxIndependentUnresponsiveCount ||
           !participants_.Contains(entry.first) ||
           detector_.GetTime() > entry.second.unresponsive_time + link_timeout;
  });
  for (auto& [server, silences] : silences_) {
    detector_.Await(server);
    if (AddSilence(server, detector_.IsUnresponsive(server), silences)) {
      return AttemptFailure{.failed_servers = {server}, .reason = kStragglerReason};
    }
  }
  return std::nullopt;
}

// No server waits for a router or a leader, so none reports it. Once the coordinator waits for only
// one, shorter silences count too, unless the rest of its group shares them.
std::optional<AttemptFailure> StallDetector::CheckLastAwaitedServer(NodeId server) {
  const auto is_late = [this](NodeId member) {
    return detector_.GetSilence(member) >= detector_.tuning().pause_timeout / 4;
  };
  if (!is_late(server) && !short_silences_.contains(server)) return std::nullopt;
  const runtime::Topology& topology = detector_.topology();
  const std::vector<NodeId> members =
      participants_.ListGroupMembers(topology, topology.GetPartition(server));
  if (std::ranges::any_of(members,
                          [&](NodeId member) { return member != server && is_late(member); })) {
    short_silences_.erase(server);
  } else if (AddSilence(server, is_late(server), short_silences_[server])) {
    return AttemptFailure{.failed_servers = {server}, .reason = kStragglerReason};
  }
  for (const NodeId member : members) detector_.Await(member, 0ms);
  return std::nullopt;
}

std::optional<AttemptFailure> StallDetector::CheckOwnWaits(
    std::span<const NodeId> awaited_servers) {
  const runtime::Tuning& tuning = detector_.tuning();
  const TimePoint now = detector_.GetTime();
  const TimePoint query_time = now + plan_.timeout_scale * tuning.link_timeout;
  for (const NodeId server : awaited_servers) {
    Wait& wait = waits_.try_emplace(server, Wait{query_time}).first->second;
    // The server's result may be just behind its answer.
    if (wait.idle_time && now >= *wait.idle_time + tuning.ping_delay) {
      return AttemptFailure{.reason = "a message was lost"};
    }
    if (now < wait.query_time || wait.idle_time) continue;
    wait.query_time = query_time;
    wait.is_queried = true;
    wire::Envelope message;
    *message.mutable_attempt_query()->mutable_attempt() = plan_.id;
    detector_.Send(server, message);
  }
  return std::nullopt;
}

std::optional<AttemptFailure> StallDetector::Diagnose(std::span<const NodeId> awaited_servers) {
  const runtime::Tuning& tuning = detector_.tuning();
  const TimePoint now = detector_.GetTime();
  check_time_ = now + tuning.pause_timeout / kChecksPerPauseTimeout;
  std::erase_if(reports_, [&](const auto& entry) {
    return now > entry.second.time + tuning.link_timeout ||
           !participants_.Contains(entry.first.first);
  });
  const std::vector<NodeId> unresponsive_servers = PingServers(awaited_servers);
  if (auto failure = FindSilentServers(unresponsive_servers)) return failure;
  if (auto failure = FindReportedServer()) return failure;
  if (auto failure = FindSlowServer()) return failure;
  if (awaited_servers.size() == 1) {
    if (auto failure = CheckLastAwaitedServer(awaited_servers.front())) return failure;
  }
  // It comes last, because a standby with an unanswered ping does not count as responsive.
  PingOneStandby(unresponsive_servers);
  return CheckOwnWaits(awaited_servers);
}

}  // namespace neurocut::training
