#include "tests/simulation/liveness_checker.h"

#include <algorithm>

namespace neurocut::simulation {
namespace {

constexpr Duration kMaxOutage = 5s;
// For loading checkpoints, and for all replays of rows that were replayed since the last fault.
constexpr Duration kMaxRestoreDuration = 5s;
// For how long a status may be positive between two served scores.
constexpr Duration kMaxStatusLag = 2s;
constexpr Duration kProbeInterval = 200ms;
constexpr Duration kProbeTimeout = 1s;
constexpr size_t kProbesPerBatch = 5;
// Less than Tuning::request_timeout, and enough for a gateway to repeat a lost submission.
constexpr Duration kBatchTimeout = 5s;

}  // namespace

LivenessChecker::LivenessChecker(Simulation& simulation, uint32_t min_gateway_count)
    : simulation_(simulation),
      min_gateway_count_(min_gateway_count),
      fault_times_{simulation.scheduler.now()} {
  simulation.cluster.AddObserver(*this);
}

void LivenessChecker::OnSend(NodeId /*sender*/, std::span<const NodeId> /*receivers*/,
                             const wire::Envelope& message) {
  // No server is told to restore if restarted ones have already loaded the checkpoint.
  is_recovering_ |=
      message.desired_state().sync().is_restoring() || message.training_request().is_replay();
  if (!message.training_request().is_replay()) return;
  const size_t fault_count = std::ranges::count_if(
      fault_times_, [this](TimePoint time) { return time <= simulation_.scheduler.now(); });
  if (std::exchange(past_fault_count_, fault_count) != fault_count) replayed_rows_.clear();
  for (const wire::TrainingRequest::Pass& pass : message.training_request().passes()) {
    for (const wire::BatchSlice& slice : pass.slices()) {
      std::set<uint32_t>& rows =
          replayed_rows_[{runtime::GetSegmentKey(slice.segment()), slice.position()}];
      for (uint32_t index = 0; index < slice.row_count(); ++index) {
        is_replaying_ |= rows.insert(slice.row_begin() + index).second;
      }
    }
  }
}

// A commit ends a recovery, and a takeover abandons it.
void LivenessChecker::OnDecision(const wire::Decision& /*decision*/, bool /*is_late*/) {
  is_recovering_ = false;
}

void LivenessChecker::SendProbe() {
  const runtime::Topology& topology = simulation_.cluster.topology();
  const std::vector<bool> no_gateways(topology.gateway_count);
  const auto probe = probes_.emplace_back(std::make_shared<Probe>(
      Probe{simulation_.scheduler.now(), is_recovering_, std::exchange(is_replaying_, false),
            no_gateways, no_gateways}));
  model::RowBatch rows;
  NEUROCUT_CHECK(rows.AppendRow({}, 0).ok());
  const runtime::ScoreRequest request{
      .rows = rows.Encode(), .row_count = 1, .timeout = kProbeTimeout};
  for (uint32_t index = 0; index < topology.gateway_count; ++index) {
    simulation_.cluster.CallGateway(
        topology.GetGateway(index),
        [probe, index, request, &simulation = simulation_](runtime::GatewayService& gateway) {
          gateway.Score(
              request, [probe, index, &simulation](const StatusOr<runtime::ScoreReply>& reply) {
                if (!reply.ok()) {
                  simulation.scheduler.Trace("probe: gateway-{} refused a score: {}", index,
                                             GetMessage(reply.status()));
                }
                probe->is_served[index] = reply.ok() || absl::IsOutOfRange(reply.status());
              });
          gateway.GetStatus(
              [probe, index, &simulation](const StatusOr<runtime::StatusReply>& reply) {
                const NodeId node = simulation.cluster.topology().GetGateway(index);
                probe->can_score[index] = reply->CanScore(
                    simulation.scheduler.now() + simulation.cluster.GetMachine(node).clock_offset);
              });
        });
  }
  if (probes_.size() % kProbesPerBatch != 0) return;
  probe->is_trained = no_gateways;
  for (uint32_t index = 0; index < topology.gateway_count; ++index) {
    SendBatch(simulation_, probe, index,
              {fmt::format("probe-{}", index), probes_.size() / kProbesPerBatch, request.rows,
               std::string(1, '\0')});
  }
}

// Like a client, it resends a batch whose outcome a change of coordinator has left unknown.
void LivenessChecker::SendBatch(Simulation& simulation, const std::shared_ptr<Probe>& probe,
                                uint32_t gateway_index, const runtime::TrainRequest& batch) {
  simulation.history.ObserveTrainRequest(batch);
  const auto handle_reply = [=, &simulation, floor = simulation.history.seen_version()](
                                const StatusOr<runtime::TrainReply>& reply) {
    simulation.history.CheckTrainReply(batch, floor, reply);
    simulation.scheduler.Trace("probe: gateway-{} answered the batch of {:.1f} s: {}",
                               gateway_index, ToSeconds(probe->time.time_since_epoch()),
                               reply.status().ToString());
    if (simulation.scheduler.now() > probe->time + kBatchTimeout) return;
    const bool is_paused = reply.status().code() == kTrainingPaused;
    probe->is_trained[gateway_index] = reply.ok() || absl::IsOutOfRange(reply.status()) ||
                                       (is_paused && simulation.is_training_paused);
    // A pause may have ended while its refusal was in transit.
    if (absl::IsDeadlineExceeded(reply.status()) || (is_paused && !simulation.is_training_paused))
      SendBatch(simulation, probe, gateway_index, batch);
  };
  simulation.cluster.CallGateway(
      simulation.cluster.topology().GetGateway(gateway_index),
      [=](runtime::GatewayService& gateway) { gateway.Train(batch, handle_reply); });
}

Duration LivenessChecker::RunAndCheck(TimePoint end_time) {
  Scheduler& scheduler = simulation_.scheduler;
  while (scheduler.failure().empty() && scheduler.now() + kProbeTimeout < end_time) {
    SendProbe();
    scheduler.RunFor(kProbeInterval);
  }
  scheduler.RunFor(end_time - scheduler.now());
  const Duration max_outage = std::max(CheckService(&Probe::is_served, kProbeTimeout, "served"),
                                       CheckService(&Probe::is_trained, kBatchTimeout, "trained"));
  for (uint32_t index = 0; index < simulation_.cluster.topology().gateway_count; ++index) {
    CheckStatus(index);
  }
  return max_outage;
}

Duration LivenessChecker::CheckService(std::vector<bool> Probe::* results, Duration timeout,
                                       std::string_view verb) {
  std::ranges::sort(fault_times_);
  Duration max_outage{};
  for (const auto& probe : probes_) {
    if (((*probe).*results).empty() || probe->time + timeout > simulation_.scheduler.now())
      continue;
    const auto served_count = std::ranges::count((*probe).*results, true);
    if (served_count >= min_gateway_count_) continue;
    simulation_.scheduler.Trace("probe: only {} gateways {} at {:.1f} s", served_count, verb,
                                ToSeconds(probe->time.time_since_epoch()));
    const TimePoint fault_time =
        *std::prev(std::ranges::upper_bound(fault_times_, probe->time + timeout));
    Duration replay_duration{};
    Duration restore_duration{};
    for (const auto& other : probes_) {
      if (other->is_recovering && fault_time <= other->time && other->time <= probe->time) {
        (other->is_replaying ? replay_duration : restore_duration) += kProbeInterval;
      }
    }
    const Duration recovery_duration =
        replay_duration + std::min(restore_duration, kMaxRestoreDuration);
    const Duration outage = probe->time - fault_time - recovery_duration;
    max_outage = std::max(max_outage, outage);
    simulation_.scheduler.Expect(
        outage < kMaxOutage,
        "no liveness: {} gateways {} at {:.1f} s, expected {}; the last fault was at {:.1f} s, "
        "and recoveries took {:.1f} s",
        served_count, verb, ToSeconds(probe->time.time_since_epoch()), min_gateway_count_,
        ToSeconds(fault_time.time_since_epoch()), ToSeconds(recovery_duration));
  }
  return max_outage;
}

void LivenessChecker::CheckStatus(uint32_t gateway_index) {
  Duration lag{};
  for (const auto& probe : probes_) {
    if (probe->is_served[gateway_index]) {
      lag = {};
    } else if (probe->can_score[gateway_index]) {
      lag += kProbeInterval;
    }
    simulation_.scheduler.Expect(
        lag <= kMaxStatusLag, "gateway-{} serves no score at {:.1f} s, but its status is positive",
        gateway_index, ToSeconds(probe->time.time_since_epoch()));
  }
}

}  // namespace neurocut::simulation
