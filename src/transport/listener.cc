#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>

#include "transport/stream.h"

namespace neurocut::transport {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr int kMaxAcceptsPerEvent = 64;
constexpr Duration kAcceptRetryDelay = 100ms;

// Pending operations share ownership, so it outlives a handler that destroys the Listener.
struct Acceptor : std::enable_shared_from_this<Acceptor> {
  Acceptor(asio::io_context& io_context, std::optional<TlsContext> tls)
      : io_context(io_context), tls(std::move(tls)) {}

  auto MakeAcceptHandler() {
    return [self = shared_from_this()](error_code) { self->AcceptConnections(); };
  }

  void AcceptConnections() {
    for (int count = 0; count < kMaxAcceptsPerEvent && socket.is_open(); ++count) {
      const int descriptor = accept4(socket.native_handle(), nullptr, nullptr, SOCK_CLOEXEC);
      if (descriptor >= 0) {
        is_failing = false;
        on_accept(Stream::Adopt(io_context, descriptor, tls));
      } else if (errno == EAGAIN) {
        break;
      } else if (errno != ECONNABORTED && errno != EINTR) {
        // Without a free descriptor the socket stays readable, so a wait would spin.
        if (!std::exchange(is_failing, true)) {
          spdlog::warn("cannot accept a connection: {}", std::generic_category().message(errno));
        }
        retry_timer.expires_after(kAcceptRetryDelay);
        return retry_timer.async_wait(MakeAcceptHandler());
      }
    }
    if (socket.is_open()) socket.async_wait(tcp::acceptor::wait_read, MakeAcceptHandler());
  }

  asio::io_context& io_context;
  std::optional<TlsContext> tls;
  tcp::acceptor socket{io_context};
  asio::steady_timer retry_timer{io_context};
  Listener::AcceptHandler on_accept;
  bool is_failing = false;
};

class SocketListener final : public Listener {
 public:
  SocketListener(std::shared_ptr<Acceptor> acceptor, Address address)
      : acceptor_(std::move(acceptor)), address_(std::move(address)) {}
  ~SocketListener() override {
    error_code ignored;
    std::ignore = acceptor_->socket.close(ignored);
  }

  void Start(AcceptHandler on_accept) override {
    acceptor_->on_accept = std::move(on_accept);
    acceptor_->socket.async_wait(tcp::acceptor::wait_read, acceptor_->MakeAcceptHandler());
  }
  const Address& address() const override { return address_; }

 private:
  std::shared_ptr<Acceptor> acceptor_;
  Address address_;
};

}  // namespace

StatusOr<std::unique_ptr<Listener>> Listener::Open(asio::io_context& io_context,
                                                   const Address& address,
                                                   std::optional<TlsContext> tls) {
  if (!tls && !address.IsLoopback()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "cannot listen on {}: an address beyond loopback requires TLS credentials",
                     address.ToString());
  }
  auto acceptor = std::make_shared<Acceptor>(io_context, std::move(tls));
  tcp::acceptor& socket = acceptor->socket;
  try {
    const tcp::endpoint endpoint =
        *tcp::resolver(io_context)
             .resolve(address.host == "localhost" ? "127.0.0.1" : address.host,
                      std::to_string(address.port), tcp::resolver::numeric_service)
             .begin();
    socket.open(endpoint.protocol());
    fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
    socket.set_option(tcp::acceptor::reuse_address(true));
    EnableDualStack(socket.native_handle());
    socket.non_blocking(true);
    socket.bind(endpoint);
    socket.listen();
    return std::make_unique<SocketListener>(acceptor,
                                            Address{address.host, socket.local_endpoint().port()});
  } catch (const boost::system::system_error& error) {
    return MakeError(StatusCode::kUnavailable, "cannot listen on {}: {}", address.ToString(),
                     error.code().message());
  }
}

}  // namespace neurocut::transport
