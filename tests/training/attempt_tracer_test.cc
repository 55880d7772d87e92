#include "training/attempt_tracer.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "tests/simulation/fake_environment.h"

namespace neurocut::training {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::Wait;

class AttemptTracerTest : public testing::Test {
 protected:
  // Each hop gets ten replies, at intervals of `reply_interval`.
  wire::WaitTrace TracePass(Duration reply_interval) const {
    TimePoint now(0s);
    dataflow::WaitRecorder recorder({}, now);
    recorder.FinishInitialWait(Wait::ROWS, NodeId(2), now += 1s);
    for (const Wait::Kind kind : {Wait::FORWARD_REPLY, Wait::FORWARD_REPLY, Wait::BACKWARD_REPLY}) {
      for (int count = 0; count < 10; ++count) {
        recorder.ObserveMessage(kind, NodeId(1), now += reply_interval);
      }
      recorder.FinishWait(kind, now);
    }
    return recorder.MakeTrace(now);
  }

  std::vector<std::string> ListCompletions() const {
    wire::ClusterReport report;
    delays_.FillReport(environment_.GetTime(), report);
    std::vector<std::string> lines;
    for (const wire::CompletionSums& sums : report.step_delays().completions()) {
      lines.push_back(fmt::format("{} {}: {} in {}", wire::CompletionSums::Event_Name(sums.event()),
                                  sums.stage(), fmt::join(sums.seconds(), " "),
                                  sums.sample_count()));
    }
    return lines;
  }

  FakeEnvironment environment_{runtime::Topology{runtime::ReplicaGroups(1, 2)}, NodeId(2)};
  StepDelays delays_;
};

TEST_F(AttemptTracerTest, CompletionsCountFromTheStartOfTheAttemptOrHop) {
  {
    AttemptTracer tracer(environment_, delays_, /*base_version=*/0);
    const TimePoint start_time = environment_.GetTime();
    environment_.AdvanceTime(40s);
    tracer.ObservePass(NodeId(0), start_time, TracePass(1s));
    environment_.AdvanceTime(30s);
    tracer.ObservePass(NodeId(1), start_time + 5s, TracePass(2s));
    tracer.ObservePrepareStart();
    environment_.AdvanceTime(4s);
    wire::Prepared report;
    Wait& wait = *report.mutable_leader_trace()->add_waits();
    wait.set_kind(Wait::DELTA);
    wait.set_end_us(3s / 1us);
    tracer.ObservePrepared(NodeId(0), report);
    tracer.ObservePrepareEnd();
    environment_.AdvanceTime(1s);
  }
  EXPECT_THAT(
      ListCompletions(),
      ElementsAre("ROWS 0: 1 6 6 in 1", "FORWARD 0: 11 26 26 in 1", "FORWARD 1: 21 46 46 in 1",
                  "BACKWARD 1: 31 66 66 in 1", "PASS_REPORT 0: 40 70 70 in 1",
                  "DELTAS 0: 73 73 73 in 1", "PREPARATION 0: 74 74 74 in 1",
                  "COMMIT 0: 75 75 75 in 1", "FORWARD_REPLY 0: 15 27 30 in 2",
                  "FORWARD_REPLY 1: 15 27 30 in 2", "BACKWARD_REPLY 1: 15 27 30 in 2"));
}

TEST_F(AttemptTracerTest, DiscardedAttemptHasNoCompletions) {
  AttemptTracer(environment_, delays_, /*base_version=*/0)
      .ObservePass(NodeId(0), environment_.GetTime(), TracePass(1s));
  EXPECT_THAT(ListCompletions(), IsEmpty());
}

}  // namespace
}  // namespace neurocut::training
