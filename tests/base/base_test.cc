#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <atomic>
#include <vector>

#include "base/bytes.h"
#include "base/thread_pool.h"

namespace neurocut {
namespace {

TEST(ByteReaderTest, ReadsBackEveryVarint) {
  EXPECT_TRUE(rc::check([](const std::vector<uint64_t>& values) {
    std::string bytes;
    for (const uint64_t value : values) AppendVarint(bytes, value);
    ByteReader reader(bytes);
    for (const uint64_t value : values) RC_ASSERT(reader.ReadVarint() == value);
    RC_ASSERT(reader.ok() && reader.empty());
  }));
}

TEST(ByteReaderTest, FailsPastTheEnd) {
  ByteReader reader("abc");
  EXPECT_EQ(reader.ReadValue<uint32_t>(), 0U);
  EXPECT_FALSE(reader.ok());
}

TEST(ThreadPoolTest, BackgroundWorkNeverOverlapsAPauseAndResumesAfterIt) {
  ThreadPool threads(4);
  std::atomic<int> running_count = 0;
  std::atomic<int> slice_count = 0;
  threads.SetBackgroundWork([&](size_t thread_index) {
    EXPECT_NE(thread_index, 0);
    ++running_count;
    threads.JoinTasks(thread_index);
    ++slice_count;
    slice_count.notify_one();
    --running_count;
    return true;
  });
  threads.WakeWorkers(3);
  for (int round = 0; round < 50; ++round) {
    int paused_slice_count = 0;
    {
      const ThreadPool::BackgroundPause pause(threads);
      paused_slice_count = slice_count;
      threads.RunTasks(20, [&](size_t, size_t) { EXPECT_EQ(running_count, 0); });
      EXPECT_EQ(slice_count, paused_slice_count);
    }
    slice_count.wait(paused_slice_count);
    std::atomic<int> task_count = 0;
    threads.RunTasks(20, [&](size_t, size_t) { ++task_count; });
    EXPECT_EQ(task_count, 20);
  }
  threads.SetBackgroundWork(nullptr);
}

TEST(ThreadPoolTest, RunsEachTaskOnce) {
  for (const size_t thread_count : {1, 2, 5}) {
    ThreadPool threads(thread_count);
    for (size_t task_count = 0; task_count < 200; ++task_count) {
      std::vector<std::atomic<int>> call_counts(task_count);
      threads.RunTasks(task_count, [&](size_t task_index, size_t thread_index) {
        EXPECT_LT(thread_index, thread_count);
        ++call_counts[task_index];
      });
      for (const auto& call_count : call_counts) EXPECT_EQ(call_count, 1);
    }
  }
}

}  // namespace
}  // namespace neurocut
