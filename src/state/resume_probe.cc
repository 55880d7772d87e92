#include "state/resume_probe.h"

namespace neurocut::state {

void ResumeProbe::HandleReply(NodeId source, const wire::DeltaReply& reply) {
  if (reply.after() != last_state_) return;
  is_confirmed_ |= reply.has_state();
  if (!reply.has_state()) sources_.HandleRefusal(source);
  if (requested_source_ == source) requested_source_.reset();
}

ResumeProbe::Result ResumeProbe::Advance(const wire::DesiredState& desired_state) {
  if (is_confirmed_ || desired_state.state() == last_state_) return Result::kConfirmed;
  // No peer would answer for a state that is not older than its own.
  if (last_state_.version() >= desired_state.state().version()) return Result::kRefused;
  const TimePoint now = environment_.GetTime();
  if (requested_source_) {
    if (now < deadline_) return Result::kPending;
    sources_.HandleRefusal(*requested_source_);
  }
  requested_source_ = sources_.ChooseSource(desired_state.sync());
  if (!requested_source_) {
    deadline_ = sources_.GetDeadline();
    return now < deadline_ ? Result::kPending : Result::kRefused;
  }
  wire::Envelope message;
  *message.mutable_delta_request()->mutable_after() = last_state_;
  environment_.Send(*requested_source_, message);
  deadline_ = now + environment_.tuning().GetReplyTimeout();
  return Result::kPending;
}

}  // namespace neurocut::state
