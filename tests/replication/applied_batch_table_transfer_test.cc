#include <gtest/gtest.h>

#include "model/arithmetic.h"
#include "replication/log_repairer.h"
#include "tests/simulation/fake_environment.h"
#include "tests/simulation/simulated_disk.h"

namespace neurocut::replication {
namespace {

AppliedBatchTable MakeAppliedBatchTable(size_t page_count) {
  AppliedBatchTable applied_batch_table{Version()};
  while (applied_batch_table.pages().size() < page_count) {
    wire::Segment segment;
    for (size_t index = 0; index < kProducersPerPage; ++index) {
      segment.add_batches()->set_producer_id(
          std::to_string(applied_batch_table.producer_count() + index));
    }
    wire::Record record;
    record.set_version(applied_batch_table.version().GetNext().value());
    record.add_segments();
    applied_batch_table.ApplyRecord(record, std::array{&std::as_const(segment)});
  }
  return applied_batch_table;
}

TEST(AppliedBatchTableTransferTest,
     LaggingControllerFetchesOnlyMissingPagesInBoundedRepliesAndStoresThem) {
  FakeEnvironment environment({}, NodeId(0));
  simulation::SimulatedDisk source_disk;
  simulation::SimulatedDisk target_disk;
  LogReplica source(environment, source_disk, MakeAppliedBatchTable(12));
  LogReplica target(environment, target_disk, MakeAppliedBatchTable(2));
  environment.RunAllJobs();
  wire::Record head;
  head.set_version(source.applied_batch_table().version().value());
  head.set_arithmetic_version(model::kArithmeticVersion);
  head.mutable_previous_checkpoint()->set_version(head.version());
  target.AddRecord(head);

  const PeerTracker peers(environment);
  LogRepairer source_repairer(environment, source, peers);
  LogRepairer target_repairer(environment, target, peers);
  for (const int expected_page_count : {4, 4, 2}) {
    source_repairer.HandleRequest(NodeId(1), target.ListMissing());
    environment.RunAllJobs();
    const wire::LogReply reply = environment.TakeMessages().at(0).message.log_reply();
    EXPECT_EQ(reply.applied_batch_table_pages_size(), expected_page_count);
    target_repairer.HandleReply(reply);
  }
  for (int count = 0; count < 20; ++count) {
    target.Advance();
    environment.RunAllJobs();
  }

  const LogReplica restarted(environment, target_disk, AppliedBatchTable(Version()));
  environment.RunAllJobs();
  EXPECT_EQ(restarted.applied_batch_table().producer_count(),
            source.applied_batch_table().producer_count());
  for (size_t index = 0; index < source.applied_batch_table().producer_count(); ++index) {
    ASSERT_TRUE(restarted.applied_batch_table().HasProducer(std::to_string(index)));
  }
}

}  // namespace
}  // namespace neurocut::replication
