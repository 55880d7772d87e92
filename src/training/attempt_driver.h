#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "dataflow/pass_call.h"
#include "engine/pass_result.h"
#include "runtime/identifiers.h"
#include "training/pass_plan.h"
#include "training/stall_detector.h"
#include "training/trainer_scheduler.h"

namespace neurocut::training {

// What the coordinator has learned about how long an attempt's parts take.
struct AttemptTiming {
  explicit AttemptTiming(const runtime::Topology& topology);

  Duration pass_duration;
  Duration prepare_duration;
  int timeout_scale = 1;  // Grows while attempts keep failing.
};

struct AttemptPlan {
  wire::AttemptId id;
  wire::Record base;
  wire::StateId result;
  std::span<const wire::Segment> segments;  // They must outlive the driver.
  Participants participants;                // The owners cover every partition.
  dataflow::Roster roster;
  std::vector<float> speeds;  // For each server; see TrainerScheduler.
  uint32_t passes_in_flight = 1;
  TimePoint last_commit_time;
};

struct AttemptResult {
  std::vector<engine::TrainingResult> segments;
  // Sums over the partitions, without the global parameters.
  model::Digest base_digest = 0;
  model::Digest digest = 0;
};

// Drives one attempt, from its first pass until every participant has prepared the step or the
// attempt has failed. It commits nothing, so the coordinator may discard it at any time.
//
// A follower contributes nothing to the step's values, so the attempt goes on without one that
// stalls. That server has prepared the whole step or none of it, and rejoins like any other.
//
// A large batch is split over several passes. If one of them has a row over the work limit, the
// servers have already accumulated the gradients of the others. The driver then sends no Prepare,
// and must be restarted under a new attempt id, which makes the servers discard all gradients.
class AttemptDriver {
 public:
  // The reference arguments must outlive this object.
  AttemptDriver(runtime::Environment& environment, const model::ModelSettings& settings,
                AttemptPlan plan, AttemptTiming& timing);

  const AttemptPlan& plan() const { return plan_; }
  TimePoint start_time() const { return start_time_; }
  bool is_prepared() const { return duration_.has_value(); }
  // These require is_prepared().
  Duration duration() const { return *duration_; }
  const AttemptResult& result() const { return result_; }
  const std::optional<StallVerdict>& failure() const { return failure_; }
  // A verdict whose suspects are all followers. The caller removes them from the view.
  std::optional<StallVerdict> TakeFollowerFailure() {
    return std::exchange(follower_failure_, std::nullopt);
  }
  // Stops waiting for the followers that are not in `view`.
  void RetainFollowers(const runtime::ServerSet& view);

  bool needs_restart() const { return needs_restart_; }
  // Repeats the passes without the rejected split batches. `attempt_number` must exceed all earlier
  // ones of the epoch. start_time() is unchanged, so timeouts and pacing cover both runs.
  void Restart(uint64_t attempt_number);

  // Takes PassResult, Prepared and ProbeReply messages, and ignores those of other attempts.
  void HandleMessage(NodeId sender, const wire::Envelope& message);
  void HandleLinkFailure(NodeId peer);
  // Requires that needs_restart() is false.
  TimePoint Advance();

 private:
  struct Pass {
    dataflow::PassCall call;
    size_t plan_index = 0;
    ScheduledPass schedule;
    uint32_t row_count = 0;
  };

  // Sends Prepare instead if every pass has finished.
  void StartPasses();
  void StartPass(ScheduledPass schedule);
  void HandlePassResult(NodeId sender, const wire::PassResult& result);
  void StoreResult(const PassPlan& pass, const engine::TrainingResult& result);
  bool HasUnfinishedSplitPass() const;
  // Removes the passes of rejected split batches from pass_plans_, and returns their number.
  size_t EraseRejectedPasses();
  void SendPrepare();
  void HandlePrepared(NodeId sender, const wire::Prepared& prepared);
  void FinishIfPrepared();
  TimePoint GetLateTime() const;
  // The servers that the attempt waits for, in whole lineups or subtrees, oldest first. The list
  // ends once it has `min_count` servers.
  std::vector<NodeId> ListAwaitedServers(size_t min_count) const;
  TimePoint StartProbesIfDue();

  runtime::Environment& environment_;
  const model::ModelSettings& settings_;
  AttemptPlan plan_;  // Only its followers change.
  AttemptTiming& timing_;
  const TimePoint start_time_;
  TrainerScheduler scheduler_;

  std::vector<PassPlan> pass_plans_;
  size_t next_plan_index_ = 0;
  bool needs_restart_ = false;
  std::map<uint64_t, Pass> passes_;    // In flight, by id.
  std::vector<uint32_t> pass_counts_;  // For each server of the cluster.
  std::optional<TimePoint> prepare_time_;
  std::vector<std::vector<NodeId>> subtrees_;
  std::set<NodeId> unprepared_servers_;  // From prepare_time_ on, the participants with no entry.
  std::map<NodeId, wire::Prepared::Entry> prepared_entries_;
  std::optional<Duration> duration_;  // Until every participant had prepared the step.
  AttemptResult result_;

  // Of the last completed pass or, from prepare_time_ on, the last new entry.
  std::optional<TimePoint> progress_time_;
  StallDetector stall_detector_;
  std::optional<StallVerdict> failure_;
  std::optional<StallVerdict> follower_failure_;
};

}  // namespace neurocut::training
