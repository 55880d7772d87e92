#include "training/stall_detector.h"

#include <algorithm>

namespace neurocut::training {
namespace {

constexpr Duration kMinRoundInterval = 50ms;
constexpr Duration kMaxRoundInterval = 500ms;
// Keeps the probes from taking most of the coordinator's network interface.
constexpr Duration kRoundIntervalPerServer = 1ms;
// A TCP retransmission timeout stalls a working link for 200 to 300 ms.
constexpr Duration kBrokenLinkTimeout = 300ms;
constexpr Duration kIdleTimeout = 400ms;
constexpr Duration kStragglerTimeout = 350ms;
// The size of an ordinary pass. A larger batch extends kStragglerTimeout in proportion.
constexpr size_t kRowsPerStragglerTimeout = 500;

// A few servers that together touch every link, chosen greedily.
std::vector<NodeId> CoverLinks(std::vector<std::pair<NodeId, NodeId>> links) {
  std::vector<NodeId> servers;
  while (!links.empty()) {
    std::map<NodeId, int> link_counts;
    for (const auto& [first, second] : links) {
      ++link_counts[first];
      ++link_counts[second];
    }
    const NodeId server = std::ranges::max_element(link_counts, {}, [](const auto& entry) {
                            return entry.second;
                          })->first;
    servers.push_back(server);
    std::erase_if(links, [server](const auto& link) {
      return link.first == server || link.second == server;
    });
  }
  return servers;
}

}  // namespace

void StallDetector::StartRound(std::vector<NodeId> servers, ProbeScope scope) {
  deadline_ = environment_.GetTime();
  round_interval_ = std::clamp(std::ssize(servers) * kRoundIntervalPerServer, kMinRoundInterval,
                               kMaxRoundInterval);
  // Probes between servers cost much more, so they wait until the attempt has stopped advancing.
  const bool checks_peers = scope == ProbeScope::kComplete && history_.last_event_count &&
                            deadline_ - history_.last_event_time >= 2 * kMinRoundInterval;
  round_.emplace(Round{{environment_, participants_, timeout_scale_, checks_peers}, scope});
  round_->probes.ProbeServers(std::move(servers));
}

void StallDetector::HandleReply(NodeId server, const wire::ProbeReply& reply) {
  if (!round_ || !round_->probes.HandleReply(server, reply)) return;
  round_->event_count += reply.training_event_count();
  if (reply.has_training_work()) round_->busy_servers.push_back(server);
  for (const uint32_t peer : reply.silent_peers()) {
    if (participants_.Contains(NodeId(peer))) round_->broken_links.emplace_back(server, peer);
  }
}

void StallDetector::HandleLinkFailure(NodeId server) {
  if (!round_) return StartRound({server}, ProbeScope::kPartial);
  round_->probes.HandleLinkFailure(server);
  round_->probes.ProbeServers({server});
}

std::optional<StallVerdict> StallDetector::Advance() {
  if (!round_) return std::nullopt;
  deadline_ = round_->probes.Advance();
  if (deadline_ != kDistantPast) return std::nullopt;
  deadline_ = environment_.GetTime() + round_interval_;
  const Round round = *std::move(round_);
  round_.reset();
  if (std::vector<NodeId> silent = round.probes.ListAwaitedServers(); !silent.empty()) {
    return StallVerdict{std::move(silent), "no answer to a probe"};
  }
  return round.scope == ProbeScope::kComplete ? JudgeProgress(round) : std::nullopt;
}

std::optional<StallVerdict> StallDetector::JudgeProgress(const Round& round) {
  const TimePoint now = environment_.GetTime();
  // One sample says little about a long pause between rounds, unless the previous one agrees.
  TimePoint sample_start_time = std::exchange(history_.last_round_end_time, now);
  if (!history_.last_event_count) sample_start_time = round.probes.start_time();
  if (std::exchange(history_.last_busy_servers, round.busy_servers) != round.busy_servers) {
    sample_start_time = std::max(sample_start_time, round.probes.start_time() - kMinRoundInterval);
  }
  const bool has_advanced =
      std::exchange(history_.last_event_count, round.event_count) != round.event_count;
  if (has_advanced || !round.busy_servers.empty()) history_.last_event_time = now;
  const Duration idle_duration = now - history_.last_event_time;
  if (!round.broken_links.empty() && idle_duration > kBrokenLinkTimeout) {
    return StallVerdict{.suspects = CoverLinks(round.broken_links),
                        .reason = "a link between servers does not work",
                        .broken_links = round.broken_links};
  }
  // The second round that checks peers is the first that can show a broken link.
  history_.idle_round_count = idle_duration == 0s ? 0 : history_.idle_round_count + 1;
  if (idle_duration > timeout_scale_ * kIdleTimeout && history_.idle_round_count >= 2) {
    return StallVerdict{.reason = "a message was lost"};
  }

  if (round.busy_servers.size() != 1) return std::nullopt;
  return JudgeStraggler(round.busy_servers.front(), now - sample_start_time);
}

std::optional<StallVerdict> StallDetector::JudgeStraggler(NodeId server, Duration round_duration) {
  const runtime::Topology& topology = environment_.topology();
  if (participants_.ListGroupMembers(topology, topology.GetPartition(server)).size() < 2) {
    return std::nullopt;
  }
  const Duration duration = history_.straggling_durations[server] += round_duration;
  history_.has_straggler |= duration > ProbeRound::kMinTimeout;
  const int batch_scale = std::max<int>(1, max_batch_rows_ / kRowsPerStragglerTimeout);
  if (duration <= timeout_scale_ * batch_scale * kStragglerTimeout) return std::nullopt;
  return StallVerdict{{server}, "it is much slower than the others"};
}

}  // namespace neurocut::training
