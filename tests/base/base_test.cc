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
