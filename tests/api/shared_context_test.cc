// A server without a serving thread of its own.
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <thread>

#include "tests/api/fake_service.h"
#include "tests/api/socket_client.h"

namespace neurocut::api {
namespace {

class SharedContextTest : public GatewayFixture {
 protected:
  SharedContextTest() {
    service.HoldScores();
    options.io_context = &io_context;
    options.limits.drain_grace_period = 0s;
  }
  ~SharedContextTest() override {
    io_context.stop();
    if (thread.joinable()) thread.join();
    server.reset();
  }

  boost::asio::io_context io_context{1};
  std::thread thread;
};

TEST_F(SharedContextTest, ServesAndDrainsOnTheThreadThatRunsTheContext) {
  options.limits.drain_timeout = 60s;
  SocketClient client(GetEndpoint());
  client.Send(FormatScore(1) + FormatScore(2));
  // This thread alone runs the server, so the scores cannot arrive unless it does so.
  while (service.CountHeldScores() < 2) ASSERT_GT(io_context.run_one(), 0);
  thread = std::thread([this] {
    const auto work = boost::asio::make_work_guard(io_context);
    io_context.run();
  });
  service.TakeScoreCall().Reply(5);
  service.TakeScoreCall().Reply(5);
  EXPECT_EQ(client.Receive().ParseBody().at("logits").at(0), 1);
  EXPECT_EQ(client.Receive().ParseBody().at("logits").at(0), 2);

  std::promise<std::thread::id> drain_thread_id;
  server->Drain([&](size_t) { drain_thread_id.set_value(std::this_thread::get_id()); });
  client.EndOutput();
  EXPECT_EQ(drain_thread_id.get_future().get(), thread.get_id());
}

}  // namespace
}  // namespace neurocut::api
