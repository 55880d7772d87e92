#include "api/client_connection.h"

#include <openssl/ssl.h>

#include "api/grpc/grpc_session.h"
#include "api/http_session.h"

namespace neurocut::api {
namespace {

// The start of HTTP/2's connection preface. RFC 9113 reserves this method name.
constexpr std::string_view kHttp2Prefix = "PRI ";

int SelectProtocol(SSL*, const unsigned char** selected, unsigned char* selected_size,
                   const unsigned char* offered, unsigned int offered_size, void*) {
  // HTTP/2 carries only gRPC here, so curl and browsers must get HTTP/1.1.
  static constexpr unsigned char kProtocols[] = "\x08http/1.1\x02h2";
  const int result =
      SSL_select_next_proto(const_cast<unsigned char**>(selected), selected_size, kProtocols,
                            sizeof(kProtocols) - 1, offered, offered_size);
  return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_NOACK;
}

}  // namespace

ClientConnection::ClientConnection(ThreadContext& thread, std::unique_ptr<transport::Stream> stream,
                                   Status refusal, std::move_only_function<void()> on_close,
                                   std::move_only_function<void()> on_authenticated)
    : thread_(thread), stream_(std::move(stream)) {
  stream_->Start({.on_data = [this](std::string_view input) { return HandleInput(input); },
                  .on_input_end = [this] { session_->HandleInputEnd(); },
                  .on_drained = [this] { session_->WriteResponses(); },
                  .on_close = [on_close = std::move(on_close)](Status) mutable { on_close(); }});
  auto session = std::make_unique<HttpSession>(thread_, *stream_);
  if (!refusal.ok()) {
    is_protocol_known_ = true;
    session->Refuse(std::move(refusal));
  }
  session->usage().on_authenticated = std::move(on_authenticated);
  session_ = std::move(session);
}

bool ClientConnection::HasExpired(TimePoint now) {
  // Unread responses of clients without a token must not cause refusals for clients with one.
  const bool must_release_buffers = !session_->usage().is_authenticated &&
                                    stream_->GetQueuedByteCount() > 0 &&
                                    thread_.server.IsOverBufferLimit();
  return must_release_buffers || session_->HasExpired(now);
}

size_t ClientConnection::HandleInput(std::string_view input) {
  if (!is_protocol_known_) {
    if (input.starts_with(kHttp2Prefix)) {
      const auto unused_session = std::exchange(session_, CreateGrpcSession(thread_, *stream_));
      session_->usage().on_authenticated = std::move(unused_session->usage().on_authenticated);
    } else if (kHttp2Prefix.starts_with(input)) {
      return 0;
    }
    is_protocol_known_ = true;
  }
  return session_->HandleInput(input);
}

void EnableProtocolNegotiation(const transport::TlsContext& tls) {
  SSL_CTX_set_alpn_select_cb(tls.native_handle(), SelectProtocol, nullptr);
}

}  // namespace neurocut::api
