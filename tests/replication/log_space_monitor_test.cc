#include "replication/log_space_monitor.h"

#include <gtest/gtest.h>

#include "storage/retained_log.h"
#include "tests/simulation/fake_environment.h"

namespace neurocut::replication {
namespace {

constexpr uint64_t kMegabyte = storage::kBytesPerMegabyte;

// Has one retained file of 400 MB and 140 MB of free space, and stores nothing.
class NearlyFullDirectory final : public runtime::Directory {
 public:
  StatusOr<std::vector<std::string>> ListFiles() override {
    return std::vector<std::string>{"retained-1-1-2-2"};
  }
  StatusOr<uint64_t> GetFileSize(const std::string&) override { return 400 * kMegabyte; }
  StatusOr<uint64_t> GetFreeBytes() override { return 140 * kMegabyte; }
  StatusOr<std::string> ReadFile(const std::string&, uint64_t, uint64_t) override { return error_; }
  StatusOr<std::unique_ptr<runtime::WritableFile>> CreateFile(const std::string&) override {
    return error_;
  }
  Status SyncFile(const std::string&) override { return error_; }
  Status RenameFile(const std::string&, const std::string&) override { return error_; }
  Status RemoveFile(const std::string&) override { return error_; }
  Status Sync() override { return error_; }

 private:
  const Status error_ = absl::UnimplementedError("this directory has only sizes");
};

wire::Heartbeat::LogSpace MeasureSpace(uint64_t retention_megabytes) {
  NearlyFullDirectory disk;
  FakeEnvironment environment({}, NodeId(0));
  LogSpaceMonitor monitor(environment, disk, /*max_memory_bytes=*/UINT64_MAX);
  monitor.Advance(retention_megabytes * kMegabyte, /*memory_bytes=*/0);
  environment.RunAllJobs();
  return monitor.space();
}

// Empty steps go on, and etcd's directory grows by up to 130 MB.
TEST(LogSpaceMonitorTest, RetainedLogThatOutgrowsItsDiskLeavesRoomForEtcd) {
  EXPECT_EQ(MeasureSpace(/*retention_megabytes=*/1000), wire::Heartbeat::LOW);
  EXPECT_EQ(MeasureSpace(/*retention_megabytes=*/500), wire::Heartbeat::SUFFICIENT);
}

}  // namespace
}  // namespace neurocut::replication
