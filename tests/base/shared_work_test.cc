#include "base/shared_work.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <vector>

namespace neurocut {
namespace {

StatusOr<bool> FinishWork(SharedWork& work) {
  StatusOr<bool> is_complete = false;
  while (is_complete.ok() && !*is_complete) is_complete = work.ComputeSlice();
  return is_complete;
}

TEST(SharedWorkTest, ComputesEachSliceOfEachPartOnce) {
  for (const size_t thread_count : {1, 2, 5}) {
    ThreadPool threads(thread_count);
    for (size_t part_count = 0; part_count < 40; ++part_count) {
      std::vector<size_t> slice_counts(part_count);
      SharedWork work(threads, part_count,
                      [&](size_t index) { return slice_counts[index]++ == index; });
      ASSERT_TRUE(FinishWork(work).ok());
      for (size_t index = 0; index < part_count; ++index) EXPECT_EQ(slice_counts[index], index + 1);
    }
  }
}

TEST(SharedWorkTest, WorkersCompleteItWithoutTheOwnerOnceAPauseEnds) {
  constexpr size_t kPartCount = 10;
  ThreadPool threads(3);
  std::latch remaining_parts(kPartCount);
  std::atomic<bool> is_paused = true;
  std::optional<ThreadPool::BackgroundPause> pause(threads);
  SharedWork work(threads, kPartCount, [&](size_t) {
    EXPECT_FALSE(is_paused);
    remaining_parts.count_down();
    return true;
  });
  threads.RunTasks(100, [](size_t, size_t) {});
  is_paused = false;
  pause.reset();
  remaining_parts.wait();
  EXPECT_TRUE(FinishWork(work).ok());
}

TEST(SharedWorkTest, NoSliceRunsAfterAnErrorOrTheDestructor) {
  ThreadPool threads(4);
  for (int round = 0; round < 200; ++round) {
    std::atomic<int> slice_count = 0;
    std::atomic<bool> has_ended = false;
    {
      SharedWork work(threads, /*part_count=*/8, [&](size_t) -> StatusOr<bool> {
        const bool should_fail = slice_count++ == round;
        std::this_thread::yield();
        EXPECT_FALSE(has_ended);
        if (should_fail) return absl::DataLossError("");
        return false;
      });
      if (round % 2 == 0) {
        EXPECT_EQ(FinishWork(work).status().code(), StatusCode::kDataLoss);
        has_ended = true;
      }
    }
    has_ended = true;
    const ThreadPool::BackgroundPause pause(threads);
  }
}

}  // namespace
}  // namespace neurocut
