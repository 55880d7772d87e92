// All controllers return with old disks, while some other node has seen later commits.
#include <gmock/gmock.h>

#include "replication/lineage.h"
#include "tests/simulation/scenario.h"
#include "tests/support/random_network.h"

namespace neurocut::simulation {
namespace {

using testing::HasSubstr;

constexpr Duration kTimeout = 60s;
constexpr std::string_view kLossMessage = "the controllers have lost commits";

struct ControllerBackup {
  std::vector<SimulatedDisk::Image> logs;
  runtime::RegisterValue value;
};

ControllerBackup BackUpControllers(SimulatedCluster& cluster) {
  ControllerBackup backup{.value = cluster.consensus().value()};
  for (const NodeId node : cluster.topology().ListControllers()) {
    backup.logs.push_back(cluster.GetMachine(node).disk.CopyImage());
  }
  return backup;
}

std::vector<NodeId> ListRole(const SimulatedCluster& cluster, runtime::Role role) {
  std::vector<NodeId> nodes = cluster.ListNodes();
  std::erase_if(nodes, [&](NodeId node) { return cluster.topology().GetRole(node) != role; });
  return nodes;
}

// Restarts the controllers from `backup`, and `other_nodes` from their own disks. Returns the
// controllers' data that was replaced.
ControllerBackup RestoreControllers(Scheduler& scheduler, SimulatedCluster& cluster,
                                    const ControllerBackup& backup,
                                    const std::vector<NodeId>& other_nodes = {}) {
  const std::vector<NodeId> controllers = cluster.topology().ListControllers();
  for (const NodeId node : other_nodes) cluster.Kill(node, Crash::kProcess, 500ms);
  for (const NodeId node : controllers) {
    cluster.Kill(node, Crash::kProcess, scheduler.DrawDuration(200ms, 3s));
  }
  scheduler.RunFor(100ms);
  ControllerBackup replaced = BackUpControllers(cluster);
  cluster.consensus().RestoreValue(backup.value);
  for (size_t index = 0; index < controllers.size(); ++index) {
    cluster.GetMachine(controllers[index]).disk.RestoreImage(backup.logs[index]);
  }
  return replaced;
}

// Has no checkers, because they reject the forks that some cases need. The parameter is the seed.
class LostCommitsTest : public testing::TestWithParam<int>, public Observer {
 protected:
  LostCommitsTest() {
    cluster_.AddObserver(*this);
    TrainBatches(3);
    backup_ = BackUpControllers(cluster_);
  }

  void OnDecision(const wire::Decision& /*decision*/, bool /*is_late*/) override { ++write_count_; }

  template <typename Reply, typename Call>
  StatusOr<Reply> CallGateway(uint32_t index, const Call& call) {
    auto result = std::make_shared<std::optional<StatusOr<Reply>>>();
    const NodeId node = topology_.GetGateway(index);
    scheduler_.RunUntil([&] { return cluster_.IsUp(node); }, kTimeout);
    cluster_.CallGateway(node, [call, result](runtime::GatewayService& gateway) {
      call(gateway, [result](StatusOr<Reply> reply) { *result = std::move(reply); });
    });
    scheduler_.RunUntil([&] { return result->has_value(); }, kTimeout);
    return result->value_or(absl::InternalError("no reply; " + scheduler_.failure()));
  }

  Status TrainBatch(uint32_t gateway_index) {
    const runtime::TrainRequest request{"producer", next_sequence_++, rows_, std::string(1, 1)};
    return CallGateway<runtime::TrainReply>(
               gateway_index,
               [request](auto& gateway, const auto& on_reply) { gateway.Train(request, on_reply); })
        .status();
  }

  Status ScoreRow(uint32_t gateway_index) {
    return CallGateway<runtime::ScoreReply>(
               gateway_index,
               [this](auto& gateway, const auto& on_reply) { gateway.Score({rows_, 1}, on_reply); })
        .status();
  }

  runtime::StatusReply GetStatus(uint32_t gateway_index) {
    return CallGateway<runtime::StatusReply>(
               gateway_index,
               [](auto& gateway, const auto& on_reply) { gateway.GetStatus(on_reply); })
        .value_or(runtime::StatusReply());
  }

  void TrainBatches(int batch_count) {
    const TimePoint deadline = scheduler_.now() + kTimeout;
    while (batch_count > 0 && scheduler_.now() < deadline && scheduler_.failure().empty()) {
      if (TrainBatch(0).ok()) --batch_count;
      scheduler_.RunFor(5ms);
    }
    EXPECT_EQ(batch_count, 0) << TrainBatch(0);
  }

  void WaitForCheckpoint() {
    const uint64_t version = GetHead().version();
    EXPECT_TRUE(
        scheduler_.RunUntil([&] { return GetHead().checkpoint().version() > version; }, kTimeout));
  }

  const wire::Record& GetHead() const { return cluster_.decision().record(); }

  std::vector<NodeId> ListNodesExcept(std::optional<NodeId> witness) const {
    std::vector<NodeId> nodes = cluster_.ListNodes();
    std::erase(nodes, witness);
    return nodes;
  }

  void LoseCommits(const std::vector<NodeId>& restarted_nodes) {
    RestoreControllers(scheduler_, cluster_, backup_, restarted_nodes);
    write_count_ = 0;
  }

  void ExpectRefusals(uint32_t gateway_index, Duration duration) {
    const TimePoint end_time = scheduler_.now() + duration;
    while (scheduler_.now() < end_time) {
      ASSERT_EQ(scheduler_.failure(), "");
      ASSERT_FALSE(ScoreRow(gateway_index).ok());
      ASSERT_FALSE(TrainBatch(gateway_index).ok());
      scheduler_.RunFor(100ms);
    }
  }

  void ExpectStop(std::string_view witness_name) {
    for (uint32_t index = 0; index < topology_.gateway_count; ++index) {
      const runtime::StatusReply status = GetStatus(index);
      EXPECT_FALSE(status.current);
      ASSERT_TRUE(status.report);
      EXPECT_EQ(status.report->phase(), "blocked");
      const std::string expected = fmt::format("{}: {}", kLossMessage, witness_name);
      EXPECT_THAT(status.report->detail(), HasSubstr(expected));
      for (const Status& error : {ScoreRow(index), TrainBatch(index)}) {
        EXPECT_TRUE(absl::IsUnavailable(error));
        EXPECT_THAT(GetMessage(error), HasSubstr(expected));
      }
    }
  }

  void ExpectStopBeforeAnyWrite(std::string_view witness_name) {
    ExpectRefusals(0, 10s);
    ExpectStop(witness_name);
    EXPECT_EQ(write_count_, 0);
  }

  // The cluster forks while `witness` is cut off. Returns a second before the cut ends.
  void ForkWithout(NodeId witness, int lost_batch_count, Duration lost_duration,
                   Duration cut_duration) {
    std::vector<SimulatedDisk::Image> server_disks;
    for (const NodeId server : ListRole(cluster_, runtime::Role::kServer)) {
      server_disks.push_back(cluster_.GetMachine(server).disk.CopyImage());
    }
    TrainBatches(lost_batch_count);
    scheduler_.RunFor(lost_duration);
    lost_version_ = GetHead().version();
    const std::vector<NodeId> others = ListNodesExcept(witness);
    const TimePoint end_time = scheduler_.now() + cut_duration;
    cluster_.network().AddCut({witness}, others, CutKind::kReset, cut_duration);
    cluster_.network().AddCut(others, {witness}, CutKind::kReset, cut_duration);
    LoseCommits(others);
    for (const NodeId server : ListRole(cluster_, runtime::Role::kServer)) {
      if (server != witness)
        cluster_.GetMachine(server).disk.RestoreImage(server_disks[server.value()]);
    }
    TrainBatches(3);
    ASSERT_LT(scheduler_.now(), end_time - 1s);
    scheduler_.RunFor(end_time - 1s - scheduler_.now());
  }

  // Runs more elections than the lineage of a record lists.
  void RunManyElections() {
    for (int index = 0; index <= replication::kMaxLineageSize; ++index) {
      const uint64_t epoch = GetHead().epoch();
      cluster_.Kill(cluster_.GetCoordinator(), Crash::kProcess, 10ms);
      ASSERT_TRUE(scheduler_.RunUntil([&] { return GetHead().epoch() > epoch; }, kTimeout));
    }
    TrainBatches(1);
  }

  // Runs `extend_lost_history`, and then restarts every node with its disk from before that.
  // Returns the controllers' data of the lost history.
  ControllerBackup ForkWithoutWitness(const std::function<void()>& extend_lost_history) {
    const runtime::RegisterValue value = cluster_.consensus().value();
    std::vector<SimulatedDisk::Image> disks;
    for (const NodeId node : cluster_.ListNodes()) {
      disks.push_back(cluster_.GetMachine(node).disk.CopyImage());
    }
    const uint64_t next_sequence = next_sequence_;
    TrainBatches(10);
    extend_lost_history();
    for (const NodeId node : cluster_.ListNodes()) cluster_.Kill(node, Crash::kProcess, 500ms);
    scheduler_.RunFor(100ms);
    lost_version_ = GetHead().version();
    ControllerBackup lost_history = BackUpControllers(cluster_);
    cluster_.consensus().RestoreValue(value);
    for (const NodeId node : cluster_.ListNodes()) {
      cluster_.GetMachine(node).disk.RestoreImage(disks[node.value()]);
    }
    next_sequence_ = next_sequence;
    TrainBatches(3);
    return lost_history;
  }

  // The lineage of the lost head starts long after the present head's version.
  ControllerBackup ForkFromLongHistory() {
    return ForkWithoutWitness([this] {
      scheduler_.RunFor(15s);
      RunManyElections();
    });
  }

  // Restarts a controller that is not the coordinator with its log in `backup`, and returns it.
  NodeId RestoreFollower(const ControllerBackup& backup) {
    const uint32_t index = cluster_.GetCoordinator() == topology_.GetController(0) ? 1 : 0;
    const NodeId follower = topology_.GetController(index);
    cluster_.Kill(follower, Crash::kProcess, 200ms);
    scheduler_.RunFor(100ms);
    cluster_.GetMachine(follower).disk.RestoreImage(backup.logs[index]);
    return follower;
  }

  // Restarts the controllers with a register of the lost history. Returns the controller with that
  // history's log, whose messages are dropped for `cut_duration`.
  NodeId SeedRegisterFromLongHistory(Duration cut_duration) {
    const ControllerBackup lost_history = ForkFromLongHistory();
    for (const NodeId node : topology_.ListControllers()) {
      cluster_.Kill(node, Crash::kProcess, 200ms);
    }
    const NodeId witness = RestoreFollower(lost_history);
    cluster_.consensus().RestoreValue(lost_history.value);
    cluster_.network().AddCut({witness}, ListNodesExcept(witness), CutKind::kReset, cut_duration);
    return witness;
  }

  // Neither the register nor the log of a controller other than `witness` may take the lost head.
  void ExpectStopInPresentHistory(NodeId witness) {
    uint64_t max_head_version = 0;
    cluster_.set_interceptor([&](NodeId sender, NodeId, wire::Envelope& message) {
      if (sender != witness) {
        max_head_version = std::max(max_head_version, message.heartbeat().head().version());
      }
      return true;
    });
    scheduler_.RunFor(3s);
    cluster_.set_interceptor(nullptr);
    EXPECT_LT(max_head_version, lost_version_);
    EXPECT_LT(GetHead().version(), lost_version_);
    ExpectStop("");
  }

  const std::unique_ptr<model::Network> model_ = MakeScenarioModel(1);
  Scheduler scheduler_{static_cast<uint64_t>(GetParam()), nullptr};
  SimulatedCluster cluster_{scheduler_, *model_, {}};
  const runtime::Topology& topology_ = cluster_.topology();
  Random row_random_{1};
  const std::string rows_ = MakeRandomRows(model_->settings(), 1, row_random_).rows.Encode();
  ControllerBackup backup_;
  uint64_t next_sequence_ = 0;
  uint64_t lost_version_ = 0;
  int write_count_ = 0;  // To the register, since the loss.
};

INSTANTIATE_TEST_SUITE_P(Seeds, LostCommitsTest, testing::Range(1, 4));

TEST_P(LostCommitsTest, OnlyGatewaysKeepRunning) {
  TrainBatches(10);
  LoseCommits(ListRole(cluster_, runtime::Role::kServer));
  for (const NodeId server : ListRole(cluster_, runtime::Role::kServer)) {
    cluster_.GetMachine(server).disk.RestoreImage({});
  }
  ExpectStopBeforeAnyWrite("gateway-");
}

TEST_P(LostCommitsTest, GatewaysAndServersKeepRunning) {
  TrainBatches(40);
  LoseCommits({});
  ExpectStopBeforeAnyWrite("");
}

TEST_P(LostCommitsTest, OneBatchIsLostAndOneGatewaySawIt) {
  ASSERT_TRUE(TrainBatch(1).ok());
  LoseCommits(ListNodesExcept(topology_.GetGateway(1)));
  ExpectStopBeforeAnyWrite("gateway-1");
}

TEST_P(LostCommitsTest, EmptyStepsAreLostAndOneServerSawThem) {
  scheduler_.RunFor(500ms);
  LoseCommits(ListNodesExcept(NodeId(4)));
  ExpectStopBeforeAnyWrite("server-4");
}

TEST_P(LostCommitsTest, RestartedServersHaveNewerCheckpoints) {
  TrainBatches(1);
  WaitForCheckpoint();
  LoseCommits(cluster_.ListNodes());
  ExpectStopBeforeAnyWrite("server-");
}

TEST_P(LostCommitsTest, ControllersAreEmpty) {
  backup_ = {.logs = std::vector<SimulatedDisk::Image>(topology_.controller_count)};
  LoseCommits({});
  ExpectStopBeforeAnyWrite("");
}

TEST_P(LostCommitsTest, StopOutlastsARestartOfEveryNode) {
  scheduler_.RunFor(500ms);
  LoseCommits({});
  ExpectStopBeforeAnyWrite("");
  for (const NodeId node : cluster_.ListNodes()) {
    cluster_.Kill(node, Crash::kProcess, 100ms);
    scheduler_.RunFor(1s);
  }
  ExpectStopBeforeAnyWrite("");
  for (const NodeId node : cluster_.ListNodes()) cluster_.Kill(node, Crash::kPower, 1s);
  ExpectStopBeforeAnyWrite("");
}

TEST_P(LostCommitsTest, LateGatewayIsAheadOfTheFork) {
  ForkWithout(topology_.GetGateway(1), 3, 20s, 10s);
  ASSERT_LT(GetHead().version() + 50, lost_version_);
  ExpectRefusals(1, 3s);
  ExpectStop("gateway-1");
}

TEST_P(LostCommitsTest, LateGatewayIsWithinTheForkedLog) {
  ForkWithout(topology_.GetGateway(1), 1, 20s, 10s);
  // The cut is extended until the fork has just passed the lost version.
  cluster_.set_interceptor([this](NodeId sender, NodeId, wire::Envelope&) {
    return sender != topology_.GetGateway(1) || GetHead().version() > lost_version_;
  });
  ExpectRefusals(1, 30s);
  ExpectStop("gateway-1");
  EXPECT_GT(GetHead().version(), lost_version_);
  EXPECT_LT(GetHead().previous_checkpoint().version() + 2, lost_version_);
}

TEST_P(LostCommitsTest, LateGatewayPrecedesTheTrimmedLog) {
  ForkWithout(topology_.GetGateway(1), 1, 300ms, 30s);
  ASSERT_GT(GetHead().previous_checkpoint().version(), lost_version_ + 100);
  // This batch is submitted as soon as the cut ends.
  EXPECT_FALSE(TrainBatch(1).ok());
  ExpectStop("gateway-1");
}

TEST_P(LostCommitsTest, LateServerPrecedesTheTrimmedLog) {
  ForkWithout(NodeId(2), 1, 300ms, 30s);
  ASSERT_GT(GetHead().previous_checkpoint().version(), lost_version_ + 100);
  scheduler_.RunFor(2s);
  ExpectStop("server-2");
}

TEST_P(LostCommitsTest, LateServerHasOnlyItsCheckpointsAndKeepsThem) {
  ForkWithout(NodeId(2), 1, 5s, 30s);
  cluster_.Kill(NodeId(2), Crash::kProcess, 100ms);
  const SimulatedDisk::Image checkpoints = cluster_.GetMachine(NodeId(2)).disk.CopyImage();
  scheduler_.RunFor(2s);
  ExpectStop("server-2");
  EXPECT_TRUE(cluster_.GetMachine(NodeId(2)).disk.CopyImage() == checkpoints);
}

// After an accepted loss, a server's states are all that tells which history they belong to.
TEST_P(LostCommitsTest, StatesOfForksWithTheSameEpochNumberAreDistinct) {
  LoseCommits(cluster_.ListNodes());  // The backup is current, so this only starts an epoch.
  ForkWithout(NodeId(2), 1, 5s, 30s);
  uint64_t contradicting_report_count = 0;
  cluster_.set_interceptor([&](NodeId sender, NodeId, wire::Envelope& message) {
    if (sender != NodeId(2) || !message.has_server_status()) return true;
    wire::ServerStatus& status = *message.mutable_server_status();
    status.clear_seen_record();
    const auto* start = replication::FindEpochStart(GetHead(), status.state().version());
    contradicting_report_count += start->epoch() != status.state().attempt().epoch();
    return true;
  });
  scheduler_.RunFor(3s);
  ExpectStop("server-2");
  EXPECT_EQ(contradicting_report_count, 0) << "the epoch number alone shows the fork";
}

TEST_P(LostCommitsTest, LateControllerIsManyElectionsAhead) {
  ExpectStopInPresentHistory(RestoreFollower(ForkFromLongHistory()));
}

TEST_P(LostCommitsTest, LateControllerIsManyElectionsAheadAndSeedsTheRegister) {
  ExpectStopInPresentHistory(SeedRegisterFromLongHistory(1s));
}

// The logs may only be old, so nothing is written without an operator or further evidence.
TEST_P(LostCommitsTest, MajorityReportsARegisterThatItCannotCompare) {
  const NodeId witness = SeedRegisterFromLongHistory(0s);
  // Unlike a cut, this lets the witness's etcd member complete the cold start.
  cluster_.set_interceptor(
      [witness](NodeId sender, NodeId, wire::Envelope&) { return sender != witness; });
  write_count_ = 0;
  const TimePoint end_time = scheduler_.now() + 19s;
  scheduler_.RunFor(14s);
  ExpectStop("etcd has version");
  ASSERT_LT(scheduler_.now(), end_time);
  scheduler_.RunFor(end_time - scheduler_.now());
  EXPECT_EQ(write_count_, 0);
  ExpectStopInPresentHistory(witness);
}

TEST_P(LostCommitsTest, LateControllerIsManyElectionsBehind) {
  const ControllerBackup lost_history = ForkWithoutWitness([] {});
  scheduler_.RunFor(5s);
  ASSERT_GT(GetHead().version(), lost_version_);
  RunManyElections();
  WaitForCheckpoint();
  RestoreFollower(lost_history);
  scheduler_.RunFor(2s);
  ExpectStop("controller-");
}

TEST_P(LostCommitsTest, ControllerOfTheSameHistoryRejoinsAfterManyElections) {
  RunManyElections();
  WaitForCheckpoint();
  RestoreFollower(backup_);
  scheduler_.RunFor(1s);  // Its etcd member needs both others to rejoin.
  cluster_.Kill(cluster_.GetCoordinator(), Crash::kProcess, 1h);
  TrainBatches(3);
}

TEST_P(LostCommitsTest, IsolatedControllerOfALostHistoryAnswersNoQuery) {
  const NodeId witness = RestoreFollower(ForkWithoutWitness([this] { scheduler_.RunFor(15s); }));
  // It gets no reports either. After an accepted loss they would not stop it.
  cluster_.set_interceptor([witness](NodeId sender, NodeId receiver, wire::Envelope& message) {
    if (message.has_producer_query() || message.has_export_request()) return receiver == witness;
    return sender == witness ? !message.has_heartbeat() : receiver != witness;
  });
  scheduler_.RunFor(1s);
  const auto send_export_request = [&](wire::ExportRequest::Action action) {
    wire::ExportRequest request;
    request.set_action(action);
    request.mutable_log_read()->set_controller_index(topology_.GetControllerIndex(witness));
    return CallGateway<wire::ExportReply>(
        0, [request](auto& gateway, const auto& on_reply) { gateway.Export(request, on_reply); });
  };
  // A gateway returns the reply to a query once the present history has reached its version.
  ASSERT_TRUE(
      scheduler_.RunUntil([&] { return GetHead().version() + 8 == lost_version_; }, kTimeout));
  Status query_status;
  cluster_.CallGateway(topology_.GetGateway(0), [&](runtime::GatewayService& gateway) {
    gateway.GetProducer("producer", [&](const auto& reply) { query_status = reply.status(); });
  });
  EXPECT_TRUE(absl::IsUnavailable(send_export_request(wire::ExportRequest::START).status()));
  EXPECT_TRUE(absl::IsUnavailable(send_export_request(wire::ExportRequest::READ_LOG).status()));
  scheduler_.RunFor(3s);
  EXPECT_TRUE(absl::IsUnavailable(query_status));
}

TEST(LostCommitsScenarioTest, RestoringTheNewestDisksResumesWithEveryPromiseKept) {
  RunScenario({}, [](Simulation& run) {
    const ControllerBackup old_backup = BackUpControllers(run.cluster);
    run.scheduler.RunFor(run.scheduler.DrawDuration(200ms, 8s));
    const ControllerBackup newest_backup = RestoreControllers(
        run.scheduler, run.cluster, old_backup, ListRole(run.cluster, runtime::Role::kServer));
    run.scheduler.RunFor(10s);
    EXPECT_THAT(run.clients.DescribeStatus(), HasSubstr(kLossMessage));
    RestoreControllers(run.scheduler, run.cluster, newest_backup);
  });
}

TEST(LostCommitsScenarioTest, FailoverDoesNotWaitForSilentNodes) {
  RunScenario({}, [](Simulation& run) {
    run.cluster.Kill(NodeId(0), Crash::kPower, 8s);
    run.cluster.Kill(run.cluster.topology().GetGateway(0), Crash::kPower, 8s);
    run.scheduler.RunFor(3s);
    run.history.TakeMaxCommitGap();
    run.cluster.Kill(run.cluster.GetCoordinator(), Crash::kProcess, 10ms);
    run.scheduler.RunFor(3s);
    EXPECT_LT(run.history.TakeMaxCommitGap(), 400ms);
  });
}

}  // namespace
}  // namespace neurocut::simulation
