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

// The fallback is `fallback_lag` versions behind the head. Returns the memory of the log's index.
uint64_t MeasureIndexBytes(uint64_t record_count, uint64_t fallback_lag) {
  FakeEnvironment environment({}, NodeId(0));
  simulation::SimulatedDisk disk;
  LogReplica log(environment, disk, AppliedBatchTable(Version()));
  environment.RunAllJobs();
  wire::Record record;
  record.set_arithmetic_version(model::kArithmeticVersion);
  for (uint64_t version = 0; version < record_count; ++version) {
    record.set_version(version);
    record.mutable_checkpoint()->set_version(version - std::min(version, fallback_lag));
    *record.mutable_previous_checkpoint() = record.checkpoint();
    log.AddRecord(record);
    record.set_previous_record_hash(*log.FindHash(Version(version)));
    // A write takes more than one iteration of the event loop.
    for (int count = 0; count < 4; ++count) {
      log.Advance();
      environment.RunAllJobs();
      environment.AdvanceTime(25ms);
    }
  }
  EXPECT_EQ(log.durable_version(), Version(record_count - 1));
  return log.memory_bytes();
}

TEST(LogReplicaTest, MemoryFollowsTheUntrimmedRecords) {
  const uint64_t record_bytes = MeasureIndexBytes(1000, /*fallback_lag=*/1000) / 1000;
  EXPECT_GT(record_bytes, sizeof(wire::Record));
  EXPECT_THAT(MeasureIndexBytes(1000, /*fallback_lag=*/100),
              testing::AllOf(testing::Ge(100 * record_bytes), testing::Lt(200 * record_bytes)));
}

}  // namespace
}  // namespace neurocut::replication
