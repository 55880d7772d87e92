#include "dataflow/stage_runner.h"

#include <gtest/gtest.h>

#include <map>
#include <thread>

#include "base/bytes.h"
#include "dataflow/pass.h"
#include "dataflow/task_id.h"
#include "tests/simulation/fake_environment.h"
#include "tests/simulation/models.h"

namespace neurocut::dataflow {
namespace {

// One partition, so that a pass has one stage.
class RunnerFixture {
 protected:
  explicit RunnerFixture(size_t thread_count = 1, uint64_t min_range_work = 1)
      : threads_(thread_count), runner_(environment_, graph_, threads_, min_range_work) {}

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
  ThreadPool threads_;
  const std::unique_ptr<model::Network> network_ = simulation::MakeDenseModel(3, 8);
  const plan::StageGraph graph_{network_->settings(), model::LayerAssignment::MakeUniform(3, 1)};
  const std::unique_ptr<engine::Partition> partition_ =
      engine::Partition::Load(*network_, PartitionId(0), graph_.assignment(), threads_).value();
  const std::shared_ptr<const void> version_handle_ = std::make_shared<int>();
  std::shared_ptr<AttemptGradients> gradients_ =
      std::make_shared<AttemptGradients>(engine::GradientAccumulator(*partition_));
  StageRunner runner_;
};

class StageRunnerTest : public RunnerFixture, public testing::Test {};

TEST_F(StageRunnerTest, AnswersAQueuedScoringRequestOnceAndKeepsNothing) {
  Pass pass = MakePass(/*is_training=*/false);
  for (int count = 0; count < 2; ++count) SubmitRequest(MakeRequest(pass, wire::LIVE_SCORING));
  const std::vector<wire::StageReply> replies = ComputeReplies();
  ASSERT_EQ(replies.size(), 1);
  EXPECT_TRUE(pass.AddReply(PartitionId(0), replies[0].payload()).ok());
  EXPECT_EQ(runner_.scored_row_count(), 1);
  EXPECT_EQ(version_handle_.use_count(), 1);
}

TEST_F(StageRunnerTest, SmallScoringRequestOvertakesAnOlderLargeOne) {
  PassInput input{{}, model::GetInitialGlobalParameters(graph_.settings())};
  const std::string row = simulation::MakeHeavyRow(graph_.settings()).Encode();
  for (int count = 0; count < 10'000; ++count) {
    ASSERT_TRUE(input.rows.AppendEncoded(row, graph_.settings().input_count()).ok());
  }
  SubmitRequest(MakeRequest(Pass(graph_, std::move(input)), wire::LIVE_SCORING));
  wire::StageRequest small_request =
      MakeRequest(MakePass(/*is_training=*/false), wire::LIVE_SCORING);
  small_request.set_pass_id(1);
  SubmitRequest(small_request);
  const std::vector<wire::StageReply> replies = ComputeReplies();
  ASSERT_EQ(replies.size(), 2);
  EXPECT_EQ(replies[0].pass_id(), 1);
  EXPECT_FALSE(replies[1].is_declined());
}

TEST_F(StageRunnerTest, ComputesNoExpiredRequest) {
  SubmitRequest(MakeRequest(MakePass(/*is_training=*/false), wire::LIVE_SCORING));
  SubmitRequest(MakeRequest(MakePass(/*is_training=*/false), wire::BULK_SCORING));
  environment_.AdvanceTime(101ms);
  EXPECT_EQ(runner_.GetBulkDelay(), 101ms);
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

TEST_F(StageRunnerTest, CancellationReleasesATraceAndIsNotAnswered) {
  auto [forward, backward] = RunForwardHop();
  EXPECT_EQ(version_handle_.use_count(), 2);
  forward.set_is_cancellation(true);
  SubmitRequest(forward);
  EXPECT_TRUE(ComputeReplies().empty());
  EXPECT_EQ(version_handle_.use_count(), 1);
}

TEST_F(StageRunnerTest, CancellationDropsAQueuedRequestUnlessItsSumsAreMerged) {
  for (const bool is_retained : {true, false}) {
    auto [forward, backward] = RunForwardHop();
    backward.set_is_retained(is_retained);
    forward.set_pass_id(1);
    for (wire::StageRequest request : {forward, backward}) {
      SubmitRequest(request);
      request.set_is_cancellation(true);
      SubmitRequest(request);
    }
    EXPECT_EQ(ComputeReplies().size(), is_retained ? 0 : 1);
    EXPECT_EQ(gradients_->backward_count, is_retained ? 0 : 1);
  }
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

TEST_F(StageRunnerTest, RepeatedBackwardRequestNeedsNoTraceButTheSameForwardReply) {
  auto [forward, backward] = RunForwardHop();
  SubmitRequest(forward);
  const uint64_t reply_hash = HashBytes(ComputeReplies().at(0).payload());
  backward.set_is_retained(true);
  backward.set_rank(3);
  backward.set_call_index(2);
  SubmitRequest(backward);
  const std::string expected_payload = ComputeReplies().at(0).payload();
  backward.mutable_forward_hop()->set_payload(forward.payload());
  for (const uint64_t hash : {reply_hash, reply_hash + 1}) {
    backward.mutable_forward_hop()->set_reply_hash(hash);
    SubmitRequest(backward);
    const wire::StageReply reply = ComputeReplies().at(0);
    EXPECT_EQ(reply.is_declined(), hash != reply_hash);
    EXPECT_EQ(reply.payload(), hash == reply_hash ? expected_payload : "");
    EXPECT_EQ(reply.error(), "");
  }
  EXPECT_EQ(gradients_->backward_count, 0);
  EXPECT_EQ(gradients_->retained_sums.size(), 1);
  EXPECT_TRUE(gradients_->retained_sums.contains(MakeTaskId(3, 2)));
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

class RangeCountTest : public RunnerFixture, public testing::Test {
 protected:
  RangeCountTest() : RunnerFixture(/*thread_count=*/5, TaskQueue::kMinRangeWork) {}

  uint32_t CountRanges(uint32_t row_count) {
    const model::ModelSettings& settings = graph_.settings();
    PassInput input{.parameters = model::GetInitialGlobalParameters(settings)};
    const std::string row = simulation::MakeHeavyRow(settings).Encode();
    for (uint32_t index = 0; index < row_count; ++index) {
      NEUROCUT_CHECK(input.rows.AppendEncoded(row, settings.input_count()).ok());
    }
    input.labels.resize(row_count);
    input.slice_row_counts = {row_count};
    wire::StageRequest request = MakeRequest(Pass(graph_, std::move(input)), wire::TRAINING);
    request.set_pass_id(++pass_count_);
    SubmitRequest(std::move(request));
    std::vector<wire::StageReply> replies;
    while ((replies = ComputeReplies()).empty()) std::this_thread::yield();
    return replies.front().range_count();
  }

  uint64_t pass_count_ = 0;
};

TEST_F(RangeCountTest, OnlyARequestWithSeveralSlicesOfWorkIsSplit) {
  EXPECT_EQ(CountRanges(2000), 4);
  EXPECT_EQ(CountRanges(40), 1);
  EXPECT_EQ(CountRanges(2000), 4);
}

// Runs a seeded sequence of passes, in groups that are queued at the same time.
class PassSequence : RunnerFixture {
 public:
  // With `repeats_forward_hops`, each backward request is retained, and finds no trace.
  explicit PassSequence(size_t thread_count, bool repeats_forward_hops = false)
      : RunnerFixture(thread_count), repeats_forward_hops_(repeats_forward_hops) {
    Random random(1);
    for (int group = 0; group < 30; ++group) {
      for (uint64_t count = 1 + random.DrawBelow(6); count > 0; --count) StartPass(random);
      FinishPasses();
    }
  }

  std::vector<float> ListLogits() const {
    std::vector<float> logits;
    for (const auto& [pass_id, entry] : passes_) {
      for (const RowResult& row : entry.pass.result().rows) logits.push_back(row.logit);
    }
    return logits;
  }

  std::map<engine::ParameterIndex, model::Fixed> ListGradientSums() {
    for (const auto& [task_id, sums] : gradients_->retained_sums)
      gradients_->sums->IncludeSums(sums);
    std::vector<std::string> shards(1);
    while (!gradients_->sums->EncodeShards(shards, threads_)) {
    }
    std::map<engine::ParameterIndex, model::Fixed> sums;
    const engine::ParsedLists parsed = engine::ParsedLists::Parse(shards).value();
    for (const engine::ListBlock& block : parsed.lists.front()) {
      std::vector<engine::Gradient> gradients(block.record_count);
      NEUROCUT_CHECK(engine::DecodeBlock<engine::Gradient>(block, gradients).ok());
      for (const engine::Gradient& gradient : gradients) sums[gradient.index] = gradient.sum;
    }
    return sums;
  }

  // Returns the number of version handles that remain after DiscardAll during a computation.
  int64_t DiscardRunningPasses() {
    Random random(2);
    for (int count = 0; count < 20; ++count) StartPass(random);
    runner_.DiscardAll();
    return version_handle_.use_count() - 1;
  }

 private:
  struct Entry {
    wire::PassClass pass_class;
    Pass pass;
    wire::StageRequest::ForwardHop forward_hop;
  };

  void StartPass(Random& random) {
    const auto pass_class =
        static_cast<wire::PassClass>(random.DrawBelow(wire::PassClass_ARRAYSIZE));
    const model::ModelSettings& settings = graph_.settings();
    PassInput input{.parameters = model::GetInitialGlobalParameters(settings)};
    const uint32_t row_count = 1 + random.DrawBelow(200);
    const std::string row = simulation::MakeHeavyRow(settings).Encode();
    for (uint32_t index = 0; index < row_count; ++index) {
      NEUROCUT_CHECK(input.rows.AppendEncoded(row, settings.input_count()).ok());
      if (pass_class == wire::TRAINING) input.labels.push_back(random.DrawBelow(2));
    }
    if (pass_class == wire::TRAINING) input.slice_row_counts = {row_count};
    const uint64_t pass_id = passes_.size();
    passes_.emplace(pass_id, Entry{pass_class, Pass(graph_, std::move(input))});
    SubmitHop(pass_id);
  }

  void SubmitHop(uint64_t pass_id) {
    Entry& entry = passes_.at(pass_id);
    wire::StageRequest request = MakeRequest(entry.pass, entry.pass_class);
    request.set_pass_id(pass_id);
    if (!request.is_backward()) entry.forward_hop.set_payload(request.payload());
    if (request.is_backward() && repeats_forward_hops_) {
      wire::StageRequest cancellation = request;
      cancellation.set_is_cancellation(true);
      SubmitRequest(cancellation);
      request.set_is_retained(true);
      request.set_rank(pass_id);
      *request.mutable_forward_hop() = entry.forward_hop;
    }
    SubmitRequest(std::move(request));
    ++unanswered_count_;
  }

  void FinishPasses() {
    while (unanswered_count_ != 0) {
      for (const wire::StageReply& reply : ComputeReplies()) {
        --unanswered_count_;
        auto& [pass_class, pass, forward_hop] = passes_.at(reply.pass_id());
        forward_hop.set_range_count(reply.range_count());
        forward_hop.set_reply_hash(HashBytes(reply.payload()));
        NEUROCUT_CHECK(pass.AddReply(PartitionId(0), reply.payload()).ok());
        pass.FinishHop();
        if (!pass.is_finished()) SubmitHop(reply.pass_id());
      }
      std::this_thread::yield();
    }
  }

  const bool repeats_forward_hops_;
  std::map<uint64_t, Entry> passes_;
  size_t unanswered_count_ = 0;
};

TEST(StageRunnerThreadsTest, WorkersGiveTheResultsOfOneThreadAndKeepNothingAfterDiscardAll) {
  PassSequence expected(1);
  const auto expected_sums = expected.ListGradientSums();
  ASSERT_FALSE(expected_sums.empty());
  for (const size_t thread_count : {2, 5}) {
    PassSequence actual(thread_count);
    EXPECT_EQ(actual.ListLogits(), expected.ListLogits());
    EXPECT_EQ(actual.ListGradientSums(), expected_sums);
    EXPECT_EQ(actual.DiscardRunningPasses(), 0);
  }
}

TEST(StageRunnerThreadsTest, RepeatedForwardHopsAndRetainedSumsGiveTheSameGradients) {
  const auto expected_sums = PassSequence(1).ListGradientSums();
  for (const size_t thread_count : {1, 2, 5}) {
    EXPECT_EQ(PassSequence(thread_count, /*repeats_forward_hops=*/true).ListGradientSums(),
              expected_sums);
  }
}

}  // namespace
}  // namespace neurocut::dataflow
