#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "bench/simulation/client_path.h"
#include "bench/simulation/run_summary.h"
#include "tests/simulation/simulated_cluster.h"
#include "tools/traffic/traffic_generator.h"

namespace neurocut::simulation {

// Rates and row counts are in simulated rows, each of which stands for `row_scale` rows.
struct LoadOptions {
  double scores_per_second = 0;
  double training_rows_per_second = 0;
  uint32_t rows_per_batch = 100;
  uint32_t row_scale = 1;
  // While this many are unacknowledged, new batches are skipped. At a high rate, the load is then
  // that of as many closed-loop producers.
  uint32_t max_pending_batch_count = UINT32_MAX;
  // Requests before `start_time` are the warm-up, and are not reported.
  TimePoint start_time;
  TimePoint end_time;
  ClientPathOptions path;
};

// Sends scores and training batches on Poisson schedules that do not depend on any reply.
class OpenLoopLoad {
 public:
  // The reference arguments must outlive this object, and it must outlive every run of `scheduler`.
  // `settings` must have features. The load starts at once.
  OpenLoopLoad(Scheduler& scheduler, SimulatedCluster& cluster,
               const model::ModelSettings& settings, const LoadOptions& options);

  bool HasUnansweredScores() const { return answered_score_count_ < scores_.size(); }
  bool HasUnacknowledgedBatches() const { return acknowledgement_latencies_.size() < batch_count_; }
  // The send time of the newest score that has been served.
  TimePoint last_served_time() const { return last_served_time_; }
  void PrintReport() const;
  void FillSummary(RunSummary& summary) const;

 private:
  struct ScoreRecord {
    TimePoint send_time;
    std::optional<Duration> latency;  // Absent until there is a reply.
    bool is_served = false;
    bool is_refused = false;
    runtime::ScoreParts parts{};
    NodeId gateway;
    bool is_forwarded = false;
  };
  struct PendingBatch {
    runtime::TrainRequest request;
    TimePoint first_send_time;
    uint32_t send_count = 0;
    bool is_acknowledged = false;
  };

  void ScheduleArrivals(double rate, void (OpenLoopLoad::*start_request)());
  void StartScore();
  void StartBatch();
  void SendBatch(const std::shared_ptr<PendingBatch>& batch);
  std::vector<Duration> ListServedLatencies() const;
  void PrintLatencyParts() const;
  void PrintGateways() const;
  double GetWorstMissShare(Duration window) const;

  Scheduler& scheduler_;
  SimulatedCluster& cluster_;
  const LoadOptions options_;
  const tools::TrafficGenerator traffic_;
  ClientPath path_{scheduler_, cluster_, options_.path};
  uint64_t next_batch_index_ = 0;
  uint32_t pending_batch_count_ = 0;
  std::vector<ScoreRecord> scores_;
  size_t warmup_score_count_ = 0;
  size_t answered_score_count_ = 0;
  TimePoint last_served_time_ = kDistantPast;
  // These two exclude the warm-up.
  size_t batch_count_ = 0;
  std::vector<Duration> acknowledgement_latencies_;
};

}  // namespace neurocut::simulation
