// Limits on what clients may send and hold. docs/api.md lists them.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "runtime/tuning.h"

namespace neurocut::api {

struct HttpLimits {
  // What each connection may hold whatever the others hold, and all that it may without a token.
  size_t GetReservedBytes() const { return max_buffered_bytes / max_connections; }

  uint32_t max_header_bytes = 16 << 10;
  size_t max_body_bytes = 32 << 20;
  // A larger body, or one that exceeds a ParseBudget of this size, is parsed on another thread, so
  // that it delays no other connection.
  size_t max_inline_body_bytes = 256 << 10;
  // HttpServer::Start lowers these two to fit the process's limit of file descriptors.
  size_t max_connections = 10'000;
  // This many further connections get a 429 response. Any more are closed at once.
  size_t max_refused_connections = 256;
  // Over all connections: partly received requests, requests in progress and unsent replies.
  size_t max_buffered_bytes = 512 << 20;
  // The same for one connection. A pipeline takes no more requests once it holds half of this.
  size_t max_connection_bytes = 128 << 20;
  // A connection is not read while it has this many requests, or rows, without a written reply.
  size_t max_pipelined_requests = 4096;
  size_t max_pipelined_rows = 100'000;
  // The same for requests that carry no rows or no valid token, which no admission control bounds.
  size_t max_pipelined_queries = 16;
  Duration score_latency_target =
      runtime::Tuning().scoring.score_latency_target;  // See ParseLimiter.
  // Without a request in progress.
  Duration idle_timeout = 120s;
  // From the first to the last byte of a request.
  Duration receive_timeout = 30s;
  // For a client that does not read its replies.
  Duration send_timeout = 30s;
  // From HttpServer::Drain, for further requests on open connections, and for all responses.
  Duration drain_grace_period = 1s;
  Duration drain_timeout = 5s;
};

}  // namespace neurocut::api
