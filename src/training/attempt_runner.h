#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "dataflow/replica_weights.h"
#include "training/attempt_driver.h"
#include "training/committer.h"
#include "training/failure_classifier.h"
#include "training/trainer_selector.h"

namespace neurocut::training {

// Owns the coordinator's one attempt, and chooses the servers and timeouts of the next from what
// the earlier ones showed. The coordinator's mode decides what an attempt computes.
class AttemptRunner {
 public:
  // The coordinator's parts, which must outlive this object.
  struct Parts {
    dataflow::FailureDetector& environment;
    const model::ModelSettings& settings;
    const dataflow::RoleAssignment& roles;
    const BatchQueue& batches;
    ReplicaTracker& replicas;
    FailureClassifier& failure_classifier;
    Committer& committer;
  };

  explicit AttemptRunner(Parts parts)
      : parts_(parts),
        weights_(parts.environment.topology()),
        trainer_selector_(parts.environment, parts.roles, delays_, weights_),
        late_servers_(parts.environment, delays_) {}

  bool has_attempt() const { return attempt_.has_value(); }
  // Requires has_attempt().
  const AttemptDriver& attempt() const { return attempt_.value(); }
  const StepDelays& delays() const { return delays_; }
  // It follows failed attempts. AttemptPlan::timeout_scale may be higher.
  uint32_t timeout_scale() const { return timeout_scale_; }
  // Since the last attempt that was prepared.
  uint32_t failed_attempt_count() const { return failed_attempt_count_; }
  // The earliest start of the next attempt. It backs off while attempts keep failing at once.
  TimePoint GetRetryTime() const;
  // Whether a server of the view must free old values before another step starts.
  bool IsHistoryFull() const;

  // The caller sets the base, which the view must hold, and the batches, is_replay and rollback_id
  // of `plan`. No attempt or commit may be in progress.
  void StartAttempt(AttemptPlan plan);
  // The result is `replayed_state` if there is one, and otherwise the state of the next version.
  // Each call after the first starts a new attempt with another cut of the same passes.
  void StartPreparing(const wire::StateId* replayed_state = nullptr);
  void DiscardAttempt() { attempt_.reset(); }

  void HandleMessage(NodeId sender, const wire::Envelope& message);
  void HandleLinkFailure(NodeId peer);
  void HandleProgress(NodeId server, const wire::AttemptProgress& progress);
  void HandleProbeReply(NodeId server, const wire::ProcessProbeReply& reply) {
    trainer_selector_.HandleProbeReply(server, reply);
    late_servers_.HandleProbeReply(server, reply);
  }
  void ObserveCommitEnd();
  // Requires has_attempt(). Afterwards, the attempt has only servers of the next view or has
  // failed.
  TimePoint Advance();

  void ExcludeFailedServers(const AttemptFailure& failure);
  // These adapt the timeouts. ObservePreparedStep requires the step's attempt.
  void ObserveFailedAttempt();
  void ObservePreparedStep();
  void ObserveReplayedStep() { failed_attempt_count_ = 0; }
  void ResetTimeouts();
  // For a recovery, which takes time by itself.
  void SkipRetryDelay() { last_start_time_ = kDistantPast; }
  // The next attempt retains no executions. If it has one batch, it also divides the passes equally
  // among all trainers, however slow. So no server needs more memory than it must.
  void MinimizeNextMemory() { minimizes_next_memory_ = true; }

  void CheckInvariants() const;

 private:
  const Parts parts_;
  dataflow::ReplicaWeights weights_;
  StepDelays delays_;
  TrainerSelector trainer_selector_;
  LateServerDetector late_servers_;
  std::optional<AttemptDriver> attempt_;  // Its base is the state of the view.
  std::set<NodeId> full_history_servers_;
  std::map<NodeId, TimePoint> broken_link_times_;  // See AttemptPlan.
  bool minimizes_next_memory_ = false;
  uint32_t timeout_scale_ = 1;
  uint32_t failed_attempt_count_ = 0;
  TimePoint last_start_time_ = kDistantPast;
  uint64_t handled_view_change_count_ = 0;
};

}  // namespace neurocut::training
