#include "training/replay_mode.h"
#include "base/drain_trace.h"

#include "runtime/guards.h"

namespace neurocut::training {

TimePoint ReplayMode::Advance() {
  AttemptRunner& attempts = parts_.attempts;
  Recovery::ReplayStep* step = parts_.recovery.GetNextStep();
  if (step == nullptr) return kDistantFuture;
  if (!attempts.has_attempt()) {
    if (attempts.IsHistoryFull()) return kDistantFuture;
    attempts.StartAttempt({.base = parts_.recovery.position(),
                           .batches = step->batches,
                           .label_weights = runtime::GetLabelWeights(step->record),
                           .is_replay = true,
                           .held_versions = parts_.recovery.held_versions()});
    return parts_.environment.GetTime();
  }
  if (attempts.attempt().phase() == AttemptDriver::Phase::kPassesComplete) {
    attempts.StartPreparing(&step->record.state());
    return parts_.environment.GetTime();
  }
  return attempts.attempt().phase() == AttemptDriver::Phase::kPrepared ? FinishStep(*step)
                                                                       : kDistantFuture;
}

TimePoint ReplayMode::FinishStep(const Recovery::ReplayStep& step) {
  const StatusOr<bool> is_accepted =
      parts_.recovery.AcceptStep(parts_.settings, parts_.attempts.attempt().result());
  if (!is_accepted.ok()) {
    parts_.environment.Halt(is_accepted.status());
    return kDistantFuture;
  }
  Trace("replay.ms", parts_.attempts.attempt().duration());
  Trace("replay.rows", static_cast<double>(SumSizes(step.batches)));
  parts_.attempts.DiscardAttempt();
  if (*is_accepted) {
    parts_.attempts.ObserveReplayedStep();
    parts_.replicas.FinishAttempt(step.record.state());
    parts_.replicas.StartAdmissionDelays();
    parts_.recovery.FinishStep(parts_.committer.head());
  }
  return parts_.environment.GetTime();
}

void ReplayMode::CheckInvariants() const {
  NEUROCUT_CHECK(!parts_.committer.is_committing());
  if (!parts_.attempts.has_attempt()) return;
  NEUROCUT_CHECK(parts_.recovery.is_active() && parts_.attempts.attempt().plan().is_replay);
}

}  // namespace neurocut::training
