#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "tests/simulation/seeds.h"
#include "tests/simulation/simulated_cluster.h"

namespace neurocut::scoring {

struct ClientOptions {
  double rows_per_second = 0;  // On a Poisson schedule.
  uint32_t window = 0;         // Further requests, each of which is replaced once it is answered.
  uint32_t row_count = 1;
  std::string producer_id;  // Empty for scoring.
  Duration timeout = runtime::kDefaultScoreTimeout;
  float input_value = 1;
  uint32_t connection_count = 8;
  uint32_t inputs_per_field = 1;
  // If set, the requests of `rows_per_second` are sent together at each multiple of it.
  Duration period{};
  uint32_t gateway_index = 0;
};

struct Exchange {
  bool IsMiss() const { return code != StatusCode::kOk || latency >= 50ms; }

  TimePoint send_time;
  Duration latency = Duration::max();
  StatusCode code = StatusCode::kUnknown;
};

struct Client {
  // Of the requests that were sent before `end_time`.
  double GetShare(absl::FunctionRef<bool(const Exchange&)> predicate,
                  TimePoint end_time = kDistantFuture) const;
  double GetMissShare() const;
  size_t CountAnswers(StatusCode code) const;

  ClientOptions options;
  uint64_t first_connection_id = 0;
  std::vector<Exchange> exchanges;
  uint64_t row_count = 0;   // Of the successful requests that were answered during the load.
  bool is_stopped = false;  // Ends the requests of `rows_per_second`.
};

// Three simulated one-core servers, which together score about kCapacity rows a second.
class LoadedCluster {
 public:
  static constexpr double kCapacity = 10'000;

  explicit LoadedCluster(const runtime::Tuning& tuning = {},
                         uint64_t seed = simulation::GetFirstSeed(), uint32_t gateway_count = 1);

  simulation::Scheduler& scheduler() { return scheduler_; }
  simulation::SimulatedCluster& cluster() { return cluster_; }
  NodeId gateway() const { return cluster_.topology().GetGateway(0); }

  Client& AddClient(ClientOptions options);
  runtime::ScoreRequest MakeScoreRequest(const ClientOptions& options);
  // Runs for `duration`, stops the clients, and expects an answer to every request.
  void FinishLoad(Duration duration);

 private:
  void ScheduleArrival(Client& client);
  // `due_count` is the fraction of a request that earlier bursts have left.
  void ScheduleBurst(Client& client, double due_count);
  void SendRequest(Client& client, bool is_replaced);

  const std::unique_ptr<model::Network> model_;
  simulation::Scheduler scheduler_;
  simulation::SimulatedCluster cluster_;
  std::deque<Client> clients_;
  size_t open_request_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace neurocut::scoring
