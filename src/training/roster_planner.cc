#include "training/roster_planner.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/random.h"
#include "runtime/timing.h"

namespace neurocut::training {
namespace {

// journal/slow-machines.md has the measurements behind these values.
constexpr Duration kDelayTimeConstant = 4s;
constexpr float kScoringPriorCount = 200;
constexpr float kTrainingPriorCount = 30;
constexpr float kMinSpeed = 0.1;
constexpr float kMaxSpeed = 1.5;
// A scorer is slow if its delay exceeds the median of its group's scorers by this factor.
constexpr float kSlowScorerFactor = 1.3;
constexpr Duration kSwapInterval = 2s;
// A server that was slow as a scorer is not tried again for this long.
constexpr Duration kDemotionDuration = 60s;
constexpr Duration kLinkSetupDuration = 1500ms;
// A new trainer gets no passes while it opens its links.
constexpr Duration kLinkSetupDurationPerTrainer = 600ms;
// Gateways learn of a roster with the next commit, and score on the old one until then.
constexpr Duration kRosterPublicationDuration = 1s;

}  // namespace

RosterPlanner::RosterPlanner(runtime::Environment& environment, const wire::Roster& roster)
    : environment_(environment),
      roster_(environment.topology(), roster),
      announced_roster_(roster_),
      servers_(environment.topology().server_count()),
      decay_time_(environment.GetTime()),
      next_swap_time_(decay_time_ + kSwapInterval) {}

std::vector<float> RosterPlanner::EstimateSpeeds() const {
  std::vector<float> speeds(servers_.size());
  // A trainer's delay falls with its share of the passes, so it understates the slowness.
  std::ranges::transform(servers_, speeds.begin(), [](const Server& server) {
    return std::clamp(std::pow(server.training.Estimate(kTrainingPriorCount), -1.5F), kMinSpeed,
                      kMaxSpeed);
  });
  return speeds;
}

runtime::ServerSet RosterPlanner::ChooseOwners(const runtime::ServerSet& view) const {
  const runtime::Topology& topology = environment_.topology();
  runtime::ServerSet owners = roster_.ChooseTrainers(view);
  for (const NodeId owner : owners.ListServers()) {
    const TimePoint ready_time =
        servers_[owner.value()].link_setup_time + GetTrainerSetupDuration() + kLinkSetupDuration;
    if (environment_.GetTime() < ready_time &&
        owners.ListGroupMembers(topology, topology.GetPartition(owner)).size() > 1) {
      owners.Erase(owner);
    }
  }
  return owners;
}

Duration RosterPlanner::GetTrainerSetupDuration() const {
  return roster_.trainer_count() * kLinkSetupDurationPerTrainer;
}

// All the handshakes of a new trainer at once would stall it for long enough to leave the view.
bool RosterPlanner::IsLinkDue(NodeId server, NodeId peer) const {
  if (peer.value() >= servers_.size()) return true;
  const TimePoint setup_time =
      std::max(servers_[server.value()].link_setup_time, servers_[peer.value()].link_setup_time);
  const Duration offset(
      ScaleToRange(MixBits(server.value() + peer.value()), GetTrainerSetupDuration() / 1ms) * 1ms);
  return environment_.GetTime() >= setup_time + offset;
}

std::vector<NodeId> RosterPlanner::ListPeers(NodeId server) const {
  std::vector<NodeId> peers;
  roster_.AppendPeers(server, peers);
  // A future trainer has many links to open, which would delay the passes that it still scores.
  if (apply_time_ != kDistantFuture && !announced_roster_.IsTrainer(server)) {
    announced_roster_.AppendPeers(server, peers);
  }
  std::erase_if(peers, [&](NodeId peer) { return !IsLinkDue(server, peer); });
  std::ranges::sort(peers);
  peers.erase(std::ranges::unique(peers).begin(), peers.end());
  return peers;
}

void RosterPlanner::ObserveDelays(const wire::ServerStatus& status) {
  for (const wire::PeerDelay& delay : status.peer_delays()) {
    if (delay.server() >= servers_.size()) continue;
    Server& server = servers_[delay.server()];
    MeanDelay& mean = delay.is_training() ? server.training : server.scoring;
    mean.sum += delay.relative_delay_sum();
    mean.count += static_cast<float>(delay.sample_count());
  }
}

void RosterPlanner::DecayDelays() {
  const TimePoint now = environment_.GetTime();
  const auto factor = static_cast<float>(
      std::exp(-ToSeconds(now - std::exchange(decay_time_, now)) / ToSeconds(kDelayTimeConstant)));
  for (Server& server : servers_) {
    for (MeanDelay* mean : {&server.scoring, &server.training}) {
      *mean = {mean->sum * factor, mean->count * factor};
    }
  }
}

void RosterPlanner::Advance(const runtime::ServerSet& view, uint32_t trainer_count) {
  const TimePoint now = environment_.GetTime();
  const runtime::Topology& topology = environment_.topology();
  DecayDelays();
  if (now >= apply_time_) {
    for (NodeId server; server.value() < servers_.size(); server = server.GetNext()) {
      if (!roster_.IsTrainer(server) && announced_roster_.IsTrainer(server)) {
        servers_[server.value()].link_setup_time = now + kRosterPublicationDuration;
      }
    }
    roster_ = announced_roster_;
    apply_time_ = kDistantFuture;
  }
  if (apply_time_ != kDistantFuture) return;
  if (trainer_count != roster_.trainer_count()) {
    announced_roster_.SetTrainerCount(trainer_count);
    environment_.Log(runtime::Severity::kInfo,
                     fmt::format("{} servers of each group will train", trainer_count));
  } else if (now >= next_swap_time_ && roster_.has_dedicated_trainers()) {
    next_swap_time_ = now + kSwapInterval;
    for (uint32_t partition = 0; partition < topology.partition_count; ++partition) {
      SwapSlowScorer(PartitionId(partition), view);
    }
  }
  if (announced_roster_ != roster_) {
    apply_time_ = now + runtime::GetStatusInterval(topology) + kLinkSetupDuration;
  }
}

void RosterPlanner::SwapSlowScorer(PartitionId partition, const runtime::ServerSet& view) {
  const TimePoint now = environment_.GetTime();
  // Each has (delay, position) pairs.
  std::vector<std::pair<float, uint32_t>> scorers;
  std::vector<std::pair<float, uint32_t>> trainers;
  for (uint32_t position = 0; position < environment_.topology().GetReplicaCount(PartitionId(0));
       ++position) {
    const NodeId id = roster_.GetServer(partition, position);
    const Server& server = servers_[id.value()];
    if (!view.Contains(id)) continue;
    if (position < roster_.first_trainer_position()) {
      scorers.emplace_back(std::sqrt(server.scoring.Estimate(kScoringPriorCount)), position);
    } else if (now >= server.demotion_time + kDemotionDuration) {
      trainers.emplace_back(server.training.Estimate(kTrainingPriorCount), position);
    }
  }
  // The group keeps one trainer that is not known to be slow.
  if (scorers.empty() || trainers.size() < 2) return;
  std::ranges::sort(scorers);
  const auto [delay, position] = scorers.back();
  const float median_delay = scorers[(scorers.size() - 1) / 2].first;
  if (delay < kSlowScorerFactor * median_delay) return;

  announced_roster_.SwapPositions(partition, position, std::ranges::min(trainers).second);
  const NodeId slow_server = roster_.GetServer(partition, position);
  servers_[slow_server.value()].demotion_time = now;
  const runtime::Topology& topology = environment_.topology();
  environment_.Log(
      runtime::Severity::kInfo,
      fmt::format("{} answers {:.2f} times as late as its group; {} will score in its position",
                  topology.GetName(slow_server), delay / median_delay,
                  topology.GetName(announced_roster_.GetServer(partition, position))));
}

}  // namespace neurocut::training
