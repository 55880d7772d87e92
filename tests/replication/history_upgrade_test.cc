// Compares logs of release 69dee94, whose records have no lineage.
#include <gmock/gmock.h>

#include "replication/history_guard.h"
#include "replication/lineage.h"
#include "tests/simulation/fake_environment.h"
#include "tests/simulation/simulated_disk.h"

namespace neurocut::replication {
namespace {

using testing::AllOf;
using testing::HasSubstr;

struct UnusedRegister : runtime::ConsensusRegister {
  void CompareAndSwap(int64_t /*revision*/, std::string /*bytes*/, Handler /*on_done*/) override {
    ADD_FAILURE() << "unexpected call of the register";
  }
};

struct Controller {
  Controller(const runtime::Topology& topology, uint32_t index,
             const std::vector<wire::Record>& records)
      : environment(topology, topology.GetController(index)) {
    environment.RunAllJobs();
    for (const wire::Record& record : records) log.AddRecord(record);
  }

  bool ReceiveHeartbeat(const Controller& sender) {
    wire::Heartbeat heartbeat;
    if (sender.log.head() != nullptr) *heartbeat.mutable_head() = *sender.log.head();
    if (sender.guard.is_confirmed()) heartbeat.set_durable_version(0);
    sender.lineage.FillHeartbeat(heartbeat);
    return guard.CheckController(sender.environment.self(), heartbeat);
  }

  FakeEnvironment environment;
  simulation::SimulatedDisk disk;
  UnusedRegister consensus;
  LogReplica log{environment, disk, AppliedBatchTable(Version())};
  LineageChecker lineage{environment.topology(), log};
  HistoryGuard guard{environment, consensus, log, lineage, disk, {"cluster"}};
};

class HistoryUpgradeTest : public testing::Test {
 protected:
  // The head after controller-0's process `incarnation` has won an election and committed
  // `record_count` records.
  wire::Record CommitEpoch(wire::Record record, uint64_t incarnation, int record_count) const {
    record.set_epoch(record.epoch() + 1);
    record.set_coordinator(topology_.GetController(0).value());
    record.set_arithmetic_version(model::kArithmeticVersion);
    record.clear_timestamps();
    record.add_timestamps()->set_incarnation(incarnation << 32);
    record.set_version(record.version() + record_count);
    return record;
  }

  // The next record, which is the first of an epoch of this release.
  wire::Record CommitWithLineage(const wire::Record& previous) const {
    wire::Record record = CommitEpoch(previous, 77, 1);
    record.set_previous_record_hash(HashRecord(previous));
    AppendEpochStart(record.version(), record);
    if (PredatesLineages(previous)) {
      record.mutable_lineage(0)->set_previous_epoch_id(DeriveEpochId(topology_, previous));
    }
    return record;
  }

  // Exchanges heartbeats for twice the status timeout. Returns whether each accepts the other.
  bool ExchangeHeartbeats(Controller& left, Controller& right) const {
    bool is_accepted = false;
    for (int round = 0; round < 5; ++round) {
      is_accepted = left.ReceiveHeartbeat(right);
      is_accepted &= right.ReceiveHeartbeat(left);
      for (Controller* controller : {&left, &right}) {
        controller->guard.Advance(/*has_recent_commit=*/false);
        controller->environment.AdvanceTime(runtime::Tuning().GetStatusTimeout(topology_) / 2);
      }
    }
    return is_accepted;
  }

  const runtime::Topology topology_{
      .controller_count = 2, .names = {"server-0", "controller-0", "controller-1", "gateway-0"}};
  const wire::Record base_ = CommitEpoch({}, 1, 10);
  const wire::Record short_head_ = CommitEpoch(base_, 2, 10);
};

TEST_F(HistoryUpgradeTest, ForkedHeadsWithoutLineagesStopUntilOneDirectoryIsEmpty) {
  Controller present(topology_, 0, {short_head_});
  Controller lost(topology_, 1, {CommitEpoch(base_, 3, 1000)});
  ASSERT_EQ(present.log.head()->epoch(), lost.log.head()->epoch());
  EXPECT_FALSE(ExchangeHeartbeats(present, lost));
  for (const Controller* controller : {&present, &lost}) {
    EXPECT_FALSE(controller->guard.is_confirmed());
    ASSERT_TRUE(controller->guard.is_stopped());
    EXPECT_THAT(controller->guard.DescribeStop(),
                AllOf(HasSubstr("version 20"), HasSubstr("version 1010"), HasSubstr("empty one")));
  }
  EXPECT_EQ(present.lineage.CompareRecord(*lost.log.head()), HistoryRelation::kUnknown);
  EXPECT_EQ(lost.lineage.CompareRecord(short_head_), HistoryRelation::kUnknown);

  Controller emptied(topology_, 1, {});
  EXPECT_TRUE(ExchangeHeartbeats(present, emptied));
  EXPECT_TRUE(present.guard.is_confirmed());
  EXPECT_FALSE(present.guard.is_stopped());
}

TEST_F(HistoryUpgradeTest, OverlappingLogsProveAFork) {
  const wire::Record lost_record = CommitEpoch(base_, 3, 10);
  Controller present(topology_, 0, {short_head_});
  Controller lost(topology_, 1, {lost_record, CommitEpoch(lost_record, 4, 1000)});
  EXPECT_FALSE(ExchangeHeartbeats(present, lost));
  EXPECT_TRUE(present.guard.lost_commit());
  EXPECT_TRUE(lost.guard.lost_commit());
}

TEST_F(HistoryUpgradeTest, LaggingControllerJoinsIfAnyEvidenceLinksTheHeads) {
  const wire::Record same_epoch_head = CommitEpoch(base_, 2, 1000);
  const wire::Record later_epoch_head = CommitEpoch(same_epoch_head, 3, 1000);
  wire::Record next = CommitEpoch(short_head_, 3, 1);
  next.set_previous_record_hash(HashRecord(short_head_));
  for (const std::vector<wire::Record>& records : {std::vector{short_head_},
                                                   {next},
                                                   {same_epoch_head},
                                                   {short_head_, later_epoch_head},
                                                   {next, later_epoch_head},
                                                   {same_epoch_head, later_epoch_head},
                                                   {CommitWithLineage(same_epoch_head)}}) {
    SCOPED_TRACE(records.front().ShortDebugString());
    Controller lagging(topology_, 0, {short_head_});
    Controller ahead(topology_, 1, records);
    EXPECT_TRUE(ExchangeHeartbeats(lagging, ahead));
    EXPECT_TRUE(lagging.guard.is_confirmed() && ahead.guard.is_confirmed());
    EXPECT_FALSE(lagging.guard.is_stopped() || ahead.guard.is_stopped());
  }
}

TEST_F(HistoryUpgradeTest, ClusterThatIsManyElectionsPastTheUpgradeAcceptsOnlyItsAncestor) {
  wire::Record record = CommitEpoch(base_, 2, 1000);
  AppliedBatchTable table{Version()};
  for (int index = 0; index < 2 * kMaxLineageSize; ++index) {
    record = CommitWithLineage(record);
    table.ApplyRecord(record, {});
  }
  for (const uint64_t incarnation : {2, 3}) {
    Controller late(topology_, 0, {CommitEpoch(base_, incarnation, 10)});
    Controller present(topology_, 1, {record});
    present.log.InstallAppliedBatchTable(table.MakeSnapshot());
    EXPECT_EQ(ExchangeHeartbeats(late, present), incarnation == 2);
    EXPECT_EQ(late.ReceiveHeartbeat(present), incarnation == 2);
    EXPECT_TRUE(present.guard.is_confirmed());
    EXPECT_FALSE(present.guard.is_stopped());
  }
}

}  // namespace
}  // namespace neurocut::replication
