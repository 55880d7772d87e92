#include "replication/version_reader.h"

#include <gtest/gtest.h>

#include "replication/lineage.h"
#include "tests/simulation/fake_environment.h"

namespace neurocut::replication {
namespace {

class VersionReaderTest : public testing::Test {
 protected:
  struct Read {
    ReadId read_id;
    wire::VersionRead message;
    TimePoint send_time;
  };

  Read SendRead() {
    environment_.TakeMessages();
    const ReadId read_id = reader_.StartRead();
    reader_.Advance();
    const auto messages = environment_.TakeMessages();
    EXPECT_EQ(messages.size(), topology_.controller_count);
    return {read_id, messages.at(0).message.version_read(), environment_.GetTime()};
  }

  wire::Record MakeRecord(uint64_t version) const {
    wire::Record record;
    AppendEpochStart(epoch_id_, record);
    record.set_version(version);
    return record;
  }

  void Reply(const wire::VersionRead& read, uint32_t controller_index, uint64_t version,
             std::optional<Duration> age = std::nullopt) {
    wire::VersionReply reply;
    *reply.mutable_timestamp() = read.timestamp();
    reply.set_sequence(read.sequence());
    *reply.mutable_head() = MakeRecord(version);
    if (age) reply.set_age_ns(age->count());
    reader_.HandleReply(topology_.GetController(controller_index), reply);
  }

  const runtime::CurrentVersion& current() const { return reader_.snapshot().current; }

  const runtime::Topology topology_{.controller_count = 3};
  FakeEnvironment environment_{topology_, topology_.GetGateway(0)};
  VersionReader reader_{environment_};
  uint64_t epoch_id_ = 1;
};

TEST_F(VersionReaderTest, NeedsAMajorityOfDistinctControllers) {
  const Read read = SendRead();
  Reply(read.message, 0, 5);
  Reply(read.message, 0, 5);
  EXPECT_FALSE(reader_.IsComplete(read.read_id));
  Reply(read.message, 2, 5);
  EXPECT_TRUE(reader_.IsComplete(read.read_id));
  EXPECT_EQ(current().version, Version(5));
}

TEST_F(VersionReaderTest, OneControllersStopCountsOnlyWithoutARunningMajority) {
  const auto reply_with_stop = [this](const Read& read, uint32_t controller_index) {
    wire::VersionReply reply;
    *reply.mutable_timestamp() = read.message.timestamp();
    reply.set_history_error("the controllers have lost commits");
    reader_.HandleReply(topology_.GetController(controller_index), reply);
    return reader_.history_status();
  };
  const Read read = SendRead();
  Reply(read.message, 0, 5, 0ms);
  Reply(read.message, 1, 5, 0ms);
  EXPECT_TRUE(reply_with_stop(read, 2).ok());
  environment_.AdvanceTime(environment_.tuning().GetPollInterval());
  EXPECT_FALSE(reply_with_stop(SendRead(), 1).ok());
  Reply(SendRead().message, 1, 5, 0ms);
  EXPECT_TRUE(reader_.history_status().ok());
  environment_.AdvanceTime(2 * environment_.tuning().GetReplyTimeout());
  EXPECT_FALSE(reply_with_stop(SendRead(), 2).ok());
}

TEST_F(VersionReaderTest, CommitNoticeDoesNotReplaceARecordThatItCannotBeComparedWith) {
  Reply(SendRead().message, 0, 5);
  wire::Record record;
  for (int index = 0; index < kMaxLineageSize; ++index) {
    record.set_version(6 + index);
    AppendEpochStart(2 + index, record);
  }
  reader_.HandleCommitNotice(record);
  EXPECT_EQ(reader_.seen_record_id().version(), 5);
}

TEST_F(VersionReaderTest, RepliesToAnEarlierReadDoNotCompleteALaterOne) {
  const Read earlier = SendRead();
  const Read later = SendRead();
  Reply(later.message, 0, 5);
  Reply(earlier.message, 1, 5);
  Reply(earlier.message, 2, 5);
  EXPECT_TRUE(reader_.IsComplete(earlier.read_id));
  EXPECT_FALSE(reader_.IsComplete(later.read_id));
}

TEST_F(VersionReaderTest, WritesBackAVersionThatOnlyAMinorityHolds) {
  const Read read = SendRead();
  Reply(read.message, 0, 6);
  Reply(read.message, 1, 5);
  EXPECT_FALSE(reader_.IsComplete(read.read_id));
  const auto messages = environment_.TakeMessages();
  ASSERT_EQ(messages.size(), 2);
  EXPECT_EQ(messages[0].receiver, topology_.GetController(1));
  EXPECT_EQ(messages[0].message.version_read().write_back().version(), 6);
  Reply(messages[0].message.version_read(), 1, 6);
  EXPECT_TRUE(reader_.IsComplete(read.read_id));
  EXPECT_EQ(current().version, Version(6));
}

TEST_F(VersionReaderTest, OlderVersionServesIfAMajorityHasNotPassedIt) {
  const Read read = SendRead();
  Reply(read.message, 0, 6, 0ms);
  Reply(read.message, 1, 5, 900ms);
  Reply(read.message, 2, 5);
  EXPECT_TRUE(reader_.IsComplete(read.read_id));
  EXPECT_EQ(current().version, Version(5));
  // The age of version 6 says nothing about version 5.
  EXPECT_EQ(current().committed_after, read.send_time - 900ms);
}

TEST_F(VersionReaderTest, AgeIncludesTheTimeThatAReplyWaited) {
  const Read read = SendRead();
  environment_.AdvanceTime(10s);
  Reply(read.message, 0, 5, 300ms);
  Reply(read.message, 1, 5, 100ms);
  EXPECT_EQ(current().committed_after, read.send_time - 100ms);
}

TEST_F(VersionReaderTest, AgeIsInfiniteWithoutATimestamp) {
  const Read read = SendRead();
  Reply(read.message, 0, 5);
  Reply(read.message, 1, 5);
  EXPECT_EQ(current().committed_after, kDistantPast);
}

TEST_F(VersionReaderTest, IgnoresRepliesToAnEarlierProcess) {
  Read read = SendRead();
  read.message.mutable_timestamp()->set_incarnation(read.message.timestamp().incarnation() + 1);
  for (uint32_t index = 0; index < 3; ++index) Reply(read.message, index, 5);
  EXPECT_FALSE(reader_.IsComplete(read.read_id));
  EXPECT_EQ(reader_.snapshot().record, nullptr);
}

TEST_F(VersionReaderTest, ReorderedRepliesNeverLowerTheVersion) {
  const Read earlier = SendRead();
  const Read later = SendRead();
  for (uint32_t index = 0; index < 3; ++index) Reply(later.message, index, 6);
  for (uint32_t index = 0; index < 3; ++index) Reply(earlier.message, index, 5);
  EXPECT_TRUE(reader_.IsComplete(later.read_id));
  EXPECT_EQ(current().version, Version(6));
}

TEST_F(VersionReaderTest, OlderHeadNeitherRefreshesNorConfirmsANewerRecord) {
  const Read earlier = SendRead();
  for (uint32_t index = 0; index < 2; ++index) Reply(earlier.message, index, 65, 0ms);
  environment_.AdvanceTime(6s);
  const Read later = SendRead();
  for (uint32_t index = 0; index < 3; ++index) Reply(later.message, index, 26, 5ms);
  EXPECT_FALSE(reader_.IsComplete(later.read_id));
  EXPECT_EQ(current().version, Version(65));
  EXPECT_EQ(current().committed_after, earlier.send_time);
}

TEST_F(VersionReaderTest, IgnoresAnotherHistoryAndKeepsReportingItsOwn) {
  const Read earlier = SendRead();
  for (uint32_t index = 0; index < 3; ++index) Reply(earlier.message, index, 65, 0ms);
  const uint64_t expected_hash = HashRecord(MakeRecord(65));
  environment_.AdvanceTime(6s);
  epoch_id_ = 2;
  for (const uint64_t version : {65, 66}) {
    const Read later = SendRead();
    for (uint32_t index = 0; index < 3; ++index) Reply(later.message, index, version, 5ms);
    reader_.HandleCommitNotice(MakeRecord(version));
    EXPECT_FALSE(reader_.IsComplete(later.read_id));
  }
  EXPECT_EQ(reader_.GetPassVersion().current.version, Version(65));
  EXPECT_EQ(current().committed_after, earlier.send_time);
  EXPECT_EQ(SendRead().message.seen_record().hash(), expected_hash);
}

TEST_F(VersionReaderTest, RepeatsAReadThatWasLost) {
  const Read lost = SendRead();
  environment_.AdvanceTime(reader_.Advance() - environment_.GetTime());
  reader_.Advance();
  const wire::VersionRead repeated = environment_.TakeMessages().at(0).message.version_read();
  Reply(repeated, 0, 5);
  Reply(repeated, 1, 5);
  EXPECT_TRUE(reader_.IsComplete(lost.read_id));
}

}  // namespace
}  // namespace neurocut::replication
