#include "scoring/usual_value.h"

#include <gtest/gtest.h>

#include <map>

namespace neurocut::scoring {
namespace {

class UsualValueTest : public testing::Test {
 protected:
  struct Traffic {
    float value = 0;
    int request_count = 0;  // In each 100 ms.
  };

  // The keys are connection ids. Returns the usual value at the end.
  float RunFor(Duration duration, const std::map<uint64_t, Traffic>& connections) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      for (const auto& [connection_id, traffic] : connections) {
        for (int index = 0; index < traffic.request_count; ++index) {
          usual_value_.AddSample(now_, connection_id, traffic.value);
        }
      }
    }
    return usual_value_.value();
  }

 private:
  UsualValue usual_value_;
  TimePoint now_{1000s};
};

TEST_F(UsualValueTest, RisesOnlyWithMostRequestsAndMostConnections) {
  EXPECT_EQ(RunFor(100s, {{1, {3, 1}}, {2, {1000, 100}}}), 3);
  EXPECT_LT(RunFor(100s, {{1, {3, 100}}, {2, {1000, 1}}, {3, {1000, 1}}}), 4);
  EXPECT_EQ(RunFor(100s, {{1, {3, 1}}, {2, {1000, 1}}, {3, {1000, 1}}}), 1000);
}

TEST_F(UsualValueTest, FallsForAConnectionWithSixteenRequestsUntilThatExpires) {
  EXPECT_EQ(RunFor(10s, {{1, {1000, 100}}}), 1000);
  EXPECT_GT(RunFor(100ms, {{0, {3, 16}}, {1, {1000, 100}}}), 3);
  EXPECT_EQ(RunFor(100ms, {{1, {1000, 100}}}), 3);
  EXPECT_EQ(RunFor(59s, {{1, {1000, 100}}}), 3);
  EXPECT_EQ(RunFor(10s, {{1, {1000, 100}}}), 1000);
}

TEST_F(UsualValueTest, ConnectionsWithFewRequestsDoNotLowerIt) {
  EXPECT_EQ(RunFor(10s, {{3, {2.5, 100}}}), 2.5);
  RunFor(100ms, {{1, {1, 1}}, {2, {1, 15}}, {3, {2.5, 100}}});
  EXPECT_EQ(RunFor(1s, {{3, {2.5, 100}}}), 2.5);
}

}  // namespace
}  // namespace neurocut::scoring
