#include "training/trainer_selector.h"

#include <algorithm>
#include <utility>

#include "training/large_cluster.h"

namespace neurocut::training {
namespace {

// Multiples of the group's median tail delay. They differ so that a trainer near one keeps its
// state.
constexpr double kSuspensionFactor = 2;
constexpr double kResumptionFactor = 1;
// A smaller difference from the median is not worth a change.
constexpr Duration kMinExcessDelay = 10ms;
// The others' delays change with their load, so a group's next suspension waits for new samples.
constexpr Duration kSuspensionInterval = 500ms;
constexpr Duration kMinProbeInterval = 40ms;
// Keeps the probes of a large cluster at 500 a second.
constexpr Duration kProbeIntervalPerServer = 2ms;

// A multiple of the group's median cost. A trainer above it does half of a share, but prepares each
// step as slowly as with a whole one.
constexpr double kLowWeightCostRatio = 1.7;
// The weight of a host that has recovered rises above that limit within this many steps.
constexpr uint32_t kMaxLowWeightCount = 6;
// With three trainers in a group, the others' longer passes took back the shorter preparation.
constexpr size_t kMinLowWeightGroupSize = 5;
// Hosts stay slow for minutes.
constexpr Duration kLowWeightSuspensionDuration = 40s;

}  // namespace

TrainerSelector::TrainerSelector(runtime::Environment& environment,
                                 const dataflow::RoleAssignment& roles, StepDelays& delays,
                                 const dataflow::ReplicaWeights& weights)
    : environment_(environment),
      roles_(roles),
      delays_(delays),
      weights_(weights),
      probe_id_(environment.GetTime().time_since_epoch().count()),
      group_busy_durations_(environment.topology().partition_count) {}

void TrainerSelector::ObserveStep(const std::map<NodeId, Duration>& busy_durations) {
  for (Duration& duration : group_busy_durations_) duration -= duration / 4;
  for (const auto& [server, duration] : busy_durations) {
    group_busy_durations_[environment_.topology().GetPartition(server).value()] += duration / 4;
  }
}

void TrainerSelector::UpdateGroup(PartitionId partition, const std::vector<NodeId>& trainers,
                                  bool may_suspend) {
  using RankedServer = std::pair<Duration, NodeId>;
  std::vector<RankedServer> selected;
  std::vector<RankedServer> suspended;
  for (const NodeId server : trainers) {
    const Delay tail = delays_.GetTailDelay(server, environment_.GetTime()).value_or(Delay());
    (suspended_servers_.Contains(server) ? suspended : selected)
        .emplace_back(tail.duration, server);
  }
  std::ranges::sort(selected);
  std::ranges::sort(suspended);
  const Duration median = selected.empty() ? 0s : selected[(selected.size() - 1) / 2].first;
  // Whether steps are shorter with `count` trainers than with one more, which has `tail_delay`.
  const auto is_slow = [&](Duration tail_delay, double factor, int64_t count) {
    if (2 * count < std::ssize(trainers)) return false;
    // Routers have links to few trainers, so the passes go to two neighbours. Those take about
    // twice their busy time for them, which omits the network stack.
    const Duration added_duration = group_busy_durations_[partition.value()] / (count + 1);
    return tail_delay > factor * median + kMinExcessDelay && tail_delay - median > added_duration;
  };
  int64_t selected_count = std::ssize(selected);
  for (const auto& [tail_delay, server] : suspended) {
    if (is_slow(tail_delay, kResumptionFactor, selected_count)) break;
    if (environment_.GetTime() < min_resumption_times_[server] &&
        2 * selected_count >= std::ssize(trainers)) {
      continue;
    }
    suspended_servers_.Erase(server);
    ++selected_count;
  }
  if (may_suspend && !selected.empty() &&
      is_slow(selected.back().first, kSuspensionFactor, selected_count - 1)) {
    suspended_servers_.Insert(selected.back().second);
  }
}

void TrainerSelector::SuspendLowWeightTrainer(const std::vector<NodeId>& trainers) {
  if (trainers.size() < kMinLowWeightGroupSize) return;
  const auto is_suspended = [this](NodeId server) { return suspended_servers_.Contains(server); };
  const double max_cost = kLowWeightCostRatio * weights_.GetMedianCost(trainers);
  std::vector<NodeId> candidates;
  for (size_t index = 0; index < trainers.size(); ++index) {
    const NodeId server = trainers[index];
    uint32_t& count = low_weight_counts_[server];
    count = !is_suspended(server) && weights_.GetCost(server) > max_cost ? count + 1 : 0;
    // Each router has links to three adjacent trainers, and would have to open another one.
    const bool has_suspended_neighbor =
        (index > 0 && is_suspended(trainers[index - 1])) ||
        (index + 1 < trainers.size() && is_suspended(trainers[index + 1]));
    if (count > kMaxLowWeightCount && !has_suspended_neighbor) candidates.push_back(server);
  }
  if (candidates.empty() ||
      3 * (std::ranges::count_if(trainers, is_suspended) + 1) > std::ssize(trainers)) {
    return;
  }
  const NodeId server =
      std::ranges::max(candidates, {}, [this](NodeId node) { return weights_.GetCost(node); });
  suspended_servers_.Insert(server);
  min_resumption_times_[server] = environment_.GetTime() + kLowWeightSuspensionDuration;
}

runtime::ServerSet TrainerSelector::SelectTrainers(const runtime::ServerSet& candidates) {
  const runtime::Topology& topology = environment_.topology();
  const bool may_suspend = environment_.GetTime() >= next_suspension_time_;
  if (may_suspend) next_suspension_time_ = environment_.GetTime() + kSuspensionInterval;
  runtime::ServerSet selection;
  probed_servers_.clear();
  for (PartitionId partition; partition.value() < topology.partition_count;
       partition = partition.GetNext()) {
    std::vector<NodeId> trainers = candidates.ListGroupMembers(topology, partition);
    std::erase_if(trainers, [this](NodeId server) { return !roles_.IsTrainer(server); });
    UpdateGroup(partition, trainers, may_suspend);
    if (IsLargeCluster(topology)) SuspendLowWeightTrainer(trainers);
    for (const NodeId server : trainers) {
      if (!suspended_servers_.Contains(server)) {
        selection.Insert(server);
      } else if (environment_.GetTime() >= min_resumption_times_[server]) {
        probed_servers_.push_back(server);
      }
    }
  }
  return selection;
}

TimePoint TrainerSelector::SendProbes() {
  if (probed_servers_.empty()) return kDistantFuture;
  const TimePoint now = environment_.GetTime();
  if (now < next_probe_time_) return next_probe_time_;
  next_probe_time_ =
      now + std::max(kMinProbeInterval, kProbeIntervalPerServer * std::ssize(probed_servers_));
  wire::Envelope message;
  wire::Timestamp& timestamp = *message.mutable_process_probe()->mutable_timestamp();
  timestamp.set_incarnation(probe_id_);
  timestamp.set_time_ns(Duration(now.time_since_epoch()).count());
  environment_.Multicast(probed_servers_, message);
  return next_probe_time_;
}

void TrainerSelector::HandleProbeReply(NodeId server, const wire::ProcessProbeReply& reply) {
  if (reply.timestamp().incarnation() != probe_id_) return;
  const TimePoint now = environment_.GetTime();
  const TimePoint send_time{Duration(reply.timestamp().time_ns())};
  delays_.AddSample(server, {now - send_time, wire::Wait::STALL}, now);
}

}  // namespace neurocut::training
