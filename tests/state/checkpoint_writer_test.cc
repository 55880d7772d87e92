#include <gtest/gtest.h>

#include <map>
#include <ranges>

#include "tests/simulation/admin_client.h"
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

// By server, the times of the chunks of its last stream.
class ChunkRecorder final : public Observer {
 public:
  explicit ChunkRecorder(Simulation& run) : run_(run) { run.cluster.AddObserver(*this); }
  ~ChunkRecorder() override { run_.cluster.RemoveObserver(*this); }

  void OnSend(NodeId sender, std::span<const NodeId> /*receivers*/,
              const wire::Envelope& message) override {
    if (message.checkpoint_write().has_header()) chunk_times[sender].clear();
    if (!message.checkpoint_write().chunk().empty()) {
      chunk_times[sender].push_back(run_.scheduler.now());
    }
  }

  std::map<NodeId, std::vector<TimePoint>> chunk_times;

 private:
  Simulation& run_;
};

TEST(CheckpointWriterTest, PeriodicCheckpointIsPacedAndStaggeredButThatOfASnapshotIsNot) {
  Simulation run(1, MakeDenseModel(2, 250),
                 {.partition_count = 1, .checkpoint_interval = 10s, .max_disk_job_duration = 1ms});
  run.clients.AddProducer({.interval = 500ms});
  ChunkRecorder recorder(run);
  run.scheduler.RunFor(15s);
  ASSERT_EQ(recorder.chunk_times.size(), 3);
  TimePoint previous_end_time = kDistantPast;
  for (const auto& [server, times] : recorder.chunk_times) {
    ASSERT_GT(times.size(), 1);
    EXPECT_GT(times.front(), previous_end_time);
    EXPECT_GE(times[1] - times[0], 19ms);
    previous_end_time = times.back();
  }

  const TimePoint request_time = run.scheduler.now();
  AdminClient(run).Commit(MakeAdminRequest(wire::AdminRequest::CREATE_SNAPSHOT));
  for (const auto& [server, times] : recorder.chunk_times) {
    EXPECT_GT(times.front(), request_time);
    EXPECT_LT(times.back(), request_time + 400ms);
  }
  EXPECT_EQ(run.scheduler.failure(), "");
}

}  // namespace
}  // namespace neurocut::simulation
