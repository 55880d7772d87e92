// Real ServerNodes run passes, and an observer counts their frames.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "dataflow/routing.h"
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
    if (message.has_pass_start()) {
      first_pass_ids_.emplace(message.pass_start().has_attempt(), message.pass_start().pass_id());
    }
    for (const wire::StageRequest& stage : message.round_request().stages()) {
      const uint64_t pass_id = message.round_request().pipeline_id() + stage.pass_id();
      first_pass_ids_.emplace(false, pass_id);
      ++traffic_[pass_id].frame_count;
      for (const std::string& input : stage.inputs()) traffic_[pass_id].byte_count += input.size();
    }
    if (!message.has_pass_frame()) return;
    const wire::PassFrame& frame = message.pass_frame();
    for (const NodeId receiver : receivers) {
      EXPECT_TRUE(
          frames_
              .emplace(frame.pass_id(), frame.exchange_index(), frame.hop_index(), sender, receiver)
              .second)
          << "two frames between one pair of servers in one hop";
      ++traffic_[frame.pass_id()].frame_count;
      traffic_[frame.pass_id()].byte_count += frame.content().size();
    }
  }

 private:
  std::map<bool, uint64_t> first_pass_ids_;
  std::map<uint64_t, PassTraffic> traffic_;
  std::set<std::tuple<uint64_t, uint32_t, uint32_t, NodeId, NodeId>> frames_;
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

TEST_P(FrameCountTest, GrowsByOneExchangeForEachLayerAndDirection) {
  const auto [partition_count, is_training] = GetParam();
  const dataflow::Route route = dataflow::ChooseRoute(partition_count, 0);
  uint64_t pair_count = 0;
  for (uint32_t partition = 0; partition < partition_count; ++partition) {
    for (const dataflow::Hop& hop : route.PlanAllToAll(PartitionId(partition))) {
      pair_count += hop.receivers.size();
    }
  }
  if (!is_training && dataflow::UsesStarForScoring({.groups = {partition_count, 1}})) {
    pair_count = partition_count;
  }
  EXPECT_GT(pair_count, 0);
  EXPECT_LE(pair_count, partition_count * (partition_count - 1));
  EXPECT_EQ(MeasurePass(partition_count, 6, 10, is_training).frame_count -
                MeasurePass(partition_count, 3, 10, is_training).frame_count,
            3 * pair_count * (is_training ? 2 : 1));
}

INSTANTIATE_TEST_SUITE_P(Widths, FrameCountTest,
                         testing::Combine(testing::Values(2U, 5U, 11U, 40U), testing::Bool()));

}  // namespace
}  // namespace neurocut::simulation
