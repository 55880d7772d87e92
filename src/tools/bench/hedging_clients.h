#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <vector>

#include "tools/bench/gateway_pool.h"
#include "tools/client/score_hedger.h"

namespace neurocut::tools {

// Makes the ticks of one stream of scores behave like separate clients that hedge, as
// BlockingClient does. Request ids must count up from 0. Not thread-safe.
class HedgingClients {
 public:
  // `pool` must outlive this object.
  HedgingClients(GatewayPool& pool, uint64_t seed);

  // Like GatewayPool::SelectConnection, for the next client.
  size_t SelectConnection(TimePoint now);
  // For the first attempt of a request, which goes to the selected connection.
  void AddRequest(const PoolRequest& request);
  // Calls `post_request` for each request that is due for a hedge, with a connection selected, and
  // flushes the pool.
  void SendHedges(TimePoint now, const std::function<void(PoolRequest)>& post_request);

  // Returns whether this attempt's outcome is the request's: a first attempt's outcome is, and so
  // is a hedge's score, unless the other one has come earlier.
  bool AcceptOutcome(const PoolOutcome& outcome, bool has_score);
  size_t GetFirstGatewayIndex(uint64_t request_id) const;

 private:
  struct Request {
    PoolRequest first_attempt;
    size_t client_index = 0;
    size_t gateway_index = 0;
    bool starts_tick = false;
    bool has_outcome = false;
  };

  GatewayPool& pool_;
  ScoreHedger hedger_;
  std::vector<size_t> client_gateway_indices_;
  size_t client_index_ = 0;
  bool is_tick_empty_ = true;
  std::deque<Request> requests_;  // By id, from first_id_ on. All earlier ones have an outcome.
  uint64_t first_id_ = 0;
  uint64_t next_hedge_id_ = 0;  // Earlier requests are past their time for a hedge.
};

}  // namespace neurocut::tools
