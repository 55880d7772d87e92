#include "training/batch_forwarder.h"

#include <gmock/gmock.h>

#include "runtime/identifiers.h"
#include "tests/simulation/fake_environment.h"

namespace neurocut::training {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

void ReadVersion(FakeEnvironment& environment, replication::VersionReader& versions,
                 uint64_t version) {
  versions.StartRead();
  versions.Advance();
  for (const auto& [controller, message] : environment.TakeMessages()) {
    wire::VersionReply reply;
    *reply.mutable_timestamp() = message.version_read().timestamp();
    reply.set_sequence(message.version_read().sequence());
    reply.mutable_head()->set_version(version);
    reply.set_age_ns(0);
    versions.HandleReply(controller, reply);
  }
}

// The reply to a batch that is submitted `submission_count` times, and then gets one outcome.
StatusOr<runtime::TrainReply> SubmitBatch(int submission_count, wire::Outcome::Kind kind,
                                          wire::Outcomes outcomes = {}) {
  const runtime::Topology topology{.controller_count = 3};
  FakeEnvironment environment(topology, topology.GetGateway(0));
  replication::VersionReader versions(environment);
  ReadVersion(environment, versions, 5);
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

class BatchWriteTest : public testing::Test {
 protected:
  static constexpr size_t kSmallBytes = 100;
  static constexpr size_t kLargeBytes = 1 << 20;

  // Returns false if the batch is refused.
  bool TrainBatch(const std::string& producer_id, size_t byte_count) {
    const int refusal_count = refusal_count_;
    forwarder_.Train({producer_id, next_sequence_++, std::string(byte_count, 'x')},
                     [this](const StatusOr<runtime::TrainReply>& reply) {
                       refusal_count_ += absl::IsResourceExhausted(reply.status());
                     });
    return refusal_count == refusal_count_;
  }

  // Returns the sequences that are written after `duration`, during which versions commit.
  std::vector<uint64_t> ListWrittenSequences(Duration duration = 10ms) {
    environment_.AdvanceTime(duration);
    ReadVersion(environment_, versions_, ++version_);
    forwarder_.Advance();
    std::vector<uint64_t> sequences;
    for (const auto& [controller, message] : environment_.TakeMessages()) {
      if (message.has_submissions()) {
        submission_counts_.push_back(message.submissions().submissions_size());
      }
      if (!message.has_segment() || controller != topology_.GetController(0)) continue;
      lifetime_versions_ = message.segment().last_version() - version_;
      runtime::SetSegmentKey(segment_ids_.emplace_back(),
                             runtime::GetSegmentKey(message.segment()));
      for (const wire::Batch& batch : message.segment().batches()) {
        sequences.push_back(batch.sequence());
      }
    }
    return sequences;
  }

  // The links send a large batch for 12 s, while `version_count` versions commit. Its request
  // times out meanwhile, and is then resent.
  void ResendAfterSlowWrite(uint64_t version_count) {
    for (const NodeId node : topology_.ListControllers()) environment_.StallLink(node);
    TrainBatch("wide", kLargeBytes);
    EXPECT_THAT(ListWrittenSequences(), ElementsAre(0));
    for (int count = 0; count < 12; ++count) {
      version_ += version_count / 12;
      EXPECT_THAT(ListWrittenSequences(1s), IsEmpty());
    }
    for (const NodeId node : topology_.ListControllers()) environment_.DrainLink(node);
    next_sequence_ = 0;
    TrainBatch("wide", kLargeBytes);
    EXPECT_THAT(ListWrittenSequences(), ElementsAre(0));
  }

  void StoreSegments() {
    for (const wire::SegmentId& id : std::exchange(segment_ids_, {})) {
      for (const NodeId node : topology_.ListControllers())
        forwarder_.HandleSegmentStored(node, id);
    }
  }

  const runtime::Topology topology_{.controller_count = 3};
  FakeEnvironment environment_{topology_, topology_.GetGateway(0)};
  replication::VersionReader versions_{environment_};
  const replication::CoordinatorLocator locator_{topology_};
  BatchForwarder forwarder_{environment_, locator_, versions_};
  uint64_t version_ = 0;
  uint64_t lifetime_versions_ = 0;  // Of the last segment.
  uint64_t next_sequence_ = 0;
  int refusal_count_ = 0;
  std::vector<wire::SegmentId> segment_ids_;
  std::vector<int> submission_counts_;  // Of each message.
};

TEST_F(BatchWriteTest, FewSmallBatchesAreWrittenDuringASlowCommit) {
  // Returns whether a batch is written that arrives `delay` after the newest version.
  const auto is_written = [&](Duration delay, size_t byte_count) {
    ListWrittenSequences();
    StoreSegments();
    ListWrittenSequences();
    environment_.AdvanceTime(delay);
    TrainBatch("ledger", byte_count);
    forwarder_.Advance();
    return std::ranges::any_of(environment_.TakeMessages(),
                               [](const auto& sent) { return sent.message.has_segment(); });
  };
  EXPECT_TRUE(is_written(3s, kSmallBytes));
  EXPECT_FALSE(is_written(3s, 100'000));
  EXPECT_FALSE(is_written(4500ms, kSmallBytes));
}

TEST_F(BatchWriteTest, OnlyAnotherProducersSmallBatchOvertakesALargeOne) {
  TrainBatch("wide", kLargeBytes);
  TrainBatch("wide", kSmallBytes);
  EXPECT_THAT(ListWrittenSequences(), ElementsAre(0));
  TrainBatch("live", kSmallBytes);
  EXPECT_THAT(ListWrittenSequences(), ElementsAre(2));
  StoreSegments();
  EXPECT_THAT(ListWrittenSequences(), ElementsAre(1));
}

TEST_F(BatchWriteTest, LargeBatchesLeaveRoomForSmallOnes) {
  for (int index = 0; TrainBatch(fmt::format("wide-{}", index), 16 * kLargeBytes);) ++index;
  EXPECT_TRUE(TrainBatch("live", kSmallBytes));
}

TEST_F(BatchWriteTest, BatchesWaitBehindBusyLinksAndAreThenRefused) {
  environment_.StallLink(topology_.GetController(0));
  TrainBatch("ledger", kSmallBytes);
  EXPECT_THAT(ListWrittenSequences(), ElementsAre(0));
  environment_.StallLink(topology_.GetController(1));
  TrainBatch("ledger", kSmallBytes);
  EXPECT_THAT(ListWrittenSequences(), ElementsAre(1));
  segment_ids_.pop_back();
  StoreSegments();
  EXPECT_TRUE(TrainBatch("ledger", 10 * kSmallBytes));
  // The segment that is on its way is not written again either.
  for (int count = 0; count < 4; ++count) EXPECT_THAT(ListWrittenSequences(1s), IsEmpty());
  EXPECT_FALSE(TrainBatch("ledger", kSmallBytes));
  EXPECT_FALSE(TrainBatch("other", 10 * kSmallBytes));
  EXPECT_TRUE(TrainBatch("other", kSmallBytes));
  environment_.DrainLink(topology_.GetController(1));
  EXPECT_THAT(ListWrittenSequences(), ElementsAre(5, 2));
  EXPECT_TRUE(TrainBatch("ledger", kSmallBytes));
}

TEST_F(BatchWriteTest, BatchThatBusyLinksNeverTookIsRefusedAtItsTimeout) {
  for (const NodeId controller : topology_.ListControllers()) environment_.StallLink(controller);
  TrainBatch("written", kSmallBytes);
  EXPECT_THAT(ListWrittenSequences(), ElementsAre(0));
  TrainBatch("unwritten", kSmallBytes);
  for (int count = 0; count < 10; ++count) EXPECT_THAT(ListWrittenSequences(1s), IsEmpty());
  EXPECT_EQ(refusal_count_, 1);
}

TEST_F(BatchWriteTest, NewSmallBatchOvertakesABacklogOfManyProducers) {
  for (int index = 0; index < 100; ++index) TrainBatch(fmt::format("backfill-{}", index), 100'000);
  EXPECT_EQ(ListWrittenSequences().size(), 42);
  TrainBatch("live", kSmallBytes);
  EXPECT_EQ(ListWrittenSequences().at(0), 100);
}

TEST_F(BatchWriteTest, ResendContinuesTheWriteOfALargeBatchThatTimedOut) {
  for (const NodeId controller : topology_.ListControllers()) environment_.StallLink(controller);
  TrainBatch("wide", kLargeBytes);
  EXPECT_THAT(ListWrittenSequences(), ElementsAre(0));
  const auto resend_batch = [this](size_t byte_count) {
    next_sequence_ = 0;
    TrainBatch("wide", byte_count);
  };
  for (int count = 0; count < 10; ++count) EXPECT_THAT(ListWrittenSequences(1s), IsEmpty());
  resend_batch(kLargeBytes);
  for (int count = 0; count < 10; ++count) EXPECT_THAT(ListWrittenSequences(1s), IsEmpty());
  for (const NodeId controller : topology_.ListControllers()) environment_.DrainLink(controller);
  StoreSegments();
  resend_batch(kLargeBytes + 1);
  EXPECT_THAT(ListWrittenSequences(), ElementsAre(0));
  EXPECT_THAT(submission_counts_, IsEmpty());
  resend_batch(kLargeBytes);
  EXPECT_THAT(ListWrittenSequences(), IsEmpty());
  EXPECT_THAT(submission_counts_, ElementsAre(1));
}

TEST_F(BatchWriteTest, LifetimeOfALargeSegmentFollowsThePreviousWrite) {
  ResendAfterSlowWrite(1200);
  EXPECT_GT(lifetime_versions_, 1300);
  for (const size_t byte_count : {kSmallBytes, kLargeBytes}) {
    StoreSegments();
    TrainBatch("other", byte_count);
    EXPECT_THAT(ListWrittenSequences(), testing::SizeIs(1));
    EXPECT_EQ(lifetime_versions_, environment_.tuning().steps.segment_lifetime_versions);
  }
}

TEST_F(BatchWriteTest, KnownIssueWriteOfOver2048VersionsOutlastsItsSegment) {
  ResendAfterSlowWrite(2400);
  EXPECT_LT(lifetime_versions_, 2400);
}

TEST_F(BatchWriteTest, SubmissionsAreDividedAmongMessages) {
  for (int count = 0; count < 1200; ++count) TrainBatch("ledger", 1);
  ListWrittenSequences();
  StoreSegments();
  ListWrittenSequences();
  EXPECT_THAT(submission_counts_, ElementsAre(512, 512, 176));
}

}  // namespace
}  // namespace neurocut::training
