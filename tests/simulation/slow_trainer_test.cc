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

}  // namespace
}  // namespace neurocut::simulation
