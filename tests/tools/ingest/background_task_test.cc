#include "tools/ingest/background_task.h"

#include <gtest/gtest.h>

namespace neurocut::tools::ingest {
namespace {

TEST(BackgroundTaskTest, ActionsShareOneThread) {
  BackgroundTask task;
  for (int expected_count = 1; expected_count <= 3; ++expected_count) {
    bool is_done = false;
    int actual_count = 0;
    const auto count_action = [&] {
      thread_local int action_count = 0;
      WaitUntil(kDistantFuture, [&] { return is_done; });
      actual_count = ++action_count;
      return OkStatus();
    };
    EXPECT_EQ(task.Run(count_action), std::nullopt);
    EXPECT_TRUE(task.is_suspended());
    is_done = true;
    EXPECT_EQ(task.Run(count_action), OkStatus());
    EXPECT_EQ(actual_count, expected_count);
  }
}

}  // namespace
}  // namespace neurocut::tools::ingest
