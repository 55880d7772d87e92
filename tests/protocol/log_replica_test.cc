#include "protocol/controller/log_replica.h"

#include <gmock/gmock.h>

#include <array>

#include "model/arithmetic.h"
#include "tests/protocol/fake_environment.h"
#include "tests/simulation/simulated_disk.h"

namespace neurocut {
namespace {

TEST(LogReplicaTest, RefusesAStoredRecordOfAnotherArithmeticVersion) {
  wire::Record record;
  record.set_arithmetic_version(kArithmeticVersion + 1);
  simulation::SimulatedDisk disk;
  ASSERT_TRUE(
      LogFiles(disk).Append(std::array{LogBlock{.payload = record.SerializeAsString()}}).ok());

  FakeEnvironment environment({}, NodeId(0));
  const LogReplica log(environment, disk, Ledger(Version()));
  environment.RunAllJobs();
  EXPECT_THAT(environment.halt_error().ToString(), testing::HasSubstr("arithmetic version"));
  EXPECT_FALSE(log.is_open());
}

}  // namespace
}  // namespace neurocut
