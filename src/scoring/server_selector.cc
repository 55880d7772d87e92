#include "scoring/server_selector.h"

#include <algorithm>

namespace neurocut::scoring {
namespace {

constexpr double kHolderDelayFactor = 0.7;
// The estimate of an unused server halves in this time, so that it is measured again.
constexpr Duration kEstimateHalfLife = 10s;
constexpr Duration kReplyTimeout = 100ms;

}  // namespace

double ServerSelector::EstimateDelay(NodeId server, TimePoint now) const {
  const Server& entry = servers_[server.value()];
  if (entry.request_time) return ToSeconds(entry.mean_delay + (now - *entry.request_time));
  return ToSeconds(entry.mean_delay) /
         (1 + ToSeconds(now - entry.reply_time) / ToSeconds(kEstimateHalfLife));
}

std::optional<NodeId> ServerSelector::ChooseServer(PartitionId partition, uint32_t offset,
                                                   std::optional<NodeId> holder, bool keeps_holder,
                                                   std::span<const NodeId> excluded) const {
  const TimePoint now = environment_.GetTime();
  const std::span<const NodeId> scorers = monitor_.GetRankedScorers(partition);
  std::optional<NodeId> best;
  double best_delay = 0;
  for (size_t index = 0; index < scorers.size() && (index < 2 || !best); ++index) {
    const NodeId server = scorers[(offset + index) % scorers.size()];
    if (std::ranges::count(excluded, server) != 0) continue;
    if (keeps_holder && server == holder) return server;
    const double delay = EstimateDelay(server, now) * (server == holder ? kHolderDelayFactor : 1);
    if (best && delay >= best_delay) continue;
    best = server;
    best_delay = delay;
  }
  return best;
}

void ServerSelector::RecordRequest(NodeId server) {
  Server& entry = servers_[server.value()];
  if (!entry.request_time) entry.request_time = environment_.GetTime();
}

void ServerSelector::RecordReply(NodeId server) {
  Server& entry = servers_[server.value()];
  if (!entry.request_time) return;
  entry.reply_time = environment_.GetTime();
  // The bound keeps one long pause from excluding a server for minutes.
  const Duration delay =
      std::min<Duration>(entry.reply_time - *entry.request_time, 4 * entry.mean_delay + 5ms);
  entry.mean_delay += (delay - entry.mean_delay) / 8;
  entry.request_time.reset();
}

void ServerSelector::InvestigateSilentServers() {
  const TimePoint now = environment_.GetTime();
  if (now < next_check_time_) return;
  next_check_time_ = now + kReplyTimeout / 4;
  std::vector<NodeId> silent_servers;
  for (NodeId server; server.value() < servers_.size(); server = server.GetNext()) {
    if (now - servers_[server.value()].request_time.value_or(now) > kReplyTimeout &&
        monitor_.IsUsable(server)) {
      silent_servers.push_back(server);
    }
  }
  monitor_.Investigate(silent_servers, kReplyTimeout);
}

}  // namespace neurocut::scoring
