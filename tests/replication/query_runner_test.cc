#include "replication/query_runner.h"

#include <gtest/gtest.h>

#include "tests/simulation/fake_environment.h"

namespace neurocut::replication {
namespace {

// A producer query whose version read yields 5, and whose applied batch table is then at version 6.
class NewerAppliedBatchTableTest : public testing::Test {
 protected:
  NewerAppliedBatchTableTest() {
    runner_.GetProducer(
        "producer", [this](StatusOr<runtime::ProducerReply> reply) { result_ = std::move(reply); });
    AnswerVersionRead(5);
    wire::QueryReply reply;
    reply.set_request_id(environment_.TakeMessages().at(0).message.producer_query().request_id());
    reply.set_applied_batch_table_version(6);
    runner_.HandleReply(reply);
    runner_.Advance();
  }

  void AnswerVersionRead(uint64_t version) {
    reader_.Advance();
    for (const auto& [controller, message] : environment_.TakeMessages()) {
      wire::VersionReply reply;
      *reply.mutable_timestamp() = message.version_read().timestamp();
      reply.set_sequence(message.version_read().sequence());
      reply.mutable_head()->set_version(version);
      reader_.HandleReply(controller, reply);
    }
    runner_.Advance();
  }

  const runtime::Topology topology_{.controller_count = 3};
  FakeEnvironment environment_{topology_, topology_.GetGateway(0)};
  VersionReader reader_{environment_};
  QueryRunner runner_{environment_, reader_};
  StatusOr<runtime::ProducerReply> result_ = absl::UnknownError("no reply yet");
};

TEST_F(NewerAppliedBatchTableTest, ReplyStatesTheAppliedBatchTableVersionOnceAMajorityHoldsIt) {
  AnswerVersionRead(5);
  EXPECT_EQ(result_.status().code(), StatusCode::kUnknown);
  AnswerVersionRead(7);
  ASSERT_TRUE(result_.ok());
  EXPECT_EQ(result_->version, Version(6));
}

TEST_F(NewerAppliedBatchTableTest, QueryFailsIfNoMajorityConfirmsTheAppliedBatchTableVersion) {
  environment_.AdvanceTime(2s);
  runner_.Advance();
  EXPECT_EQ(result_.status().code(), StatusCode::kUnavailable);
}

TEST_F(NewerAppliedBatchTableTest, FewOfManyProducerQueriesAreInFlightAndAllTimeOut) {
  int failure_count = 0;
  for (int count = 0; count < 4000; ++count) {
    runner_.GetProducer("other", [&](const StatusOr<runtime::ProducerReply>& reply) {
      failure_count += reply.ok() ? 0 : 1;
    });
  }
  AnswerVersionRead(5);
  EXPECT_LE(environment_.TakeMessages().size(), 8 * topology_.controller_count);
  environment_.AdvanceTime(2s);
  while (runner_.Advance() <= environment_.GetTime()) {
  }
  EXPECT_EQ(failure_count, 4000);
}

}  // namespace
}  // namespace neurocut::replication
