#include "tools/ingest/metrics_server.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "api/access.h"
#include "api/http/message_parser.h"
#include "base/time.h"
#include "cluster/credential_files.h"
#include "transport/stream.h"

namespace neurocut::tools::ingest {
namespace {

// A further connection closes the oldest, so idle ones do not keep a scraper out.
constexpr size_t kMaxConnectionCount = 64;
constexpr uint32_t kMaxRequestBytes = 16 << 10;
constexpr Duration kConnectionTimeout = 5s;

std::string FormatResponse(std::string_view status, std::string_view body,
                           std::string_view extra_fields = "") {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
      "Content-Length: {}\r\nConnection: close\r\n{}\r\n{}",
      status, body.size(), extra_fields, body);
}

StatusOr<api::AccessPolicy> LoadAccessPolicy(const std::string& token_file) {
  ASSIGN_OR_RETURN(const std::vector<std::string> secrets, cluster::ReadTokenFile(token_file));
  if (secrets.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "{} has no token", token_file);
  }
  std::vector<api::BearerToken> tokens;
  tokens.reserve(secrets.size());
  for (const std::string& secret : secrets) tokens.push_back({secret, {.can_monitor = true}});
  return api::AccessPolicy(tokens);
}

}  // namespace

struct MetricsServer::State {
  struct Connection {
    std::unique_ptr<transport::Stream> stream;
    boost::asio::steady_timer timer;
    std::unique_ptr<api::HttpParser> parser =
        api::HttpParser::CreateForRequests(kMaxRequestBytes, kMaxRequestBytes);
  };

  // Answers one request on each connection.
  void AcceptConnection(std::unique_ptr<transport::Stream> stream) {
    if (connections.size() == kMaxConnectionCount) connections.erase(connections.begin());
    const uint64_t id = ++accepted_count;
    Connection& connection =
        connections
            .emplace(id, Connection{std::move(stream),
                                    boost::asio::steady_timer(io_context, kConnectionTimeout)})
            .first->second;
    connection.timer.async_wait([this, id](boost::system::error_code) { connections.erase(id); });
    connection.stream->Start(
        {.on_data = [this,
                     &connection](std::string_view in) { return HandleInput(connection, in); },
         .on_close = [this, id](const Status&) { connections.erase(id); }});
  }

  size_t HandleInput(Connection& connection, std::string_view input) {
    const size_t size = input.size();
    const StatusOr<api::HttpParser::Event> event = connection.parser->Parse(input);
    if (event.ok() && *event == api::HttpParser::Event::kNeedInput) return size - input.size();
    connection.stream->Append(event.ok() ? MakeResponse(connection.parser->message())
                                         : FormatResponse("400 Bad Request", ""));
    connection.stream->CloseAfterFlush();
    return size;
  }

  std::string MakeResponse(const api::HttpMessage& request) {
    const Status status = access ? access->Authenticate(request.authorization).status()
                                 : api::CheckLocalAuthority(request.authority);
    if (absl::IsUnauthenticated(status)) {
      return FormatResponse("401 Unauthorized", GetMessage(status), "WWW-Authenticate: Bearer\r\n");
    }
    if (!status.ok()) return FormatResponse("403 Forbidden", GetMessage(status));
    if (request.method != "GET" || request.target != "/metrics") {
      return FormatResponse("404 Not Found", "");
    }
    const std::lock_guard lock(mutex);
    return FormatResponse("200 OK", text);
  }

  std::mutex mutex;
  std::string text;                         // Guarded by `mutex`.
  std::optional<api::AccessPolicy> access;  // Set if the port has TLS.
  boost::asio::io_context io_context{1};
  std::unique_ptr<transport::Listener> listener;
  std::map<uint64_t, Connection> connections;
  uint64_t accepted_count = 0;
  std::jthread thread;
};

MetricsServer::MetricsServer(std::unique_ptr<State> state) : state_(std::move(state)) {}

MetricsServer::~MetricsServer() { state_->io_context.stop(); }

StatusOr<std::unique_ptr<MetricsServer>> MetricsServer::Start(
    const transport::Address& address, const MetricsCredentials& credentials) {
  auto state = std::make_unique<State>();
  std::optional<transport::TlsContext> tls;
  if (!credentials.certificate_file.empty()) {
    ASSIGN_OR_RETURN(state->access, LoadAccessPolicy(credentials.token_file));
    ASSIGN_OR_RETURN(
        tls, transport::TlsContext::CreateServer(
                 {.certificate = credentials.certificate_file, .key = credentials.key_file}));
  } else if (!address.IsLoopback()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--metrics-address {} is not loopback, and so needs --metrics-cert-file, "
                     "--metrics-key-file and --metrics-token-file",
                     address.ToString());
  }
  ASSIGN_OR_RETURN(state->listener, transport::Listener::Open(state->io_context, address, tls));
  state->listener->Start(std::bind_front(&State::AcceptConnection, state.get()));
  state->thread = std::jthread([&io_context = state->io_context] { io_context.run(); });
  return std::unique_ptr<MetricsServer>(new MetricsServer(std::move(state)));
}

std::string MetricsServer::GetUrl() const {
  return fmt::format("{}://{}/metrics", state_->access ? "https" : "http",
                     state_->listener->address().ToString());
}

void MetricsServer::SetText(std::string text) {
  const std::lock_guard lock(state_->mutex);
  state_->text = std::move(text);
}

}  // namespace neurocut::tools::ingest
