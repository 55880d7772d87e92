#include "transport/stream.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>
#include <vector>

#include "transport/byte_queue.h"
#include "transport/handshake_queue.h"
#include "transport/name_resolver.h"
#include "transport/socket_owner.h"
#include "transport/tls_session.h"

namespace neurocut::transport {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr size_t kReceiveBytes = 256 << 10;
// After this time without an answer, the next address of a name is tried too (RFC 8305).
constexpr Duration kAttemptDelay = 250ms;

Status MakeSocketError(std::string_view operation, int error_number) {
  return MakeError(StatusCode::kUnavailable, "cannot {}: {}", operation,
                   std::generic_category().message(error_number));
}

Status MakeClosedHandshakeError() {
  return {StatusCode::kUnavailable, "the peer closed during the TLS handshake"};
}

// The state of a stream. Pending operations share ownership, so it outlives a handler that destroys
// the Stream.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(asio::io_context& io_context, Address address, ConnectOptions options)
      : io_context_(io_context), peer_address_(std::move(address)), options_(std::move(options)) {}

  void AdoptDescriptor(int descriptor) {
    is_accepted_ = true;
    tcp::endpoint peer;
    auto size = static_cast<socklen_t>(peer.capacity());
    getpeername(descriptor, peer.data(), &size);
    asio::ip::address host = peer.address();
    if (host.is_v6() && host.to_v6().is_v4_mapped()) {
      host = asio::ip::make_address_v4(asio::ip::v4_mapped, host.to_v6());
    }
    peer_address_ = {host.to_string(), peer.port()};
    RegisterDescriptor(descriptor, peer.protocol());
  }

  void Start(StreamHandlers handlers, StreamCounters* counters) {
    handlers_ = std::move(handlers);
    if (counters != nullptr) counters_ = counters;
    if (!is_accepted_) return Dial();
    asio::post(io_context_, Guard([this] { HandleConnected(); }));
  }

  void Append(std::string_view bytes) {
    if (!is_closed_ && !is_closing_) (options_.tls ? plaintext_output_ : output_).Append(bytes);
  }

  void Flush() {
    if (is_closed_) return;
    is_drain_pending_ = true;
    if (is_open_ && !is_waiting_for_output_) SendOutput();
    if (GetQueuedByteCount() == 0) is_drain_pending_ = false;
  }

  size_t GetQueuedByteCount() const { return plaintext_output_.size() + output_.size(); }

  void LimitUnsentBytes(int byte_count) {
    setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &byte_count,
               sizeof(byte_count));
  }

  void PauseReading() { is_paused_ = !is_closing_; }

  void ResumeReading() {
    if (!std::exchange(is_paused_, false)) return;
    is_delivery_pending_ = true;
    asio::post(io_context_, Guard([this] { DeliverInput(); }));
  }

  void AcknowledgeInput() {
    const int is_enabled = 1;
    setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof(is_enabled));
  }

  void CloseAfterFlush() {
    if (std::exchange(is_closing_, true)) return;
    ResumeReading();
    Flush();
  }

  std::string GetPeerName() const { return tls_ && is_open_ ? tls_->GetPeerName() : ""; }
  const Address& peer_address() const { return peer_address_; }

  Status CheckPeerUser() {
    if (!is_peer_user_trusted_) RETURN_IF_ERROR(transport::CheckPeerUser(socket_.native_handle()));
    is_peer_user_trusted_ = true;
    return OkStatus();
  }

  TransmitState GetTransmitState() {
    int pending_bytes = 0;
    tcp_info info{};
    socklen_t size = sizeof(info);
    if (!is_connected_ || ioctl(socket_.native_handle(), SIOCOUTQ, &pending_bytes) != 0 ||
        pending_bytes == 0 ||
        getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) {
      return {};
    }
    return {.has_pending_bytes = true,
            .is_awaiting_acknowledgement = info.tcpi_unacked > 0 || info.tcpi_probes > 0,
            .time_since_acknowledgement = std::chrono::milliseconds(info.tcpi_last_ack_recv)};
  }

  PeerState GetPeerState() {
    pollfd descriptor{.fd = socket_.native_handle(), .events = POLLRDHUP};
    poll(&descriptor, 1, 0);
    if (is_closed_ || (descriptor.revents & POLLHUP) != 0) return PeerState::kClosed;
    return (descriptor.revents & POLLRDHUP) != 0 ? PeerState::kHalfClosed : PeerState::kOpen;
  }

  void Abandon() {
    is_abandoned_ = true;
    // Without close_notify, the peer reports truncation, which is right only if output is lost.
    if (tls_ && is_open_ && !is_closed_ && !has_written_close_notify_ &&
        GetQueuedByteCount() == 0) {
      tls_->WriteCloseNotify();
      send(socket_.native_handle(), output_.view().data(), output_.size(),
           MSG_DONTWAIT | MSG_NOSIGNAL);
    }
    CloseSocket();
  }

 private:
  struct Dialer {
    explicit Dialer(asio::io_context& io_context) : timer(io_context), attempt_timer(io_context) {}
    std::shared_ptr<LookupHandler> on_resolved;
    asio::steady_timer timer;
    asio::steady_timer attempt_timer;
    std::vector<tcp::endpoint> endpoints;
    std::list<tcp::socket> sockets;  // One for each endpoint that has been tried.
    size_t failure_count = 0;
  };

  // Returns a completion handler that keeps this object alive and is skipped after the close.
  template <typename Handler>
  struct GuardedHandler {
    void operator()(const auto&... arguments) {
      if (!connection->is_closed_) handler(arguments...);
    }
    std::shared_ptr<Connection> connection;
    Handler handler;
  };
  template <typename Handler>
  GuardedHandler<Handler> Guard(Handler handler) {
    return {shared_from_this(), std::move(handler)};
  }

  void Dial() {
    dialer_ = std::make_unique<Dialer>(io_context_);
    dialer_->timer.expires_after(options_.timeout);
    dialer_->timer.async_wait(Guard([this](error_code) {
      if (!dialer_) return;
      Close(MakeSocketError(dialer_->on_resolved ? "resolve " + peer_address_.host : "connect",
                            ETIMEDOUT));
    }));
    error_code is_name;
    const auto ip_address = asio::ip::make_address(peer_address_.host, is_name);
    if (!is_name) return ConnectToAny(std::vector{tcp::endpoint(ip_address, peer_address_.port)});
    // dialer_ owns the handler, so the handler cannot own this object.
    dialer_->on_resolved = std::make_shared<LookupHandler>([this](const LookupResult& endpoints) {
      endpoints.ok() ? ConnectToAny(*endpoints) : Close(endpoints.status());
    });
    ResolveAddress(io_context_, peer_address_, dialer_->on_resolved);
  }

  void ConnectToAny(const std::vector<tcp::endpoint>& endpoints) {
    dialer_->endpoints = endpoints;
    dialer_->on_resolved.reset();
    StartNextAttempt();
  }

  // Earlier attempts go on, because their address may only be distant.
  void StartNextAttempt() {
    if (dialer_->sockets.size() == dialer_->endpoints.size()) return;
    const tcp::endpoint peer = dialer_->endpoints[dialer_->sockets.size()];
    tcp::socket& socket = dialer_->sockets.emplace_back(io_context_);
    socket.async_connect(peer, Guard([this, &socket, peer](error_code error) {
                           if (dialer_) FinishAttempt(socket, peer, error);
                         }));
    dialer_->attempt_timer.expires_after(kAttemptDelay);
    dialer_->attempt_timer.async_wait(Guard([this](error_code error) {
      if (!error && dialer_) StartNextAttempt();
    }));
  }

  void FinishAttempt(tcp::socket& socket, const tcp::endpoint& peer, error_code error) {
    // With nothing listening, TCP can connect an ephemeral port to itself.
    if (!error && socket.local_endpoint(error) == peer) {
      std::ignore = socket.set_option(tcp::socket::linger(true, 0), error);
      error = asio::error::connection_refused;
    }
    if (error) {
      if (++dialer_->failure_count < dialer_->endpoints.size()) return StartNextAttempt();
      return Close(MakeSocketError("connect", error.value()));
    }
    // Asio never clears EPOLLOUT, which would wake each wait for input.
    RegisterDescriptor(socket.release(error), peer.protocol());
    dialer_.reset();
    HandleConnected();
  }

  void RegisterDescriptor(int descriptor, const tcp& protocol) {
    error_code error;
    std::ignore = socket_.assign(protocol, descriptor, error);
    if (error) close(descriptor);
  }

  void HandleConnected() {
    error_code error;
    std::ignore = socket_.set_option(tcp::no_delay(true), error);
    if (error) return Close(MakeSocketError("set TCP_NODELAY", error.value()));
    is_connected_ = true;
    if (options_.tls) {
      using enum TlsSession::Side;
      tls_.emplace(*options_.tls, is_accepted_ ? kServer : kClient, output_);
      if (!is_accepted_ && options_.verify_host_name) {
        if (Status status = tls_->ExpectHost(peer_address_.host); !status.ok()) {
          return Close(std::move(status));
        }
      }
      if (!is_accepted_) Decrypt({});
    } else {
      HandleOpen();
    }
    DeliverInput();
  }

  void HandleOpen() {
    is_open_ = true;
    if (handlers_.on_open) handlers_.on_open();
    if (!is_closed_ && !is_waiting_for_output_) ContinueOutput();
  }

  void Receive() {
    ByteQueue ciphertext;
    ByteQueue& destination = tls_ ? ciphertext : input_;
    const std::span<char> space = destination.Reserve(kReceiveBytes);
    const ssize_t count = recv(socket_.native_handle(), space.data(), space.size(), MSG_DONTWAIT);
    ++counters_->receive_calls;
    if (count > 0) {
      counters_->received_bytes += count;
      destination.Commit(count);
      if (tls_ && !is_closing_) Decrypt(ciphertext.view());
    } else if (count == 0) {
      is_input_ended_ = true;
    } else if (errno != EAGAIN && errno != EINTR) {
      Close(is_output_ended_ ? OkStatus() : MakeSocketError("receive", errno));
    }
    ciphertext.Consume(ciphertext.size());
    DeliverInput();
  }

  void Decrypt(std::string_view ciphertext) {
    Status status = tls_->Decrypt(ciphertext, input_);
    if (status.ok() && !is_open_ && tls_->IsEstablished()) HandleOpen();
    // Handshake records and alerts.
    if (!is_closed_ && !is_waiting_for_output_ && !output_.empty()) SendBufferedBytes();
    if (!status.ok()) return Close(std::move(status));
    if (tls_->HasReceivedCloseNotify()) is_input_ended_ = true;
  }

  void DeliverInput() {
    is_delivery_pending_ = false;
    if (!is_closed_ && !is_paused_ && !is_closing_ && !input_.empty()) {
      const size_t count = handlers_.on_data(input_.view());
      NEUROCUT_CHECK(count <= input_.size());
      input_.Consume(count);
    }
    input_.Consume(is_closing_ ? input_.size() : 0);
    input_.ShrinkToFit();
    if (is_closed_ || is_paused_) return;
    if (!is_input_ended_) return WaitForInput();
    if (!is_open_) return Close(MakeClosedHandshakeError());
    if (!is_closing_ && handlers_.on_input_end) {
      // If on_data paused and resumed, it has yet to see the input that it left.
      if (!is_delivery_pending_) handlers_.on_input_end();
      return;
    }
    if (!is_closing_ || is_output_ended_) Close(OkStatus());
  }

  // Unlike async_read_some, a wait makes no speculative recv and needs no buffer.
  void WaitForInput() {
    if (!is_connected_ || std::exchange(is_waiting_for_input_, true)) return;
    socket_.async_wait(
        tcp::socket::wait_read, Guard([this](error_code error) {
          if (error) return Close(MakeSocketError("receive", error.value()));
          // The answer to the ClientHello has the costly operations.
          if (!is_accepted_ || !tls_ || has_sent_bytes_) return HandleReadable();
          asio::use_service<HandshakeQueue>(io_context_)
              .Enqueue(std::bind_front(&Connection::AnswerClientHello, shared_from_this()),
                       BootClock::now());
        }));
  }

  // Returns false if the client has given up while it waited, or this side has closed.
  bool AnswerClientHello() {
    if (is_closed_) return false;
    if (GetPeerState() != PeerState::kOpen) {
      Close(MakeClosedHandshakeError());
      return false;
    }
    HandleReadable();
    return true;
  }

  void HandleReadable() {
    is_waiting_for_input_ = false;
    // Reading ahead of a pending delivery would let input_ grow without bound.
    if (!is_paused_ && !is_delivery_pending_) Receive();
  }

  void ContinueOutput() {
    SendOutput();
    if (is_closed_ || GetQueuedByteCount() > 0) return;
    if (std::exchange(is_drain_pending_, false) && handlers_.on_drained) handlers_.on_drained();
  }

  void SendOutput() {
    if (is_output_ended_) return;
    if (is_open_ && !plaintext_output_.empty()) {
      Status status = tls_->Encrypt(plaintext_output_.view());
      if (!status.ok()) return Close(std::move(status));
      plaintext_output_.Consume(plaintext_output_.size());
    }
    const bool is_final = is_open_ && is_closing_;
    if (is_final && tls_ && !std::exchange(has_written_close_notify_, true)) {
      tls_->WriteCloseNotify();
    }
    if (!output_.empty()) SendBufferedBytes();
    if (!is_final || is_closed_ || !output_.empty()) return;
    is_output_ended_ = true;
    if (is_input_ended_ || shutdown(socket_.native_handle(), SHUT_WR) != 0) Close(OkStatus());
  }

  void SendBufferedBytes() {
    const ssize_t count = send(socket_.native_handle(), output_.view().data(), output_.size(),
                               MSG_DONTWAIT | MSG_NOSIGNAL);
    ++counters_->send_calls;
    has_sent_bytes_ = true;
    if (count >= 0) {
      counters_->sent_bytes += count;
      output_.Consume(count);
    } else if (errno != EAGAIN && errno != EINTR) {
      return Close(MakeSocketError("send", errno));
    }
    if (output_.empty()) return;
    is_waiting_for_output_ = true;
    socket_.async_wait(tcp::socket::wait_write, Guard([this](error_code error) {
                         is_waiting_for_output_ = false;
                         if (error) return Close(MakeSocketError("send", error.value()));
                         ContinueOutput();
                       }));
  }

  void Close(Status cause) {
    if (is_closed_) return;
    CloseSocket();
    asio::post(io_context_, [self = shared_from_this(), cause = std::move(cause)] {
      StreamHandlers handlers = std::exchange(self->handlers_, {});
      if (!self->is_abandoned_ && handlers.on_close) handlers.on_close(cause);
    });
  }

  void CloseSocket() {
    is_closed_ = true;
    is_connected_ = false;
    dialer_.reset();
    error_code ignored;
    std::ignore = socket_.close(ignored);
  }

  asio::io_context& io_context_;
  tcp::socket socket_{io_context_};
  Address peer_address_;
  ConnectOptions options_;
  std::unique_ptr<Dialer> dialer_;  // Only while connecting.
  StreamHandlers handlers_;
  StreamCounters unreported_counters_;
  StreamCounters* counters_ = &unreported_counters_;

  ByteQueue input_;             // Plaintext.
  ByteQueue plaintext_output_;  // Only with TLS.
  ByteQueue output_;            // As sent on the wire.
  std::optional<TlsSession> tls_;

  bool is_accepted_ = false;
  bool is_connected_ = false;  // TCP.
  bool is_open_ = false;       // TCP and TLS.
  bool is_peer_user_trusted_ = false;
  bool has_sent_bytes_ = false;
  bool is_paused_ = false;
  bool is_delivery_pending_ = false;
  bool is_waiting_for_input_ = false;
  bool is_waiting_for_output_ = false;
  bool is_drain_pending_ = false;
  bool is_closing_ = false;
  bool has_written_close_notify_ = false;
  bool is_input_ended_ = false;
  bool is_output_ended_ = false;
  bool is_closed_ = false;
  bool is_abandoned_ = false;
};

class SocketStream final : public Stream {
 public:
  explicit SocketStream(std::shared_ptr<Connection> connection)
      : connection_(std::move(connection)) {}
  ~SocketStream() override { connection_->Abandon(); }

  void Start(StreamHandlers handlers, StreamCounters* counters) override {
    connection_->Start(std::move(handlers), counters);
  }
  void Append(std::string_view bytes) override { connection_->Append(bytes); }
  void Flush() override { connection_->Flush(); }
  size_t GetQueuedByteCount() const override { return connection_->GetQueuedByteCount(); }
  void LimitUnsentBytes(int byte_count) override { connection_->LimitUnsentBytes(byte_count); }
  void PauseReading() override { connection_->PauseReading(); }
  void ResumeReading() override { connection_->ResumeReading(); }
  void AcknowledgeInput() override { connection_->AcknowledgeInput(); }
  void CloseAfterFlush() override { connection_->CloseAfterFlush(); }
  std::string GetPeerName() const override { return connection_->GetPeerName(); }
  Status CheckPeerUser() override { return connection_->CheckPeerUser(); }
  const Address& peer_address() const override { return connection_->peer_address(); }
  TransmitState GetTransmitState() override { return connection_->GetTransmitState(); }
  PeerState GetPeerState() override { return connection_->GetPeerState(); }

 private:
  std::shared_ptr<Connection> connection_;
};

}  // namespace

std::unique_ptr<Stream> Stream::Connect(asio::io_context& io_context, Address address,
                                        ConnectOptions options) {
  return std::make_unique<SocketStream>(
      std::make_shared<Connection>(io_context, std::move(address), std::move(options)));
}

std::unique_ptr<Stream> Stream::Adopt(asio::io_context& io_context, int descriptor,
                                      const std::optional<TlsContext>& tls) {
  auto connection = std::make_shared<Connection>(io_context, Address(), ConnectOptions{.tls = tls});
  connection->AdoptDescriptor(descriptor);
  return std::make_unique<SocketStream>(std::move(connection));
}

}  // namespace neurocut::transport
