#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "tools/client/http_connection.h"

namespace neurocut::tools {

// The failure code of a request behind a response with "Connection: close", which the gateway has
// not run (RFC 9112, section 9.6).
inline constexpr std::string_view kNotProcessedCode = "not_processed";

struct PoolOptions {
  size_t connections_per_gateway = 1;
  // A connection takes no more requests than this.
  size_t max_outstanding_count = 1;
  // A connection whose oldest request is this old is used only if no other is available.
  Duration stall_threshold{};
  // A connection that has requests and gets no response for this long is closed.
  Duration response_timeout{};
};

struct PoolRequest {
  uint64_t id = 0;
  TimePoint scheduled_time;
  TimePoint send_time;
  bool is_hedge = false;
};

struct PoolOutcome {
  PoolRequest request;
  size_t connection_index = 0;
  TimePoint reply_time;
  HttpResponse response;          // status_code is 0 if there was no response.
  std::string_view failure_code;  // Empty for status 200.
};

// Pipelined connections to all gateways, which take turns. Each request gets exactly one outcome.
// Not thread-safe: the thread that runs `io_context` makes all calls.
class GatewayPool {
 public:
  // It must not call the pool.
  using OutcomeHandler = std::move_only_function<void(const PoolOutcome&)>;

  // `first_index` staggers the rotations of several pools.
  GatewayPool(boost::asio::io_context& io_context, std::span<const Endpoint> endpoints,
              PoolOptions options, size_t first_index, OutcomeHandler on_outcome);
  GatewayPool(const GatewayPool&) = delete;
  GatewayPool& operator=(const GatewayPool&) = delete;

  // Closes connections that timed out, and probes those that are not open. Call it every tick.
  void CheckConnections(TimePoint now);

  // Selects the connection for the following requests: the next gateway's one with the fewest
  // requests. Returns how many it can take; 0 if every connection is down or full.
  size_t SelectConnection(TimePoint now);
  // The same among the connections of one gateway. Returns 0 also if they are all stalled.
  size_t SelectGateway(size_t gateway_index, TimePoint now);
  void Post(std::string_view path, std::string_view json_body, PoolRequest request);
  void Get(std::string_view path, PoolRequest request);
  // Writes the requests of the selected connection.
  void Flush();

  // Whether every connection is in its handshake, as at the start of a run.
  bool IsConnecting() const;

  // Fails all outstanding requests with "timeout".
  void AbandonRequests();

  size_t connection_count() const { return links_.size(); }
  size_t gateway_count() const { return gateway_count_; }
  size_t GetSelectedGatewayIndex() const { return GetGatewayIndex(selected_index_); }
  size_t GetGatewayIndex(size_t connection_index) const {
    return connection_index % gateway_count_;
  }
  size_t outstanding_count() const { return outstanding_count_; }

 private:
  // A link is used only after a response to a probe, so that no request waits for a dead gateway.
  enum class LinkState { kDown, kProbing, kOpen };

  struct Link {
    Endpoint endpoint;
    std::unique_ptr<HttpConnection> connection;
    LinkState state = LinkState::kDown;
    std::deque<PoolRequest> requests;
    // The last response, state change, or request on an idle connection.
    TimePoint progress_time = kDistantPast;
  };

  bool IsStalled(const Link& link, TimePoint now) const;
  HttpConnection::Handler TrackRequest(PoolRequest request);
  void SendProbe(size_t link_index, TimePoint now);
  // Closes the links without requests that go to the same gateway as `link_index`.
  void CloseIdleLinks(size_t link_index);
  void FinishRequest(size_t link_index, HttpResponse response, std::string_view failure_code);
  void CloseLink(size_t link_index, std::string_view failure_code);

  boost::asio::io_context& io_context_;
  PoolOptions options_;
  OutcomeHandler on_outcome_;
  size_t gateway_count_;
  std::vector<Link> links_;
  size_t selected_index_;
  size_t outstanding_count_ = 0;
};

}  // namespace neurocut::tools
