#include "training/batch_forwarder.h"

#include <gtest/gtest.h>

#include "tests/simulation/fake_environment.h"

namespace neurocut::training {
namespace {

// The status of a batch that is submitted `submission_count` times, and then gets one outcome.
Status SubmitBatch(int submission_count, wire::Outcome::Kind kind) {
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
  Status status = absl::InternalError("no reply");
  forwarder.Train({.producer_id = "ledger"},
                  [&](const StatusOr<runtime::TrainReply>& reply) { status = reply.status(); });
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
  wire::Outcomes outcomes;
  wire::Outcome& outcome = *outcomes.add_outcomes();
  outcome.set_request_id(
      environment.TakeMessages().at(0).message.submissions().submissions(0).request_id());
  outcome.set_kind(kind);
  forwarder.HandleOutcomes(outcomes);
  return status;
}

TEST(BatchForwarderTest, RequestThatMayHaveAppliedItsBatchIsNotRefused) {
  for (const auto kind : {wire::Outcome::ROLLED_BACK, wire::Outcome::CONTENT_UNKNOWN}) {
    EXPECT_EQ(SubmitBatch(1, kind).code(), StatusCode::kAlreadyExists);
    EXPECT_EQ(SubmitBatch(2, kind).code(), StatusCode::kDeadlineExceeded);
  }
}

}  // namespace
}  // namespace neurocut::training
