#include "dataflow/stage_runner.h"

#include <gtest/gtest.h>

#include "dataflow/pass.h"
#include "tests/simulation/fake_environment.h"
#include "tests/simulation/models.h"

namespace neurocut::dataflow {
namespace {

// One partition, so that a pass has one stage.
class StageRunnerTest : public testing::Test {
 protected:
  Pass MakePass(bool is_training) const {
    PassInput input{simulation::MakeHeavyRow(graph_.settings()),
                    model::GetInitialGlobalParameters(graph_.settings())};
    if (is_training) {
      input.labels = {1};
      input.slice_row_counts = {1};
    }
    return {graph_, std::move(input)};
  }

  static wire::StageRequest MakeRequest(const Pass& pass, wire::PassClass pass_class) {
    wire::StageRequest request;
    request.set_pass_class(pass_class);
    request.set_is_backward(pass.hop().is_backward);
    request.set_timeout_ms(100);
    pass.EncodeRequest(PartitionId(0), *request.mutable_payload());
    return request;
  }

  // Runs the forward request of a training pass, and returns it with the backward request.
  std::pair<wire::StageRequest, wire::StageRequest> RunForwardHop() {
    Pass pass = MakePass(/*is_training=*/true);
    const wire::StageRequest forward = MakeRequest(pass, wire::TRAINING);
    SubmitRequest(forward);
    NEUROCUT_CHECK(pass.AddReply(PartitionId(0), ComputeReplies().at(0).payload()).ok());
    pass.FinishHop();
    return {forward, MakeRequest(pass, wire::TRAINING)};
  }

  void SubmitRequest(wire::StageRequest request) {
    runner_.HandleRequest(
        NodeId(2), request,
        StageContext{*partition_, partition_->newest_version(), version_handle_, gradients_});
  }

  std::vector<wire::StageReply> ComputeReplies() {
    while (runner_.ComputeSlice(wire::LIVE_SCORING) || runner_.ComputeSlice(wire::TRAINING) ||
           runner_.ComputeSlice(wire::BULK_SCORING)) {
    }
    std::vector<wire::StageReply> replies;
    for (const auto& sent : environment_.TakeMessages())
      replies.push_back(sent.message.stage_reply());
    return replies;
  }

  FakeEnvironment environment_{{}, NodeId(0)};
  ThreadPool threads_{1};
  const std::unique_ptr<model::Network> network_ = simulation::MakeDenseModel(3, 8);
  const plan::StageGraph graph_{network_->settings(), model::LayerAssignment::MakeUniform(3, 1)};
  const std::unique_ptr<engine::Partition> partition_ =
      engine::Partition::Load(*network_, PartitionId(0), graph_.assignment(), threads_).value();
  const std::shared_ptr<const void> version_handle_ = std::make_shared<int>();
  std::shared_ptr<AttemptGradients> gradients_ =
      std::make_shared<AttemptGradients>(engine::GradientAccumulator(*partition_));
  StageRunner runner_{environment_, graph_, threads_};
};

TEST_F(StageRunnerTest, AnswersAQueuedScoringRequestOnceAndKeepsNothing) {
  Pass pass = MakePass(/*is_training=*/false);
  for (int count = 0; count < 2; ++count) SubmitRequest(MakeRequest(pass, wire::LIVE_SCORING));
  const std::vector<wire::StageReply> replies = ComputeReplies();
  ASSERT_EQ(replies.size(), 1);
  EXPECT_TRUE(pass.AddReply(PartitionId(0), replies[0].payload()).ok());
  EXPECT_EQ(runner_.scored_row_count(), 1);
  EXPECT_EQ(version_handle_.use_count(), 1);
}

TEST_F(StageRunnerTest, ComputesNoExpiredRequest) {
  SubmitRequest(MakeRequest(MakePass(/*is_training=*/false), wire::LIVE_SCORING));
  environment_.AdvanceTime(101ms);
  EXPECT_EQ(runner_.GetScoringDelay(), 101ms);
  EXPECT_TRUE(ComputeReplies().empty());
  EXPECT_EQ(runner_.workspace().visit_count(), 0);
}

TEST_F(StageRunnerTest, ReportsAnErrorForAMalformedRequestButNotForAMissingState) {
  wire::StageRequest request;
  runner_.HandleRequest(NodeId(2), request, std::nullopt);
  SubmitRequest(request);
  const std::vector<wire::StageReply> replies = ComputeReplies();
  ASSERT_EQ(replies.size(), 2);
  EXPECT_TRUE(replies[0].is_declined() && replies[0].error().empty());
  EXPECT_TRUE(replies[1].is_declined() && !replies[1].error().empty());
}

TEST_F(StageRunnerTest, AnswersAResentForwardRequestFromItsTrace) {
  const wire::StageRequest forward = MakeRequest(MakePass(/*is_training=*/true), wire::TRAINING);
  SubmitRequest(forward);
  const std::string payload = ComputeReplies().at(0).payload();
  const uint64_t visit_count = runner_.workspace().visit_count();
  SubmitRequest(forward);
  EXPECT_EQ(ComputeReplies().at(0).payload(), payload);
  EXPECT_EQ(runner_.workspace().visit_count(), visit_count);
}

TEST_F(StageRunnerTest, BackwardRequestConsumesItsTrace) {
  const wire::StageRequest backward = RunForwardHop().second;
  EXPECT_EQ(gradients_->backward_count, 0);
  for (const bool is_declined : {false, true}) {
    SubmitRequest(backward);
    EXPECT_EQ(ComputeReplies().at(0).is_declined(), is_declined);
    EXPECT_EQ(gradients_->backward_count, 1);
  }
  EXPECT_EQ(version_handle_.use_count(), 1);
}

TEST_F(StageRunnerTest, RunsBackwardRequestsFirstAndOthersByRank) {
  auto [forward, backward] = RunForwardHop();
  for (const uint32_t rank : {3, 1, 2}) {
    forward.set_pass_id(rank);
    forward.set_rank(rank);
    SubmitRequest(forward);
  }
  SubmitRequest(backward);
  const std::vector<wire::StageReply> replies = ComputeReplies();
  ASSERT_EQ(replies.size(), 4);
  for (size_t index = 0; index < replies.size(); ++index)
    EXPECT_EQ(replies[index].pass_id(), index);
}

TEST_F(StageRunnerTest, AnyOrderOfRequestsCountsEachBackwardReplyAndEndsWithTheAttempt) {
  const auto [forward, backward] = RunForwardHop();
  const std::array requests = {forward, backward,
                               MakeRequest(MakePass(/*is_training=*/false), wire::TRAINING)};
  Random random(1);
  uint32_t backward_count = 0;
  for (int index = 0; index < 3000; ++index) {
    wire::StageRequest request = requests[random.DrawBelow(requests.size())];
    request.set_pass_id(random.DrawBelow(4));
    if (random.DrawBool(0.1)) request.mutable_payload()->resize(random.DrawBelow(30));
    SubmitRequest(request);
    if (random.DrawBool(0.7)) continue;
    for (const wire::StageReply& reply : ComputeReplies()) {
      if (reply.is_backward() && !reply.is_declined()) ++backward_count;
    }
  }
  EXPECT_GT(backward_count, 100);
  EXPECT_EQ(gradients_->backward_count, backward_count);
  environment_.TakeMessages();
  gradients_.reset();
  runner_.DiscardExpiredTraces();
  EXPECT_TRUE(ComputeReplies().empty());
  EXPECT_EQ(version_handle_.use_count(), 1);
}

}  // namespace
}  // namespace neurocut::dataflow
