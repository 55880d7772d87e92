#include "replication/log_replica.h"

#include <gmock/gmock.h>

#include <array>

#include "model/arithmetic.h"
#include "tests/simulation/fake_environment.h"
#include "tests/simulation/simulated_disk.h"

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

}  // namespace
}  // namespace neurocut::replication
