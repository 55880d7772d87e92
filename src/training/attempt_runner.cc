#include "training/attempt_runner.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "training/commit_quorum.h"
#include "training/large_cluster.h"
#include "training/router_selection.h"

#include "base/step_knobs.h"

namespace neurocut::training {
namespace {

constexpr uint32_t kMaxTimeoutScale = 16;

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

void AttemptRunner::StartAttempt(AttemptPlan plan) {
  NEUROCUT_CHECK(!attempt_ && !parts_.committer.is_committing());
  NEUROCUT_CHECK(plan.base.state() == parts_.replicas.state());
  parts_.replicas.AdmitServers();
  plan.id = plan.first_id = parts_.committer.AllocateAttemptId();
  plan.view = parts_.replicas.view();
  plan.scorers = ListScorers(parts_.environment.topology(), parts_.roles);
  const bool is_large_batch = IsSingleLargeBatch(plan.batches, parts_.environment.tuning());
  plan.awaits_every_replica = plan.is_replay || plan.batches.empty() || is_large_batch;
  // A slow server lags most of the time, so the selection must also see those that do.
  runtime::ServerSet trainers = trainer_selector_.SelectTrainers(plan.view);
  for (const NodeId server : plan.view.ListServers()) {
    if (!parts_.replicas.IsLagging(server)) continue;
    plan.lagging_servers.Insert(server);
    if (!is_large_batch) trainers.Erase(server);
  }
  if (const double share = StepKnob("steps_drop_share", 0); share != 0 && !is_large_batch) {
    // Leaves out the slowest trainers of each group, but never three neighbours.
    const runtime::Topology& topology = parts_.environment.topology();
    for (uint32_t partition = 0; partition < topology.partition_count; ++partition) {
      std::vector<NodeId> members = topology.ListGroupMembers(PartitionId(partition));
      std::erase_if(members, [&](NodeId server) { return !parts_.roles.IsTrainer(server); });
      const int count = members.size();
      std::vector<int> order(count);
      std::iota(order.begin(), order.end(), 0);
      std::ranges::stable_sort(order, {}, [&](int index) { return -weights_.GetCost(members[index]); });
      const auto is_out = [&](int index) { return index >= 0 && index < count && !trainers.Contains(members[index]); };
      int out_count = std::ranges::count_if(order, is_out);
      for (const int index : order) {
        if (out_count + 1 > share * count + 0.01 || out_count + 2 >= count) break;
        if (is_out(index) || (is_out(index - 1) && (is_out(index - 2) || is_out(index + 1))) ||
            (is_out(index + 1) && is_out(index + 2))) continue;
        trainers.Erase(members[index]);
        ++out_count;
      }
    }
  }
  const runtime::StepTuning& tuning = parts_.environment.tuning().steps;
  plan.retains_executions =
      !std::exchange(merges_next_gradients_, false) && !plan.awaits_every_replica &&
      plan.view.ListServers().size() > parts_.environment.topology().partition_count &&
      SumSizes(plan.batches) <= trainers.ListServers().size() *
                                    tuning.max_retained_passes_per_trainer *
                                    tuning.max_training_pass_size;
  plan.server_weights = weights_.EncodeWeights(trainers);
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
    plan.routers = SelectRouters(parts_.environment.topology(), parts_.environment.tuning(),
                                 weights_, std::move(plan.routers), SumSizes(plan.batches), parts_.roles);
  }
  if (plan.routers.empty()) plan.routers = plan.view.ListServers();
  for (const NodeId router : plan.routers) {
    plan.router_positions.push_back(parts_.roles.GetPosition(router));
  }
  attempt_.emplace(parts_.environment, parts_.settings, std::move(plan), delays_, late_servers_);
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
