// Real ServerNodes run passes, and an observer counts their frames.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "tests/simulation/simulation.h"

namespace neurocut::simulation {
namespace {

struct PassTraffic {
  uint64_t frame_count = 0;
  uint64_t byte_count = 0;
};

// Keeps the traffic of the first scoring pass and of the first training pass.
class FrameCounter final : public Observer {
 public:
  PassTraffic GetTraffic(bool is_training) { return traffic_[first_pass_ids_.at(is_training)]; }

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override {
    if (message.has_stage_request()) {
      const wire::StageRequest& request = message.stage_request();
      first_pass_ids_.emplace(request.has_attempt(), request.pass_id());
      CountFrame(sender, receivers, request);
    }
    if (message.has_stage_reply()) CountFrame(sender, receivers, message.stage_reply());
  }

 private:
  void CountFrame(NodeId sender, std::span<const NodeId> receivers, const auto& frame) {
    for (const NodeId receiver : receivers) {
      EXPECT_TRUE(frames_
                      .emplace(frame.GetTypeName(), frame.pass_id(), frame.stage_index(),
                               frame.is_backward(), sender, receiver)
                      .second)
          << "two frames between one pair of nodes in one hop";
      ++traffic_[frame.pass_id()].frame_count;
      traffic_[frame.pass_id()].byte_count += frame.payload().size();
    }
  }

  std::map<bool, uint64_t> first_pass_ids_;
  std::map<uint64_t, PassTraffic> traffic_;
  std::set<std::tuple<std::string, uint64_t, uint32_t, bool, NodeId, NodeId>> frames_;
};

PassTraffic MeasurePass(uint32_t partition_count, uint32_t layer_count, uint32_t layer_size,
                        bool is_training) {
  Simulation simulation(1, MakeDenseModel(layer_count, layer_size),
                        {.partition_count = partition_count, .replica_count = 1});
  EXPECT_TRUE(simulation.scheduler.RunUntil(
      [&] { return simulation.clients.IsHealthySince(TimePoint()); }, 10s));
  FrameCounter counter;
  simulation.cluster.AddObserver(counter);
  simulation.clients.AddScorer(400ms);
  simulation.clients.AddProducer({.interval = 400ms, .heavy_row_probability = 0});
  simulation.scheduler.RunFor(1s);
  EXPECT_EQ(simulation.scheduler.failure(), "");
  return counter.GetTraffic(is_training);
}

class FrameCountTest : public testing::TestWithParam<std::tuple<uint32_t, bool>> {};

TEST_P(FrameCountTest, DoesNotDependOnNeurons) {
  const auto [partition_count, is_training] = GetParam();
  const PassTraffic narrow = MeasurePass(partition_count, 4, 2, is_training);
  const PassTraffic wide = MeasurePass(partition_count, 4, 200, is_training);
  EXPECT_EQ(wide.frame_count, narrow.frame_count);
  EXPECT_GT(wide.byte_count, 2 * narrow.byte_count);
}

TEST_P(FrameCountTest, IsOneRequestAndOneReplyForEachPartitionStageAndDirection) {
  const auto [partition_count, is_training] = GetParam();
  for (const uint32_t stage_count : {2U, 5U}) {
    EXPECT_EQ(MeasurePass(partition_count, stage_count + 1, 10, is_training).frame_count,
              2 * partition_count * stage_count * (is_training ? 2 : 1));
  }
}

INSTANTIATE_TEST_SUITE_P(Widths, FrameCountTest,
                         testing::Combine(testing::Values(2U, 5U, 11U, 40U), testing::Bool()));

}  // namespace
}  // namespace neurocut::simulation
