// Limits on what clients may send and hold. docs/http-api.md lists them.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace neurocut {

struct HttpLimits {
  uint32_t max_header_bytes = 16 << 10;
  size_t max_body_bytes = 32 << 20;
  // A larger body is parsed on another thread, so that it delays no other connection.
  size_t max_inline_body_bytes = 256 << 10;
  size_t max_connections = 10'000;
  // Over all connections: partly received requests, requests in progress and unsent replies.
  size_t max_buffered_bytes = 512 << 20;
  // A connection is not read while it has this many requests, or rows, without a written reply.
  size_t max_pipelined_requests = 4096;
  size_t max_pipelined_rows = 100'000;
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

}  // namespace neurocut
