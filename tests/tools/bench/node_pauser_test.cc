#include "tools/bench/node_pauser.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/time.h"

namespace neurocut::tools {
namespace {

// Forks a process that has `name` (if not null) and one child, and returns both process ids.
std::array<pid_t, 2> StartProcessWithChild(const char* name) {
  std::array<int, 2> descriptors{};
  NEUROCUT_CHECK(pipe(descriptors.data()) == 0);
  std::array<pid_t, 2> pids = {fork(), 0};
  NEUROCUT_CHECK(pids[0] >= 0);
  if (pids[0] == 0) {
    if (name != nullptr) prctl(PR_SET_NAME, name);
    const bool is_child = fork() == 0;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    const pid_t pid = getpid();
    if (is_child) NEUROCUT_CHECK(write(descriptors[1], &pid, sizeof(pid)) > 0);
    while (true) pause();
  }
  NEUROCUT_CHECK(read(descriptors[0], &pids[1], sizeof(pid_t)) > 0);
  for (const int descriptor : descriptors) close(descriptor);
  return pids;
}

bool WaitUntilStoppedIs(pid_t pid, bool expected) {
  for (const TimePoint deadline = BootClock::now() + 30s; BootClock::now() < deadline;) {
    std::string line;
    std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
    if (line.contains(") T ") == expected) return true;
    std::this_thread::yield();
  }
  return false;
}

TEST(NodePauserTest, StopsANodeWithItsChildAndResumesBothOnDestruction) {
  const std::array node = StartProcessWithChild(nullptr);
  const std::array other = StartProcessWithChild("other");
  const std::filesystem::path directory =
      fmt::format("{}node-pauser-{}", testing::TempDir(), getpid());
  const absl::Cleanup cleanup = [&] {
    for (const pid_t pid : {node[0], other[0]}) {
      kill(pid, SIGKILL);
      waitpid(pid, nullptr, 0);
    }
    std::filesystem::remove_all(directory);
  };
  std::filesystem::create_directory(directory);
  std::ofstream(directory / "nodes.json") << fmt::format(
      R"([{{"name":"ended","pid":null}},{{"name":"node","pid":{}}},{{"name":"reused","pid":{}}}])",
      node[0], other[0]);
  {
    NodePauser pauser(directory);
    EXPECT_FALSE(pauser.FindProcess("unknown").ok());
    EXPECT_FALSE(pauser.FindProcess("ended").ok());
    EXPECT_FALSE(pauser.Pause("reused").ok());
    ASSERT_TRUE(pauser.Pause("node").ok());
    for (const pid_t pid : node) EXPECT_TRUE(WaitUntilStoppedIs(pid, true));
  }
  for (const pid_t pid : node) EXPECT_TRUE(WaitUntilStoppedIs(pid, false));
}

}  // namespace
}  // namespace neurocut::tools
