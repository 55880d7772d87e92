#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "runtime/node_table.h"
#include "tests/simulation/history_checker.h"
#include "tests/simulation/simulated_cluster.h"

namespace neurocut::simulation {

struct ProducerOptions {
  Duration interval = 50ms;  // The longest delay between an answer and the next batch.
  uint32_t max_row_count = 6;
  double concurrent_resend_probability = 0.1;  // The batch goes through two gateways at once.
  double conflict_probability = 0.05;          // Other content is sent under the same id.
  double duplicate_probability = 0.1;          // An earlier batch is sent again.
  double heavy_row_probability = 0.05;         // The batch has MakeHeavyRow.
  // Batches claim ranges and may have no rows. A conflicting one overlaps up to two others.
  bool has_ranges = false;
};

// Counts since the last TakeCounters.
struct ClientCounters {
  uint64_t acknowledged_batch_count = 0;
  uint64_t duplicate_count = 0;
  uint64_t conflict_count = 0;
  uint64_t rejected_batch_count = 0;
  uint64_t failed_batch_count = 0;
  uint64_t unknown_outcome_count = 0;
  uint64_t served_score_count = 0;  // Includes limit_exceeded, which is a correct answer.
  uint64_t refused_score_count = 0;
  Duration max_score_latency{};
};

// The invariant workload. Every reply goes to the HistoryChecker.
class Clients {
 public:
  // The arguments must outlive this object.
  Clients(Scheduler& scheduler, SimulatedCluster& cluster, HistoryChecker& checker,
          const model::ModelSettings& settings);

  // A producer resends each batch, through random gateways, until it has a final answer.
  void AddProducer(const ProducerOptions& options);
  // A scorer sends requests through each gateway in turn, without waiting for replies.
  void AddScorer(Duration interval);
  // Sends `request` once. `on_done` gets whether the answer is final. It is never called if the
  // gateway dies.
  void SendBatch(const runtime::TrainRequest& request, std::move_only_function<void(bool)> on_done);
  // While this is false, producers finish their open batches and start no others.
  void set_producing(bool is_producing) { is_producing_ = is_producing; }

  const ClientCounters& counters() const { return counters_; }
  ClientCounters TakeCounters() { return std::exchange(counters_, {}); }
  size_t open_batch_count() const { return open_batch_count_; }
  // Whether every gateway has served a score that was sent after `time`.
  bool HasServedScoresSince(TimePoint time) const;
  // Whether the latest status request was sent after `time`, and showed every node as HEALTHY.
  bool IsHealthySince(TimePoint time) const;
  // The latest status, for failure messages.
  std::string DescribeStatus() const;

 private:
  struct Producer {
    std::string id;
    ProducerOptions options;
    std::vector<runtime::TrainRequest> batches;
  };

  NodeId DrawGateway();
  runtime::TrainRequest MakeBatch(const Producer& producer, uint64_t index);
  runtime::TrainRequest MakeConflictingBatch(const Producer& producer, uint64_t index);
  void ProduceBatch(Producer& producer);
  void SendUntilAnswered(Producer& producer, const runtime::TrainRequest& request);
  void QueryProducer(const std::string& producer_id);
  void SendScore(uint32_t gateway_index, Duration interval);
  void PollStatus();

  Scheduler& scheduler_;
  SimulatedCluster& cluster_;
  HistoryChecker& checker_;
  const model::ModelSettings& settings_;

  std::deque<Producer> producers_;
  bool is_producing_ = true;
  size_t open_batch_count_ = 0;
  ClientCounters counters_;
  // For each gateway, when the request was sent.
  runtime::NodeTable<TimePoint> served_score_times_{kDistantPast};
  TimePoint status_time_ = kDistantPast;
  std::optional<wire::ClusterReport> report_;
};

}  // namespace neurocut::simulation
