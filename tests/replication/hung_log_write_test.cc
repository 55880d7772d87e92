// A controller's memory is bounded while a write of its log hangs.
#include <gmock/gmock.h>

#include "model/arithmetic.h"
#include "replication/log_replica.h"
#include "tests/simulation/fake_environment.h"
#include "tests/simulation/simulated_disk.h"

namespace neurocut::replication {
namespace {

// A write is pending until RunAllJobs.
class HungLogWriteTest : public testing::Test {
 protected:
  HungLogWriteTest() {
    environment_.RunAllJobs();
    AddRecords(1, 0s);
  }

  void AddRecords(int record_count, Duration interval) {
    for (int index = 0; index < record_count; ++index) {
      environment_.AdvanceTime(interval);
      wire::Record record;
      record.set_previous_record_hash(log_.FindHash(Version(version_)).value_or(0));
      record.set_version(++version_);
      record.set_arithmetic_version(model::kArithmeticVersion);
      log_.AddRecord(record);
      log_.Advance();
    }
  }

  FakeEnvironment environment_{{}, NodeId(0)};
  simulation::SimulatedDisk disk_;
  LogReplica log_{environment_, disk_, AppliedBatchTable(Version())};
  uint64_t version_ = 0;
};

TEST_F(HungLogWriteTest, HaltsIfTheOthersCommitForMinutes) {
  AddRecords(6000, 50ms);
  EXPECT_EQ(environment_.halt_error(), OkStatus());
  AddRecords(1, 50ms);
  EXPECT_THAT(GetMessage(environment_.halt_error()), testing::HasSubstr("not answered for 300 s"));
}

TEST_F(HungLogWriteTest, SurvivesAPauseAndTheCatchUpAfterIt) {
  AddRecords(1, 1000s);
  environment_.RunAllJobs();
  AddRecords(6000, 0s);
  EXPECT_EQ(environment_.halt_error(), OkStatus());
}

}  // namespace
}  // namespace neurocut::replication
