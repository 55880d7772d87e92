// An accepted connection, which speaks HTTP/1.x or gRPC.
#pragma once

#include <functional>
#include <memory>

#include "api/http_context.h"
#include "api/session.h"
#include "transport/stream.h"

namespace neurocut::api {

// One thread makes all calls.
class ClientConnection {
 public:
  // `on_close` may destroy the connection, and is never called from one of its methods. Unless
  // `refusal` is OK, it is the only response. See ConnectionUsage for `on_authenticated`.
  ClientConnection(ThreadContext& thread, std::unique_ptr<transport::Stream> stream, Status refusal,
                   std::move_only_function<void()> on_close,
                   std::move_only_function<void()> on_authenticated = nullptr);

  // See Session::HasExpired.
  bool HasExpired(TimePoint now);

 private:
  size_t HandleInput(std::string_view input);

  ThreadContext& thread_;
  std::unique_ptr<transport::Stream> stream_;
  std::unique_ptr<Session> session_;
  bool is_protocol_known_ = false;
};

// Makes a server that uses `tls` negotiate HTTP/1.1, or HTTP/2 with a client that offers only that.
void EnableProtocolNegotiation(const transport::TlsContext& tls);

}  // namespace neurocut::api
