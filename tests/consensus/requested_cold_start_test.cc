// Controllers 0 and 1 work, and controller 1 requests a cold start for the stopped controller 2.
#include <gtest/gtest.h>

#include "consensus/bootstrap_protocol.h"

namespace neurocut::consensus {
namespace {

constexpr uint32_t kControllerCount = 3;
constexpr uint64_t kGenerationNumber = 3;

class RequestedColdStartTest : public testing::Test, private GateHost {
 protected:
  void SetUp() override {
    gate_.Advance(now_);
    gate::DiskState disk;
    disk.set_promised_ballot(kGenerationNumber);
    gate_.HandleStopped(disk);
    for (uint32_t index = 0; index < kControllerCount; ++index) {
      generation_.add_founder_tokens(index == 0 ? gate_.report().token() : 0);
      generation_.add_peer_urls();
    }
    generation_.set_number(kGenerationNumber);
    ReceiveReport(1, gate::VOTER);
    gate_.Advance(now_);
    gate_.HandleStarted();
    MemberStatus status;
    status.is_voter = status.is_serving = true;
    gate_.HandleMemberStatus(status);
    ASSERT_TRUE(IsMemberServing());
  }

  void RunFor(Duration duration, bool is_controller_2_running) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      ReceiveReport(1, gate::VOTER);
      if (is_controller_2_running) ReceiveReport(2, gate::STOPPED);
      gate_.Advance(now_);
    }
  }

  bool IsMemberServing() const { return gate_.report().is_serving(); }

 private:
  void ReceiveReport(uint32_t controller_index, gate::Phase phase) {
    gate::Report report;
    report.set_phase(phase);
    report.set_is_serving(phase == gate::VOTER);
    report.set_requests_cold_start(phase == gate::VOTER);
    report.mutable_disk()->set_promised_ballot(kGenerationNumber);
    *report.mutable_generation() = generation_;
    report.set_echoed_timestamp(now_.time_since_epoch().count());
    gate_.HandleReport(controller_index, report, now_);
  }

  void SendReport(uint32_t, const gate::Report&) override {}
  void StopMember(uint64_t) override {}
  void StartMember(const gate::Generation&, const std::optional<gate::Admission>&,
                   uint64_t) override {}
  std::vector<std::string> ListPeerUrls() const override { return {}; }

  TimePoint now_;
  gate::Generation generation_;
  BootstrapProtocol gate_{*this, {.controller_count = kControllerCount}};
};

TEST_F(RequestedColdStartTest, StopsTheMemberIfAllControllersReport) {
  RunFor(2s, /*is_controller_2_running=*/true);
  EXPECT_FALSE(IsMemberServing());
}

TEST_F(RequestedColdStartTest, KeepsTheMemberIfAControllerHasJustFailed) {
  RunFor(900ms, /*is_controller_2_running=*/true);
  RunFor(10s, /*is_controller_2_running=*/false);
  EXPECT_TRUE(IsMemberServing());
}

}  // namespace
}  // namespace neurocut::consensus
