#include "training/round_runner.h"

#include <gmock/gmock.h>

#include "tests/simulation/fake_environment.h"
#include "tests/simulation/models.h"

namespace neurocut::training {
namespace {

using testing::ElementsAre;

class RoundRunnerTest : public testing::Test {
 protected:
  RoundRunnerTest() {
    replica_.Open(engine::Partition::Load(*network_, PartitionId(0),
                                          MakeUniformAssignment(*network_, 1), threads_)
                      .value(),
                  {});
  }

  // Each request arrives 100 ms after the previous one.
  void RequestStage(uint64_t pipeline_id, uint32_t stage_index, uint32_t row_count) {
    environment_.AdvanceTime(100ms);
    wire::RoundRequest request;
    request.set_pipeline_id(pipeline_id);
    request.set_round_index(stage_index + 1);
    request.set_is_large(row_count > 1);
    wire::StageRequest& stage = *request.add_stages();
    stage.set_stage_index(stage_index);
    for (uint32_t index = 0; index < stage_index; ++index) stage.add_inputs();
    wire::PassStart& start = *stage.mutable_start();
    start.mutable_thresholds()->Resize(kLayerCount, 0);
    const std::string row = simulation::MakeHeavyRow(network_->settings()).Encode();
    for (uint32_t index = 0; index < row_count; ++index) start.mutable_rows()->append(row);
    runner_.HandleRequest(environment_.topology().GetGateway(0), request);
  }

  bool ComputeSlice() { return runner_.ComputeSlice(workspace_); }

  // Returns the pipeline ids of the replies.
  std::vector<uint64_t> FinishRounds() {
    while (ComputeSlice()) {
    }
    std::vector<uint64_t> ids;
    for (const auto& [receiver, message] : environment_.TakeMessages()) {
      EXPECT_EQ(message.round_reply().results_size(), 1);
      ids.push_back(message.round_reply().pipeline_id());
    }
    return ids;
  }

  static constexpr int kLayerCount = 3;

  std::unique_ptr<model::Network> network_ = simulation::MakeDenseModel(kLayerCount, 64);
  FakeEnvironment environment_{{}, NodeId(0)};
  ThreadPool threads_{1};
  engine::Workspace workspace_{threads_};
  state::Replica replica_{environment_};
  RoundRunner runner_{environment_, network_->settings(), replica_};
};

TEST_F(RoundRunnerTest, SmallRoundOvertakesAnOlderLargeOne) {
  RequestStage(1, 0, 1000);
  RequestStage(2, 0, 1);
  EXPECT_THAT(FinishRounds(), ElementsAre(2, 1));
}

TEST_F(RoundRunnerTest, LargePassesRunInTheOrderOfTheirStart) {
  RequestStage(2, 0, 1000);
  FinishRounds();
  RequestStage(1, 0, 1000);
  RequestStage(2, 1, 1000);
  EXPECT_THAT(FinishRounds(), ElementsAre(2, 1));
}

TEST_F(RoundRunnerTest, ResentRoundIsComputedAgainOnlyAfterItsReply) {
  RequestStage(1, 0, 1000);
  ASSERT_TRUE(ComputeSlice());
  RequestStage(1, 0, 1000);
  EXPECT_EQ(runner_.GetDelay(), 100ms);
  EXPECT_THAT(FinishRounds(), ElementsAre(1));
  RequestStage(1, 0, 1000);
  EXPECT_THAT(FinishRounds(), ElementsAre(1));
}

}  // namespace
}  // namespace neurocut::training
