#include "replication/connectivity_monitor.h"

#include <gtest/gtest.h>

#include "tests/simulation/fake_environment.h"

namespace neurocut::replication {
namespace {

// Returns when a coordinator resigns while its peers report a better result of the view policy.
Duration MeasureResignationDelay(uint32_t server_count, bool is_disk_stalled) {
  FakeEnvironment environment({.groups = {1, server_count}, .controller_count = 3},
                              NodeId(server_count));
  PeerTracker peers(environment);
  const ReportTable reports(environment);
  ConnectivityMonitor monitor(environment, peers, reports);
  wire::Heartbeat heartbeat;
  heartbeat.mutable_timestamp()->set_incarnation(1);
  heartbeat.set_is_caught_up(true);
  heartbeat.mutable_connectivity()->set_has_log_majority(true);
  heartbeat.mutable_connectivity()->set_has_stable_log_majority(true);
  heartbeat.mutable_connectivity()->set_covers_every_partition(true);
  const TimePoint start_time = environment.GetTime();
  for (; environment.GetTime() < start_time + 10s; environment.AdvanceTime(10ms)) {
    for (const NodeId controller : environment.topology().ListControllers()) {
      heartbeat.mutable_failures()->set_is_disk_stalled(is_disk_stalled &&
                                                        controller == environment.self());
      peers.ObserveHeartbeat(controller, heartbeat);
    }
    if (monitor.DecideResignation(start_time)) break;
  }
  return environment.GetTime() - start_time;
}

// A peer's result can be a status interval older than the loss of a group, or newer than its
// return.
TEST(ConnectivityMonitorTest, ResignationWaitsUntilThePeersHaveRunTheViewPolicy) {
  EXPECT_EQ(MeasureResignationDelay(10, /*is_disk_stalled=*/false), 1010ms);
  EXPECT_EQ(MeasureResignationDelay(1000, /*is_disk_stalled=*/false), 1910ms);
  EXPECT_EQ(MeasureResignationDelay(1000, /*is_disk_stalled=*/true), 1010ms);
}

class ReturningGroupTest : public testing::Test {
 protected:
  // Returns the most servers that the view policy omits at any time.
  size_t RunFor(Duration duration, bool is_group_running, bool is_group_reported) {
    const runtime::Topology& topology = environment_.topology();
    runtime::ServerSet group;
    for (const NodeId server : topology.ListGroupMembers(PartitionId(0))) group.Insert(server);
    size_t omitted_count = 0;
    for (const TimePoint end_time = environment_.GetTime() + duration;
         environment_.GetTime() < end_time; environment_.AdvanceTime(100ms)) {
      for (const NodeId server : topology.servers()) {
        wire::ServerStatus status;
        if (is_group_reported && !group.Contains(server) && server.value() % 3 == 0) {
          status.mutable_failures()->set_unreachable_nodes(group.bytes());
        }
        if (is_group_running || !group.Contains(server))
          reports_.ObserveServerStatus(server, status);
      }
      monitor_.Advance({}, {}, {});
      omitted_count = std::max(omitted_count, monitor_.disconnected_servers().ListServers().size());
    }
    return omitted_count;
  }

  FakeEnvironment environment_{{.groups = {40, 24}}, NodeId(960)};
  PeerTracker peers_{environment_};
  ReportTable reports_{environment_};
  ConnectivityMonitor monitor_{environment_, peers_, reports_};
};

TEST_F(ReturningGroupTest, OldReportsOfItsSilenceRemoveNoServer) {
  RunFor(4s, /*is_group_running=*/false, /*is_group_reported=*/false);
  EXPECT_EQ(RunFor(2s, /*is_group_running=*/false, /*is_group_reported=*/true), 0);
  EXPECT_EQ(RunFor(1s, /*is_group_running=*/true, /*is_group_reported=*/true), 0);
  EXPECT_EQ(RunFor(2s, /*is_group_running=*/true, /*is_group_reported=*/false), 0);
}

TEST_F(ReturningGroupTest, LinksThatStayBrokenStillRemoveServers) {
  RunFor(4s, /*is_group_running=*/false, /*is_group_reported=*/true);
  EXPECT_GT(RunFor(3s, /*is_group_running=*/true, /*is_group_reported=*/true), 0);
}

}  // namespace
}  // namespace neurocut::replication
