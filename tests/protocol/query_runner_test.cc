#include "protocol/gateway/query_runner.h"

#include <gtest/gtest.h>

#include "tests/protocol/fake_environment.h"

namespace neurocut {
namespace {

// A producer query whose version read yields 5, and whose ledger is then at version 6.
class NewerLedgerTest : public testing::Test {
 protected:
  NewerLedgerTest() {
    runner_.GetProducer("producer",
                        [this](StatusOr<ProducerReply> reply) { result_ = std::move(reply); });
    AnswerVersionRead(5);
    wire::QueryReply reply;
    reply.set_request_id(environment_.TakeMessages().at(0).message.producer_query().request_id());
    reply.set_ledger_version(6);
    runner_.HandleReply(reply);
    runner_.Advance();
  }

  void AnswerVersionRead(uint64_t version) {
    reader_.Advance();
    for (const auto& [controller, message] : environment_.TakeMessages()) {
      wire::VersionReply reply;
      *reply.mutable_stamp() = message.version_read().stamp();
      reply.set_sequence(message.version_read().sequence());
      reply.mutable_head()->set_version(version);
      reader_.HandleReply(controller, reply);
    }
    runner_.Advance();
  }

  const Topology topology_{.controller_count = 3};
  FakeEnvironment environment_{topology_, topology_.GetGateway(0)};
  VersionReader reader_{environment_};
  QueryRunner runner_{environment_, reader_};
  StatusOr<ProducerReply> result_ = absl::UnknownError("no reply yet");
};

TEST_F(NewerLedgerTest, ReplyStatesTheLedgerVersionOnceAMajorityHoldsIt) {
  AnswerVersionRead(5);
  EXPECT_EQ(result_.status().code(), StatusCode::kUnknown);
  AnswerVersionRead(7);
  ASSERT_TRUE(result_.ok());
  EXPECT_EQ(result_->version, Version(6));
}

TEST_F(NewerLedgerTest, QueryFailsIfNoMajorityConfirmsTheLedgerVersion) {
  environment_.AdvanceTime(2s);
  runner_.Advance();
  EXPECT_EQ(result_.status().code(), StatusCode::kUnavailable);
}

TEST_F(NewerLedgerTest, FewOfManyProducerQueriesAreInFlightAndAllTimeOut) {
  int failure_count = 0;
  for (int count = 0; count < 4000; ++count) {
    runner_.GetProducer("other", [&](const StatusOr<ProducerReply>& reply) {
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
}  // namespace neurocut
