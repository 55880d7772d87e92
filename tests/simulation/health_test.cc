// An operator acts on the status at once, as "Restart in turn" and "Replace a node" allow.
#include <set>

#include "tests/simulation/admin_scenario.h"

namespace neurocut::simulation {
namespace {

bool IsEveryNodeHealthy(const wire::ClusterReport& report) {
  return !report.nodes().empty() &&
         std::ranges::all_of(report.nodes(), [](const wire::NodeReport& node) {
           return node.health() == wire::NodeReport::HEALTHY;
         });
}

// Unlike Simulation::ExpectHealth, it accepts the first status.
void PollUntilHealthy(Simulation& run) {
  const TimePoint deadline = run.scheduler.now() + 120s;
  while (!IsEveryNodeHealthy(FetchReport(run))) {
    ASSERT_LT(run.scheduler.now(), deadline) << run.clients.DescribeStatus();
    ASSERT_EQ(run.scheduler.failure(), "");
  }
}

void StartWithEmptyDisk(Simulation& run, NodeId node) {
  run.cluster.Kill(node, Crash::kPower, 1ms);
  run.cluster.GetMachine(node).disk.RestoreImage({});
}

void ExpectReplicatedSnapshots(AdminClient& admin, int count) {
  const wire::AdminReply reply = admin.Call({}).value();
  EXPECT_EQ(std::ranges::count(reply.snapshots(), wire::SnapshotReport::REPLICATED,
                               &wire::SnapshotReport::health),
            count);
}

bool HasCheckpointFile(Simulation& run, NodeId server, PartitionId partition,
                       std::optional<uint64_t> version = std::nullopt) {
  const std::string prefix = fmt::format("checkpoint-{:05}-", partition.value());
  return std::ranges::any_of(
      run.cluster.GetMachine(server).disk.ListFiles().value(), [&](const std::string& name) {
        return name.starts_with(prefix) &&
               (!version || std::stoull(name.substr(prefix.size())) == *version);
      });
}

// With the coordinator stopped, each of these cuts would leave no majority that can serve.
TEST(HealthTest, ControllerWithABrokenLinkIsNotHealthy) {
  RunScenario({}, [](Simulation& run) {
    const runtime::Topology& topology = run.cluster.topology();
    std::vector<NodeId> followers = topology.ListControllers();
    std::erase(followers, run.cluster.GetCoordinator());
    const std::pair<std::vector<NodeId>, std::string> cases[] = {
        {{topology.GetGateway(1)}, "a gateway has no link to it"},
        {{followers[1]}, "no link to " + topology.GetName(followers[1])},
        {topology.ListGroupMembers(PartitionId(1)), "reaches no usable server of some partition"}};
    for (const auto& [peers, reason] : cases) {
      run.cluster.network().AddCut({followers[0]}, peers, CutKind::kDrop, 4s);
      run.cluster.network().AddCut(peers, {followers[0]}, CutKind::kDrop, 4s);
      run.scheduler.RunFor(3s);
      const wire::ClusterReport report = FetchReport(run);
      EXPECT_EQ(report.nodes(followers[0].value()).health(), wire::NodeReport::LAGGING);
      EXPECT_EQ(report.nodes(followers[0].value()).lag_reason(), reason);
      EXPECT_EQ(report.nodes(report.coordinator()).health(), wire::NodeReport::HEALTHY);
      run.scheduler.RunFor(1s);
      PollUntilHealthy(run);
    }
  });
}

TEST(HealthTest, NodeThatEndedBeforeTheRequestIsNotHealthy) {
  RunScenario({}, [](Simulation& run) {
    // No step reveals the failure, and a power failure closes no link.
    run.clients.set_producing(false);
    for (const Crash crash : {Crash::kPower, Crash::kProcess}) {
      for (const NodeId node : run.cluster.ListNodes()) {
        if (node == run.cluster.topology().GetGateway(0)) continue;
        PollUntilHealthy(run);
        run.cluster.Kill(node, crash, 2s);
        EXPECT_FALSE(IsEveryNodeHealthy(FetchReport(run))) << run.cluster.topology().GetName(node);
      }
    }
    run.clients.set_producing(true);
  });
}

TEST(HealthTest, ServersAreRestartedInTurnWithoutARecovery) {
  RunScenario({.partition_count = 1, .replica_count = 2}, [](Simulation& run) {
    run.clients.set_producing(false);
    run.scheduler.RunFor(3s);
    for (uint32_t count = 0; count < 6; ++count) {
      PollUntilHealthy(run);
      run.cluster.Kill(NodeId(count % 2), Crash::kProcess, 1ms);
    }
    PollUntilHealthy(run);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    run.clients.set_producing(true);
  });
}

class DiskReplacementTest : public testing::TestWithParam<uint32_t> {};  // The replica count.

TEST_P(DiskReplacementTest, KeepsTheModelAndEverySnapshot) {
  RunScenario({.replica_count = GetParam()}, [](Simulation& run) {
    AdminClient admin(run);
    for (int count = 0; count < 3; ++count) CreateSnapshot(run, admin);
    run.clients.set_producing(false);
    run.scheduler.RunFor(3s);
    for (const NodeId node : run.cluster.ListNodes()) {
      if (run.cluster.topology().GetRole(node) == runtime::Role::kGateway) continue;
      PollUntilHealthy(run);
      StartWithEmptyDisk(run, node);
    }
    PollUntilHealthy(run);
    ExpectReplicatedSnapshots(admin, 3);
    run.clients.set_producing(true);
  });
}

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, DiskReplacementTest, testing::Values(1U, 2U, 3U));

// One batch, whose segment the gateway has written to the two followers only.
class OpenSegmentTest : public testing::Test {
 protected:
  static constexpr uint32_t kRowCount = 1800;

  void SetUp() override {
    run_.clients.AddScorer(500ms);
    run_.ExpectProgress();
    PollUntilHealthy(run_);
    followers_ = run_.cluster.topology().ListControllers();
    const NodeId coordinator = run_.cluster.GetCoordinator();
    std::erase(followers_, coordinator);
    run_.cluster.set_interceptor([=, this](NodeId, NodeId receiver, wire::Envelope& message) {
      if (message.has_prepare()) {
        run_.cluster.GetMachine(NodeId(0)).slice_duration = 20ms;
        is_preparing_ = true;
      }
      if (message.has_log_reply() && !copies_segments_) {
        message.mutable_log_reply()->clear_segments();
      }
      return !message.has_segment() || receiver != coordinator;
    });
  }

  void TearDown() override { EXPECT_EQ(run_.scheduler.failure(), ""); }

  void SendBatch() {
    const uint32_t input_count = run_.model->settings().input_count();
    model::RowBatch rows;
    for (uint32_t index = 0; index < kRowCount; ++index) {
      model::Input input{index % input_count, 1};
      NEUROCUT_CHECK(rows.AppendRow({&input, 1}, input_count).ok());
    }
    run_.clients.SendBatch({"long", 0, rows.Encode(), std::string(kRowCount, '\1')},
                           [this](bool is_final) {
                             if (!is_final) return SendBatch();
                             is_answered_ = true;
                           });
  }

  void ReplaceFollowersDuringTheStep() {
    SendBatch();
    ASSERT_TRUE(run_.scheduler.RunUntil([&] { return is_preparing_; }, 60s));
    for (const NodeId follower : followers_) {
      PollUntilHealthy(run_);
      ASSERT_EQ(GetHead(run_).applied_rows(), 0);
      StartWithEmptyDisk(run_, follower);
    }
  }

  void ExpectBatchAfterAPowerFailure() {
    copies_segments_ = true;
    ASSERT_TRUE(run_.scheduler.RunUntil([&] { return is_answered_; }, 60s));
    run_.cluster.set_interceptor({});
    run_.LoseAllPower(100ms);
    run_.ExpectProgress();
    EXPECT_EQ(GetHead(run_).applied_rows(), kRowCount);
  }

  Simulation run_{
      1, MakeDenseModel(/*layer_count=*/2, /*layer_size=*/900),
      ClusterOptions{
          .partition_count = 1, .replica_count = 1, .gateway_count = 1, .checkpoint_interval = 1h}};
  std::vector<NodeId> followers_;
  bool copies_segments_ = true;
  bool is_preparing_ = false;
  bool is_answered_ = false;
};

TEST_F(OpenSegmentTest, OutlastsTheReplacementOfEveryDiskThatHadIt) {
  ReplaceFollowersDuringTheStep();
  ExpectBatchAfterAPowerFailure();
}

TEST_F(OpenSegmentTest, IsWrittenAgainIfNoCopyRemains) {
  copies_segments_ = false;
  ReplaceFollowersDuringTheStep();
  ExpectBatchAfterAPowerFailure();
}

TEST_F(OpenSegmentTest, NewDiskIsNotHealthyWithoutTheLastCommittedSegment) {
  SendBatch();
  ASSERT_TRUE(run_.scheduler.RunUntil([&] { return is_answered_; }, 60s));
  PollUntilHealthy(run_);
  copies_segments_ = false;
  StartWithEmptyDisk(run_, followers_.front());
  for (const TimePoint end_time = run_.scheduler.now() + 3s; run_.scheduler.now() < end_time;) {
    ASSERT_FALSE(IsEveryNodeHealthy(FetchReport(run_)));
  }
  ExpectBatchAfterAPowerFailure();
}

// Sets a retention limit, and returns the controllers other than the coordinator.
std::vector<NodeId> RetainLog(Simulation& run) {
  AdminClient admin(run);
  wire::AdminRequest request = MakeAdminRequest(wire::AdminRequest::SET_RETENTION);
  request.set_retention_megabytes(100);
  admin.Commit(request);
  PollUntilHealthy(run);
  std::vector<NodeId> followers = run.cluster.topology().ListControllers();
  std::erase(followers, run.cluster.GetCoordinator());
  return followers;
}

TEST(HealthTest, NewDiskIsNotHealthyWithoutTheRetainedLogOfAnUnreachablePeer) {
  RunScenario({}, [](Simulation& run) {
    const std::vector<NodeId> followers = RetainLog(run);
    run.cluster.set_interceptor([followers](NodeId sender, NodeId receiver, wire::Envelope&) {
      return sender != followers[1] || receiver != followers[0];
    });
    StartWithEmptyDisk(run, followers[0]);
    for (const TimePoint end_time = run.scheduler.now() + 5s; run.scheduler.now() < end_time;) {
      ASSERT_FALSE(IsEveryNodeHealthy(FetchReport(run)));
    }
    run.cluster.set_interceptor({});
    PollUntilHealthy(run);
  });
}

TEST(HealthTest, UnreadableRetainedLogOfOnePeerDoesNotBlockTheCopyFromAnother) {
  RunScenario({}, [](Simulation& run) {
    const NodeId controller = RetainLog(run).front();
    std::set<NodeId> sources;
    run.cluster.set_interceptor([&](NodeId sender, NodeId receiver, wire::Envelope& message) {
      if (receiver == controller && message.export_reply().has_log()) {
        sources.insert(sender);
        message.mutable_export_reply()->mutable_log()->set_error("cannot open a file");
      }
      return true;
    });
    StartWithEmptyDisk(run, controller);
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return sources.size() == 2; }, 20s));
    EXPECT_FALSE(IsEveryNodeHealthy(FetchReport(run)));
    run.cluster.set_interceptor({});
    PollUntilHealthy(run);
  });
}

TEST(HealthTest, MissingSnapshotCopyOutlastsAnElectionAndAStalledDisk) {
  RunScenario({.partition_count = 1, .replica_count = 2}, [](Simulation& run) {
    AdminClient admin(run);
    CreateSnapshot(run, admin);
    run.cluster.set_interceptor([](NodeId, NodeId, wire::Envelope& message) {
      return !message.state_transfer_request().reads_checkpoint();
    });
    StartWithEmptyDisk(run, NodeId(0));
    const auto expect_unhealthy = [&](Duration duration) {
      for (const TimePoint end_time = run.scheduler.now() + duration;
           run.scheduler.now() < end_time;) {
        ASSERT_FALSE(IsEveryNodeHealthy(FetchReport(run)));
      }
    };
    run.scheduler.RunFor(5s);
    run.clients.set_producing(false);
    run.cluster.Pause(run.cluster.GetCoordinator(), 600ms);
    expect_unhealthy(3s);
    run.cluster.GetMachine(NodeId(0)).read_resume_time = run.scheduler.now() + 5s;
    expect_unhealthy(6s);
    run.cluster.set_interceptor({});
    run.clients.set_producing(true);
  });
}

TEST(HealthTest, HealthyServerHasTheFallbackAfterADiskReplacement) {
  RunScenario({.partition_count = 1, .replica_count = 2}, [](Simulation& run) {
    ASSERT_TRUE(run.scheduler.RunUntil(
        [&] { return !runtime::IsInitialState(GetHead(run).previous_checkpoint().state()); }, 60s));
    StartWithEmptyDisk(run, NodeId(0));
    PollUntilHealthy(run);
    EXPECT_TRUE(HasCheckpointFile(run, NodeId(0), PartitionId(0),
                                  GetHead(run).previous_checkpoint().state().version()));
  });
}

TEST(HealthTest, LostSnapshotIsReportedUntilItIsDeleted) {
  RunScenario({.partition_count = 1, .replica_count = 2}, [](Simulation& run) {
    AdminClient admin(run);
    const wire::Record snapshot = CreateSnapshot(run, admin);
    run.cluster.set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
      if (!message.has_server_status()) return true;
      auto& checkpoints =
          *message.mutable_server_status()->mutable_storage()->mutable_checkpoints();
      const auto found =
          std::ranges::find(checkpoints, snapshot.state(), &wire::HeldCheckpoint::state);
      if (found != checkpoints.end()) checkpoints.erase(found);
      return true;
    });
    run.scheduler.RunFor(15s);
    EXPECT_EQ(FetchReport(run).nodes(0).lag_reason(),
              fmt::format("no running server has snapshot {}", snapshot.version()));
    admin.Commit(MakeAdminRequest(wire::AdminRequest::DELETE_SNAPSHOT, snapshot.version()));
    PollUntilHealthy(run);
    run.cluster.set_interceptor({});
  });
}

TEST(StandInCopyTest, IsDeletedAfterItsServerReturnsAndNeverCountsTowardTheBudget) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    CreateSnapshot(run, admin);
    const uint64_t byte_count = admin.Call({}).value().snapshots(0).byte_count();
    const auto count_stand_ins = [&] {
      return std::ranges::count_if(
          run.cluster.topology().ListGroupMembers(PartitionId(1)),
          [&](NodeId server) { return HasCheckpointFile(run, server, PartitionId(0)); });
    };
    run.cluster.Kill(run.cluster.topology().GetServer(PartitionId(0), 0), Crash::kProcess, 15s);
    run.scheduler.RunFor(5s);
    EXPECT_EQ(count_stand_ins(), 1);
    EXPECT_EQ(admin.Call({}).value().snapshots(0).byte_count(), byte_count);
    CreateSnapshot(run, admin);
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return count_stand_ins() == 0; }, 60s));
    ExpectReplicatedSnapshots(admin, 2);
  };
  RunScenario({.replica_count = 2}, scenario, 2, MakeSmallModel);
}

}  // namespace
}  // namespace neurocut::simulation
