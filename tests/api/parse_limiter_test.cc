#include "api/parse_limiter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace neurocut::api {
namespace {

// A thread that can parse 100,000 scores a second. Connection 0 always sends 500 a second.
class ParseLimiterTest : public testing::Test {
 protected:
  struct Result {
    double admitted_rate = 0;
    int refused_count = 0;
    int light_refused_count = 0;  // Of connection 0.
    Duration max_iteration_duration{};
  };

  Result RunFor(Duration duration, double offered_rate) {
    constexpr int kMaxScoresPerRead = 300;
    Result result;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100us) {
      const TimePoint start_time = now_;
      for (size_t index = 0; index < send_times_.size(); ++index) {
        const double rate = index == 0 ? 500 : offered_rate / kHeavyConnectionCount;
        const TimePoint read_time = now_;
        for (int count = 0; count < kMaxScoresPerRead && send_times_[index] < read_time; ++count) {
          send_times_[index] += std::chrono::round<Duration>(1s / rate);
          if (limiter_.AdmitScore(now_, index, /*body_bytes=*/800)) {
            now_ += 10us;
            result.admitted_rate += 1 / ToSeconds(duration);
          } else {
            now_ += 2us;
            ++result.refused_count;
            result.light_refused_count += index == 0 ? 1 : 0;
          }
        }
      }
      cpu_time_ += now_ - start_time;
      if (std::exchange(is_finish_scheduled_, false)) limiter_.FinishIteration(now_, cpu_time_);
      result.max_iteration_duration = std::max(result.max_iteration_duration, now_ - start_time);
    }
    return result;
  }

  // Eight connections send `score_count` costly scores together every 40 ms. A burst takes
  // `iteration_count` iterations.
  Result RunTimerFor(Duration duration, int score_count, int iteration_count) {
    constexpr int kConnectionCount = 8;
    Result result;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      const TimePoint burst_time = now_;
      for (int index = 0; index < kConnectionCount; ++index) {
        for (int count = 0; count < score_count / kConnectionCount; ++count) {
          const bool is_admitted = limiter_.AdmitScore(now_, index, /*body_bytes=*/800);
          now_ += is_admitted ? 70us : 10us;
          cpu_time_ += is_admitted ? 70us : 10us;
          result.admitted_rate += is_admitted ? 1 / ToSeconds(duration) : 0;
          result.refused_count += is_admitted ? 0 : 1;
        }
        if ((index + 1) % (kConnectionCount / iteration_count) == 0) {
          limiter_.FinishIteration(now_, cpu_time_);
        }
      }
      now_ = std::max(now_, burst_time + 40ms);
    }
    return result;
  }

  static constexpr int kHeavyConnectionCount = 64;

  TimePoint now_{1000s};
  std::vector<TimePoint> send_times_ =
      std::vector(1 + kHeavyConnectionCount, now_);  // Of the next.
  Duration cpu_time_{};
  bool is_finish_scheduled_ = false;
  ParseLimiter limiter_{50ms, [this] { is_finish_scheduled_ = true; }};
};

TEST_F(ParseLimiterTest, OverloadKeepsIterationsShortAndSparesALightConnection) {
  EXPECT_EQ(RunFor(10s, 70'000).refused_count, 0);
  RunFor(300ms, 210'000);
  const Result result = RunFor(5s, 210'000);
  EXPECT_LT(result.max_iteration_duration, 15ms);
  EXPECT_GT(result.admitted_rate, 65'000);
  EXPECT_EQ(result.light_refused_count, 0);
  RunFor(100ms, 70'000);
  EXPECT_EQ(RunFor(5s, 70'000).refused_count, 0);
}

TEST_F(ParseLimiterTest, OverloadOfAnIdleThreadIsLimitedAtOnce) {
  for (const Duration gap : {30ms, 3000ms}) {
    for (int index = 0; index < 100; ++index) {
      now_ += gap;
      EXPECT_TRUE(limiter_.AdmitScore(now_, /*connection_id=*/0, /*body_bytes=*/800));
      is_finish_scheduled_ = false;
      limiter_.FinishIteration(now_, cpu_time_ += 10us);
    }
    std::ranges::fill(send_times_, now_);
    EXPECT_GT(RunFor(100ms, 210'000).refused_count, 0) << ToSeconds(gap);
  }
}

TEST_F(ParseLimiterTest, ClientsOnATimerGetTheIdleTimeAndRecoverFromAnOverload) {
  for (const int iteration_count : {1, 2}) {
    const Result overload = RunTimerFor(20s, 720, iteration_count);
    EXPECT_GT(overload.refused_count, 0);
    EXPECT_GT(overload.admitted_rate, 240 / 0.04) << iteration_count;
    RunTimerFor(200ms, 240, iteration_count);
    EXPECT_EQ(RunTimerFor(5s, 240, iteration_count).refused_count, 0) << iteration_count;
  }
}

TEST_F(ParseLimiterTest, TrainingGetsAFixedPartOfEachIteration) {
  for (const auto& [body_bytes, expected_count] : {std::pair(40'000, 3), std::pair(200'000, 1)}) {
    int inline_count = 0;
    for (int index = 0; index < 100; ++index) {
      inline_count += limiter_.AdmitInlineTraining(body_bytes) ? 1 : 0;
    }
    EXPECT_EQ(inline_count, expected_count);
    ASSERT_TRUE(std::exchange(is_finish_scheduled_, false));
    limiter_.FinishIteration(now_, cpu_time_);
  }
}

TEST_F(ParseLimiterTest, StallsCauseNoRefusal) {
  RunFor(10s, 70'000);
  for (const Duration stall_duration : {5ms, 20ms, 100ms, 1500ms}) {
    now_ += stall_duration;
    EXPECT_EQ(RunFor(10s, 70'000).refused_count, 0) << ToSeconds(stall_duration);
    // The same after the last score of an iteration.
    EXPECT_TRUE(limiter_.AdmitScore(now_, /*connection_id=*/0, /*body_bytes=*/800));
    is_finish_scheduled_ = false;
    now_ += stall_duration;
    limiter_.FinishIteration(now_, cpu_time_);
    EXPECT_EQ(RunFor(10s, 70'000).refused_count, 0) << ToSeconds(stall_duration);
  }
}

}  // namespace
}  // namespace neurocut::api
