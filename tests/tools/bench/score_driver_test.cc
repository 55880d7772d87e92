#include "tools/bench/score_driver.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

#include "api/http/message_parser.h"

namespace neurocut::tools {
namespace {

// Answers the n-th request of each connection with version get_version(n), or never if that is
// nullopt. Unlike the real HTTP server, it can break the version order.
class ScriptedGateway {
 public:
  using VersionFunction = std::function<std::optional<int>(int request_index)>;

  ScriptedGateway(boost::asio::io_context& io_context, VersionFunction get_version)
      : listener_(transport::Listener::Open(io_context, {"127.0.0.1", 0}, std::nullopt).value()),
        get_version_(std::move(get_version)) {
    listener_->Start([this](std::unique_ptr<transport::Stream> stream) {
      streams_.push_back(std::move(stream));
      StartStream(*streams_.back());
    });
  }

  Endpoint GetEndpoint() const { return {.url = {.address = listener_->address()}}; }

 private:
  void StartStream(transport::Stream& stream) {
    auto on_data = [this, &stream, parser = api::HttpParser::CreateForRequests(4096, 4096),
                    request_index = 0](std::string_view input) mutable {
      std::string_view remainder = input;
      for (api::HttpParser::Event event{};
           (event = parser->Parse(remainder).value()) != api::HttpParser::Event::kNeedInput;) {
        if (event != api::HttpParser::Event::kMessage) continue;
        const std::optional<int> version = get_version_(request_index++);
        if (!version) continue;
        const std::string body = fmt::format(
            R"({{"version":{},"version_age_ms":9,"scores":[0.5],"logits":[0]}})", *version);
        stream.Append(
            fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body));
      }
      stream.Flush();
      return input.size() - remainder.size();
    };
    stream.Start({.on_data = std::move(on_data), .on_close = [](Status) {}});
  }

  std::unique_ptr<transport::Listener> listener_;
  VersionFunction get_version_;
  std::vector<std::unique_ptr<transport::Stream>> streams_;
};

class ScoreDriverTest : public testing::Test {
 protected:
  // Schedules 1,000 requests a second for one second. Unless `awaits_replies` is set, it abandons
  // the unanswered requests one second later.
  void RunDriver(const std::vector<Endpoint>& endpoints, TimePoint start_time,
                 bool awaits_replies) {
    const auto rows = CreateGeneratedRows({{"customer"}, {}}, 100, 1, history_);
    OutcomeRecorder recorder(start_time);
    ScoreDriver driver(
        {io_context_, endpoints, *rows, recorder, {}, {1000, start_time, start_time + 1s, 1}});
    const TimePoint deadline = awaits_replies ? BootClock::now() + 60s : start_time + 2s;
    while (!driver.IsFinished() && BootClock::now() < deadline) {
      driver.Tick(BootClock::now());
      io_context_.run_for(kTickInterval);
    }
    driver.AbandonRequests();
    driver.MoveToHistory(history_);
    statistics_ = recorder.TakeRecent();
  }

  boost::asio::io_context io_context_;
  history::History history_;
  IntervalStatistics statistics_;
};

TEST_F(ScoreDriverTest, RecordsAVersionRegression) {
  const ScriptedGateway gateway(io_context_, [has_regressed = false](int index) mutable {
    return index == 10 && !std::exchange(has_regressed, true) ? 4 : 5;
  });
  RunDriver({gateway.GetEndpoint()}, BootClock::now(), /*awaits_replies=*/true);
  ASSERT_EQ(history_.connection_regression_count(), 1);
  const uint64_t row = history_.connection_regressions(0).row();
  EXPECT_EQ(history_.connection_regressions(0).previous_version(), 5);
  ASSERT_EQ(history_.scored_versions_size(), 2);
  EXPECT_EQ(DecodeRowRanges(history_.scored_versions(0)), std::vector({RowRange{row, 1}}));
  EXPECT_EQ(history_.scored_versions(1).max_version_age_ms(), 9);
}

TEST_F(ScoreDriverTest, LatencyCountsFromTheScheduledTime) {
  const ScriptedGateway gateway(io_context_, [](int) { return 1; });
  RunDriver({gateway.GetEndpoint()}, BootClock::now() - 1100ms, /*awaits_replies=*/true);
  EXPECT_NEAR(statistics_.GetRequestCount(), 1000, 100);
  EXPECT_EQ(statistics_.GetMissFraction(), 1);
  EXPECT_EQ(statistics_.GetFailureCount(), 0) << "requests must wait for the first handshake";
}

TEST_F(ScoreDriverTest, AvoidsAStalledGateway) {
  const ScriptedGateway healthy(io_context_, [](int) { return 1; });
  const ScriptedGateway stalled(
      io_context_, [](int index) { return index == 0 ? std::optional(1) : std::nullopt; });
  RunDriver({healthy.GetEndpoint(), stalled.GetEndpoint()}, BootClock::now(),
            /*awaits_replies=*/false);
  EXPECT_GT(statistics_.GetFailureCount(), 0);
  EXPECT_LT(statistics_.GetFailureCount(), statistics_.GetRequestCount() / 3);
}

TEST(GatewayPoolTest, GatewaysTakeTurnsAndIdleConnectionsAreReused) {
  boost::asio::io_context io_context;
  int probe_count = 0;
  const auto count_probe = [&](int request_index) {
    probe_count += request_index == 0 ? 1 : 0;
    return 1;
  };
  const ScriptedGateway first(io_context, count_probe);
  const ScriptedGateway second(io_context, count_probe);
  const std::vector endpoints = {first.GetEndpoint(), second.GetEndpoint()};
  std::vector<size_t> connection_indices;
  GatewayPool pool(io_context, endpoints, {2, 10, 1h, 1h}, /*first_index=*/1,
                   [&](const PoolOutcome& outcome) {
                     connection_indices.at(outcome.request.id) = outcome.connection_index;
                   });
  const TimePoint start_time = BootClock::now();
  // Sends `count` requests that overlap, and returns their connections.
  const auto send_requests = [&](size_t count, TimePoint now) {
    connection_indices.assign(count, 0);
    for (uint64_t id = 0; id < count; ++id) {
      EXPECT_NE(pool.SelectConnection(now), 0);
      pool.Get("/", {id, now, now});
      pool.Flush();
    }
    while (pool.outstanding_count() != 0) io_context.run_one();
    return connection_indices;
  };
  pool.CheckConnections(start_time);
  while (probe_count < 4) io_context.run_one();
  io_context.poll();
  EXPECT_EQ(send_requests(2, start_time), (std::vector<size_t>{0, 1}));
  EXPECT_EQ(send_requests(6, start_time), (std::vector<size_t>{0, 1, 2, 3, 0, 1}));
  EXPECT_EQ(send_requests(2, BootClock::now() + 1min), (std::vector<size_t>{2, 3}));
}

}  // namespace
}  // namespace neurocut::tools
