#pragma once

#include <optional>

#include "dataflow/work_estimator.h"
#include "training/open_step.h"

namespace neurocut::training {

// The coordinator's mode while the view holds the head's state. It commits steps, the admin actions
// between them, and the empty steps that keep the version fresh.
class StepMode {
 public:
  // The coordinator's parts, which must outlive this object.
  struct Parts {
    runtime::Environment& environment;
    const model::ModelSettings& settings;
    const replication::PeerTracker& peers;
    const CheckpointPlanner& checkpoints;
    const BatchQueue& batches;
    ReplicaTracker& replicas;
    dataflow::WorkEstimator& estimator;
    StepSizer& sizer;
    FailureClassifier& failure_classifier;
    Administrator& admin;
    Reporter& reporter;
    Committer& committer;
    AttemptRunner& attempts;
    OpenStep& step;
  };

  explicit StepMode(Parts parts) : parts_(parts) {}

  TimePoint Advance();
  // The attempt's record has become the head.
  void FinishAttempt();
  void CheckInvariants() const;

 private:
  // Returns whether an admin action is ready, which then precedes the next step.
  bool CommitAdminActionIfReady();
  bool IsLogExhausted() const;
  // Opens a step or commits an empty one, once that is due.
  TimePoint StartStepIfDue();
  TimePoint AdvanceOpenStep();
  void FinishPasses();
  TimePoint KeepVersionFresh();
  TimePoint CommitStepIfStored();
  void CommitStep();

  const Parts parts_;
  // Whether the open step follows a withdrawn one, which has used up part of the commit gap.
  bool is_repeated_step_ = false;
  // Until then, the prepared attempt waits for a majority to confirm its segments.
  std::optional<TimePoint> confirmation_deadline_;
};

}  // namespace neurocut::training
