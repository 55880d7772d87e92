// When a client sends a late score to a second gateway. See journal/client-hedging.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>

#include "base/random.h"
#include "dataflow/hedge_policy.h"

namespace neurocut::tools {

// A client uses one gateway until a hedge is answered first, and from then on the hedge's gateway.
// It thus leaves a slow gateway after a few requests, without an estimate for each gateway.
// clients/python/neurocut/hedging.py has the same policy. Reads no clock, and is not thread-safe.
class ScoreHedger {
 public:
  // On a cluster that answers sooner, a hedge could only add load.
  static constexpr Duration kMinDelay = 10ms;

  // `client_count` clients share the delay and the budget.
  ScoreHedger(size_t gateway_count, size_t client_count, uint64_t seed)
      : gateway_count_(gateway_count),
        budget_(kMaxHedgeShare, kMaxCreditPerClient * static_cast<double>(client_count)),
        random_(seed) {}

  void AddRequest() { budget_.AddRequest(); }
  // From sending a request to its first score.
  void ObserveLatency(Duration latency) { latency_.AddSample(latency); }
  // A request without a response for this long should be hedged.
  Duration GetDelay() const { return std::max(kMinDelay, latency_.value().value_or(kMinDelay)); }

  // Returns the hedge's gateway, or nullopt if there is no other gateway or no budget.
  std::optional<size_t> StartHedge(size_t gateway_index) {
    if (!TakeCredit()) return std::nullopt;
    return DrawOtherGateway(gateway_index);
  }

  // The two parts of StartHedge, for several requests that go to one gateway together.
  bool TakeCredit() {
    if (gateway_count_ < 2 || !budget_.has_credit()) return false;
    budget_.SpendCredit();
    return true;
  }
  size_t DrawOtherGateway(size_t gateway_index) {
    return (gateway_index + 1 + random_.DrawBelow(gateway_count_ - 1)) % gateway_count_;
  }

 private:
  // The delay leaves part of the budget for a gateway that stalls.
  static constexpr double kDelayQuantile = 0.93;
  static constexpr double kMaxHedgeShare = 0.1;
  static constexpr double kMaxCreditPerClient = 20;
  // Consecutive requests are late together, so each may move the delay only a little.
  static constexpr double kDelayStepSize = 0.02;

  size_t gateway_count_;
  dataflow::QuantileTracker latency_{kDelayQuantile, kDelayStepSize};
  dataflow::HedgeBudget budget_;
  Random random_;
};

}  // namespace neurocut::tools
