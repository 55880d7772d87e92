#include "replication/retained_log_repairer.h"

#include <gtest/gtest.h>

#include "replication/lineage.h"
#include "tests/simulation/fake_environment.h"
#include "tests/simulation/simulated_disk.h"

namespace neurocut::replication {
namespace {

using Replies = std::vector<wire::LogReadReply>;

constexpr uint64_t kFallbackVersion = 1000;
constexpr uint64_t kSegmentLastVersion = 20;

// The records up to kSegmentLastVersion share one segment.
wire::LogReadReply MakeReply(const std::vector<uint64_t>& versions, bool has_segment) {
  wire::LogReadReply reply;
  for (const uint64_t version : versions) {
    wire::Record record;
    record.set_version(version);
    if (version <= kSegmentLastVersion) record.add_segments();
    reply.add_records(record.SerializeAsString());
  }
  wire::Segment segment;
  segment.set_last_version(kSegmentLastVersion);
  if (has_segment) reply.add_segments(segment.SerializeAsString());
  return reply;
}

Replies ReadRetainedFiles(runtime::Directory& directory) {
  storage::RetainedLog retained_log(directory);
  EXPECT_TRUE(retained_log.Open(*directory.ListFiles()).ok());
  wire::LogRead read;
  read.add_versions()->set_last(kFallbackVersion - 1);
  Replies replies;
  for (const auto& file : retained_log.files()) {
    replies.push_back(*storage::ReadLogBlocks(directory, {file}, read));
    replies.back().clear_is_at_end();
  }
  return replies;
}

// Passes a peer's `replies` to a controller with a new disk. Returns a reply for each of its files.
// Each reply but the first `fast_reply_count` takes `transfer_time`, during which no heartbeat
// arrives. `loss_counts`, if not empty, has the number of lost requests before each reply, and the
// copy then gets 45 s.
Replies CopyToNewDisk(Replies replies, Duration transfer_time = 0s,
                      std::vector<int> loss_counts = {}, uint64_t fast_reply_count = 0) {
  const runtime::Topology topology{.controller_count = 3};
  FakeEnvironment environment(topology, topology.GetController(0));
  simulation::SimulatedDisk disk;
  LogReplica log(environment, disk, AppliedBatchTable(Version{kFallbackVersion}));
  environment.RunAllJobs();
  wire::Record record;
  record.set_version(kFallbackVersion);
  record.set_arithmetic_version(model::kArithmeticVersion);
  record.mutable_previous_checkpoint()->set_version(kFallbackVersion);
  record.mutable_admin_state()->set_retention_megabytes(1);
  log.AddRecord(record);
  record.set_previous_record_hash(HashRecord(record));
  record.set_version(kFallbackVersion + 1);
  log.AddRecord(record);

  const NodeId peer = topology.GetController(1);
  PeerTracker peers(environment);
  peers.ObserveHeartbeat(peer, wire::Heartbeat());
  RetainedLogRepairer repairer(environment, log, peers, /*max_segment_lifetime=*/128);
  replies.back().set_is_at_end(true);
  const auto advance_controller = [&] {
    for (int round = 0; round < 10; ++round) {
      log.Advance();
      repairer.Advance(/*has_current_head=*/true);
      environment.RunAllJobs();
    }
  };
  advance_controller();
  for (int round = 0; round < (loss_counts.empty() ? 10 : 45); ++round) {
    for (const auto& [receiver, message] : environment.TakeMessages()) {
      const uint64_t index = message.export_request().log_read().cursor().file_number();
      if (index >= fast_reply_count) environment.AdvanceTime(transfer_time);
      advance_controller();
      if (!loss_counts.empty() && loss_counts.at(index)-- > 0) continue;
      wire::ExportReply reply;
      reply.set_request_id(message.export_request().request_id());
      *reply.mutable_log() = replies.at(index);
      reply.mutable_log()->mutable_cursor()->set_file_number(index + 1);
      repairer.HandleReply(peer, reply);
      advance_controller();
      peers.ObserveHeartbeat(peer, wire::Heartbeat());
      advance_controller();
    }
    if (loss_counts.empty()) continue;
    environment.AdvanceTime(1s);
    peers.ObserveHeartbeat(peer, wire::Heartbeat());
    advance_controller();
  }
  return ReadRetainedFiles(disk);
}

int CountRecords(const Replies& replies) {
  int count = 0;
  for (const wire::LogReadReply& reply : replies) count += reply.records_size();
  return count;
}

TEST(RetainedLogRepairerTest, CopyOfACopyKeepsStepsThatShareASegment) {
  Replies replies = {MakeReply({900, 10}, true), MakeReply({11}, false)};
  for (int disk_index = 0; disk_index < 3; ++disk_index) {
    replies = CopyToNewDisk(replies);
    ASSERT_EQ(CountRecords(replies), 3) << disk_index;
  }
}

TEST(RetainedLogRepairerTest, IdleRecordIsCopiedForTheVersionsThatItSupersedes) {
  wire::Record record;
  record.set_version(kFallbackVersion + 500);
  record.set_first_idle_version(900);
  wire::LogReadReply reply;
  reply.add_records(record.SerializeAsString());
  EXPECT_EQ(CountRecords(CopyToNewDisk({reply, MakeReply({950}, false)})), 1);
  EXPECT_EQ(CountRecords(CopyToNewDisk({reply})), 1);
}

TEST(RetainedLogRepairerTest, RecordThatMayPrecedeASegmentDoesNotExpireIt) {
  EXPECT_EQ(CountRecords(CopyToNewDisk({MakeReply({900}, true), MakeReply({11}, false)})), 2);
}

TEST(RetainedLogRepairerTest, CopyCompletesIfEachReplyOutlastsTheFirstTimeout) {
  EXPECT_EQ(CountRecords(CopyToNewDisk({MakeReply({}, true), MakeReply({11}, false)}, 5s)), 1);
}

TEST(RetainedLogRepairerTest, CopyCompletesIfAFastReplyPrecedesEachSlowOne) {
  const Replies replies = {MakeReply({}, false), MakeReply({11}, true)};
  EXPECT_EQ(CountRecords(CopyToNewDisk(replies, 5s, {}, /*fast_reply_count=*/1)), 1);
}

TEST(RetainedLogRepairerTest, TimeoutShrinksAfterAFastReply) {
  const Replies replies = {MakeReply({}, true), MakeReply({}, false), MakeReply({11}, false)};
  EXPECT_EQ(CountRecords(CopyToNewDisk(replies, 0s, {5, 0, 1})), 1);
}

}  // namespace
}  // namespace neurocut::replication
