#include "api/http_server.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <set>
#include <thread>

#include "api/background_parser.h"
#include "api/client_connection.h"
#include "api/request_pipeline.h"

namespace neurocut::api {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;
using ErrorCode = boost::system::error_code;

// After a failed accept, which usually means that the process has no free file descriptor.
constexpr Duration kAcceptRetryDelay = 50ms;
constexpr int kMaxAcceptsPerEvent = 64;
constexpr Duration kDrainCheckInterval = 10ms;
// Of the queue of readable connections. A thread that is mostly idle has none, and saves the timer.
constexpr Duration kSampleInterval = 2ms;
constexpr double kMinSampledBusyShare = 0.3;

Duration GetThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

// Keeps file descriptors in reserve, so that clients cannot prevent links to other nodes.
void FitLimitsToDescriptors(HttpServerOptions& options) {
  rlimit descriptor_limit{};
  NEUROCUT_CHECK(getrlimit(RLIMIT_NOFILE, &descriptor_limit) == 0);
  const size_t total_count = descriptor_limit.rlim_cur;
  // Files and unfinished handshakes; a link and its replacement for each node; each event loop.
  const size_t reserved_count =
      320 + 2 * size_t{options.topology.node_count()} + 3 * options.thread_count;
  const size_t client_count = total_count - std::min(reserved_count, total_count / 4 * 3);
  HttpLimits& limits = options.limits;
  if (limits.max_connections + limits.max_refused_connections <= client_count) return;
  limits.max_refused_connections = std::min(limits.max_refused_connections, client_count / 4);
  limits.max_connections =
      std::min(limits.max_connections, client_count - limits.max_refused_connections);
  spdlog::warn("the limit of {} open files allows only {} client connections", total_count,
               limits.max_connections);
}

// One thread, the connections that it serves, and the threads that parse their costly bodies.
class Worker {
 public:
  Worker(ServerContext& server, std::optional<transport::TlsContext> tls)
      : tls_(std::move(tls)),
        own_io_context_(server.options.io_context == nullptr ? std::make_unique<asio::io_context>(1)
                                                             : nullptr),
        io_context_(own_io_context_ ? *own_io_context_ : *server.options.io_context),
        context_{server,
                 std::make_shared<ReplyInbox>(
                     [this] { asio::post(io_context_, [this] { DeliverReplies(context_); }); },
                     server.options.post_to_service),
                 [this](ParseJob job) { background_parser_.SubmitJob(std::move(job)); },
                 std::bind_front(&Worker::QueueScore, this),
                 {server.options.limits.score_latency_target,
                  [this] {
                    asio::post(io_context_, [this] {
                      context_.parse_limiter.FinishIteration(BootClock::now(), GetThreadCpuTime());
                      SampleReadQueue();
                    });
                  }},
                 std::bind_front(&Worker::RunAt, this)},
        background_parser_(server.options, server.traffic.get()) {}

  ~Worker() {
    Stop();
    context_.inbox->Close();
  }

  asio::io_context& io_context() { return io_context_; }
  size_t session_count() const { return session_count_; }
  size_t evictable_count() const { return evictable_count_; }

  void Start() {
    ScheduleExpiry();
    if (!own_io_context_) return;
    thread_ = std::jthread([this] {
      pthread_setname_np(pthread_self(), "http");
      io_context_.run();
    });
  }

  void Stop() {
    if (own_io_context_) io_context_.stop();
    if (thread_.joinable()) thread_.join();
  }

  // Thread-safe. `socket` belongs to io_context().
  void AddConnection(Tcp::socket socket, bool is_over_limit) {
    ++session_count_;
    ++context_.server.connection_count;
    asio::post(io_context_, [this, socket = std::move(socket), is_over_limit]() mutable {
      const uint64_t id = ++last_session_id_;
      Status refusal;
      if (!is_over_limit || EvictConnection()) {
        evictable_ids_.insert(id);
        ++evictable_count_;
      } else {
        refusal = MakeError(StatusCode::kResourceExhausted,
                            "the gateway is at its limit of {} connections",
                            context_.server.options.limits.max_connections);
      }
      sessions_[id] = std::make_unique<ClientConnection>(
          context_, transport::Stream::Adopt(io_context_, socket.release(), tls_),
          std::move(refusal), [this, id] { RemoveSession(id); },
          [this, id] { ExemptFromEviction(id); });
    });
  }

 private:
  // The scores of one read are submitted together, so the service's thread wakes once for them.
  void QueueScore(runtime::ScoreRequest request,
                  runtime::ReplyHandler<runtime::ScoreReply> on_reply) {
    queued_scores_.emplace_back(std::move(request), std::move(on_reply));
    if (queued_scores_.size() == 1) asio::post(io_context_, [this] { SubmitQueuedScores(); });
  }

  void RunAt(TimePoint time, std::move_only_function<void()> callback) {
    auto timer = std::make_shared<asio::steady_timer>(io_context_, time - BootClock::now());
    timer->async_wait([timer, callback = std::move(callback)](ErrorCode) mutable { callback(); });
  }

  // An expired timer waits in the same queue of the kernel as a readable connection.
  void SampleReadQueue() {
    if (context_.parse_limiter.busy_share() < kMinSampledBusyShare ||
        std::exchange(is_sampling_, true)) {
      return;
    }
    const TimePoint due_time = BootClock::now() + kSampleInterval;
    RunAt(due_time, [this, due_time] {
      is_sampling_ = false;
      const TimePoint now = BootClock::now();
      context_.read_queue_limiter.AddSample(now, now - due_time,
                                            context_.parse_limiter.IsInGracePeriod(now));
    });
  }

  void SubmitQueuedScores() {
    // queued_scores_ keeps its capacity.
    context_.server.service.SubmitScores(
        {std::move_iterator(queued_scores_.begin()), std::move_iterator(queued_scores_.end())});
    queued_scores_.clear();
  }

  // Closes the oldest connection that is not authenticated. Returns false if there is none.
  bool EvictConnection() {
    if (evictable_ids_.empty()) return false;
    RemoveSession(*evictable_ids_.begin());
    return true;
  }

  void ExemptFromEviction(uint64_t id) {
    if (evictable_ids_.erase(id) != 0) --evictable_count_;
  }

  void RemoveSession(uint64_t id) {
    ExemptFromEviction(id);
    --session_count_;
    --context_.server.connection_count;
    sessions_.erase(id);
  }

  void ScheduleExpiry() {
    expiry_timer_.expires_after(Session::kExpiryInterval);
    expiry_timer_.async_wait([this](ErrorCode) {
      const TimePoint now = BootClock::now();
      std::vector<uint64_t> expired_ids;
      for (const auto& [id, session] : sessions_) {
        if (session->HasExpired(now)) expired_ids.push_back(id);
      }
      for (const uint64_t id : expired_ids) RemoveSession(id);
      ScheduleExpiry();
    });
  }

  const std::optional<transport::TlsContext> tls_;
  const std::unique_ptr<asio::io_context> own_io_context_;  // Null without a thread of its own.
  asio::io_context& io_context_;
  asio::steady_timer expiry_timer_{io_context_};
  ThreadContext context_;
  std::vector<runtime::ScoreCall> queued_scores_;
  bool is_sampling_ = false;
  BackgroundParser background_parser_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<ClientConnection>> sessions_;
  uint64_t last_session_id_ = 0;
  std::atomic<size_t> session_count_ = 0;
  std::set<uint64_t> evictable_ids_;
  std::atomic<size_t> evictable_count_ = 0;
  std::jthread thread_;
};

// Accepts on the first worker's thread, and gives each connection to the worker with the fewest.
class ThreadedServer final : public HttpServer {
 public:
  ThreadedServer(HttpServerOptions options, runtime::GatewayService& service,
                 const std::optional<transport::TlsContext>& tls)
      : context_{std::move(options), service},
        workers_(CreateWorkers(context_, tls)),
        acceptor_(workers_.front()->io_context()),
        retry_timer_(workers_.front()->io_context()),
        drain_timer_(workers_.front()->io_context()),
        address_(context_.options.address) {}

  ~ThreadedServer() override {
    for (const auto& worker : workers_) worker->Stop();
  }

  const transport::Address& address() const override { return address_; }

  void Drain(std::move_only_function<void(size_t)> on_done) override {
    asio::post(acceptor_.get_executor(), [this, on_done = std::move(on_done)]() mutable {
      // The port closes first, so that a client whose connection ends cannot reconnect to it.
      StopListening();
      const HttpLimits& limits = context_.options.limits;
      context_.grace_end_time = BootClock::now() + limits.drain_grace_period;
      WaitForConnections(BootClock::now() + limits.drain_timeout, std::move(on_done));
    });
  }

  Status Listen() {
    ErrorCode error;
    const auto endpoints = Tcp::resolver(acceptor_.get_executor())
                               .resolve(address_.host, std::to_string(address_.port),
                                        Tcp::resolver::numeric_service, error);
    if (!error) error = acceptor_.open(endpoints.begin()->endpoint().protocol(), error);
    if (!error) error = acceptor_.set_option(Tcp::acceptor::reuse_address(true), error);
    if (!error) transport::EnableDualStack(acceptor_.native_handle());
    if (!error) error = acceptor_.bind(endpoints.begin()->endpoint(), error);
    if (!error) error = acceptor_.listen(Tcp::acceptor::max_listen_connections, error);
    if (error) {
      return MakeError(StatusCode::kUnavailable, "cannot listen on {}: {}", address_.ToString(),
                       error.message());
    }
    acceptor_.non_blocking(true);
    endpoint_ = acceptor_.local_endpoint();
    address_.port = endpoint_.port();
    AcceptConnection();
    for (const auto& worker : workers_) worker->Start();
    return OkStatus();
  }

 private:
  static std::vector<std::unique_ptr<Worker>> CreateWorkers(
      ServerContext& context, const std::optional<transport::TlsContext>& tls) {
    std::vector<std::unique_ptr<Worker>> workers(
        context.options.io_context != nullptr ? 1
                                              : std::max<size_t>(context.options.thread_count, 1));
    for (auto& worker : workers) worker = std::make_unique<Worker>(context, tls);
    return workers;
  }

  void AcceptConnection() {
    if (!acceptor_.is_open()) return;
    acceptor_.async_accept([this](ErrorCode error, Tcp::socket socket) {
      if (error) {
        retry_timer_.expires_after(kAcceptRetryDelay);
        retry_timer_.async_wait([this](ErrorCode) { AcceptConnection(); });
        return;
      }
      AssignConnection(std::move(socket));
      // With one accept for each turn of a busy event loop, a burst would wait in the backlog.
      for (int count = 1; count < kMaxAcceptsPerEvent; ++count) {
        if (context_.connection_count >= context_.options.limits.max_connections ||
            !AcceptFromBacklog())
          break;
      }
      AcceptConnection();
    });
  }

  void AssignConnection(Tcp::socket socket) {
    const HttpLimits& limits = context_.options.limits;
    const size_t connection_count = context_.connection_count;
    if (connection_count >= limits.max_connections + limits.max_refused_connections) return;
    const bool is_over_limit = connection_count >= limits.max_connections;
    Worker& worker = is_over_limit
                         ? **std::ranges::max_element(workers_, {}, &Worker::evictable_count)
                         : **std::ranges::min_element(workers_, {}, &Worker::session_count);
    worker.AddConnection(Tcp::socket(worker.io_context(), endpoint_.protocol(), socket.release()),
                         is_over_limit);
  }

  // Returns false if no connection could be accepted without waiting.
  bool AcceptFromBacklog() {
    ErrorCode error;
    Tcp::socket socket = acceptor_.accept(error);
    if (!error) AssignConnection(std::move(socket));
    return !error;
  }

  // Closing the socket would reset the connections in its backlog, so they are accepted first.
  void StopListening() {
    for (int count = 0; count < Tcp::acceptor::max_listen_connections; ++count) {
      if (!AcceptFromBacklog()) break;
    }
    ErrorCode error;
    std::ignore = acceptor_.close(error);
  }

  void WaitForConnections(TimePoint deadline, std::move_only_function<void(size_t)> on_done) {
    drain_timer_.expires_after(kDrainCheckInterval);
    drain_timer_.async_wait([this, deadline, on_done = std::move(on_done)](ErrorCode) mutable {
      const size_t connection_count = context_.connection_count;
      if (connection_count == 0 || BootClock::now() >= deadline) return on_done(connection_count);
      WaitForConnections(deadline, std::move(on_done));
    });
  }

  ServerContext context_;
  std::vector<std::unique_ptr<Worker>> workers_;
  Tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_;
  asio::steady_timer drain_timer_;
  Tcp::endpoint endpoint_;
  transport::Address address_;
};

}  // namespace

StatusOr<std::unique_ptr<HttpServer>> HttpServer::Start(HttpServerOptions options,
                                                        runtime::GatewayService& service) {
  if (!options.address.IsLoopback() && (!options.tls || options.tokens.empty())) {
    return MakeError(StatusCode::kInvalidArgument,
                     "a gateway listens on {}, which is not a loopback address, only with TLS and "
                     "bearer tokens",
                     options.address.ToString());
  }
  std::optional<transport::TlsContext> tls;
  if (options.tls) {
    ASSIGN_OR_RETURN(tls, transport::TlsContext::CreateServer(*options.tls));
    EnableProtocolNegotiation(*tls);
  }
  FitLimitsToDescriptors(options);
  auto server = std::make_unique<ThreadedServer>(std::move(options), service, tls);
  RETURN_IF_ERROR(server->Listen());
  return server;
}

}  // namespace neurocut::api
