#include "tools/bench/hedging_clients.h"

#include <algorithm>
#include <utility>

namespace neurocut::tools {
namespace {

// A client then has the outcome of its last tick before its next one.
constexpr size_t kClientCount = 64;

}  // namespace

HedgingClients::HedgingClients(GatewayPool& pool, uint64_t seed)
    : pool_(pool), hedger_(pool.gateway_count(), kClientCount, seed) {
  for (size_t index = 0; index < kClientCount; ++index) {
    client_gateway_indices_.push_back((seed + index) % pool.gateway_count());
  }
}

size_t HedgingClients::SelectConnection(TimePoint now) {
  client_index_ = (client_index_ + 1) % kClientCount;
  is_tick_empty_ = true;
  const size_t capacity = pool_.SelectGateway(client_gateway_indices_[client_index_], now);
  return capacity != 0 ? capacity : pool_.SelectConnection(now);
}

void HedgingClients::AddRequest(const PoolRequest& request) {
  NEUROCUT_CHECK(request.id == first_id_ + requests_.size());
  requests_.push_back({request, client_index_, pool_.GetSelectedGatewayIndex(),
                       std::exchange(is_tick_empty_, false)});
  hedger_.AddRequest();
}

void HedgingClients::SendHedges(TimePoint now,
                                const std::function<void(PoolRequest)>& post_request) {
  for (; !requests_.empty() && requests_.front().has_outcome; ++first_id_) requests_.pop_front();
  next_hedge_id_ = std::max(next_hedge_id_, first_id_);
  // The hedges of one tick share a write.
  TimePoint tick_time = kDistantPast;
  size_t capacity = 0;
  bool needs_flush = false;
  for (; next_hedge_id_ < first_id_ + requests_.size(); ++next_hedge_id_) {
    const Request& request = requests_[next_hedge_id_ - first_id_];
    const PoolRequest& first_attempt = request.first_attempt;
    if (now < first_attempt.send_time + hedger_.GetDelay()) break;
    if (request.has_outcome || !hedger_.TakeCredit()) continue;
    if (std::exchange(tick_time, first_attempt.send_time) != first_attempt.send_time) {
      if (std::exchange(needs_flush, false)) pool_.Flush();
      capacity = pool_.SelectGateway(hedger_.DrawOtherGateway(request.gateway_index), now);
    }
    if (capacity == 0) continue;
    --capacity;
    needs_flush = true;
    post_request({first_attempt.id, first_attempt.scheduled_time, now, /*is_hedge=*/true});
  }
  if (needs_flush) pool_.Flush();
}

bool HedgingClients::AcceptOutcome(const PoolOutcome& outcome, bool has_score) {
  if (outcome.request.id < first_id_ || (outcome.request.is_hedge && !has_score)) return false;
  Request& request = requests_[outcome.request.id - first_id_];
  if (std::exchange(request.has_outcome, true)) return false;
  if (!has_score) return true;
  // The requests of one tick have about the same latency, and so are one sample.
  if (request.starts_tick) {
    hedger_.ObserveLatency(outcome.reply_time - request.first_attempt.send_time);
  }
  if (outcome.request.is_hedge) {
    client_gateway_indices_[request.client_index] = pool_.GetGatewayIndex(outcome.connection_index);
  }
  return true;
}

size_t HedgingClients::GetFirstGatewayIndex(uint64_t request_id) const {
  return requests_.at(request_id - first_id_).gateway_index;
}

}  // namespace neurocut::tools
