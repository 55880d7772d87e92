// The log on ext4, over a thinly provisioned loop device whose writes fail. Needs root.
#include <gtest/gtest.h>

#include <array>
#include <cstdlib>

#include "storage/log_files.h"
#include "tests/support/temporary_directory.h"
#include "transport/posix_directory.h"

namespace neurocut::storage {
namespace {

class FailedSyncTest : public testing::Test {
 protected:
  // Without dioread_lock, ext4 may fail every read after the failed write.
  void SetUp() override {
    if (!RunShell("mkdir pool disk && mount -t tmpfs -o size=24m tmpfs pool && "
                  "mkfs.ext4 -q -b 4096 -O ^has_journal -E lazy_itable_init=0 pool/image 64M && "
                  "fallocate -l 8M pool/image && mount -o loop,dioread_lock,errors=continue "
                  "pool/image disk")) {
      GTEST_SKIP() << "needs root, mkfs.ext4 and a loop device";
    }
  }

  void TearDown() override { RunShell("umount disk; umount --lazy pool"); }

  bool RunShell(std::string_view command) const {
    return std::system(
               fmt::format("cd '{}' && {{ {}; }}", root_.path().string(), command).c_str()) == 0;
  }

  TemporaryDirectory root_;
};

// Linux marks the pages of a failed write-back as clean, and reports the error once. A restarted
// process can then sync and read blocks that are not on the disk.
TEST_F(FailedSyncTest, ReopenedLogOmitsBlocksThatOnlyThePageCacheHolds) {
  const auto directory = transport::OpenPosixDirectory(root_.path() / "disk").value();
  wire::Segment segment;
  segment.add_batches()->set_rows(std::string(8 << 20, 'x'));
  {
    LogFiles files(*directory);
    ASSERT_TRUE(files.Append(std::array{LogBlock{BlockType::kRecord}}).ok());
    ASSERT_FALSE(RunShell("cat /dev/zero > pool/filler"));
    ASSERT_FALSE(files
                     .Append(std::array{
                         LogBlock{BlockType::kSegment, Version(), segment.SerializeAsString()}})
                     .ok());
    std::filesystem::remove(root_.path() / "pool/filler");
  }

  const StatusOr<LogContents> contents = LogFiles(*directory).Open();
  ASSERT_TRUE(contents.ok()) << contents.status();
  EXPECT_EQ(contents->records.size(), 1);
  EXPECT_EQ(contents->segments.size(), 0);
}

}  // namespace
}  // namespace neurocut::storage
