#include "training/delay_history.h"

#include <gtest/gtest.h>

namespace neurocut::training {
namespace {

class DelayHistoryTest : public testing::Test {
 protected:
  // Adds a second of 100 steps, of which one has `delay`.
  void AddSecond(Duration delay) {
    for (int index = 0; index < 100; ++index, now_ += 10ms) {
      history_.AddSample({index == 50 ? delay : 0ms, wire::Wait::DELTA}, now_);
    }
  }
  Duration GetTailDelay() const { return history_.GetTailDelay(now_).value().duration; }

  DelayHistory history_;
  TimePoint now_{100s};
};

TEST_F(DelayHistoryTest, TailIsReachedInThreeOfTenSeconds) {
  for (const Duration delay : {300ms, 0ms, 0ms, 200ms}) AddSecond(delay);
  EXPECT_EQ(GetTailDelay(), 0ms);
  for (const Duration delay : {90ms, 0ms, 0ms, 0ms, 0ms, 0ms}) AddSecond(delay);
  EXPECT_EQ(GetTailDelay(), 90ms);
  EXPECT_EQ(history_.GetTailDelay(now_).value().kind, wire::Wait::DELTA);
  AddSecond(0ms);
  EXPECT_EQ(GetTailDelay(), 0ms);
}

TEST_F(DelayHistoryTest, UnmeasuredNodeKeepsItsTailUntilThatExpires) {
  for (int index = 0; index < 3; ++index) {
    EXPECT_FALSE(history_.GetTailDelay(now_));
    AddSecond(90ms);
  }
  now_ += 20s;
  EXPECT_EQ(GetTailDelay(), 90ms);
  now_ += 10s;
  EXPECT_FALSE(history_.GetTailDelay(now_));
}

}  // namespace
}  // namespace neurocut::training
