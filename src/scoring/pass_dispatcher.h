#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "dataflow/pass_call.h"
#include "scoring/latency_window.h"
#include "scoring/score_dispatcher.h"
#include "scoring/server_monitor.h"

namespace neurocut::scoring {

// Runs scoring work as passes whose servers exchange frames with each other. It spreads them over
// the model replicas, hedges the late ones and routes around suspects.
class PassDispatcher final : public ScoreDispatcher {
 public:
  // The arguments must outlive this object.
  PassDispatcher(runtime::Environment& environment, const model::ModelSettings& settings,
                 const replication::VersionReader& versions);

  void Submit(const std::shared_ptr<ScoringWork>& work) override;
  TimePoint GetNextSubmitTime(TimePoint last_submit_time, size_t pending_count) const override;
  bool CanReachEveryPartition() const override { return monitor_.lineups().size() != 0; }

  void HandleMessage(NodeId sender, wire::Envelope& message) override;
  void HandleLinkFailure(NodeId peer) override { monitor_.Suspect(peer); }
  TimePoint Advance() override;

 private:
  struct Job {
    std::weak_ptr<ScoringWork> work;
    uint32_t live_pass_count = 0;
    uint32_t pass_count = 0;
    TimePoint hedge_time = kDistantPast;
    uint32_t lineup_index = 0;  // Of its last pass.
  };
  struct Pass {
    dataflow::PassCall call;
    std::shared_ptr<Job> job;
    replication::VersionSnapshot version;
    uint32_t lineup_index = 0;
    uint32_t row_count = 0;
    TimePoint late_time;
    // The last completion of an older pass on its lineup, behind which it was queued.
    TimePoint queued_until = kDistantPast;
    // A pass that is not live is still accepted, but nothing waits for it.
    bool is_live = true;
  };

  struct LineupLoad {
    uint32_t late_pass_count = 0;
    uint64_t row_count = 0;

    auto operator<=>(const LineupLoad&) const = default;
  };

  std::vector<LineupLoad> MeasureLoads() const;
  Duration GetHedgeDelay(uint32_t row_count) const;
  // Returns nullopt if there is no lineup, or if `job` needs a hedge and each has a late pass.
  std::optional<uint32_t> ChooseLineup(const Job& job);
  void HandleResult(NodeId sender, const wire::PassResult& result);
  void CompletePass(const Pass& pass);
  bool StartPass(const std::shared_ptr<Job>& job, ScoringWork& work);
  static void MarkDead(Pass& pass);
  // Notes the signs of overload, under which further copies of a pass only add to the queues.
  void ObserveQueueing(const Pass& completed);
  TimePoint CheckPasses();

  runtime::Environment& environment_;
  const model::ModelSettings& settings_;
  const replication::VersionReader& versions_;
  ServerMonitor monitor_;
  std::vector<std::shared_ptr<Job>> jobs_;
  std::map<uint64_t, Pass> passes_;  // By id.
  LatencyWindow latencies_{15ms};
  uint32_t slow_pass_count_ = 0;  // Consecutive completed passes over kSlowPassLatency.
  uint32_t pass_count_ = 0;
  std::vector<uint32_t> pass_indices_;  // The next one for each lineup.
  // Each pass earns a part of a hedge, which bounds the extra load when every pass is late.
  double hedge_credit_ = 10;
};

}  // namespace neurocut::scoring
