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

// A peer supplies the record that was unreadable at the start. Returns the halt error after 20 s in
// which its write stalls, or else a later record is missing.
Status RunAfterTransientReadError(bool stalls_write) {
  wire::Record record;
  record.set_arithmetic_version(model::kArithmeticVersion);
  storage::BadSectorDirectory directory;
  const storage::LogBlock block{.payload = record.SerializeAsString()};
  EXPECT_TRUE(storage::LogFiles(directory).Append({&block, 1}).ok());
  directory.bad_offset = 0;
  FakeEnvironment environment({}, NodeId(0));
  LogReplica log(environment, directory, AppliedBatchTable(Version()));
  environment.RunAllJobs();
  EXPECT_TRUE(log.is_open());

  directory.bad_offset.reset();
  log.AddRecord(record);
  record.set_version(2);
  if (!stalls_write) log.AddRecord(record);
  for (int count = 0; count < 20; ++count) {
    log.Advance();
    if (!stalls_write) environment.RunAllJobs();
    environment.AdvanceTime(1s);
  }
  environment.RunAllJobs();
  return environment.halt_error();
}

TEST(LogReplicaTest, StalledWriteAfterATransientReadErrorCausesNoHalt) {
  EXPECT_EQ(RunAfterTransientReadError(/*stalls_write=*/true), OkStatus());
}

TEST(LogReplicaTest, LagAfterARepairedReadErrorCausesNoHalt) {
  EXPECT_EQ(RunAfterTransientReadError(/*stalls_write=*/false), OkStatus());
}

}  // namespace
}  // namespace neurocut::replication
