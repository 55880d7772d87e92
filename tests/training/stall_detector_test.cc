#include "training/stall_detector.h"

#include <gtest/gtest.h>

#include <set>
#include <utility>

#include "tests/simulation/fake_environment.h"
#include "training/large_cluster.h"

namespace neurocut::training {
namespace {

using Report = wire::StallReport;

// By default 8 groups of 5 servers. The coordinator waits for server 0.
class StallDetectorTest : public testing::Test {
 protected:
  explicit StallDetectorTest(uint32_t partition_count = 8, uint32_t replica_count = 5)
      : base_({.groups = {partition_count, replica_count}},
              NodeId(partition_count * replica_count)) {}

  struct RepeatedReport {
    uint32_t reporter;
    uint32_t peer;
    Report::Kind kind;
  };

  // Returns the first failure within `duration`.
  std::optional<AttemptFailure> RunFor(Duration duration) {
    for (const TimePoint end_time = base_.GetTime() + duration; base_.GetTime() < end_time;
         base_.AdvanceTime(1ms)) {
      for (const auto& [receiver, message] : base_.TakeMessages()) {
        ++message_count_;
        if (is_network_stalled_ || silent_servers_.contains(receiver.value())) continue;
        wire::Envelope reply;
        if (message.has_ping()) reply.mutable_ping_reply();
        failures_.ConsumeMessage(receiver, reply);
        if (!message.attempt_query().has_unresponsive_server()) continue;
        second_observers_.insert(receiver.value());
        if (do_observers_confirm_) {
          reports_.push_back(
              {receiver.value(), message.attempt_query().unresponsive_server(), Report::SILENT});
        }
      }
      for (const auto& [reporter, peer, kind] : reports_) {
        Report report;
        report.set_peer(peer);
        report.set_kind(kind);
        detector_.HandleReport(NodeId(reporter), report);
      }
      if (base_.GetTime() < detector_.check_time()) continue;
      if (auto failure = detector_.Diagnose(std::array{NodeId(0)})) return failure;
    }
    return std::nullopt;
  }

  std::set<uint32_t> ListFailedServersWithin(Duration duration) {
    const AttemptFailure failure = RunFor(duration).value();
    std::set<uint32_t> failed_servers;
    for (const NodeId server : failure.failed_servers) failed_servers.insert(server.value());
    return failed_servers;
  }

  FakeEnvironment base_;
  const runtime::Tuning& tuning_ = base_.tuning();
  dataflow::FailureDetector failures_{base_};
  AttemptPlan plan_{
      .view = runtime::ServerSet(std::string(base_.topology().server_count() / 8, '\xff'))};
  StallDetector detector_{failures_, plan_, plan_.view};
  std::set<uint32_t> silent_servers_;
  std::vector<RepeatedReport> reports_;
  std::set<uint32_t> second_observers_;
  bool do_observers_confirm_ = false;
  bool is_network_stalled_ = false;
  size_t message_count_ = 0;
};

TEST_F(StallDetectorTest, LongPassOnResponsiveServersIsNoStall) { EXPECT_FALSE(RunFor(5s)); }

TEST_F(StallDetectorTest, OneObserverWaitsForTheLinkTimeoutAndAsksForOthers) {
  silent_servers_ = {0};
  EXPECT_FALSE(RunFor(tuning_.link_timeout));
  EXPECT_EQ(second_observers_, (std::set{24U, 32U}));
  EXPECT_EQ(ListFailedServersWithin(2 * tuning_.ping_delay), silent_servers_);
}

TEST_F(StallDetectorTest, TwoObserversWaitForThePauseTimeoutTimesItsScale) {
  plan_.timeout_scale = 2;
  silent_servers_ = {3};
  reports_ = {{0, 3, Report::SILENT}};
  EXPECT_FALSE(RunFor(2 * tuning_.pause_timeout));
  EXPECT_EQ(ListFailedServersWithin(tuning_.pause_timeout / 4), silent_servers_);
}

TEST_F(StallDetectorTest, SeveralSilentServersLeadToAllOthers) {
  silent_servers_ = {1, 2, 3, 4, 5, 6, 39};
  reports_ = {{0, 1, Report::SILENT}, {0, 2, Report::SILENT}};
  const TimePoint deadline = base_.GetTime() + 2 * tuning_.pause_timeout;
  for (std::set<uint32_t> remaining = silent_servers_; !remaining.empty();) {
    for (const uint32_t server : ListFailedServersWithin(deadline - base_.GetTime())) {
      ASSERT_EQ(remaining.erase(server), 1);
      plan_.view.Erase(NodeId(server));
    }
  }
}

TEST_F(StallDetectorTest, NoServerFailsWhileLateAnswersKeepArriving) {
  for (uint32_t server = 0; server < 40; ++server) {
    silent_servers_.insert(server);
    failures_.Await(NodeId(server), 0ms);
  }
  EXPECT_FALSE(RunFor(1s));
  for (uint32_t server = 0; server < 34; ++server) {
    silent_servers_.erase(server);
    failures_.ConsumeMessage(NodeId(server), {});
    EXPECT_FALSE(RunFor(tuning_.pause_timeout / 4));
  }
  EXPECT_EQ(ListFailedServersWithin(tuning_.pause_timeout), silent_servers_);
}

TEST_F(StallDetectorTest, LastServerOfAGroupNeverFails) {
  for (const uint32_t server : {8, 16, 24, 32}) plan_.view.Erase(NodeId(server));
  silent_servers_ = {0};
  EXPECT_FALSE(RunFor(5s));
}

TEST_F(StallDetectorTest, OverdueServerIsAStragglerOnlyOnceResultsStop) {
  reports_ = {{0, 3, Report::OVERDUE}};
  for (int count = 0; count < 10; ++count) {
    detector_.ObserveProgress(NodeId(1));
    EXPECT_FALSE(RunFor(tuning_.pause_timeout / 2));
  }
  EXPECT_EQ(ListFailedServersWithin(tuning_.pause_timeout), std::set{3U});
}

TEST_F(StallDetectorTest, LateAnswersAddUpToAStragglerOnlyForOneServer) {
  // One such delay is within the timeout of a single observer.
  const auto delay_answer = [this](uint32_t server) {
    silent_servers_ = {server};
    failures_.Await(NodeId(server), 0ms);
    std::optional<AttemptFailure> failure = RunFor(tuning_.link_timeout * 2 / 3);
    silent_servers_.clear();
    failures_.ConsumeMessage(NodeId(server), {});
    return failure ? failure : RunFor(tuning_.ping_delay);
  };
  for (const uint32_t server : {1, 2, 3}) EXPECT_FALSE(delay_answer(server));
  EXPECT_EQ(delay_answer(3).value().failed_servers, std::vector{NodeId(3)});
}

TEST_F(StallDetectorTest, ShortSilencesOfTheLastAwaitedServerCountUnlessItsGroupSharesThem) {
  const auto delay_answers = [this](std::set<uint32_t> servers) -> std::optional<AttemptFailure> {
    silent_servers_ = std::move(servers);
    for (int count = 0; count < 15; ++count) {
      for (const uint32_t server : silent_servers_) failures_.Await(NodeId(server), 0ms);
      if (auto failure = RunFor(50ms)) return failure;
      for (const uint32_t server : silent_servers_) failures_.ConsumeMessage(NodeId(server), {});
    }
    return std::nullopt;
  };
  for (int count = 0; count < 5; ++count) EXPECT_FALSE(delay_answers({0, 8}));
  EXPECT_EQ(delay_answers({0}).value().failed_servers, std::vector{NodeId(0)});
}

TEST_F(StallDetectorTest, ReportersOfOneServerStayWhileItsStandbysAreLate) {
  silent_servers_ = {9, 17, 25, 33};
  for (const uint32_t server : silent_servers_) failures_.Await(NodeId(server), 0ms);
  for (const uint32_t reporter : {2, 3, 4}) reports_.push_back({reporter, 1, Report::UNREACHABLE});
  EXPECT_FALSE(RunFor(tuning_.pause_timeout / 2));
  for (const uint32_t server : std::exchange(silent_servers_, {})) {
    failures_.ConsumeMessage(NodeId(server), {});
  }
  EXPECT_EQ(ListFailedServersWithin(tuning_.pause_timeout / 2), std::set{1U});
}

TEST_F(StallDetectorTest, ServerWithTheMostBrokenLinksFails) {
  reports_ = {{5, 1, Report::UNREACHABLE}, {5, 2, Report::UNREACHABLE}};
  const AttemptFailure failure = RunFor(1ms).value();
  EXPECT_EQ(failure.cause, AttemptFailure::Cause::kBrokenLink);
  EXPECT_EQ(failure.failed_servers, std::vector{NodeId(5)});
}

TEST_F(StallDetectorTest, ReportsFromAGroupsPauseShowNoBrokenLinkOnceItResumes) {
  silent_servers_ = {1, 9, 17, 25, 33};
  for (const uint32_t server : silent_servers_) failures_.Await(NodeId(server), 0ms);
  EXPECT_FALSE(RunFor(tuning_.link_timeout));
  reports_ = {{2, 1, Report::UNREACHABLE}};
  EXPECT_FALSE(RunFor(1s));
  silent_servers_.erase(1);
  failures_.ConsumeMessage(NodeId(1), {});
  reports_.push_back({1, 3, Report::UNREACHABLE});
  EXPECT_FALSE(RunFor(tuning_.link_timeout - 1ms));
  // These reports keep coming, so the links are broken after all.
  EXPECT_EQ(RunFor(tuning_.link_timeout).value().cause, AttemptFailure::Cause::kBrokenLink);
}

TEST_F(StallDetectorTest, IdleRouterMeansALostMessageAndNoFailedServer) {
  reports_ = {{0, 0, Report::IDLE}};
  EXPECT_FALSE(RunFor(tuning_.link_timeout));
  EXPECT_TRUE(ListFailedServersWithin(tuning_.pause_timeout).empty());
}

TEST_F(StallDetectorTest, SilenceDuringTheCoordinatorsOwnStallDoesNotCount) {
  is_network_stalled_ = true;
  EXPECT_FALSE(RunFor(3 * tuning_.link_timeout));
  // The first reply that arrives is to a ping as old as that of server 0.
  wire::Envelope reply;
  reply.mutable_ping_reply();
  failures_.ConsumeMessage(NodeId(8), reply);
  EXPECT_FALSE(RunFor(tuning_.link_timeout));
  is_network_stalled_ = false;
  silent_servers_ = {0};
  failures_.ConsumeMessage(NodeId(8), {});
  EXPECT_EQ(ListFailedServersWithin(2 * tuning_.pause_timeout).count(0), 1);
}

class LargeClusterStallDetectorTest : public StallDetectorTest {
 protected:
  LargeClusterStallDetectorTest() : StallDetectorTest(40, 24) {
    plan_.timeout_scale = kLargeClusterTimeoutScale;
  }

  void ExpectRemovalOfSilentServersWithin(Duration duration) {
    const TimePoint deadline = base_.GetTime() + duration;
    for (std::set<uint32_t> remaining = silent_servers_; !remaining.empty();) {
      for (const uint32_t server : ListFailedServersWithin(deadline - base_.GetTime())) {
        ASSERT_EQ(remaining.erase(server), 1);
        plan_.view.Erase(NodeId(server));
      }
    }
  }

  void SilenceEveryThirdServer() {
    for (uint32_t server = 0; server < base_.topology().server_count(); server += 3) {
      silent_servers_.insert(server);
      if (server < 400) failures_.Await(NodeId(server), 0ms);
    }
  }
};

TEST_F(LargeClusterStallDetectorTest, FewStalledHostsCauseFewMessages) {
  silent_servers_ = {1, 2, 3, 4, 5, 6};
  for (const uint32_t server : silent_servers_) reports_.push_back({0, server, Report::SILENT});
  EXPECT_FALSE(RunFor(tuning_.pause_timeout * 4 / 3));
  EXPECT_LT(message_count_, 40);
}

// A small step waits for few servers, so only few are reported.
TEST_F(LargeClusterStallDetectorTest, TwoReportedServersLeadToTheRestOfTheirZone) {
  for (uint32_t server = 1; server < base_.topology().server_count(); server += 7) {
    silent_servers_.insert(server);
  }
  reports_ = {{0, 1, Report::SILENT}, {0, 8, Report::SILENT}};
  do_observers_confirm_ = true;
  ExpectRemovalOfSilentServersWithin(900ms);
}

TEST_F(LargeClusterStallDetectorTest, ManyStalledLinksOfTheCoordinatorRemoveNoServer) {
  SilenceEveryThirdServer();
  EXPECT_FALSE(RunFor(700ms));  // Two TCP retransmission timeouts in a row.
}

TEST_F(LargeClusterStallDetectorTest, LostZoneIsRemovedOnceOtherObserversConfirmSomeOfIt) {
  SilenceEveryThirdServer();
  do_observers_confirm_ = true;
  EXPECT_EQ(RunFor(kLargeClusterTimeoutScale * tuning_.pause_timeout + 20ms)
                .value()
                .failed_servers.size(),
            134);
  ExpectRemovalOfSilentServersWithin(600ms);
}

}  // namespace
}  // namespace neurocut::training
