#include <gtest/gtest.h>

#include "model/arithmetic.h"
#include "protocol/controller/log_repairer.h"
#include "tests/protocol/fake_environment.h"
#include "tests/simulation/simulated_disk.h"

namespace neurocut {
namespace {

Ledger MakeLedger(size_t page_count) {
  Ledger ledger{Version()};
  while (ledger.pages().size() < page_count) {
    wire::Segment segment;
    for (size_t index = 0; index < kProducersPerPage; ++index) {
      segment.add_batches()->set_producer_id(std::to_string(ledger.producer_count() + index));
    }
    wire::Record record;
    record.set_version(ledger.version().GetNext().value());
    record.add_segments();
    ledger.ApplyRecord(record, std::array{&std::as_const(segment)});
  }
  return ledger;
}

TEST(LedgerTransferTest, LaggingControllerFetchesOnlyMissingPagesInBoundedRepliesAndStoresThem) {
  FakeEnvironment environment({}, NodeId(0));
  simulation::SimulatedDisk source_disk;
  simulation::SimulatedDisk target_disk;
  LogReplica source(environment, source_disk, MakeLedger(12));
  LogReplica target(environment, target_disk, MakeLedger(2));
  environment.RunAllJobs();
  wire::Record head;
  head.set_version(source.ledger().version().value());
  head.set_arithmetic_version(kArithmeticVersion);
  head.mutable_previous_checkpoint()->set_version(head.version());
  target.AddRecord(head);

  const PeerTracker peers(environment);
  LogRepairer source_repairer(environment, source, peers);
  LogRepairer target_repairer(environment, target, peers);
  for (const int expected_page_count : {4, 4, 2}) {
    source_repairer.HandleRequest(NodeId(1), target.ListMissing());
    environment.RunAllJobs();
    const wire::LogReply reply = environment.TakeMessages().at(0).message.log_reply();
    EXPECT_EQ(reply.ledger_pages_size(), expected_page_count);
    target_repairer.HandleReply(reply);
  }
  for (int count = 0; count < 20; ++count) {
    target.Advance();
    environment.RunAllJobs();
  }

  const LogReplica restarted(environment, target_disk, Ledger(Version()));
  environment.RunAllJobs();
  EXPECT_EQ(restarted.ledger().producer_count(), source.ledger().producer_count());
  for (size_t index = 0; index < source.ledger().producer_count(); ++index) {
    ASSERT_TRUE(restarted.ledger().HasProducer(std::to_string(index)));
  }
}

}  // namespace
}  // namespace neurocut
