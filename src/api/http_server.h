// A gateway's port for clients: HTTP/1.x and gRPC (docs/api.md).
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "api/access.h"
#include "api/limits.h"
#include "api/metrics.h"
#include "base/status.h"
#include "model/settings.h"
#include "runtime/commit_tokens.h"
#include "runtime/gateway_service.h"
#include "runtime/topology.h"
#include "runtime/traffic_counters.h"
#include "transport/address.h"
#include "transport/credentials.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace neurocut::api {

struct HttpServerOptions {
  // Port 0 picks a free port. An address beyond loopback requires `tls` and `tokens`.
  transport::Address address = {"127.0.0.1", 8470};
  size_t thread_count = 1;
  // Optional. If set, the server has no serving thread, and its handlers run in this context. One
  // thread must run it, and must have stopped for good before the server is destroyed.
  boost::asio::io_context* io_context = nullptr;
  std::optional<transport::TlsFiles> tls;
  // If empty, requests need no token, and only this process's user and root may train or
  // administer.
  std::vector<BearerToken> tokens;
  model::ModelSettings settings;
  runtime::Topology topology;
  std::string cluster_id;
  // The model's name in the Open Inference Protocol.
  std::string model_name;
  // The TOML text that GET /v1/model returns.
  std::string model_text;
  // Network::GetFingerprint, which GET /v1/model returns.
  uint64_t model_fingerprint = 0;
  // Optional. The server adds to these counters, or else to its own.
  std::shared_ptr<runtime::TrafficCounters> traffic;
  // Optional. It must outlive the server.
  runtime::CommitTokens* commit_tokens = nullptr;
  // Optional. Called for each GET /metrics, on any of the server's threads.
  std::function<std::vector<MetricSample>()> collect_extra_metrics;
  // Optional and thread-safe. Runs a task on the service's thread after its present work, so that
  // all replies of that work share one write on each connection.
  std::function<void(std::move_only_function<void()>)> post_to_service;
  HttpLimits limits;
};

// Serves from Start until destruction. The destructor closes all connections and joins the threads.
class HttpServer {
 public:
  // `service` must be thread-safe and outlive the server. It may run or destroy reply handlers on
  // any thread, also after the server is destroyed.
  static StatusOr<std::unique_ptr<HttpServer>> Start(HttpServerOptions options,
                                                     runtime::GatewayService& service);

  virtual ~HttpServer() = default;

  // Has the port that was bound.
  virtual const transport::Address& address() const = 0;

  // Stops listening, fails readiness probes, and ends each connection after its responses. Calls
  // `on_done` on one of the server's threads, when no connection is left or after
  // HttpLimits::drain_timeout. Call it once, from any thread.
  virtual void Drain(std::move_only_function<void(size_t open_connection_count)> on_done) = 0;
};

}  // namespace neurocut::api
