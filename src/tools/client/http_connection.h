// An asynchronous, pipelined HTTP/1.1 client connection.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string_view>

#include "base/status.h"
#include "base/time.h"
#include "tools/client/endpoint.h"
#include "transport/stream.h"

namespace neurocut::tools {

struct HttpResponse {
  int status_code = 0;
  std::string_view body;            // Valid only during the handler's call.
  Duration gateway_elapsed_time{};  // See kElapsedFieldName.
};

// OK for 200. Otherwise the error in the body, with the status code that base/status.h lists.
Status ToStatus(const HttpResponse& response);

// Not thread-safe: one thread runs `io_context`, which must outlive the connection, and makes all
// calls. No method calls a handler before it returns. Any method, including the destructor, may be
// called from a handler. The destructor drops outstanding handlers without a call.
class HttpConnection {
 public:
  // An error means that no response came. Its code is kAborted if the server did not run the
  // request, because an earlier response had "Connection: close". It is kUnauthenticated after a
  // failed TLS handshake, and kDataLoss if another cluster than Endpoint::cluster ran the request.
  // Otherwise it is kUnavailable, and the request may or may not have run.
  using Handler = std::move_only_function<void(StatusOr<HttpResponse>)>;

  // Connects on the first request, and again on the first request after a failure.
  static std::unique_ptr<HttpConnection> Create(boost::asio::io_context& io_context,
                                                Endpoint endpoint);

  virtual ~HttpConnection() = default;

  // Queue a request until the next Flush. Handlers run in the order of their requests. There is no
  // timeout and no resend.
  virtual void Get(std::string_view path, Handler on_response) = 0;
  virtual void Post(std::string_view path, std::string_view json_body, Handler on_response) = 0;
  // Sends the queued requests with one system call.
  virtual void Flush() = 0;

  // False if the next request would open a new TCP connection.
  virtual bool IsOpen() const = 0;
  // Requests whose handler has not been called.
  virtual size_t GetOutstandingCount() const = 0;
  virtual const Endpoint& endpoint() const = 0;
};

}  // namespace neurocut::tools
