// Measures the CPU time of one HTTP thread for each request, with no cluster behind it. A thread
// stands in for the service and answers all waiting requests once a millisecond.
#include <pthread.h>

#include <CLI/CLI.hpp>
#include <boost/asio/io_context.hpp>
#include <mutex>
#include <thread>

#include "api/http_server.h"
#include "base/random.h"
#include "tools/client/http_connection.h"

namespace neurocut {
namespace {

constexpr int kFieldCount = 48;
constexpr int kDistinctRowCount = 20'000;

class BurstService final : public runtime::GatewayService {
 public:
  void Score(runtime::ScoreRequest request,
             runtime::ReplyHandler<runtime::ScoreReply> on_reply) override {
    AddReply([on_reply = std::move(on_reply), request = std::move(request)]() mutable {
      on_reply(runtime::ScoreReply{{Version(1), BootClock::now()},
                                   std::vector(request.row_count, -4.3861F)});
    });
  }
  void Train(runtime::TrainRequest, runtime::ReplyHandler<runtime::TrainReply> on_reply) override {
    AddReply([on_reply = std::move(on_reply)]() mutable { on_reply(runtime::TrainReply{}); });
  }
  void GetStatus(runtime::ReplyHandler<runtime::StatusReply> on_reply) override {
    on_reply(runtime::StatusReply{});
  }
  void GetProducer(std::string, runtime::ReplyHandler<runtime::ProducerReply> on_reply) override {
    on_reply(runtime::ProducerReply{});
  }

  // Of the thread that made the last call.
  double GetCallerCpuSeconds() {
    const std::lock_guard lock(mutex_);
    clockid_t clock = 0;
    timespec time{};
    NEUROCUT_CHECK(pthread_getcpuclockid(caller_, &clock) == 0 && clock_gettime(clock, &time) == 0);
    return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
  }

 private:
  using Replies = std::vector<std::move_only_function<void()>>;

  void AddReply(Replies::value_type reply) {
    const std::lock_guard lock(mutex_);
    caller_ = pthread_self();
    replies_.push_back(std::move(reply));
  }

  Replies TakeReplies() {
    const std::lock_guard lock(mutex_);
    return std::exchange(replies_, {});
  }

  std::mutex mutex_;
  pthread_t caller_{};
  Replies replies_;
  std::jthread thread_{[this](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(1ms);
      for (auto& reply : TakeReplies()) reply();
    }
  }};
};

struct BenchmarkOptions {
  int connection_count = 8;
  int pipeline_depth = 128;
  int train_rows = 0;
  int seconds = 3;
};

std::string MakeBody(int train_rows, Random& random) {
  std::string body = R"({"transactions":[)";
  std::string labels;
  for (int row = 0; row < std::max(train_rows, 1); ++row) {
    body += '{';
    for (int field = 0; field < kFieldCount; ++field) {
      body += fmt::format(R"("f{:02}":"v{}",)", field, random.DrawBelow(1 << (3 + field / 3)));
    }
    body.back() = '}';
    body += ',';
    labels += "0,";
  }
  body.back() = ']';
  labels.back() = ']';
  if (train_rows > 0) body += R"(,"producer_id":"p","sequence":1,"labels":[)" + labels;
  return body + '}';
}

void RunBenchmark(const BenchmarkOptions& options) {
  model::ModelSettings settings{.features = model::FeatureSettings{},
                                .layers = {{.end = 12'000'000}}};
  for (int field = 0; field < kFieldCount; ++field) {
    settings.features->categorical.push_back(fmt::format("f{:02}", field));
  }
  Random random(1);
  std::vector<std::string> bodies(kDistinctRowCount / std::max(options.train_rows, 1));
  for (std::string& body : bodies) body = MakeBody(options.train_rows, random);

  BurstService service;
  const auto server =
      api::HttpServer::Start({.address = {"127.0.0.1", 0}, .settings = settings}, service).value();
  boost::asio::io_context io_context(1);
  std::vector<std::unique_ptr<tools::HttpConnection>> connections(options.connection_count);
  size_t request_count = 0;
  size_t response_count = 0;
  for (auto& connection : connections) {
    connection = tools::HttpConnection::Create(io_context, {.url = {.address = server->address()}});
  }
  for (const TimePoint end = BootClock::now() + options.seconds * 1s; BootClock::now() < end;) {
    for (auto& connection : connections) {
      while (std::cmp_less(connection->GetOutstandingCount(), options.pipeline_depth)) {
        connection->Post(options.train_rows > 0 ? "/v1/train" : "/v1/score",
                         bodies[request_count++ % bodies.size()],
                         [&](const StatusOr<tools::HttpResponse>& response) {
                           NEUROCUT_CHECK(response.ok() && response->status_code == 200);
                           ++response_count;
                         });
      }
      connection->Flush();
    }
    io_context.restart();
    io_context.run_one();
    io_context.poll();
  }
  const double cpu_seconds = service.GetCallerCpuSeconds();
  fmt::print("{} requests/s of {} bytes; {:.2f} us of the HTTP thread's CPU for each\n",
             response_count / options.seconds, bodies.front().size(),
             1e6 * cpu_seconds / static_cast<double>(response_count));
}

}  // namespace
}  // namespace neurocut

// NOLINTNEXTLINE(bugprone-exception-escape): an unexpected exception aborts with its message.
int main(int argc, char** argv) {
  CLI::App app("Measures one HTTP thread of a gateway.");
  neurocut::BenchmarkOptions options;
  app.add_option("--connections", options.connection_count)->check(CLI::PositiveNumber);
  app.add_option("--depth", options.pipeline_depth, "Requests in flight on each connection")
      ->check(CLI::PositiveNumber);
  app.add_option("--train-rows", options.train_rows, "Send training batches of this many rows")
      ->check(CLI::Range(1, 10'000));
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  neurocut::RunBenchmark(options);
  return 0;
}
