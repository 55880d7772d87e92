#include "api/grpc/reset_limiter.h"

#include <gtest/gtest.h>

namespace neurocut::api {
namespace {

class ResetLimiterTest : public testing::Test {
 protected:
  static constexpr Duration kPollInterval = 100ms;
  static constexpr int kCallCount = 3000;

  // Resets kCallCount calls of `age`, and returns how many of the resets are admitted.
  int ResetCalls(Duration age, Duration timeout) {
    limiter.DetectStall(now);
    int admitted_count = 0;
    for (int index = 0; index < kCallCount; ++index) {
      limiter.RecordCallEnd(++stream_id, now - age, timeout, now);
      admitted_count += limiter.AdmitReset(stream_id, now) ? 1 : 0;
    }
    return admitted_count;
  }

  void RunWithoutStall(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      limiter.DetectStall(now += kPollInterval);
    }
  }

  TimePoint now = TimePoint() + 1h;
  ResetLimiter limiter{now, kPollInterval};
  int32_t stream_id = 0;
};

TEST_F(ResetLimiterTest, LimitsEarlyResetsToTheBurstAndTheRate) {
  RunWithoutStall(10s);
  EXPECT_EQ(ResetCalls(20ms, 50ms), ResetLimiter::kBurstResetCount);
  RunWithoutStall(1s);
  EXPECT_EQ(ResetCalls(100us, 1ns), ResetLimiter::kResetsPerSecond);
}

TEST_F(ResetLimiterTest, ExemptsOneResetOfEachExpiredCall) {
  EXPECT_EQ(ResetCalls(45ms, 50ms), kCallCount);
  const int32_t expired_stream_id = stream_id;
  EXPECT_EQ(ResetCalls(0ms, 50ms), ResetLimiter::kBurstResetCount);
  EXPECT_FALSE(limiter.AdmitReset(expired_stream_id, now));
}

TEST_F(ResetLimiterTest, ExemptsCallsThatMayHaveExpiredDuringAStall) {
  now += 700ms;
  EXPECT_EQ(ResetCalls(0ms, 50ms), kCallCount);
  EXPECT_EQ(ResetCalls(0ms, 10s), ResetLimiter::kBurstResetCount);
  RunWithoutStall(1s);
  EXPECT_EQ(ResetCalls(0ms, 50ms), ResetLimiter::kResetsPerSecond);
}

}  // namespace
}  // namespace neurocut::api
