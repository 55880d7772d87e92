// Shell scripts stand in for etcd.
#include "consensus/member_process.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "tests/consensus/test_cluster.h"

namespace neurocut::consensus {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class MemberProcessTest : public testing::Test {
 protected:
  fs::path WriteScript(const std::string& script) {
    fs::path path = cluster_.root() / "etcd";
    std::ofstream(path) << "#!/bin/sh\n" << script << "\n";
    fs::permissions(path, fs::perms::owner_all);
    return path;
  }

  void StartScript(const std::string& script) {
    EtcdOptions options = cluster_.options();
    options.data_directory = cluster_.root();
    options.etcd_binary = WriteScript(script);
    process_ = MemberProcess::Start(options, {.inherited_descriptor = STDERR_FILENO}).value();
  }

  std::string WaitForExit() {
    WaitUntil([&] { return !process_->CheckRunning().ok(); });
    return process_->CheckRunning().ToString();
  }

  TestCluster cluster_{1};
  std::unique_ptr<MemberProcess> process_;
};

TEST_F(MemberProcessTest, EndsWithItsParentThread) {
  std::thread([&] {
    StartScript("echo started; exec sleep 600");
    WaitUntil([&] { return fs::file_size(cluster_.root() / "etcd.log") > 0; });
  }).join();
  EXPECT_THAT(WaitForExit(), HasSubstr("signal 9"));
}

TEST_F(MemberProcessTest, ReportsTheCauseOfAnExit) {
  StartScript("echo 'panic: no space left'; echo goroutine; exit 3");
  EXPECT_THAT(WaitForExit(), AllOf(HasSubstr("exit code 3"), HasSubstr("no space left")));
}

TEST_F(MemberProcessTest, InheritsNoEtcdVariable) {
  setenv("ETCD_FORCE_NEW_CLUSTER", "true", 1);
  StartScript("echo \"[$ETCD_FORCE_NEW_CLUSTER]\"");
  unsetenv("ETCD_FORCE_NEW_CLUSTER");
  EXPECT_THAT(WaitForExit(), HasSubstr("[]"));
}

TEST_F(MemberProcessTest, BoundsTheLogFile) {
  StartScript("head -c 3000000 /dev/zero; exec sleep 600");
  const fs::path log_path = cluster_.root() / "etcd.log";
  ASSERT_TRUE(WaitUntil([&] { return fs::file_size(log_path) == 3'000'000; }));
  EXPECT_TRUE(process_->CheckRunning().ok());
  EXPECT_EQ(fs::file_size(log_path), 0);
  EXPECT_EQ(fs::file_size(cluster_.root() / "etcd.log.1"), 3'000'000);
}

TEST_F(MemberProcessTest, AcceptsOnlyEtcdVersionsWhoseFilesTheGateReads) {
  const auto check_version = [&](const std::string& version) {
    return FindEtcdBinary(WriteScript("echo 'etcd Version: " + version + "'")).status();
  };
  for (const char* version : {"3.4.23", "3.4.100"}) EXPECT_TRUE(check_version(version).ok());
  for (const char* version : {"3.3.27", "3.4.9", "3.5.2", "3.6.30", "unknown"}) {
    EXPECT_THAT(check_version(version).ToString(), HasSubstr(version));
  }
}

}  // namespace
}  // namespace neurocut::consensus
