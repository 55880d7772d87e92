#include "dataflow/wait_recorder.h"

#include <gtest/gtest.h>

namespace neurocut::dataflow {
namespace {

using wire::Wait;

constexpr TimePoint kStart(100s);

TEST(WaitRecorderTest, LastSenderGetsTheTimeSinceTheMessageBeforeIt) {
  WaitRecorder recorder({}, kStart);
  recorder.ObserveMessage(Wait::DELTA, NodeId(1), kStart + 5ms);
  recorder.ObserveMessage(Wait::DELTA, NodeId(2), kStart + 10ms);
  recorder.ObserveMessage(Wait::PREPARED, NodeId(2), kStart + 50ms);
  recorder.ObserveTime(kStart + 110ms);
  recorder.ObserveMessage(Wait::DELTA, NodeId(3), kStart + 160ms);
  recorder.FinishWait(Wait::DELTA, kStart + 160ms);
  const wire::WaitTrace trace = recorder.MakeTrace(kStart + 170ms);
  ASSERT_EQ(trace.waits_size(), 1);
  EXPECT_EQ(trace.waits(0).node(), 3);
  EXPECT_EQ(trace.waits(0).delay_us(), 150'000);
  EXPECT_EQ(trace.waits(0).end_us(), 160'000);
  EXPECT_EQ(trace.duration_us(), 170'000);
  EXPECT_EQ(trace.stall_us(), 0);
}

TEST(WaitRecorderTest, OwnStallIsNotAttributedToASender) {
  WaitRecorder recorder({}, kStart);
  recorder.ObserveMessage(Wait::DELTA, NodeId(1), kStart + 10ms);
  recorder.ObserveMessage(Wait::DELTA, NodeId(2), kStart + 160ms);
  recorder.FinishWait(Wait::DELTA, kStart + 160ms);
  const wire::WaitTrace trace = recorder.MakeTrace(kStart + 160ms);
  EXPECT_EQ(trace.waits(0).delay_us(), 0);
  EXPECT_EQ(trace.stall_us(), 150'000);
}

TEST(WaitRecorderTest, OnlySenderHasNoDelay) {
  WaitRecorder recorder({}, kStart);
  for (const TimePoint time : {kStart + 30ms, kStart + 60ms}) {
    recorder.ObserveMessage(Wait::FORWARD_REPLY, NodeId(1), time);
    recorder.FinishWait(Wait::FORWARD_REPLY, time);
  }
  const wire::WaitTrace trace = recorder.MakeTrace(kStart + 60ms);
  ASSERT_EQ(trace.waits_size(), 2);
  for (const Wait& wait : trace.waits()) EXPECT_EQ(wait.delay_us(), 0);
}

}  // namespace
}  // namespace neurocut::dataflow
