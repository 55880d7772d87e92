#include "replication/election.h"

#include <gtest/gtest.h>

#include "replication/report_table.h"
#include "tests/simulation/fake_environment.h"
#include "tests/simulation/simulated_disk.h"

namespace neurocut::replication {
namespace {

class SingleControllerElectionTest : public testing::Test, public runtime::ConsensusRegister {
 protected:
  static constexpr size_t kMaxValueBytes = 1000;

  SingleControllerElectionTest() { environment_.RunAllJobs(); }

  void CompareAndSwap(int64_t expected_revision, std::string bytes, Handler on_done) override {
    StatusOr<runtime::RegisterValue> result = absl::OutOfRangeError("the value is too large");
    if (bytes.size() <= kMaxValueBytes) {
      if (expected_revision == value_.revision) value_ = {value_.revision + 1, std::move(bytes)};
      result = value_;
    }
    environment_.RunJob(
        runtime::JobQueue::kCompute, [] {},
        [result, on_done = std::move(on_done)]() mutable { on_done(result); });
  }

  void RunFor(Duration duration) {
    for (; duration > 0s; duration -= 10ms) {
      wire::Heartbeat heartbeat;
      *heartbeat.mutable_hint() = election_.locator().MakeHint();
      election_.FillHeartbeat(heartbeat);
      if (log_.head() != nullptr) *heartbeat.mutable_head() = *log_.head();
      peers_.ObserveHeartbeat(environment_.self(), heartbeat);
      election_.Advance();
      environment_.RunAllJobs();
      environment_.AdvanceTime(10ms);
    }
  }

  const runtime::Topology topology_{.controller_count = 1,
                                    .names = {"server-0", "controller-0", "gateway-0"}};
  FakeEnvironment environment_{topology_, topology_.GetController(0)};
  simulation::SimulatedDisk disk_;
  LogReplica log_{environment_, disk_, AppliedBatchTable(Version())};
  LineageChecker lineage_{topology_, log_};
  PeerTracker peers_{environment_};
  ReportTable reports_{environment_};
  ConnectivityMonitor connectivity_{environment_, peers_, reports_};
  Election election_{environment_, *this, log_, lineage_, peers_, connectivity_, 1};
  runtime::RegisterValue value_;
};

TEST_F(SingleControllerElectionTest, GivesUpARecordThatTheRegisterRefusesForItsSize) {
  RunFor(2s);
  ASSERT_TRUE(election_.is_coordinator());
  wire::Record record;
  record.set_view(std::string(kMaxValueBytes, 'x'));
  election_.Commit(record);
  RunFor(5s);
  EXPECT_FALSE(election_.is_committing());
  EXPECT_EQ(election_.locator().epoch(), Epoch(2));
}

TEST_F(SingleControllerElectionTest, RestoresARegisterThatIsBehindTheLog) {
  wire::Record record;
  record.set_version(7);
  record.set_epoch(3);
  record.set_arithmetic_version(model::kArithmeticVersion);
  log_.AddRecord(record);
  RunFor(2s);
  EXPECT_EQ(environment_.halt_error(), OkStatus());
  EXPECT_TRUE(election_.is_coordinator());
  wire::Decision decision;
  ASSERT_TRUE(decision.ParseFromString(value_.bytes));
  EXPECT_EQ(decision.record().version(), 7);
  EXPECT_GT(decision.epoch(), 3);
}

TEST_F(SingleControllerElectionTest, RestoresARegisterWhoseAcceptedLossExcludesTheMajority) {
  wire::Decision decision;
  decision.set_format_version(2);
  decision.set_epoch(1'000'000);
  decision.mutable_accepted_loss()->set_epoch(decision.epoch());
  decision.mutable_accepted_loss()->set_first_version(7);
  wire::Record record;
  record.set_version(6);
  record.set_arithmetic_version(model::kArithmeticVersion);
  *decision.mutable_record() = record;
  value_ = {1, decision.SerializeAsString()};
  record.set_version(7);
  log_.AddRecord(record);
  RunFor(environment_.tuning().GetStatusTimeout(topology_));
  EXPECT_EQ(value_.revision, 1);
  RunFor(2s);
  EXPECT_EQ(environment_.halt_error(), OkStatus());
  ASSERT_TRUE(decision.ParseFromString(value_.bytes));
  EXPECT_EQ(decision.record().version(), 7);
  EXPECT_FALSE(decision.has_accepted_loss());
}

}  // namespace
}  // namespace neurocut::replication
