#include "training/batch_forwarder.h"

#include <gtest/gtest.h>

#include "tests/simulation/fake_environment.h"

namespace neurocut::training {
namespace {

// The reply to a batch that is submitted `submission_count` times, and then gets one outcome.
StatusOr<runtime::TrainReply> SubmitBatch(int submission_count, wire::Outcome::Kind kind,
                                          wire::Outcomes outcomes = {}) {
  const runtime::Topology topology{.controller_count = 3};
  FakeEnvironment environment(topology, topology.GetGateway(0));
  replication::VersionReader versions(environment);
  versions.StartRead();
  versions.Advance();
  for (const auto& [controller, message] : environment.TakeMessages()) {
    wire::VersionReply reply;
    *reply.mutable_timestamp() = message.version_read().timestamp();
    reply.set_sequence(message.version_read().sequence());
    reply.mutable_head()->set_version(5);
    reply.set_age_ns(0);
    versions.HandleReply(controller, reply);
  }
  const replication::CoordinatorLocator locator(topology);
  BatchForwarder forwarder(environment, locator, versions);
  StatusOr<runtime::TrainReply> result = absl::InternalError("no reply");
  forwarder.Train({.producer_id = "ledger"},
                  [&](const StatusOr<runtime::TrainReply>& reply) { result = reply; });
  forwarder.Advance();
  for (const auto& [controller, message] : environment.TakeMessages()) {
    wire::SegmentId id;
    id.set_writer(message.segment().writer());
    id.set_number(message.segment().number());
    forwarder.HandleSegmentStored(controller, id);
  }
  for (int count = 0; count < submission_count; ++count) {
    forwarder.ResubmitAll();
    forwarder.Advance();
  }
  wire::Outcome& outcome = *outcomes.add_outcomes();
  outcome.set_request_id(
      environment.TakeMessages().at(0).message.submissions().submissions(0).request_id());
  outcome.set_kind(kind);
  forwarder.HandleOutcomes(outcomes);
  return result;
}

TEST(BatchForwarderTest, ReplyHasTheLastRollbackOfItsOutcomes) {
  EXPECT_EQ(SubmitBatch(1, wire::Outcome::APPLIED)->last_rollback_version, std::nullopt);
  wire::Outcomes outcomes;
  outcomes.set_last_rollback_version(3);
  EXPECT_EQ(SubmitBatch(1, wire::Outcome::APPLIED, outcomes)->last_rollback_version, Version(3));
}

TEST(BatchForwarderTest, RequestThatMayHaveAppliedItsBatchIsNotRefused) {
  for (const auto kind : {wire::Outcome::ROLLED_BACK, wire::Outcome::CONTENT_UNKNOWN}) {
    EXPECT_EQ(SubmitBatch(1, kind).status().code(), StatusCode::kAlreadyExists);
    EXPECT_EQ(SubmitBatch(2, kind).status().code(), StatusCode::kDeadlineExceeded);
  }
}

// The number of copies of `request` that wait in a gateway while nothing commits.
int CountAdmittedBatches(const runtime::TrainRequest& request, int max_count) {
  const runtime::Topology topology{.controller_count = 3};
  FakeEnvironment environment(topology, topology.GetGateway(0));
  const replication::VersionReader versions(environment);
  const replication::CoordinatorLocator locator(topology);
  BatchForwarder forwarder(environment, locator, versions);
  bool is_refused = false;
  for (int count = 0; count < max_count; ++count) {
    forwarder.Train(request, [&](const StatusOr<runtime::TrainReply>& reply) {
      is_refused = absl::IsResourceExhausted(reply.status());
    });
    if (is_refused) return count;
  }
  return max_count;
}

// One producer may hold 128 MiB.
TEST(BatchForwarderTest, RowKeysCountTowardTheByteLimit) {
  runtime::TrainRequest request{.producer_id = "ledger"};
  request.file_rows.emplace().mutable_id_keys()->Resize((1 << 20) / sizeof(uint64_t), 1);
  EXPECT_EQ(CountAdmittedBatches(request, 130), 128);
}

}  // namespace
}  // namespace neurocut::training
