#include "scoring/partition_monitor.h"

#include <gtest/gtest.h>

#include "replication/lineage.h"
#include "tests/simulation/fake_environment.h"

namespace neurocut::scoring {
namespace {

class PartitionMonitorTest : public testing::Test {
 protected:
  // Its view has servers 0 and 1.
  void CommitVersion(uint64_t version) {
    base_.AdvanceTime(1ms);
    const replication::ReadId read_id = versions_.StartRead();
    versions_.Advance();
    wire::VersionReply reply;
    *reply.mutable_timestamp() = base_.TakeMessages().back().message.version_read().timestamp();
    reply.set_sequence(read_id.value());
    reply.set_age_ns(0);
    replication::AppendEpochStart(1, *reply.mutable_head());
    reply.mutable_head()->set_version(version);
    reply.mutable_head()->set_view("\x03");
    versions_.HandleReply(topology_.GetController(0), reply);
    base_.AdvanceTime(1ms);
  }

  void RefuseRequest(NodeId server) {
    selector_.RecordRequest(server);
    selector_.RecordRefusal(server);
  }

  const runtime::Topology topology_{.groups = {1, 3}, .controller_count = 1};
  FakeEnvironment base_{topology_, topology_.GetGateway(0)};
  dataflow::FailureDetector detector_{base_};
  dataflow::ReplicaSelector selector_{detector_};
  replication::VersionReader versions_{base_};
  PartitionMonitor monitor_{selector_, versions_};
};

TEST_F(PartitionMonitorTest, PartitionWhoseServersAllRefuseIsUnreachableUntilTheNextCommit) {
  CommitVersion(1);
  RefuseRequest(NodeId(0));
  EXPECT_EQ(monitor_.FindUnreachablePartition(), std::nullopt);
  RefuseRequest(NodeId(1));
  EXPECT_EQ(monitor_.FindUnreachablePartition(), PartitionId(0));
  CommitVersion(2);
  EXPECT_EQ(monitor_.FindUnreachablePartition(), std::nullopt);
}

TEST_F(PartitionMonitorTest, IdleGatewayFindsTheBrokenLinkToAStandby) {
  detector_.KeepConnected(topology_.servers());
  CommitVersion(1);
  monitor_.RequestLinkCheck();
  wire::Envelope reply;
  reply.mutable_ping_reply();
  for (const TimePoint end_time = base_.GetTime() + 1s; base_.GetTime() < end_time;) {
    detector_.ConsumeMessage(NodeId(0), reply);
    monitor_.WatchView();
    base_.AdvanceTime(detector_.Advance() - base_.GetTime());
  }
  EXPECT_FALSE(detector_.IsUnreachable(NodeId(0)));
  EXPECT_TRUE(detector_.IsUnreachable(NodeId(1)));
  EXPECT_FALSE(detector_.IsUnreachable(NodeId(2))) << "it is not in the view";
}

}  // namespace
}  // namespace neurocut::scoring
