#include "scoring/server_monitor.h"

#include <algorithm>

namespace neurocut::scoring {
namespace {

// A server gets one probe in each timeout, so an overloaded cluster is not flooded with them.
constexpr Duration kProbeTimeout = 100ms;
constexpr Duration kCheckInterval = 20ms;

}  // namespace

bool ServerMonitor::IsUsable(const dataflow::Lineup& lineup) const {
  return std::ranges::all_of(lineup, [this](NodeId server) { return usable_.Contains(server); });
}

void ServerMonitor::SetView(const wire::Record& record) {
  if (std::exchange(version_, record.version()) == record.version()) return;
  dataflow::Roster roster(environment_.topology(), record.roster());
  if (record.view() == view_.bytes() && roster == roster_) return;
  view_ = runtime::ServerSet(record.view());
  roster_ = std::move(roster);
  UpdateUsable();
}

void ServerMonitor::UpdateUsable() {
  usable_ = view_;
  for (const NodeId server : suspects_.ListServers()) usable_.Erase(server);
  const runtime::ServerSet scorers = roster_.ChooseScorers(view_, usable_);
  lineups_ = dataflow::LineupSet(environment_.topology(), roster_, scorers);
  ranked_scorers_.resize(environment_.topology().partition_count);
  for (uint32_t partition = 0; partition < ranked_scorers_.size(); ++partition) {
    ranked_scorers_[partition] =
        roster_.RankScorers(environment_.self(), PartitionId(partition), scorers);
  }
  next_check_time_ = std::min(next_check_time_, environment_.GetTime() + kCheckInterval);
}

void ServerMonitor::Investigate(const dataflow::Lineup& lineup, Duration pass_duration) {
  SendProbes(lineup, std::max(kProbeTimeout, pass_duration));
}

void ServerMonitor::SendProbes(const std::vector<NodeId>& servers, Duration timeout) {
  const TimePoint now = environment_.GetTime();
  std::vector<NodeId> receivers;
  for (const NodeId server : servers) {
    TimePoint& last_probe_time = last_probe_times_.try_emplace(server, kDistantPast).first->second;
    if (now - last_probe_time < timeout) continue;
    last_probe_time = now;
    probe_deadlines_.try_emplace(server, now + timeout);
    receivers.push_back(server);
  }
  if (receivers.empty()) return;
  wire::Envelope message;
  message.mutable_probe();
  environment_.Multicast(receivers, message);
  next_check_time_ = std::min(next_check_time_, now + kCheckInterval);
}

void ServerMonitor::Suspect(NodeId server) {
  if (environment_.topology().GetRole(server) != runtime::Role::kServer ||
      suspects_.Contains(server))
    return;
  suspects_.Insert(server);
  UpdateUsable();
}

void ServerMonitor::HandleReply(NodeId server, const wire::ProbeReply& reply) {
  probe_deadlines_.erase(server);
  if (!reply.has_state()) return Suspect(server);
  if (!suspects_.Contains(server)) return;
  suspects_.Erase(server);
  UpdateUsable();
}

TimePoint ServerMonitor::Advance() {
  const TimePoint now = environment_.GetTime();
  if (now < next_check_time_) return next_check_time_;
  std::erase_if(probe_deadlines_, [&](const auto& entry) {
    if (entry.second > now) return false;
    Suspect(entry.first);
    return true;
  });
  std::vector<NodeId> suspects = suspects_.ListServers();
  std::erase_if(suspects, [this](NodeId server) { return !view_.Contains(server); });
  SendProbes(suspects, kProbeTimeout);
  next_check_time_ =
      suspects.empty() && probe_deadlines_.empty() ? kDistantFuture : now + kCheckInterval;
  return next_check_time_;
}

}  // namespace neurocut::scoring
