#pragma once

#include "runtime/environment.h"
#include "runtime/identifiers.h"
#include "state/delta_sources.h"

namespace neurocut::state {

// Finds out whether a restarted server can resume from its own checkpoint and delta log, before it
// spends the time to load them: some peer must have the step after their last state. That also
// shows that the cluster has not left their history.
class ResumeProbe {
 public:
  enum class Result { kPending, kConfirmed, kRefused };

  // `environment` must outlive this object.
  ResumeProbe(runtime::Environment& environment, wire::StateId checkpoint, wire::StateId last_state)
      : environment_(environment),
        checkpoint_(std::move(checkpoint)),
        last_state_(std::move(last_state)) {}

  const wire::StateId& checkpoint() const { return checkpoint_; }
  const wire::StateId& last_state() const { return last_state_; }
  // When to call Advance again, while the result is pending.
  TimePoint deadline() const { return deadline_; }

  void HandleReply(NodeId source, const wire::DeltaReply& reply);
  // Asks the sources of `desired_state` in turn.
  Result Advance(const wire::DesiredState& desired_state);

 private:
  runtime::Environment& environment_;
  const wire::StateId checkpoint_;
  const wire::StateId last_state_;
  DeltaSources sources_{environment_};
  std::optional<NodeId> requested_source_;  // While a request is outstanding.
  TimePoint deadline_ = kDistantPast;
  bool is_confirmed_ = false;
};

}  // namespace neurocut::state
