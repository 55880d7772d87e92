#include "tools/ingest/metrics_server.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace neurocut::tools::ingest {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;

constexpr int kMaxConnectionCount = 8;
constexpr Duration kConnectionTimeout = 5s;

}  // namespace

struct MetricsServer::State {
  // Answers one request on each connection.
  asio::awaitable<void> ServeConnections() {
    const auto token = asio::as_tuple(asio::use_awaitable);
    while (true) {
      auto [accept_error, socket] = co_await acceptor.async_accept(token);
      if (accept_error) {
        asio::steady_timer timer(io_context, kConnectionTimeout);
        co_await timer.async_wait(token);
        continue;
      }
      boost::beast::tcp_stream stream(std::move(socket));
      stream.expires_after(kConnectionTimeout);
      boost::beast::flat_buffer buffer;
      http::request<http::empty_body> request;
      const auto [read_error, size] = co_await http::async_read(stream, buffer, request, token);
      if (read_error) continue;
      http::response<http::string_body> response = MakeResponse(request);
      co_await http::async_write(stream, response, token);
    }
  }

  http::response<http::string_body> MakeResponse(const http::request<http::empty_body>& request) {
    http::response<http::string_body> response(http::status::not_found, request.version());
    if (request.method() == http::verb::get && request.target() == "/metrics") {
      const std::lock_guard lock(mutex);
      response.result(http::status::ok);
      response.body() = text;
    }
    response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
    response.keep_alive(false);
    response.prepare_payload();
    return response;
  }

  std::mutex mutex;
  std::string text;  // Guarded by `mutex`.
  asio::io_context io_context{1};
  tcp::acceptor acceptor{io_context};
  transport::Address address;
  std::jthread thread;
};

MetricsServer::MetricsServer(std::unique_ptr<State> state) : state_(std::move(state)) {}

MetricsServer::~MetricsServer() { state_->io_context.stop(); }

StatusOr<std::unique_ptr<MetricsServer>> MetricsServer::Start(const transport::Address& address) {
  auto state = std::make_unique<State>();
  try {
    const tcp::endpoint endpoint(asio::ip::make_address(address.host), address.port);
    state->acceptor = tcp::acceptor(state->io_context, endpoint);
    state->address = {address.host, state->acceptor.local_endpoint().port()};
  } catch (const boost::system::system_error& error) {
    return MakeError(StatusCode::kInvalidArgument,
                     "cannot listen on the IP address and port {}: {}", address.ToString(),
                     error.code().message());
  }
  for (int count = 0; count < kMaxConnectionCount; ++count) {
    asio::co_spawn(state->io_context, state->ServeConnections(), asio::detached);
  }
  state->thread = std::jthread([&io_context = state->io_context] { io_context.run(); });
  return std::unique_ptr<MetricsServer>(new MetricsServer(std::move(state)));
}

transport::Address MetricsServer::GetAddress() const { return state_->address; }

void MetricsServer::SetText(std::string text) {
  const std::lock_guard lock(state_->mutex);
  state_->text = std::move(text);
}

}  // namespace neurocut::tools::ingest
