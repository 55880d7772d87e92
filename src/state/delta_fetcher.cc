#include "state/delta_fetcher.h"

#include <utility>

namespace neurocut::state {
namespace {

// No further steps are requested while this many bytes await their application.
constexpr uint64_t kWindowBytes = 8 << 20;

}  // namespace

DeltaFetcher::DeltaFetcher(runtime::Environment& environment, Replica& replica,
                           std::function<void()> report_progress)
    : environment_(environment), replica_(replica), report_progress_(std::move(report_progress)) {}

void DeltaFetcher::HandlePlan(const wire::SyncPlan& plan) {
  plan_ = plan;
  if (plan.is_in_view() || plan.is_restoring()) is_following_ = false;
  if (plan.is_restoring()) DiscardSteps();
}

bool DeltaFetcher::IsReplyOverdue() const {
  return reply_deadline_ != kDistantPast && environment_.GetTime() >= reply_deadline_;
}

const wire::StateId* DeltaFetcher::FindRequestedState() const {
  if (steps_.empty()) return replica_.is_catching_up() ? nullptr : &replica_.newest()->id;
  const wire::DeltaReply& last_step = steps_.back();
  return last_step.has_state() && !last_step.is_newest() && step_bytes_ < kWindowBytes
             ? &last_step.state()
             : nullptr;
}

TimePoint DeltaFetcher::Advance(bool needs_steps) {
  const TimePoint now = environment_.GetTime();
  if (now < reply_deadline_) return reply_deadline_;
  if (IsReplyOverdue()) {
    reply_deadline_ = kDistantPast;
    is_following_ = false;
    local_end_version_ = Version();
    if (requested_source_ != environment_.self()) sources_.HandleTimeout(requested_source_);
  }
  if (!needs_steps || has_failed_) return kDistantFuture;
  const wire::StateId* after = FindRequestedState();
  if (after == nullptr) return kDistantFuture;
  if (Version(after->version()) != refused_version_) sources_.ForgetRefusals();
  const bool is_local = Version(after->version()) < local_end_version_;
  if (plan_.sources().empty() && (!is_local || plan_.checkpoint_replicas().empty())) {
    return kDistantFuture;
  }
  const std::optional<NodeId> source =
      is_local ? environment_.self() : sources_.ChooseSource(plan_);
  if (!source) {
    if (now < sources_.GetDeadline()) return sources_.GetDeadline();
    Fail();
    return now;
  }
  requested_source_ = *source;
  wire::Envelope message;
  *message.mutable_delta_request()->mutable_after() = *after;
  environment_.Send(*source, message);
  // Outside the view, the source may have to wait for the next step.
  const runtime::Tuning& tuning = environment_.tuning();
  reply_deadline_ = now + (plan_.is_in_view() ? tuning.pause_timeout : tuning.GetReplyTimeout());
  return reply_deadline_;
}

void DeltaFetcher::HandleReply(NodeId source, wire::DeltaReply& reply) {
  if (has_failed_ ||
      (!steps_.empty() && (!steps_.back().has_state() || reply.after() != steps_.back().state()))) {
    return;
  }
  replying_source_ = source;
  auto later_steps = std::move(*reply.mutable_later_steps());
  reply.clear_later_steps();
  if (IsReplyOverdue()) {
    // This process has been paused, so the source has moved on.
    is_following_ = false;
    (later_steps.empty() ? reply : *later_steps.rbegin()).clear_is_newest();
  }
  reply_deadline_ = kDistantPast;
  step_bytes_ += steps_.emplace_back(std::move(reply)).ByteSizeLong();
  for (wire::DeltaReply& step : later_steps) {
    step_bytes_ += steps_.emplace_back(std::move(step)).ByteSizeLong();
  }
}

bool DeltaFetcher::ComputeSlice() {
  if (!replica_.is_catching_up()) {
    if (steps_.empty()) return false;
    StageNextStep();
  } else if (const Status status = replica_.ComputeCatchUpSlice(); !status.ok()) {
    // Either end may be corrupt, and a state transfer is verified as a whole.
    environment_.Log(runtime::Severity::kWarning, GetMessage(status));
    Fail();
  } else if (plan_.is_in_view() && !replica_.is_catching_up()) {
    report_progress_();
  }
  return true;
}

void DeltaFetcher::StageNextStep() {
  const wire::DeltaReply& step = steps_.front();
  if (step.has_state() && replica_.FindCommitted(step.state())) {
    if (steps_.size() == 1 && !plan_.is_in_view()) {
      if (step.is_newest() && !is_following_) report_progress_();
      is_following_ = step.is_newest();
    }
    return PopStep();
  }
  const ReplicaState& base = *replica_.newest();
  if (step.after() != base.id) return DiscardSteps();
  if (!step.has_state()) return HandleRefusal();
  if (step.state().version() <= step.after().version()) return DiscardSteps();
  // The owners' own deltas may have arrived meanwhile.
  if (!replica_.prepared() || replica_.prepared()->id.attempt() != step.state().attempt() ||
      replica_.prepared()->id.version() > step.state().version()) {
    replica_.Prepare({step.state(), step.digest(), step.range_changes()},
                     {step.deltas().begin(), step.deltas().end()});
  }
  replica_.StartCommit(CommittedStateId(step.state()));
}

void DeltaFetcher::HandleRefusal() {
  DiscardSteps();
  is_following_ = false;
  local_end_version_ = Version();
  if (runtime::IsInitialState(replica_.newest()->id)) return Fail();  // No log serves that state.
  if (replying_source_ == environment_.self()) return;
  refused_version_ = replica_.newest()->version();
  sources_.HandleRefusal(replying_source_);
}

void DeltaFetcher::Fail() {
  Reset();
  has_failed_ = true;
  if (plan_.is_in_view()) report_progress_();
}

void DeltaFetcher::PopStep() {
  step_bytes_ -= steps_.front().ByteSizeLong();
  steps_.pop_front();
}

void DeltaFetcher::DiscardSteps() {
  steps_.clear();
  step_bytes_ = 0;
}

void DeltaFetcher::Reset(Version local_end_version) {
  DiscardSteps();
  local_end_version_ = local_end_version;
  sources_.ForgetRefusals();
  reply_deadline_ = kDistantPast;
  has_failed_ = is_following_ = false;
}

}  // namespace neurocut::state
