#include "base/cgroup_limits.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/support/temporary_directory.h"

namespace neurocut {
namespace {

class CgroupLimitsTest : public testing::Test {
 protected:
  void WriteFile(const std::string& name, std::string_view content) {
    std::filesystem::create_directories((directory_.path() / name).parent_path());
    directory_.WriteFile(name, content);
  }

  void AddMount(std::string_view root, std::string_view name, std::string_view file_system,
                std::string_view options) {
    mount_lines_ += fmt::format("35 24 0:30 {} {}/{} rw shared:9 - {} cgroup {}\n", root,
                                directory_.path().string(), name, file_system, options);
    WriteFile("mountinfo", mount_lines_);
  }

  void ExpectLimits(uint64_t core_count, uint64_t memory_bytes) {
    const CgroupLimits limits = ReadCgroupLimits(directory_.path());
    EXPECT_EQ(limits.core_count, core_count);
    EXPECT_EQ(limits.memory_bytes, memory_bytes);
  }

  TemporaryDirectory directory_;
  std::string mount_lines_;
};

TEST_F(CgroupLimitsTest, MissingFilesSetNoLimit) { ExpectLimits(UINT64_MAX, UINT64_MAX); }

TEST_F(CgroupLimitsTest, UsesLowestLimitOfVersion2Ancestors) {
  WriteFile("cgroup", "0::/slice/service:1\n");
  AddMount("/", "unified", "cgroup2", "rw,nsdelegate");
  WriteFile("unified/other/memory.max", "1\n");
  WriteFile("unified/slice/service:1/cpu.max", "max 100000\n");
  WriteFile("unified/slice/service:1/memory.max", "max\n");
  ExpectLimits(UINT64_MAX, UINT64_MAX);
  WriteFile("unified/slice/cpu.max", "250000 100000\n");
  WriteFile("unified/slice/memory.max", "8000\n");
  ExpectLimits(2, 8000);
  WriteFile("unified/slice/service:1/cpu.max", "20000 100000\n");
  WriteFile("unified/slice/service:1/memory.high", "7000\n");
  ExpectLimits(1, 7000);
}

TEST_F(CgroupLimitsTest, FindsVersion1GroupsBelowContainerMounts) {
  WriteFile("cgroup", "4:memory:/docker/a/inner\n3:cpuset:/other\n2:cpu,cpuacct:/docker/a\n0::/\n");
  AddMount("/docker/a", "memory", "cgroup", "rw,memory");
  AddMount("/docker/b", "sibling", "cgroup", "rw,memory");
  AddMount("/", "cpu,cpuacct", "cgroup", "rw,cpu,cpuacct");
  WriteFile("memory/memory.limit_in_bytes", "9223372036854771712\n");
  WriteFile("memory/inner/memory.limit_in_bytes", "5000\n");
  WriteFile("sibling/memory.limit_in_bytes", "1\n");
  for (const auto& [group, quota] :
       {std::pair("docker", "-1"), std::pair("docker/a", "150000"), std::pair("other", "1000")}) {
    WriteFile(fmt::format("cpu,cpuacct/{}/cpu.cfs_quota_us", group), quota);
    WriteFile(fmt::format("cpu,cpuacct/{}/cpu.cfs_period_us", group), "50000\n");
  }
  ExpectLimits(3, 5000);
}

}  // namespace
}  // namespace neurocut
