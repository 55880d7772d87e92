#include "training/attempt_driver.h"

#include <algorithm>
#include <cmath>

#include "dataflow/work_limit.h"

namespace neurocut::training {
namespace {

constexpr Duration kStallMargin = 50ms;
// The size of a partial round of probes.
constexpr size_t kPartialProbeCount = 32;
// A new coordinator's estimate of the duration of a pass, and of the phase after Prepare.
constexpr Duration kMinInitialDuration = 20ms;
constexpr Duration kMaxInitialDuration = 100ms;
constexpr Duration kInitialDurationPerServer = 250us;

void UpdateAverage(Duration& average, Duration sample) { average += (sample - average) / 8; }

}  // namespace

AttemptTiming::AttemptTiming(const runtime::Topology& topology)
    : pass_duration(std::clamp<Duration>(topology.server_count() * kInitialDurationPerServer,
                                         kMinInitialDuration, kMaxInitialDuration)),
      prepare_duration(pass_duration) {}

AttemptDriver::AttemptDriver(runtime::Environment& environment,
                             const model::ModelSettings& settings, AttemptPlan plan,
                             AttemptTiming& timing)
    : environment_(environment),
      settings_(settings),
      plan_(std::move(plan)),
      timing_(timing),
      start_time_(environment.GetTime()),
      scheduler_(environment.topology(), plan_.roster, plan_.participants.owners, plan_.speeds,
                 plan_.id.number() * (plan_.segments.size() + 1)),
      pass_plans_(PlanPasses(plan_.segments, settings.input_count())),
      pass_counts_(environment.topology().server_count()),
      stall_detector_(environment, plan_.participants, timing.timeout_scale) {
  for (const wire::Segment& segment : plan_.segments) {
    size_t row_count = 0;
    for (const wire::Batch& batch : segment.batches()) {
      stall_detector_.ObserveBatch(batch.labels().size());
      row_count += batch.labels().size();
    }
    result_.segments.push_back({.rows = std::vector<engine::RowResult>(row_count),
                                .active_counts = std::vector<uint64_t>(settings.layers.size())});
  }
  StartPasses();
}

void AttemptDriver::Restart(uint64_t attempt_number) {
  // The result of a replayed step keeps the id of the attempt that committed it.
  if (plan_.result.attempt() == plan_.id)
    plan_.result.mutable_attempt()->set_number(attempt_number);
  plan_.id.set_number(attempt_number);
  for (const auto& [id, pass] : passes_) scheduler_.FinishPass(pass.schedule);
  passes_.clear();
  std::ranges::fill(pass_counts_, 0);
  // The row results of the rejected batches stay, and all others will be overwritten.
  for (engine::TrainingResult& segment : result_.segments) {
    std::ranges::fill(segment.active_counts, 0);
    segment.visit_count = 0;
  }
  next_plan_index_ = 0;
  needs_restart_ = false;
  progress_time_.reset();
  stall_detector_.ResetHistory();
  StartPasses();
}

void AttemptDriver::StartPasses() {
  const size_t count =
      std::min(plan_.passes_in_flight - passes_.size(), pass_plans_.size() - next_plan_index_);
  if (count == 0 && passes_.empty()) SendPrepare();
  if (count == 0) return;
  for (ScheduledPass& schedule : scheduler_.SchedulePasses(count)) StartPass(std::move(schedule));
}

void AttemptDriver::StartPass(ScheduledPass schedule) {
  const size_t plan_index = next_plan_index_++;
  wire::Envelope message;
  wire::PassStart& start = *message.mutable_pass_start();
  *start.mutable_attempt() = plan_.id;
  start.set_version_age_ms((environment_.GetTime() - plan_.last_commit_time) / 1ms);
  for (const BatchSlice& slice : pass_plans_[plan_index].slices) {
    start.mutable_rows()->append(slice.rows);
    start.mutable_labels()->append(slice.labels);
    start.add_batch_row_counts(slice.labels.size());
  }
  const auto row_count = static_cast<uint32_t>(start.labels().size());
  dataflow::PassCall call(environment_, std::move(message), plan_.base, schedule.lineup,
                          schedule.rotation);
  for (const NodeId server : call.lineup()) ++pass_counts_[server.value()];
  const uint64_t pass_id = call.id();
  passes_.emplace(pass_id, Pass{std::move(call), plan_index, std::move(schedule), row_count});
}

void AttemptDriver::HandleMessage(NodeId sender, const wire::Envelope& message) {
  if (failure_ || is_prepared()) return;
  if (message.has_pass_result()) HandlePassResult(sender, message.pass_result());
  if (message.has_prepared()) HandlePrepared(sender, message.prepared());
  if (message.has_probe_reply()) stall_detector_.HandleReply(sender, message.probe_reply());
}

void AttemptDriver::HandleLinkFailure(NodeId peer) {
  if (failure_ || is_prepared() || !plan_.participants.Contains(peer)) return;
  stall_detector_.HandleLinkFailure(peer);
}

void AttemptDriver::RetainFollowers(const runtime::ServerSet& view) {
  for (const NodeId follower : plan_.participants.followers.ListServers()) {
    if (view.Contains(follower)) continue;
    plan_.participants.followers.Erase(follower);
    unprepared_servers_.erase(follower);
  }
  if (prepare_time_ && !failure_ && !is_prepared()) FinishIfPrepared();
}

void AttemptDriver::HandlePassResult(NodeId sender, const wire::PassResult& result) {
  const auto found = passes_.find(result.pass_id());
  if (found == passes_.end() || needs_restart_) return;
  if (const Status status = found->second.call.AddResult(result); !status.ok()) {
    failure_ = {{sender}, std::string(GetMessage(status)), result.error()};
    return;
  }
  if (!found->second.call.is_complete()) return;
  const Pass pass = std::move(passes_.extract(found).mapped());
  UpdateAverage(timing_.pass_duration, environment_.GetTime() - pass.call.start_time());
  StatusOr<engine::TrainingResult> decoded = engine::DecodeTrainingResult(
      settings_, plan_.base.output_bias(), pass.row_count, pass.call.sum());
  if (!decoded.ok()) {
    failure_ = {.reason = std::string(GetMessage(decoded.status()))};
    return;
  }
  StoreResult(pass_plans_[pass.plan_index], *decoded);
  progress_time_ = environment_.GetTime();
  scheduler_.FinishPass(pass.schedule);
  // The check waits for the last pass of all split batches, so one restart is enough.
  if (pass_plans_[pass.plan_index].split_batch && !HasUnfinishedSplitPass()) {
    needs_restart_ = EraseRejectedPasses() != 0;
  }
  if (!needs_restart_) StartPasses();
}

void AttemptDriver::StoreResult(const PassPlan& pass, const engine::TrainingResult& result) {
  engine::TrainingResult& segment = result_.segments[pass.segment_index];
  std::span<const engine::RowResult> remaining = result.rows;
  for (const BatchSlice& slice : pass.slices) {
    std::ranges::copy(remaining.first(slice.labels.size()),
                      segment.rows.begin() + slice.row_offset);
    remaining = remaining.subspan(slice.labels.size());
  }
  std::ranges::transform(segment.active_counts, result.active_counts, segment.active_counts.begin(),
                         std::plus());
  segment.visit_count += result.visit_count;
}

bool AttemptDriver::HasUnfinishedSplitPass() const {
  // The passes of split batches come first in pass_plans_.
  size_t first_index = next_plan_index_;
  for (const auto& [id, pass] : passes_) first_index = std::min(first_index, pass.plan_index);
  return first_index < pass_plans_.size() && pass_plans_[first_index].split_batch;
}

size_t AttemptDriver::EraseRejectedPasses() {
  return std::erase_if(pass_plans_, [this](const PassPlan& pass) {
    if (!pass.split_batch) return false;
    const std::span rows = std::span(result_.segments[pass.segment_index].rows)
                               .subspan(pass.split_batch->offset, pass.split_batch->count);
    return !dataflow::CheckWorkLimit(settings_, rows).ok();
  });
}

void AttemptDriver::SendPrepare() {
  prepare_time_ = environment_.GetTime();
  progress_time_.reset();
  wire::Envelope message;
  wire::Prepare& prepare = *message.mutable_prepare();
  *prepare.mutable_attempt() = plan_.id;
  prepare.set_version_age_ms((*prepare_time_ - plan_.last_commit_time) / 1ms);
  prepare.set_coordinator(environment_.self().value());
  *prepare.mutable_base() = plan_.base.state();
  *prepare.mutable_result() = plan_.result;
  prepare.set_owners(plan_.participants.owners.bytes());
  prepare.set_followers(plan_.participants.followers.bytes());
  // Each subtree is one or more replica groups, whose links are open anyway.
  const runtime::Topology& topology = environment_.topology();
  const auto subtree_count = std::min(
      topology.partition_count, static_cast<uint32_t>(2 * std::sqrt(topology.server_count())));
  subtrees_.resize(subtree_count);
  // Owners come first, so a follower never leads a subtree.
  for (const NodeId server : plan_.participants.ListServers()) {
    subtrees_[topology.GetPartition(server).value() % subtree_count].push_back(server);
    unprepared_servers_.insert(server);
  }
  for (const std::vector<NodeId>& subtree : subtrees_) {
    prepare.clear_subtree();
    prepare.clear_pass_counts();
    for (const NodeId server : subtree) {
      prepare.add_subtree(server.value());
      prepare.add_pass_counts(pass_counts_[server.value()]);
    }
    environment_.Send(subtree.front(), message);
  }
}

void AttemptDriver::HandlePrepared(NodeId sender, const wire::Prepared& prepared) {
  if (prepared.attempt() != plan_.id || !prepare_time_ || !plan_.participants.Contains(sender)) {
    return;
  }
  if (prepared.is_declined()) {
    failure_ = {{sender}, "the server declined to prepare a step", prepared.error()};
    return;
  }
  for (const wire::Prepared::Entry& entry : prepared.entries()) {
    if (unprepared_servers_.erase(NodeId(entry.server())) == 0) continue;
    prepared_entries_[NodeId(entry.server())] = entry;
    progress_time_ = environment_.GetTime();
  }
  FinishIfPrepared();
}

void AttemptDriver::FinishIfPrepared() {
  if (!unprepared_servers_.empty()) return;
  const runtime::Topology& topology = environment_.topology();
  std::vector<const wire::Prepared::Entry*> first_entries(topology.partition_count);
  for (const NodeId server : plan_.participants.ListServers()) {
    const wire::Prepared::Entry& entry = prepared_entries_[server];
    const wire::Prepared::Entry*& first = first_entries[topology.GetPartition(server).value()];
    if (first == nullptr) {
      first = &entry;
      result_.base_digest += entry.base_digest();
      result_.digest += entry.digest();
    } else if (entry.base_digest() != first->base_digest() || entry.digest() != first->digest()) {
      return environment_.Halt(
          MakeError(StatusCode::kDataLoss,
                    "{} and {} disagree on the digest of their partition at version {}",
                    topology.GetName(server), topology.GetName(NodeId(first->server())),
                    plan_.base.version()));
    }
  }
  duration_ = environment_.GetTime() - start_time_;
  UpdateAverage(timing_.prepare_duration, environment_.GetTime() - *prepare_time_);
}

TimePoint AttemptDriver::GetLateTime() const {
  if (prepare_time_) return *prepare_time_ + timing_.prepare_duration * 3 / 2 + kStallMargin;
  TimePoint oldest = kDistantFuture;
  for (const auto& [id, pass] : passes_) oldest = std::min(oldest, pass.call.start_time());
  return oldest + timing_.pass_duration * 3 / 2 + kStallMargin;
}

std::vector<NodeId> AttemptDriver::ListAwaitedServers(size_t min_count) const {
  std::map<size_t, std::span<const NodeId>> groups;
  for (const auto& [id, pass] : passes_) groups[pass.plan_index] = pass.call.lineup();
  const auto is_unprepared = [this](NodeId server) { return unprepared_servers_.contains(server); };
  for (size_t index = 0; index < subtrees_.size(); ++index) {
    if (std::ranges::any_of(subtrees_[index], is_unprepared)) groups[index] = subtrees_[index];
  }
  std::set<NodeId> servers;
  for (const auto& [index, group] : groups) {
    if (servers.size() >= min_count) break;
    std::ranges::copy_if(group, std::inserter(servers, servers.end()),
                         [this](NodeId server) { return plan_.participants.Contains(server); });
  }
  return {servers.begin(), servers.end()};
}

// Results that stop arriving start partial rounds, and a late attempt gets complete ones.
TimePoint AttemptDriver::StartProbesIfDue() {
  const TimePoint now = environment_.GetTime();
  const TimePoint late_time = stall_detector_.has_straggler() ? kDistantPast : GetLateTime();
  const bool is_late = now >= late_time;
  if (!is_late) stall_detector_.ResetHistory();
  const TimePoint stall_time = progress_time_ && !stall_detector_.has_straggler()
                                   ? *progress_time_ + kStallMargin
                                   : late_time;
  const TimePoint round_time = std::max(stall_time, stall_detector_.deadline());
  if (now < round_time) return round_time;
  stall_detector_.StartRound(ListAwaitedServers(is_late ? SIZE_MAX : kPartialProbeCount),
                             is_late ? ProbeScope::kComplete : ProbeScope::kPartial);
  return now;
}

TimePoint AttemptDriver::Advance() {
  if (failure_ || is_prepared()) return kDistantFuture;
  std::optional<StallVerdict> verdict = stall_detector_.Advance();
  if (!verdict)
    return stall_detector_.is_probing() ? stall_detector_.deadline() : StartProbesIfDue();
  const auto is_owner = [this](NodeId server) {
    return plan_.participants.owners.Contains(server);
  };
  const bool can_continue =
      !verdict->suspects.empty() && std::ranges::none_of(verdict->suspects, is_owner);
  (can_continue ? follower_failure_ : failure_) = std::move(verdict);
  stall_detector_.ResetHistory();
  return environment_.GetTime();
}

}  // namespace neurocut::training
