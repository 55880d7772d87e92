#include "protocol/controller/stall_detector.h"

#include <algorithm>

namespace neurocut {
namespace {

constexpr Duration kProbeTimeout = 120ms;
constexpr Duration kProbeTimeoutPerServer = 100us;
constexpr Duration kWholePartitionTimeout = 1500ms;
constexpr Duration kRoundInterval = 50ms;
// Keeps the probes from taking most of the coordinator's network interface.
constexpr Duration kRoundIntervalPerServer = 500us;
constexpr Duration kIdleTimeout = 400ms;
constexpr Duration kStragglerTimeout = 350ms;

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

StallDetector::StallDetector(Environment& environment, std::vector<NodeId> servers,
                             int timeout_scale)
    : environment_(environment),
      servers_(std::move(servers)),
      timeout_scale_(timeout_scale),
      last_event_time_(environment.GetTime()),
      last_round_end_time_(last_event_time_) {}

void StallDetector::StartRound() {
  round_ = {.probe_id = environment_.DrawRandomBits(), .start_time = environment_.GetTime()};
  for (const NodeId server : servers_) round_->awaited[server] = false;
  wire::Envelope message;
  message.mutable_probe()->set_id(round_->probe_id);
  // Probes between servers cost much more, so they wait until the attempt has stopped advancing.
  message.mutable_probe()->set_checks_peers(round_count_++ > 0 &&
                                            last_event_time_ + kRoundInterval * 2 <= deadline_);
  environment_.Multicast(servers_, message);
  deadline_ =
      environment_.GetTime() +
      timeout_scale_ * (kProbeTimeout + static_cast<int>(servers_.size()) * kProbeTimeoutPerServer);
}

void StallDetector::HandleReply(NodeId server, const wire::ProbeReply& reply) {
  if (!round_ || reply.id() != round_->probe_id) return;
  const auto entry = round_->awaited.extract(server);
  if (entry.empty()) return;
  // While many replies are missing, the delay is this controller's or the network's.
  if (4 * round_->awaited.size() > servers_.size()) {
    deadline_ = std::max(deadline_, environment_.GetTime() + timeout_scale_ * kProbeTimeout);
  }
  round_->link_failure_count -= entry.mapped() ? 1 : 0;
  round_->event_count += reply.training_event_count();
  if (reply.has_training_work()) round_->busy_servers.push_back(server);
  for (const uint32_t peer : reply.silent_peers()) {
    round_->broken_links.emplace_back(server, NodeId(peer));
  }
}

void StallDetector::HandleLinkFailure(NodeId server) {
  if (!round_) return;
  const auto entry = round_->awaited.find(server);
  if (entry != round_->awaited.end() && !std::exchange(entry->second, true)) {
    ++round_->link_failure_count;
  }
}

bool StallDetector::IsWholePartitionSilent() const {
  const Topology& topology = environment_.topology();
  std::vector<bool> is_silent(topology.partition_count, true);
  for (const NodeId server : servers_) {
    if (!round_->awaited.contains(server)) is_silent[topology.GetPartition(server).value()] = false;
  }
  return std::ranges::count(is_silent, true) != 0;
}

std::optional<StallVerdict> StallDetector::Advance() {
  const TimePoint now = environment_.GetTime();
  if (!round_) {
    if (now >= deadline_) StartRound();
    return std::nullopt;
  }
  if (now < deadline_ && round_->awaited.size() > round_->link_failure_count) return std::nullopt;
  // Removing every server of a partition cannot help the step, so those get much longer to answer.
  if (round_->awaited.size() > round_->link_failure_count && IsWholePartitionSilent() &&
      now < round_->start_time + kWholePartitionTimeout) {
    deadline_ = now + kRoundInterval;
    return std::nullopt;
  }
  deadline_ = now + std::max(kRoundInterval, std::ssize(servers_) * kRoundIntervalPerServer);
  return JudgeRound(*std::exchange(round_, std::nullopt));
}

std::optional<StallVerdict> StallDetector::JudgeRound(const Round& round) {
  if (!round.awaited.empty()) {
    StallVerdict verdict{.reason = "no answer to a probe"};
    for (const auto& [server, has_failed_link] : round.awaited) verdict.suspects.push_back(server);
    return verdict;
  }
  const TimePoint now = environment_.GetTime();
  // One sample says little about a long pause between rounds, unless the previous one agrees.
  TimePoint sample_start_time = std::exchange(last_round_end_time_, now);
  if (std::exchange(last_busy_servers_, round.busy_servers) != round.busy_servers) {
    sample_start_time = std::max(sample_start_time, round.start_time - kRoundInterval);
  }
  const bool has_advanced =
      std::exchange(last_event_count_, round.event_count) != round.event_count;
  if (has_advanced || !round.busy_servers.empty()) {
    last_event_time_ = now;
  } else if (!round.broken_links.empty()) {
    return StallVerdict{CoverLinks(round.broken_links), "a link between servers does not work"};
  } else if (now - last_event_time_ > timeout_scale_ * kIdleTimeout) {
    return StallVerdict{.reason = "a message was lost"};
  }

  if (round.busy_servers.size() != 1) return std::nullopt;
  return JudgeStraggler(round.busy_servers.front(), now - sample_start_time);
}

std::optional<StallVerdict> StallDetector::JudgeStraggler(NodeId server, Duration round_duration) {
  const Topology& topology = environment_.topology();
  const auto is_standby = [&](NodeId other) {
    return other != server && topology.GetPartition(other) == topology.GetPartition(server);
  };
  if (std::ranges::none_of(servers_, is_standby)) return std::nullopt;
  const Duration duration = straggling_durations_[server] += round_duration;
  has_straggler_ |= duration > kProbeTimeout;
  if (duration <= timeout_scale_ * kStragglerTimeout) return std::nullopt;
  return StallVerdict{{server}, "it is much slower than the others"};
}

}  // namespace neurocut
