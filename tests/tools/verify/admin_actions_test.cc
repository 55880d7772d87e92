#include <gtest/gtest.h>

#include "tests/tools/verify/recorded_run.h"
#include "tools/verify/verify.h"

namespace neurocut::tools {
namespace {

using Request = wire::AdminRequest;

Request MakeRequest(Request::Kind kind, uint64_t version = 0, const std::string& producer_id = "") {
  Request request;
  request.set_kind(kind);
  request.set_version(version);
  request.set_producer_id(producer_id);
  return request;
}

VerificationReport VerifyRun(const std::vector<NamedHistory>& histories) {
  return Verifier({.replay = {.thread_count = 1}}).VerifyHistories(histories).value();
}

void TrainAndScore(RecordedRun& run) {
  run.Score(5);
  run.Train(2);
  run.SampleStatus();
}

void ChangeOutputRate(RecordedRun& run) {
  Request request = MakeRequest(Request::SET_RATES);
  request.mutable_rates()->set_output_rate(0.5F);
  run.AddAdminAction(request);
  model::ModelSettings settings = run.network().settings();
  for (model::LayerSettings& layer : std::span(settings.layers).subspan(1))
    layer.output_rate = 0.5F;
  run.GetReference().SetRates(settings);
}

TEST(VerifyAdminActionsTest, FollowsRateChangesAndRollbacksAlsoIntoAnEarlierHistory) {
  RecordedRun initial;
  RecordedRun snapshot;
  RecordedRun run;
  for (RecordedRun* copy : {&snapshot, &run}) {
    TrainAndScore(*copy);
    ChangeOutputRate(*copy);
    TrainAndScore(*copy);
  }
  TrainAndScore(run);
  Verifier incremental_verifier({.replay = {.thread_count = 1}});
  ASSERT_TRUE(incremental_verifier.VerifyHistories(run.GetHistories()).value().HasPassed());

  run.StartClient("machine-a");
  run.AddAdminAction(MakeRequest(Request::ROLLBACK, 0));
  run.TakeParameters(initial);
  run.Score(5);
  run.AddAdminAction(MakeRequest(Request::ROLLBACK, snapshot.GetVersion()));
  run.TakeParameters(snapshot);
  TrainAndScore(run);

  std::vector<NamedHistory> histories = run.GetHistories();
  EXPECT_TRUE(VerifyRun(histories).HasPassed());
  EXPECT_TRUE(incremental_verifier.VerifyHistories(histories).value().HasPassed());
  for (NamedHistory& history : histories) {
    const auto actions = std::exchange(*history.content.mutable_admin_actions(), {});
    EXPECT_NE(VerifyRun(histories).digests.failure_count, 0);
    *history.content.mutable_admin_actions() = actions;
  }
}

TEST(VerifyAdminActionsTest, FindsARollbackThatLeftTheParametersUnchanged) {
  RecordedRun run;
  TrainAndScore(run);
  run.AddAdminAction(MakeRequest(Request::ROLLBACK, 0));
  run.Score(5);
  EXPECT_EQ(VerifyRun(run.GetHistories()).scores.failure_count, 1);
}

TEST(VerifyAdminActionsTest, FindsBatchesThatWereAppliedDuringAPause) {
  for (const auto& [producer_id, failure_count] :
       {std::pair("", 2), std::pair("producer-1", 2), std::pair("another", 0)}) {
    RecordedRun run;
    TrainAndScore(run);
    for (const Request::Kind kind : {Request::PAUSE, Request::RESUME}) {
      run.AddAdminAction(MakeRequest(kind, 0, producer_id));
      TrainAndScore(run);
    }
    EXPECT_EQ(VerifyRun(run.GetHistories()).pauses.failure_count, failure_count) << producer_id;
  }
}

}  // namespace
}  // namespace neurocut::tools
