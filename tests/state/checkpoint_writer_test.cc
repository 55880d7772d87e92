#include <gtest/gtest.h>

#include <map>

#include "tests/simulation/admin_client.h"
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

// The headers of the files that server 0 writes.
class HeaderRecorder final : public Observer {
 public:
  explicit HeaderRecorder(Simulation& run) : run_(run) { run.cluster.AddObserver(*this); }
  ~HeaderRecorder() override { run_.cluster.RemoveObserver(*this); }

  void OnSend(NodeId sender, std::span<const NodeId> /*receivers*/,
              const wire::Envelope& message) override {
    if (sender == NodeId(0) && message.checkpoint_write().has_header()) {
      headers.push_back(message.checkpoint_write().header());
    }
  }

  std::vector<wire::CheckpointHeader> headers;

 private:
  Simulation& run_;
};

// A step changes few of its connections, so most values on the disk are in images only.
std::unique_ptr<model::Network> MakeWideModel(uint64_t /*seed*/) { return MakeDenseModel(2, 60); }

size_t CountCheckpointFiles(Simulation& run) {
  return std::ranges::count_if(
      run.cluster.GetMachine(NodeId(0)).disk.ListFiles().value(),
      [](const std::string& name) { return name.starts_with("checkpoint-"); });
}

TEST(CheckpointWriterTest, ImagesRotateAndReplaceEveryFullFile) {
  Simulation run(1, MakeWideModel(1),
                 {.partition_count = 1, .replica_count = 1, .checkpoint_interval = 100ms});
  run.clients.AddScorer(100ms);
  run.clients.AddProducer({.interval = 100ms, .max_row_count = 1});
  const HeaderRecorder recorder(run);
  const auto count_rotations = [&] {
    if (recorder.headers.size() < 2) return uint64_t{0};
    return recorder.headers.back().image().end() / recorder.headers[1].image().word_count();
  };
  ASSERT_TRUE(run.scheduler.RunUntil([&] { return count_rotations() == 5; }, 60s));
  for (size_t index = 1; index < recorder.headers.size(); ++index) {
    const wire::ImageRange& image = recorder.headers[index].image();
    ASSERT_EQ(recorder.headers[index].parent(), recorder.headers[index - 1].state());
    EXPECT_EQ(image.begin(), recorder.headers[index - 1].image().end());
    EXPECT_LE(image.end() - image.begin(), image.word_count() / 4);
  }
  EXPECT_LT(CountCheckpointFiles(run), recorder.headers.size() * 3 / 4);
  const uint64_t min_version = run.cluster.decision().record().checkpoint().state().version();
  run.LoseAllPower(100ms);
  run.ExpectProgress();
  EXPECT_GE(run.cluster.decision().record().checkpoint().state().version(), min_version);
  EXPECT_EQ(run.coverage.GetCount(Branch::kRestoreFromPreviousCheckpoint), 0);
  EXPECT_EQ(run.scheduler.failure(), "");
}

// One checkpoint and the removal of an older file take about 10 writing calls.
TEST(CheckpointWriterTest, OnlyServerRecoversFromAPowerLossAtEveryWrite) {
  const auto scenario = [](Simulation& run) {
    SimulatedDisk& disk = run.cluster.GetMachine(NodeId(0)).disk;
    for (uint32_t write_count = 0; write_count < 24; ++write_count) {
      disk.set_remaining_write_count(write_count);
      run.scheduler.RunFor(600ms);
      run.cluster.Kill(NodeId(0), Crash::kPower, 50ms);
      disk.set_remaining_write_count(std::nullopt);
      run.ExpectProgress();
      run.scheduler.RunFor(500ms);
    }
  };
  RunScenario({.partition_count = 1, .replica_count = 1, .checkpoint_interval = 100ms}, scenario, 1,
              [](uint64_t) { return MakeDenseModel(2, 20); });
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
