#include "training/stall_reporter.h"

#include <gmock/gmock.h>

#include "tests/simulation/fake_environment.h"

namespace neurocut::training {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Report = wire::StallReport;

constexpr NodeId kPeer(1);
constexpr NodeId kCoordinator(3);

wire::AttemptId MakeAttemptId(uint64_t number) {
  wire::AttemptId id;
  id.set_number(number);
  return id;
}

// Server 0 of one group of 3 takes part in attempt 2.
class StallReporterTest : public testing::Test {
 protected:
  StallReporterTest() { reporter_.ObserveAttempt(MakeAttemptId(2), kCoordinator, 1); }

  // Returns the kinds of the reports that the coordinator gets within `duration`.
  std::vector<Report::Kind> RunFor(Duration duration) {
    std::vector<Report::Kind> kinds;
    for (const TimePoint end_time = base_.GetTime() + duration; base_.GetTime() < end_time;
         base_.AdvanceTime(1ms)) {
      if (due_time_) reporter_.AwaitPeer(kPeer, *due_time_);
      reporter_.Advance();
      for (const auto& [receiver, message] : base_.TakeMessages()) {
        if (receiver == kCoordinator) kinds.push_back(message.stall_report().kind());
        if (receiver == kPeer && answers_pings_) failures_.ConsumeMessage(kPeer, {});
      }
    }
    return kinds;
  }

  FakeEnvironment base_{{.groups = {1, 3}}, NodeId(0)};
  const runtime::Tuning& tuning_ = base_.tuning();
  dataflow::FailureDetector failures_{base_};
  StallReporter reporter_{failures_};
  std::optional<TimePoint> due_time_;  // Of the awaited message from kPeer.
  bool answers_pings_ = true;
};

TEST_F(StallReporterTest, ResponsivePeerIsOverdueOnlyAScaledTimeoutAfterItsDueTime) {
  reporter_.ObserveAttempt(MakeAttemptId(3), kCoordinator, /*timeout_scale=*/4);
  due_time_ = base_.GetTime() + 3s;
  EXPECT_THAT(RunFor(3s + 4 * tuning_.link_timeout), IsEmpty());
  EXPECT_THAT(RunFor(2 * tuning_.pause_timeout), ElementsAre(Report::OVERDUE, Report::OVERDUE));
}

TEST_F(StallReporterTest, SilentPeerIsReportedBeforeItsDueTimeAndThenAsUnreachable) {
  answers_pings_ = false;
  due_time_ = base_.GetTime() + 3s;
  EXPECT_THAT(RunFor(tuning_.ping_delay + tuning_.pause_timeout), ElementsAre(Report::SILENT));
  EXPECT_THAT(RunFor(tuning_.link_timeout), testing::Contains(Report::UNREACHABLE));
}

TEST_F(StallReporterTest, SecondObserverConfirmsOnlyASilentServer) {
  wire::AttemptQuery query;
  *query.mutable_attempt() = MakeAttemptId(2);
  query.set_unresponsive_server(kPeer.value());
  reporter_.HandleQuery(kCoordinator, query, /*owes_report=*/false);
  EXPECT_THAT(RunFor(tuning_.link_timeout), IsEmpty());
  answers_pings_ = false;
  reporter_.HandleQuery(kCoordinator, query, /*owes_report=*/false);
  EXPECT_THAT(RunFor(tuning_.pause_timeout), ElementsAre(Report::SILENT));
}

TEST_F(StallReporterTest, IsIdleOnlyIfItOwesNoReportForTheCurrentAttempt) {
  wire::AttemptQuery query;
  *query.mutable_attempt() = MakeAttemptId(1);
  reporter_.HandleQuery(kCoordinator, query, /*owes_report=*/false);
  *query.mutable_attempt() = MakeAttemptId(2);
  reporter_.HandleQuery(kCoordinator, query, /*owes_report=*/true);
  EXPECT_THAT(RunFor(1ms), IsEmpty());
  reporter_.HandleQuery(kCoordinator, query, /*owes_report=*/false);
  EXPECT_THAT(RunFor(1ms), ElementsAre(Report::IDLE));
}

}  // namespace
}  // namespace neurocut::training
