#pragma once

#include <map>
#include <optional>

#include "training/attempt_tracer.h"
#include "training/late_server_detector.h"
#include "training/pass_phase.h"
#include "training/prepare_phase.h"
#include "training/stall_detector.h"

namespace neurocut::training {

// Drives one attempt, from its first pass until enough replicas have prepared the step or the
// attempt has failed. It commits nothing, so the coordinator may discard it at any time.
//
// If the plan retains executions, a server that is late or has left the view costs only its own
// passes. Once those have finished elsewhere, a preparation that still waits for the server returns
// to kPassesComplete, and a new attempt prepares the new cut.
class AttemptDriver {
 public:
  enum class Phase { kRunningPasses, kPassesComplete, kPreparing, kPrepared, kFailed };

  // The reference arguments must outlive this object. Its destructor adds its trace to `delays`.
  AttemptDriver(dataflow::FailureDetector& environment, const model::ModelSettings& settings,
                AttemptPlan plan, StepDelays& delays, LateServerDetector& late_servers);

  Phase phase() const { return phase_; }
  const AttemptPlan& plan() const { return plan_; }
  const PassPhase& passes() const { return passes_; }
  bool has_cut() const { return cut_.has_value(); }
  // That of the last StartPreparing.
  const Cut& cut() const { return cut_.value(); }
  const PreparePhase& preparation() const { return preparation_.value(); }
  TimePoint start_time() const { return start_time_; }
  // When a pass, a group or a phase last completed, or a server reported more computed slices.
  TimePoint progress_time() const { return progress_time_; }
  // These require the phase kPrepared.
  Duration duration() const { return progress_time_ - start_time_; }
  const AttemptResult& result() const { return result_; }
  // Requires the phase kFailed.
  const AttemptFailure& failure() const { return failure_; }
  // Servers that stall the attempt although it can go on without them. The caller must remove them
  // from the view, and call RetainServers.
  std::optional<AttemptFailure> TakeFollowerFailure() {
    return std::exchange(follower_failure_, std::nullopt);
  }

  void set_last_commit_time(TimePoint time) { plan_.last_commit_time = time; }
  // Must precede each StartPreparing but the first.
  void RenewId(const wire::AttemptId& id);
  // Requires the phase kPassesComplete. The step may commit with a later version than that of
  // `result_state`, after empty steps. `next_view` is what remains of plan().view, and the joiners.
  void StartPreparing(const wire::StateId& result_state, const runtime::ServerSet& next_view);
  // Goes on without the participants that are not in `next_view`, or fails if it needs one of them.
  // A prepared attempt needs those without which a group has no quorum.
  void RetainServers(const runtime::ServerSet& next_view);

  // Takes PassReport, Prepared and StallReport messages, and ignores those of other attempts.
  void HandleMessage(NodeId sender, const wire::Envelope& message);
  void HandleProgress(NodeId server, const wire::AttemptProgress& progress);
  void HandleLinkFailure(NodeId peer) { stall_detector_->HandleLinkFailure(peer); }
  TimePoint Advance();

 private:
  bool IsRunning() const { return phase_ == Phase::kRunningPasses || phase_ == Phase::kPreparing; }
  bool IsNeeded(NodeId server) const;
  // The members of the group of `server` that can run its passes, and are not in `excluded`.
  bool HasSubstitute(NodeId server, const runtime::ServerSet& excluded) const;
  bool HasRouterOutside(const runtime::ServerSet& excluded) const;
  // Whether the attempt could go on if `server`, which it needs, left the view.
  bool MayReplace(NodeId server) const;
  // Whether the step can commit while `server` and the other late ones stay in the view.
  bool MayLag(NodeId server) const;
  void ProbeAwaitedServers();
  void AvoidLateServers();
  void UpdateWatchedServers();
  void HandleFailure(AttemptFailure failure);
  void HandlePassReport(NodeId router, const wire::PassReport& report);
  void HandlePrepared(NodeId sender, const wire::Prepared& report);
  void FinishPhaseIfComplete();
  void Fail(AttemptFailure failure);

  dataflow::FailureDetector& environment_;
  LateServerDetector& late_servers_;
  AttemptPlan plan_;
  runtime::ServerSet participants_;  // plan_.view, and from StartPreparing on also the joiners.
  runtime::ServerSet
      watched_servers_;  // participants_, without prepared groups and those that MayLag.
  runtime::ServerSet departed_servers_;  // Needed ones that left the view; at most one of a group.
  runtime::ServerSet avoided_servers_;   // Those, and the late ones that have a substitute.
  TimePoint next_probe_time_ = kDistantPast;
  const TimePoint start_time_;
  TimePoint progress_time_;
  Phase phase_ = Phase::kRunningPasses;

  AttemptTracer tracer_;
  PassPhase passes_;
  std::optional<Cut> cut_;
  uint32_t cut_count_ = 0;
  std::optional<PreparePhase> preparation_;      // Of cut_, unless that has been given up.
  bool is_cut_lost_ = false;                     // A contributor of preparation_ has left the view.
  bool is_cut_delayed_ = false;                  // That, or preparation_ waits for an avoided one.
  std::optional<StallDetector> stall_detector_;  // Always set.
  std::map<NodeId, uint64_t> slice_counts_;      // See wire::AttemptProgress.
  AttemptResult result_;
  AttemptFailure failure_;
  std::optional<AttemptFailure> follower_failure_;
};

}  // namespace neurocut::training
