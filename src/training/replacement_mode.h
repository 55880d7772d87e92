#pragma once

#include "training/open_step.h"
#include "training/recovery.h"

namespace neurocut::training {

// The coordinator's mode in which an attempt without batches gives the next version to parameters
// that no step from the head has computed: those of a ready rollback, or of a replay that has not
// reached the head's state.
class ReplacementMode {
 public:
  // The coordinator's parts, which must outlive this object.
  struct Parts {
    runtime::Environment& environment;
    const Administrator& admin;
    CheckpointPlanner& checkpoints;
    Recovery& recovery;
    Committer& committer;
    AttemptRunner& attempts;
    OpenStep& step;
  };

  explicit ReplacementMode(Parts parts) : parts_(parts) {}

  TimePoint Advance();
  // The attempt's record has become the head.
  void FinishAttempt();
  void CheckInvariants() const;

 private:
  void StartAttempt();
  void CommitReplacement();

  const Parts parts_;
};

}  // namespace neurocut::training
