#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "engine/pass_result.h"
#include "protocol/gateway/latency_window.h"
#include "protocol/gateway/server_monitor.h"
#include "protocol/gateway/version_reader.h"
#include "protocol/pass_call.h"

namespace neurocut {

// Rows to score. Whoever holds the shared pointer keeps the work alive.
struct ScoringWork {
  std::string rows;
  uint32_t row_count = 0;
  // With redundancy, how long its second evaluation waits to share a pass with later work. If 0, it
  // has none.
  Duration max_repeat_delay{};
  // Set by the first pass that completes.
  VersionSnapshot version;
  std::optional<StatusOr<std::vector<RowResult>>> results;
};

// Runs scoring work as passes: it spreads them over the model replicas, hedges the late ones and
// routes around suspects.
class PassDispatcher {
 public:
  // The arguments must outlive this object.
  PassDispatcher(Environment& environment, const ModelSettings& settings,
                 const VersionReader& versions);

  const ServerMonitor& monitor() const { return monitor_; }

  // Whether all rows are evaluated on two lineups, which hides the stalls of either. Each pass then
  // also has the rows of the previous one.
  bool UsesRedundancy() const;

  // Keeps trying until `work` has results or its other owners have dropped it. Each pass reads the
  // VersionReader's snapshot at the time when it starts.
  void Submit(const std::shared_ptr<ScoringWork>& work);

  void HandleResult(NodeId sender, const wire::PassResult& result);
  void HandleProbeReply(NodeId sender, const wire::ProbeReply& reply) {
    monitor_.HandleReply(sender, reply);
  }
  void HandleLinkFailure(NodeId peer) { monitor_.Suspect(peer); }
  TimePoint Advance();

 private:
  struct Job {
    std::weak_ptr<ScoringWork> work;
    uint32_t live_pass_count = 0;
    uint32_t pass_count = 0;
    TimePoint hedge_time = kDistantPast;
    TimePoint repeat_time = kDistantFuture;  // While its second evaluation has not started.
    uint32_t lineup_index = 0;               // Of its last pass.
  };
  struct Pass {
    PassCall call;
    std::shared_ptr<Job> job;
    std::shared_ptr<Job> repeated_job;  // If not null, its rows follow those of `job`.
    VersionSnapshot version;
    uint32_t lineup_index = 0;
    uint32_t row_count = 0;
    TimePoint late_time;
    // A pass that is not live is still accepted, but nothing waits for it.
    // The last completion of an older pass on its lineup, behind which it was queued.
    TimePoint queued_until = kDistantPast;
    bool is_live = true;
  };

  struct LineupLoad {
    uint32_t late_pass_count = 0;
    uint64_t row_count = 0;

    auto operator<=>(const LineupLoad&) const = default;
  };

  std::vector<LineupLoad> MeasureLoads() const;
  Duration GetHedgeDelay(uint32_t row_count) const;
  // Returns nullopt if there is no lineup, or if `is_hedge` and each has a late pass.
  std::optional<uint32_t> ChooseLineup(bool is_hedge, const Job* repeated_job);
  std::shared_ptr<Job> FindJobToRepeat() const;
  void CompletePass(const Pass& pass);
  bool StartPass(const std::shared_ptr<Job>& job, ScoringWork& work);
  static void MarkDead(Pass& pass);
  // Notes the signs of overload, under which further copies of a pass only add to the queues.
  void ObserveQueueing(const Pass& completed);
  TimePoint CheckPasses();

  Environment& environment_;
  const ModelSettings& settings_;
  const VersionReader& versions_;
  ServerMonitor monitor_;
  std::vector<std::shared_ptr<Job>> jobs_;
  std::map<uint64_t, Pass> passes_;  // By id.
  LatencyWindow latencies_{15ms};
  std::optional<Duration> min_latency_;
  uint32_t slow_pass_count_ = 0;  // Consecutive completed passes over kSlowPassLatency.
  uint32_t pass_count_ = 0;
  std::vector<uint32_t> pass_indices_;  // The next one for each lineup.
  // Each pass earns a part of a hedge, which bounds the extra load when every pass is late.
  double hedge_credit_ = 10;
};

}  // namespace neurocut
