#include "consensus/election_trigger.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>

namespace neurocut::consensus {
namespace {

using testing::FieldsAre;

// Controller 1 waits, and controller 0 leads in term 7. All disks are fast.
class ElectionTriggerTest : public testing::Test {
 protected:
  ElectionTriggerTest() {
    for (gate::Report& report : reports_) {
      report.set_is_serving(true);
      report.set_sync_latency(Duration(1ms).count());
      input_.voters.push_back(&report);
    }
    reports_[0].set_leader_term(7);
  }

  // Returns the delay in milliseconds until the next campaign, or -1 if none starts in a minute.
  int64_t WaitForCampaign() {
    for (int64_t delay_ms = 0; delay_ms < 60'000; ++delay_ms, now_ += 1ms) {
      if (const auto campaign = trigger_.Advance(input_, now_)) {
        campaign_ = *campaign;
        return delay_ms;
      }
    }
    return -1;
  }

  TimePoint now_;
  std::array<gate::Report, 3> reports_;
  ElectionTrigger::Input input_{.wait_start_time = now_, .controller_index = 1, .own_term = 7};
  ElectionTrigger trigger_;
  ElectionTrigger::Campaign campaign_;
};

TEST_F(ElectionTriggerTest, CandidatesTakeTurnsWithGrowingTermsAndDelays) {
  input_.voters[0] = nullptr;
  EXPECT_EQ(WaitForCampaign(), 160);
  EXPECT_THAT(campaign_, FieldsAre(1, 7));
  EXPECT_EQ(WaitForCampaign(), 160);
  EXPECT_THAT(campaign_, FieldsAre(2, 9));
  EXPECT_EQ(WaitForCampaign(), 320);
  EXPECT_THAT(campaign_, FieldsAre(1, 11));
}

TEST_F(ElectionTriggerTest, SilentLeaderIsReplacedAtOnceButOnlyOnce) {
  input_.voters[0] = nullptr;
  input_.is_leader_silent = true;
  EXPECT_EQ(WaitForCampaign(), 0);
  EXPECT_EQ(WaitForCampaign(), 160);
}

TEST_F(ElectionTriggerTest, LeaderWithAHungDiskIsReplacedSoonerThanAResponsiveOne) {
  EXPECT_EQ(WaitForCampaign(), 320);
  input_.wait_start_time = now_ += 1min;
  reports_[0].clear_sync_latency();
  EXPECT_EQ(WaitForCampaign(), 160);
}

TEST_F(ElectionTriggerTest, TimeoutFollowsTheDisksOfAMajority) {
  reports_[0].set_sync_latency(Duration(500ms).count());
  EXPECT_EQ(WaitForCampaign(), 320);
  input_.wait_start_time = now_ += 1min;
  reports_[2].set_sync_latency(Duration(500ms).count());
  EXPECT_EQ(WaitForCampaign(), 5000);
}

TEST_F(ElectionTriggerTest, AnotherControllersElectionRestartsTheTimeout) {
  input_.voters[0] = nullptr;
  EXPECT_FALSE(trigger_.Advance(input_, now_));
  now_ += 150ms;
  input_.own_term = 8;
  EXPECT_EQ(WaitForCampaign(), 160);
  EXPECT_THAT(campaign_, FieldsAre(1, 8));
}

TEST_F(ElectionTriggerTest, NewLeaderRestartsTheTimeoutBeforeItsTermShows) {
  input_.leader_id = 10;
  EXPECT_FALSE(trigger_.Advance(input_, now_));
  input_.leader_id = 0;
  EXPECT_FALSE(trigger_.Advance(input_, now_ += 100ms));
  now_ += 200ms;
  input_.leader_id = 11;
  EXPECT_EQ(WaitForCampaign(), 320);
}

TEST(SilenceTimeoutTest, GrowsOnlyWithSlowDisks) {
  EXPECT_EQ(ComputeSilenceTimeout(100ms), 300ms);
  EXPECT_EQ(ComputeSilenceTimeout(500ms), 1500ms);
}

TEST_F(ElectionTriggerTest, MinorityStartsNoElection) {
  input_.voters[0] = nullptr;
  reports_[2].clear_sync_latency();
  EXPECT_EQ(WaitForCampaign(), -1);
}

TEST_F(ElectionTriggerTest, LowerWaitingControllerGoesFirst) {
  reports_[0].set_awaits_transaction(true);
  EXPECT_EQ(WaitForCampaign(), 5 * 320);
}

TEST_F(ElectionTriggerTest, NewGenerationIsAskedOnlyForItsFirstElection) {
  for (gate::Report& report : reports_) report.clear_is_serving();
  reports_[0].clear_leader_term();
  input_.own_term = 0;
  for (const uint32_t index : {1, 2, 0, 1}) {
    EXPECT_EQ(WaitForCampaign(), 160);
    EXPECT_THAT(campaign_, FieldsAre(index, 1));
  }
}

}  // namespace
}  // namespace neurocut::consensus
