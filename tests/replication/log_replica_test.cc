#include "replication/log_replica.h"

#include <gmock/gmock.h>

#include <array>

#include "model/arithmetic.h"
#include "tests/simulation/fake_environment.h"
#include "tests/simulation/simulated_disk.h"
#include "tests/storage/bad_sector_directory.h"

namespace neurocut::replication {
namespace {

TEST(LogReplicaTest, RefusesAStoredRecordOfAnotherArithmeticVersion) {
  wire::Record record;
  record.set_arithmetic_version(model::kArithmeticVersion + 1);
  simulation::SimulatedDisk disk;
  ASSERT_TRUE(storage::LogFiles(disk)
                  .Append(std::array{storage::LogBlock{.payload = record.SerializeAsString()}})
                  .ok());

  FakeEnvironment environment({}, NodeId(0));
  const LogReplica log(environment, disk, AppliedBatchTable(Version()));
  environment.RunAllJobs();
  EXPECT_THAT(environment.halt_error().ToString(), testing::HasSubstr("arithmetic version"));
  EXPECT_FALSE(log.is_open());
}

TEST(LogReplicaTest, StalledWriteAfterATransientReadErrorCausesNoHalt) {
  wire::Record record;
  record.set_arithmetic_version(model::kArithmeticVersion);
  storage::BadSectorDirectory directory;
  const storage::LogBlock block{.payload = record.SerializeAsString()};
  ASSERT_TRUE(storage::LogFiles(directory).Append({&block, 1}).ok());
  directory.bad_offset = 0;
  FakeEnvironment environment({}, NodeId(0));
  LogReplica log(environment, directory, AppliedBatchTable(Version()));
  environment.RunAllJobs();
  ASSERT_TRUE(log.is_open());

  directory.bad_offset.reset();
  log.AddRecord(record);
  for (int count = 0; count < 20; ++count) {
    log.Advance();
    environment.AdvanceTime(1s);
  }
  environment.RunAllJobs();
  EXPECT_EQ(environment.halt_error(), OkStatus());
}

}  // namespace
}  // namespace neurocut::replication
