#pragma once

#include "training/attempt_runner.h"
#include "training/recovery.h"

namespace neurocut::training {

// The coordinator's mode while the servers recompute the logged steps after a checkpoint. It runs
// one attempt for each step of Recovery, and commits nothing.
class ReplayMode {
 public:
  // The coordinator's parts, which must outlive this object.
  struct Parts {
    runtime::Environment& environment;
    const model::ModelSettings& settings;
    const Committer& committer;
    ReplicaTracker& replicas;
    Recovery& recovery;
    AttemptRunner& attempts;
  };

  explicit ReplayMode(Parts parts) : parts_(parts) {}

  TimePoint Advance();
  void CheckInvariants() const;

 private:
  TimePoint FinishStep(const Recovery::ReplayStep& step);

  const Parts parts_;
};

}  // namespace neurocut::training
