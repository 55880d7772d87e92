#include <gtest/gtest.h>

#include <map>
#include <ranges>

#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

class FullCheckpointCounter final : public Observer {
 public:
  // By the checkpoint's version, the number of servers that began a full file.
  const std::map<uint64_t, uint32_t>& counts() const { return counts_; }

  void OnSend(NodeId /*sender*/, std::span<const NodeId> /*receivers*/,
              const wire::Envelope& message) override {
    const wire::CheckpointWrite& write = message.checkpoint_write();
    if (write.has_header() && !write.header().has_parent()) {
      ++counts_[write.header().state().version()];
    }
  }

 private:
  std::map<uint64_t, uint32_t> counts_;
};

// The three writers of a group write identical bytes, so only the random limits separate them.
TEST(CheckpointWriterTest, WritersOfAGroupRarelyWriteFullFilesTogether) {
  RunScenario({.partition_count = 1, .checkpoint_interval = 300ms}, [](Simulation& run) {
    FullCheckpointCounter counter;
    run.cluster.AddObserver(counter);
    run.scheduler.RunFor(20s);
    run.cluster.RemoveObserver(counter);
    const auto simultaneous_count = std::ranges::count(std::views::values(counter.counts()), 3);
    EXPECT_LT(4 * simultaneous_count, std::ssize(counter.counts()));
  });
}

}  // namespace
}  // namespace neurocut::simulation
