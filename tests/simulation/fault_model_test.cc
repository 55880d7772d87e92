// Memory errors that no check can see. These are open bugs (docs/known-issues.md), so each test
// asserts the violation. BitFlipTest shows the same situations with errors that the line checksums
// detect.
#include <ranges>

#include "tests/simulation/unchecked_run.h"

namespace neurocut::simulation {
namespace {

// Returns no logits if the request fails.
std::vector<float> ScoreRows(UncheckedRun& run, const model::RowBatch& rows) {
  const runtime::ScoreRequest request{rows.Encode(), rows.row_count()};
  const auto logits = std::make_shared<std::vector<float>>();
  run.cluster.CallGateway(run.cluster.topology().GetGateway(0),
                          [=](runtime::GatewayService& gateway) {
                            gateway.Score(request, [=](const StatusOr<runtime::ScoreReply>& reply) {
                              if (reply.ok()) *logits = reply->logits;
                            });
                          });
  run.scheduler.RunUntil([&] { return !logits->empty(); }, 2s);
  return *logits;
}

// An interceptor changes a message after its arrival, and so in the receiver's memory.
class FaultModelTest : public testing::Test {
 protected:
  void SetUp() override {
    run.TrainBatches(10);
    run.scheduler.RunFor(3s);
    ASSERT_TRUE(run.HasReferenceDigest());
    expected_logits = ScoreRows(run, rows);
    ASSERT_EQ(expected_logits.size(), rows.row_count());
    ASSERT_FALSE(ServesWrongScore());
  }

  void TearDown() override { EXPECT_EQ(run.scheduler.failure(), ""); }

  bool ServesWrongScore() {
    const std::vector<float> logits = ScoreRows(run, rows);
    return !logits.empty() && logits != expected_logits;
  }

  void ExpectWrongStepToStay() {
    run.TrainBatches(1);
    run.cluster.set_interceptor(nullptr);
    run.scheduler.RunFor(30s);
    EXPECT_FALSE(run.HasReferenceDigest());
    EXPECT_EQ(run.log.CountLines(kDetectionMessage), 0);
  }

  UncheckedRun run{1, MakeSmallDenseModel(1), {.partition_count = 1, .replica_count = 1}};
  model::RowBatch rows = MakeRandomRows(run.model->settings(), 3, run.scheduler.random()).rows;
  std::vector<float> expected_logits;
};

TEST_F(FaultModelTest, BitFlipAfterTheLastCheckInAGatewayGivesAWrongScore) {
  // Some bytes of a reply do not affect the logits, or make it malformed.
  const auto gives_wrong_score = [this](uint64_t byte_index) {
    run.cluster.set_interceptor([=](NodeId, NodeId, wire::Envelope& message) {
      if (byte_index < message.stage_reply().payload().size()) {
        message.mutable_stage_reply()->mutable_payload()->at(byte_index) ^= 1;
      }
      return true;
    });
    return ServesWrongScore();
  };
  EXPECT_TRUE(std::ranges::any_of(std::views::iota(0U, 64U), gives_wrong_score));
}

TEST_F(FaultModelTest, BitFlipAfterTheLastCheckInAServerStaysInTheModel) {
  run.cluster.set_interceptor([](NodeId, NodeId, wire::Envelope& message) {
    if (!message.has_row_read_reply()) return true;
    for (auto& slice : *message.mutable_row_read_reply()->mutable_slices()) {
      if (!slice.labels().empty()) slice.mutable_labels()->front() ^= 1;
    }
    return true;
  });
  ExpectWrongStepToStay();
}

TEST_F(FaultModelTest, BitFlipAfterTheLastCheckInAControllerStaysInTheModel) {
  run.cluster.set_interceptor([](NodeId, NodeId, wire::Envelope& message) {
    if (!message.has_pass_report()) return true;
    wire::PassReport::Totals& totals = *message.mutable_pass_report()->mutable_totals();
    totals.set_output_bias_gradient(totals.output_bias_gradient() ^ 1 << 28);
    return true;
  });
  ExpectWrongStepToStay();
}

TEST_F(FaultModelTest, ErrorWithAMatchingChecksumGivesWrongScoresUntilTheScrub) {
  CorruptNeurons(GetStore(run.cluster, NodeId(0)), engine::kOutputWeightField, 0.5F);
  EXPECT_TRUE(ServesWrongScore());
  run.WaitForLine(kDetectionMessage);
  run.scheduler.RunFor(15s);
  EXPECT_EQ(ScoreRows(run, rows), expected_logits);
}

TEST(ScrubLimitTest, ErrorWithAMatchingChecksumStaysIfTheProcessEndsBeforeItsScan) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.partition_count = 1});
  run.cluster.Kill(CommitWrongStep(run), Crash::kProcess, 100ms);
  run.scheduler.RunFor(30s);
  run.TrainBatches(1);
  EXPECT_FALSE(run.HasReferenceDigest());
  EXPECT_EQ(run.scheduler.failure(), "");
}

TEST(ScrubLimitTest, ErrorWithAMatchingChecksumStaysIfAPauseOutlastsTheFallback) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.partition_count = 1, .checkpoint_interval = 20ms});
  const NodeId server = CommitWrongStep(run);
  const size_t suspicion_count = run.log.CountLines(kSuspicionMessage);
  TrainDuringPause(run, server, 20s);
  EXPECT_GT(run.log.CountLines(kSuspicionMessage), suspicion_count);
  EXPECT_FALSE(run.HasReferenceDigest());
  EXPECT_EQ(run.scheduler.failure(), "");
}

}  // namespace
}  // namespace neurocut::simulation
