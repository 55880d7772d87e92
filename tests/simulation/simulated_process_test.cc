#include "tests/simulation/simulated_process.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace neurocut::simulation {
namespace {

using CallLog = std::vector<std::string>;

class IsolatedHost final : public ProcessHost {
 public:
  const runtime::Topology& topology() const override { return topology_; }
  const runtime::Tuning& tuning() const override { return tuning_; }
  void Transmit(NodeId, std::span<const NodeId>, const wire::Envelope&) override {}
  void KeepConnected(NodeId, std::span<const NodeId>) override {}
  void HandleLog(NodeId, std::string_view) override {}
  void HandleHalt(NodeId, const Status&) override {}

 private:
  runtime::Topology topology_;
  runtime::Tuning tuning_;
};

class RecordingNode final : public runtime::Node {
 public:
  explicit RecordingNode(CallLog& calls) : calls_(calls) {}

  void HandleMessage(NodeId, wire::Envelope&) override {}
  void HandleLinkFailure(NodeId) override {}
  TimePoint Advance() override {
    calls_.emplace_back("advance");
    return kDistantFuture;
  }
  void CheckInvariants() const override { calls_.emplace_back("check"); }

 private:
  CallLog& calls_;
};

TEST(SimulatedProcessTest, ChecksInvariantsAfterEveryEventOfALiveNode) {
  Scheduler scheduler(/*seed=*/1, /*trace_file=*/nullptr);
  IsolatedHost host;
  Machine machine;
  CallLog calls;
  const auto process = std::make_shared<SimulatedProcess>(scheduler, host, machine, NodeId(0));
  process->Start(std::make_unique<RecordingNode>(calls));
  process->Post([&] { calls.emplace_back("first"); });
  process->Post([&] { calls.emplace_back("second"); });
  scheduler.RunFor(1s);
  process->Post([&] { process->Kill(); });
  scheduler.RunFor(1s);
  EXPECT_EQ(calls, (CallLog{"first", "check", "second", "check", "advance", "check"}));
}

}  // namespace
}  // namespace neurocut::simulation
