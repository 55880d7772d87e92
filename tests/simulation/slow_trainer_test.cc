#include <gtest/gtest.h>

#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

// Counts the passes that one server routes, and the training requests that it gets.
class TrainingWorkCounter final : public Observer {
 public:
  explicit TrainingWorkCounter(NodeId server) : server_(server) {}

  uint64_t TakeCount() { return std::exchange(count_, 0); }

  void OnSend(NodeId /*sender*/, std::span<const NodeId> receivers,
              const wire::Envelope& message) override {
    if (message.has_training_request() || message.stage_request().is_backward()) {
      count_ += std::ranges::count(receivers, server_);
    }
  }

 private:
  const NodeId server_;
  uint64_t count_ = 0;
};

TEST(SlowTrainerTest, ServerInTheViewGetsNoPassesWhileItIsSlow) {
  RunScenario(
      {.partition_count = 3, .replica_count = 4},
      [](Simulation& run) {
        const NodeId server(run.scheduler.random().DrawBelow(12));
        const auto stall_server = [&](int stall_count) {
          for (int index = 0; index < stall_count; ++index) {
            run.cluster.StallHost(server, 90ms);
            run.scheduler.RunFor(100ms);
          }
        };
        for (int index = 0; index < 8; ++index) run.clients.AddProducer({.max_row_count = 200});
        TrainingWorkCounter work(server);
        run.cluster.AddObserver(work);
        run.scheduler.RunFor(1s);
        EXPECT_GT(work.TakeCount(), 0);

        stall_server(50);
        work.TakeCount();
        stall_server(50);
        EXPECT_EQ(work.TakeCount(), 0);
        EXPECT_TRUE(runtime::ServerSet(run.cluster.decision().record().view()).Contains(server));

        run.scheduler.RunFor(11s);
        EXPECT_GT(work.TakeCount(), 0);
        run.cluster.RemoveObserver(work);
      },
      3);
}

// The weights say that only the last trainer is fast, and most routers keep no link to it.
TEST(SlowTrainerTest, RoutersFollowTheWeightsBeyondTheirKeptLinks) {
  RunScenario({.partition_count = 1, .replica_count = 12}, [](Simulation& run) {
    const NodeId fast_server(11);
    int request_count = 0;
    int fast_request_count = 0;
    run.cluster.set_interceptor([&](NodeId /*sender*/, NodeId receiver, wire::Envelope& message) {
      if (message.has_training_request()) {
        std::string& weights = *message.mutable_training_request()->mutable_server_weights();
        for (char& weight : weights) weight = weight == 0 ? 0 : 1;
        weights[fast_server.value()] = static_cast<char>(255);
      } else if (message.stage_request().is_backward()) {
        ++request_count;
        if (receiver == fast_server) ++fast_request_count;
      }
      return true;
    });
    for (int index = 0; index < 8; ++index) run.clients.AddProducer({.max_row_count = 200});
    run.scheduler.RunFor(1s);
    run.cluster.set_interceptor(nullptr);
    EXPECT_GT(fast_request_count, request_count * 3 / 4);
  });
}

}  // namespace
}  // namespace neurocut::simulation
