#include "training/attempt_runner.h"

#include <algorithm>
#include <utility>

#include "training/commit_quorum.h"
#include "training/large_cluster.h"
#include "training/router_selection.h"

namespace neurocut::training {
namespace {

constexpr uint32_t kMaxTimeoutScale = 16;
// Each of the first failures may have found another failed server.
constexpr uint32_t kMaxImmediateRetryCount = 8;

runtime::ServerSet ListScorers(const runtime::Topology& topology,
                               const dataflow::RoleAssignment& roles) {
  runtime::ServerSet scorers;
  for (uint32_t index = 0; index < topology.partition_count; ++index) {
    const dataflow::Route route = roles.GetRoute(topology.GetGateway(0), PartitionId(index));
    for (const NodeId server : std::span(route.nodes).first(route.preferred_count)) {
      scorers.Insert(server);
    }
  }
  return scorers;
}

}  // namespace

bool AttemptRunner::IsHistoryFull() const {
  return std::ranges::any_of(full_history_servers_, [this](NodeId server) {
    return parts_.replicas.view().Contains(server);
  });
}

TimePoint AttemptRunner::GetRetryTime() const {
  if (failed_attempt_count_ <= kMaxImmediateRetryCount) return kDistantPast;
  const runtime::Tuning& tuning = parts_.environment.tuning();
  return last_start_time_ +
         std::min(tuning.heartbeat_interval * (failed_attempt_count_ - kMaxImmediateRetryCount),
                  tuning.GetReplyTimeout());
}

void AttemptRunner::StartAttempt(AttemptPlan plan) {
  NEUROCUT_CHECK(!attempt_ && !parts_.committer.is_committing());
  NEUROCUT_CHECK(plan.base.state() == parts_.replicas.state());
  parts_.replicas.AdmitServers();
  plan.id = plan.first_id = parts_.committer.AllocateAttemptId();
  plan.view = parts_.replicas.view();
  plan.scorers = ListScorers(parts_.environment.topology(), parts_.roles);
  // After a failure, training must not wait for them again.
  if (failed_attempt_count_ == 0) plan.sole_servers = parts_.replicas.ListSoleServers();
  const bool is_large_batch = IsSingleLargeBatch(plan.batches, parts_.environment.tuning());
  plan.awaits_every_replica = plan.is_replay || plan.batches.empty() || is_large_batch;
  // A slow server lags most of the time, so the selection must also see those that do.
  runtime::ServerSet trainers = trainer_selector_.SelectTrainers(plan.view);
  for (const NodeId server : plan.view.ListServers()) {
    if (!parts_.replicas.IsLagging(server)) continue;
    plan.lagging_servers.Insert(server);
    if (!is_large_batch) trainers.Erase(server);
  }
  const bool minimizes_memory = std::exchange(minimizes_next_memory_, false);
  plan.has_equal_weights = minimizes_memory && plan.batches.size() == 1;
  if (plan.has_equal_weights) {
    for (const NodeId server : plan.view.ListServers()) {
      if (parts_.roles.IsTrainer(server)) trainers.Insert(server);
    }
  }
  const runtime::StepTuning& tuning = parts_.environment.tuning().steps;
  plan.retains_executions =
      !minimizes_memory && !plan.awaits_every_replica &&
      plan.view.ListServers().size() > parts_.environment.topology().partition_count &&
      SumSizes(plan.batches) <= trainers.ListServers().size() *
                                    tuning.max_retained_passes_per_trainer *
                                    tuning.max_training_pass_size;
  plan.server_weights =
      plan.has_equal_weights
          ? dataflow::ReplicaWeights(parts_.environment.topology()).EncodeWeights(trainers)
          : weights_.EncodeWeights(trainers);
  const bool is_large_cluster = IsLargeCluster(parts_.environment.topology());
  plan.timeout_scale = is_large_cluster && plan.retains_executions
                           ? std::max(timeout_scale_, kLargeClusterTimeoutScale)
                           : timeout_scale_;
  plan.last_commit_time = parts_.committer.last_commit_time();
  plan.broken_link_times = broken_link_times_;
  plan.has_backlog = !plan.is_replay && parts_.batches.has_waiting_batches() &&
                     std::ranges::none_of(plan.batches, &LoggedBatch::max_step_rows);
  plan.routers = parts_.roles.training_routers();
  std::erase_if(plan.routers, [&](NodeId router) {
    return !trainers.Contains(router) || parts_.environment.IsUnresponsive(router);
  });
  if (is_large_cluster) {
    plan.routers =
        SelectRouters(parts_.environment.topology(), parts_.environment.tuning(), parts_.roles,
                      weights_, std::move(plan.routers), SumSizes(plan.batches));
  }
  if (plan.routers.empty()) plan.routers = plan.view.ListServers();
  for (const NodeId router : plan.routers) {
    plan.router_positions.push_back(parts_.roles.GetPosition(router));
  }
  attempt_.emplace(parts_.environment, parts_.settings, std::move(plan), delays_, late_servers_);
  last_start_time_ = parts_.environment.GetTime();
  parts_.failure_classifier.ObserveAttemptStart(parts_.replicas.view());
}

void AttemptRunner::StartPreparing(const wire::StateId* replayed_state) {
  NEUROCUT_CHECK(!parts_.committer.is_committing());
  if (attempt().has_cut()) attempt_->RenewId(parts_.committer.AllocateAttemptId());
  wire::StateId next_state;
  next_state.set_version(parts_.committer.head().version() + 1);
  *next_state.mutable_attempt() = attempt().plan().id;
  if (!attempt().plan().rollback_id) parts_.replicas.ChooseJoiners();
  parts_.replicas.set_preparing_attempt(attempt().plan().id);
  attempt_->StartPreparing(replayed_state != nullptr ? *replayed_state : next_state,
                           parts_.replicas.GetNextView());
}

void AttemptRunner::HandleMessage(NodeId sender, const wire::Envelope& message) {
  if (message.has_prepared()) parts_.replicas.HandlePrepared(message.prepared());
  if (attempt_) attempt_->HandleMessage(sender, message);
}

void AttemptRunner::HandleLinkFailure(NodeId peer) {
  if (attempt_) attempt_->HandleLinkFailure(peer);
}

void AttemptRunner::HandleProgress(NodeId server, const wire::AttemptProgress& progress) {
  if (attempt_) attempt_->HandleProgress(server, progress);
  full_history_servers_.erase(server);
  if (progress.is_history_full()) full_history_servers_.insert(server);
}

void AttemptRunner::ObserveCommitEnd() {
  if (attempt_) attempt_->set_last_commit_time(parts_.committer.last_commit_time());
}

TimePoint AttemptRunner::Advance() {
  for (const auto& [server, lag] : parts_.replicas.TakeLagSamples()) {
    delays_.AddSample(server, {lag, wire::Wait::PREPARED}, parts_.environment.GetTime());
  }
  const TimePoint deadline = attempt_.value().Advance();
  if (const auto failure = attempt_->TakeFollowerFailure()) ExcludeFailedServers(*failure);
  if (const uint64_t count = parts_.replicas.view_change_count();
      std::exchange(handled_view_change_count_, count) != count) {
    attempt_->RetainServers(parts_.replicas.GetNextView());
  }
  return std::min(deadline, trainer_selector_.SendProbes());
}

void AttemptRunner::ExcludeFailedServers(const AttemptFailure& failure) {
  parts_.replicas.Exclude(failure.failed_servers, failure.reason);
  parts_.committer.ObserveExclusion();
  const TimePoint now = parts_.environment.GetTime();
  for (const NodeId server : failure.link_ends) broken_link_times_[server] = now;
}

// The second failure in a row may mean that the timeouts are too short for this cluster.
void AttemptRunner::ObserveFailedAttempt() {
  if (++failed_attempt_count_ > 1) timeout_scale_ = std::min(2 * timeout_scale_, kMaxTimeoutScale);
}

void AttemptRunner::ObservePreparedStep() {
  weights_.ObserveStep(attempt().cut().forward_latencies);
  std::map<NodeId, Duration> durations = attempt().preparation().CollectPassDurations();
  for (auto& [server, duration] : durations) {
    duration *= attempt().cut().backward_counts[server.value()];
  }
  trainer_selector_.ObserveStep(durations);
  failed_attempt_count_ = 0;
  timeout_scale_ = std::max(1U, timeout_scale_ / 2);
}

void AttemptRunner::ResetTimeouts() {
  timeout_scale_ = 1;
  failed_attempt_count_ = 0;
}

void AttemptRunner::CheckInvariants() const {
  NEUROCUT_CHECK(timeout_scale_ >= 1 && timeout_scale_ <= kMaxTimeoutScale);
  NEUROCUT_CHECK(!attempt_ || attempt_->plan().base.state() == parts_.replicas.state());
}

}  // namespace neurocut::training
