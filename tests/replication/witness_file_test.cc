#include "replication/witness_file.h"

#include <gtest/gtest.h>

#include "tests/simulation/fake_environment.h"
#include "tests/simulation/simulated_disk.h"

namespace neurocut::replication {
namespace {

TEST(WitnessFileTest, HasTheNewestIdInABoundedFileAndSkipsAPartialBlock) {
  const runtime::Topology topology{.controller_count = 1,
                                   .names = {"server-0", "controller-0", "gateway-0"}};
  FakeEnvironment environment(topology, NodeId(0));
  simulation::SimulatedDisk disk;
  EXPECT_FALSE(WitnessFile::ReadRecordId(disk).value().has_hash());

  WitnessFile file(environment, disk, 1s);
  wire::RecordId id;
  for (uint64_t version = 1; version <= 5000; ++version) {
    id.set_version(version);
    id.set_hash(version);
    file.StoreRecordId(id);
    environment.RunAllJobs();
  }
  EXPECT_EQ(WitnessFile::ReadRecordId(disk).value().version(), 5000);
  const std::string content = disk.ReadFile("witness", 0, 1 << 20).value();
  EXPECT_LT(content.size(), 70'000);

  ASSERT_TRUE(
      disk.CreateFile("witness").value()->Append(content.substr(0, content.size() - 1)).ok());
  EXPECT_EQ(WitnessFile::ReadRecordId(disk).value().version(), 4999);
}

}  // namespace
}  // namespace neurocut::replication
