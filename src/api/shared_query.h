// Lets many requests share one service call that takes no arguments.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

namespace neurocut::api {

// Bounds the calls in flight, however many requests arrive. A request gets the reply of a call that
// started after it arrived, so sharing never returns an older answer. Not thread-safe.
class SharedQuery {
 public:
  // `start_call` calls the service, and returns the ticket of the reply.
  explicit SharedQuery(std::move_only_function<uint64_t()> start_call)
      : start_call_(std::move(start_call)) {}

  void AddRequest(uint64_t request_ticket) {
    waiting_tickets_.push_back(request_ticket);
    StartCallIfAllowed();
  }

  // Returns the tickets of the call's requests, or none if the call is not one of this query.
  std::vector<uint64_t> FinishCall(uint64_t call_ticket) {
    auto call = calls_.extract(call_ticket);
    if (!call) return {};
    StartCallIfAllowed();
    return std::move(call.mapped());
  }

 private:
  // More than one, so that a few pollers do not wait for each other's timeouts during an outage.
  static constexpr size_t kMaxCallsInFlight = 4;

  void StartCallIfAllowed() {
    if (waiting_tickets_.empty() || calls_.size() >= kMaxCallsInFlight) return;
    calls_.emplace(start_call_(), std::exchange(waiting_tickets_, {}));
  }

  std::move_only_function<uint64_t()> start_call_;
  std::vector<uint64_t> waiting_tickets_;
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> calls_;  // Request tickets by call ticket.
};

}  // namespace neurocut::api
