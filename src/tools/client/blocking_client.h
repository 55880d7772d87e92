// A blocking client with failover between gateways.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "tools/client/endpoint.h"

namespace neurocut::tools {

// Whether the same request may succeed later.
bool IsRetryable(const Status& error);

struct RetryPolicy {
  // An attempt without a response for this long moves to the next endpoint.
  Duration attempt_timeout = 15s;
  // Retries end this long after the first failure. With 0, each endpoint is tried once.
  Duration retry_timeout = 0s;
  // Optional. Gets the error that causes each retry.
  std::function<void(const Status&)> on_retry;
};

// Resends a request to the next endpoint after a lost connection, a timeout, 429, 503 or 504, and
// if a score is stale by the time that it would be returned, or has a lower version than an earlier
// one. Every request of the HTTP interface is safe to resend. A small score that is the only
// outstanding request is also hedged; see ScoreHedger. Not thread-safe.
class BlockingClient {
 public:
  // `endpoints` must not be empty.
  explicit BlockingClient(std::vector<Endpoint> endpoints, RetryPolicy policy = {});
  ~BlockingClient();

  // Return the body of a 200 response, or the last error. No other request may be outstanding.
  StatusOr<std::string> Get(std::string_view path);
  StatusOr<std::string> Post(std::string_view path, std::string_view json_body);
  // Like Get("/v1/status"), but also fails over from a gateway that has no coordinator or no
  // version. If every gateway lacks one, it returns the first 200 response.
  StatusOr<std::string> FetchStatus();

  // Pipelining. These queue a request until the next call of AwaitResponse, which returns the
  // outcome of the oldest outstanding request.
  void EnqueueGet(std::string_view path);
  void EnqueuePost(std::string_view path, std::string json_body);
  StatusOr<std::string> AwaitResponse();
  // Like AwaitResponse, but if each endpoint has failed `max_round_count` times before the retries
  // end, it drops all outstanding requests and returns nullopt. The retries of the next request
  // then end when these would have.
  std::optional<StatusOr<std::string>> AwaitResponseOrCancel(size_t max_round_count);
  // Whether AwaitResponse has a successful response to return without waiting.
  bool HasResponse() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace neurocut::tools
