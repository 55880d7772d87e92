#include "state/resume_probe.h"

namespace neurocut::state {

void ResumeProbe::HandleReply(const wire::DeltaReply& reply) {
  if (reply.after() != last_state_) return;
  is_confirmed_ |= reply.has_state();
  deadline_ = kDistantPast;
}

ResumeProbe::Result ResumeProbe::Advance(const wire::DesiredState& desired_state) {
  if (is_confirmed_ || desired_state.state() == last_state_) return Result::kConfirmed;
  if (environment_.GetTime() < deadline_) return Result::kPending;
  // No peer would answer for a state that is not older than its own.
  if (request_count_ >= desired_state.sync().sources_size() ||
      last_state_.version() >= desired_state.state().version()) {
    return Result::kRefused;
  }
  wire::Envelope message;
  *message.mutable_delta_request()->mutable_after() = last_state_;
  environment_.Send(NodeId(desired_state.sync().sources(request_count_++)), message);
  deadline_ = environment_.GetTime() + environment_.tuning().GetReplyTimeout();
  return Result::kPending;
}

}  // namespace neurocut::state
