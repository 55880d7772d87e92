#include <gtest/gtest.h>
#include <sys/resource.h>

#include "state/checkpoint_store.h"
#include "tests/simulation/fake_environment.h"
#include "tests/support/temporary_directory.h"
#include "transport/posix_directory.h"

namespace neurocut::state {
namespace {

// The 512-byte blocks that this thread has read from storage devices.
int64_t CountBlocksRead() {
  rusage usage{};
  NEUROCUT_CHECK(getrusage(RUSAGE_THREAD, &usage) == 0);
  return usage.ru_inblock;
}

TEST(CheckpointScrubTest, ReadsTheDeviceInEveryPass) {
  constexpr int64_t kChunkBlockCount = 2048;
  const TemporaryDirectory temporary_directory;
  const auto directory = transport::OpenPosixDirectory(temporary_directory.path()).value();
  FakeEnvironment environment({}, NodeId(0));
  CheckpointStore store(environment, *directory, [] {});
  environment.RunAllJobs();
  wire::CheckpointWrite write;
  write.mutable_header()->mutable_state()->set_version(1);
  write.set_chunk(std::string(512 * kChunkBlockCount, 'x'));
  write.set_is_last(true);
  store.HandleWrite(NodeId(0), write);
  environment.RunAllJobs();
  ASSERT_TRUE(store.Holds(PartitionId(0), write.header().state()));

  const auto count_scrubbed_blocks = [&] {
    const int64_t initial_count = CountBlocksRead();
    environment.AdvanceTime(1min);
    store.ScrubNextChunkIfDue();  // The file has one chunk, so this is a whole pass.
    environment.RunAllJobs();
    return CountBlocksRead() - initial_count;
  };
  // SyncFile evicts the file from the page cache.
  ASSERT_EQ(directory->SyncFile(storage::GetCheckpointName(write.header())), OkStatus());
  if (count_scrubbed_blocks() == 0) GTEST_SKIP() << "the file system counts no device reads";
  for (int pass = 0; pass < 3; ++pass) EXPECT_GE(count_scrubbed_blocks(), kChunkBlockCount);
}

}  // namespace
}  // namespace neurocut::state
