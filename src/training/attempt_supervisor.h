#pragma once

#include <string_view>

#include "training/open_step.h"

namespace neurocut::training {

// Ends an attempt that cannot succeed, and decides what that means for its servers and for the open
// step's batches. It starts no attempt, and has no state of its own.
class AttemptSupervisor {
 public:
  // The coordinator's parts, which must outlive this object.
  struct Parts {
    runtime::Environment& environment;
    ReplicaTracker& replicas;
    BatchQueue& batches;
    StepSizer& sizer;
    FailureClassifier& failure_classifier;
    AttemptRunner& attempts;
    OpenStep& step;
  };

  explicit AttemptSupervisor(Parts parts) : parts_(parts) {}

  // Afterwards there is no failed attempt, and none while a partition has no server in the view.
  TimePoint Advance();

 private:
  void HandleFailedAttempt(AttemptFailure failure);
  void HandleOverMemoryBudget(const AttemptFailure& failure);
  void SplitStep(std::string_view problem);

  const Parts parts_;
};

}  // namespace neurocut::training
