// Pauses, snapshots, rollbacks and rate changes. HistoryChecker compares every version and score
// with the reference, so these cases assert only what it cannot know.
#include "tests/simulation/admin_scenario.h"
#include "training/admin_state.h"

namespace neurocut::simulation {
namespace {

using Request = wire::AdminRequest;

void ReplaceDisk(Simulation& run, NodeId node) {
  run.cluster.Kill(node, Crash::kPower, 100ms);
  run.cluster.GetMachine(node).disk.RestoreImage({});
  run.ExpectHealth();
}

TEST(AdminTest, PauseOutlastsTheLogAndEveryControllersDisk) {
  RunScenario({.checkpoint_interval = 300ms}, [](Simulation& run) {
    AdminClient admin(run);
    const uint64_t version = admin.Commit(MakeAdminRequest(Request::PAUSE)).version();
    const uint64_t applied_rows = GetHead(run).applied_rows();
    run.scheduler.RunFor(8s);
    EXPECT_GT(GetHead(run).previous_checkpoint().version(), version);
    EXPECT_EQ(run.clients.TakeCounters().refused_score_count, 0);
    run.LoseAllPower(100ms);
    run.ExpectHealth();
    for (const NodeId node : run.cluster.topology().ListControllers()) ReplaceDisk(run, node);
    EXPECT_TRUE(admin.Call({}).value().state().is_paused());
    EXPECT_EQ(GetHead(run).applied_rows(), applied_rows);
    admin.FinishRequests();
  });
}

TEST(AdminTest, PauseOfOneProducerLeavesTheOthersAndOutlastsAResumeOfAll) {
  RunScenario({}, [](Simulation& run) {
    AdminClient admin(run);
    Request pause = MakeAdminRequest(Request::PAUSE);
    pause.set_producer_id("producer-0");
    admin.Commit(pause);
    admin.Commit(MakeAdminRequest(Request::RESUME));
    run.clients.TakeCounters();
    run.scheduler.RunFor(2s);
    EXPECT_GT(run.clients.counters().acknowledged_batch_count, 5);
    EXPECT_EQ(admin.state().paused_producer_ids_size(), 1);
    admin.FinishRequests();
  });
}

TEST(AdminTest, ResentRequestGetsItsFirstOutcome) {
  RunScenario({}, [](Simulation& run) {
    AdminClient admin(run);
    Request request = MakeRollback(CreateSnapshot(run, admin).version());
    request.set_request_id("once");
    const uint64_t version = admin.Commit(request).version();
    run.LoseAllPower(100ms);
    EXPECT_EQ(admin.Commit(request).version(), version);
    request.set_kind(Request::DELETE_SNAPSHOT);
    EXPECT_TRUE(absl::IsAlreadyExists(admin.Call(request).status()));
    EXPECT_EQ(admin.state().snapshots_size(), 1);
  });
}

// The view is empty at the rollback's first supervision, so it awaits no server and cannot commit.
TEST(AdminTest, RollbackThatCannotCommitGetsNoFinalAnswer) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    bool has_started = false;
    run.cluster.set_interceptor([&](NodeId sender, NodeId, wire::Envelope& message) {
      has_started |= message.desired_state().has_rollback();
      return !has_started || sender.value() >= run.cluster.topology().server_count();
    });
    size_t answer_count = 0;
    admin.Start(MakeRollback(run.model->settings().initial_version.value()),
                [&](const StatusOr<wire::AdminReply>&) { ++answer_count; });
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return has_started; }, 5s));
    run.cluster.Pause(run.cluster.GetCoordinator(), 1500ms);
    run.scheduler.RunFor(8s);
    EXPECT_EQ(answer_count, 0);
    run.cluster.set_interceptor(nullptr);
    admin.FinishRequests();
  };
  RunScenario({.controller_count = 1}, scenario, 4, MakeSmallModel);
}

class RollbackTest : public testing::TestWithParam<uint32_t> {};  // The replica count.

TEST_P(RollbackTest, ScoresStayFreshThroughASlowPreparation) {
  RunScenario({.replica_count = GetParam()}, [](Simulation& run) {
    AdminClient admin(run);
    const wire::Record snapshot = CreateSnapshot(run, admin);
    const uint64_t rejoin_count = run.coverage.GetCount(Branch::kDeltaRejoin);
    const TimePoint end_time = run.scheduler.now() + 20s;
    run.cluster.set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
      return !message.has_state_transfer_reply() || run.scheduler.now() > end_time;
    });
    admin.Commit(MakeRollback(snapshot.version()));
    run.cluster.set_interceptor({});
    EXPECT_GT(run.scheduler.now(), end_time);
    run.scheduler.RunFor(2s);
    EXPECT_LT(run.history.TakeMaxCommitGap(), 500ms);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    EXPECT_EQ(run.coverage.GetCount(Branch::kDeltaRejoin), rejoin_count);
  });
}

TEST_P(RollbackTest, SurvivesAPowerFailureAtOnceEvenIfItsSnapshotIsDeleted) {
  RunScenario({.replica_count = GetParam()}, [](Simulation& run) {
    AdminClient admin(run);
    const wire::Record snapshot = CreateSnapshot(run, admin);
    admin.Commit(MakeAdminRequest(Request::PAUSE));
    admin.Commit(MakeRollback(snapshot.version()));
    run.cluster.set_interceptor(
        [](NodeId, NodeId, wire::Envelope& message) { return !message.has_checkpoint_write(); });
    admin.Commit(MakeAdminRequest(Request::DELETE_SNAPSHOT, snapshot.version()));
    run.scheduler.RunFor(1s);
    EXPECT_EQ(GetHead(run).checkpoint().state(), snapshot.state());
    run.LoseAllPower(100ms);
    run.cluster.set_interceptor({});
    run.ExpectHealth();
    EXPECT_EQ(GetHead(run).digest(), snapshot.digest());
    admin.FinishRequests();
  });
}

TEST_P(RollbackTest, GoesBackToTheInitialVersionAndForwardAgain) {
  RunScenario({.replica_count = GetParam()}, [](Simulation& run) {
    AdminClient admin(run);
    const wire::Record snapshot = CreateSnapshot(run, admin);
    admin.Commit(MakeRollback(run.model->settings().initial_version.value()));
    // The servers then no longer know which cells the snapshot has changed.
    run.LoseAllPower(100ms);
    admin.Commit(MakeAdminRequest(Request::PAUSE));
    admin.Commit(MakeRollback(snapshot.version()));
    EXPECT_EQ(GetHead(run).digest(), snapshot.digest());
    admin.FinishRequests();
  });
}

TEST_P(RollbackTest, SnapshotsOutlastEveryServersDisk) {
  RunScenario({.replica_count = GetParam(), .checkpoint_interval = 300ms}, [](Simulation& run) {
    AdminClient admin(run);
    std::vector<wire::Record> snapshots(6);
    for (wire::Record& snapshot : snapshots) snapshot = CreateSnapshot(run, admin);
    for (uint32_t server = 0; server < run.cluster.topology().server_count(); ++server) {
      ReplaceDisk(run, NodeId(server));
    }
    for (const wire::Record& snapshot : snapshots) admin.Commit(MakeRollback(snapshot.version()));
  });
}

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, RollbackTest, testing::Values(1U, 3U));

TEST(AdminTest, WrongCopyOfASnapshotIsAvoidedOrElseRefused) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    const wire::Record snapshot = CreateSnapshot(run, admin);
    std::optional<NodeId> intact_source;
    run.cluster.set_interceptor([&](NodeId sender, NodeId receiver, wire::Envelope& message) {
      // server-2 gets no intact copy, and so must leave the view.
      if (message.state_transfer_reply().is_last() &&
          (sender != intact_source || receiver == NodeId(2))) {
        message.mutable_state_transfer_reply()->mutable_chunk()->end()[-4] ^= 1;
      }
      return true;
    });
    const Status status = admin.Call(MakeRollback(snapshot.version())).status();
    EXPECT_TRUE(GetMessage(status).contains("is wrong: its digest is")) << status;
    intact_source = NodeId(1);
    admin.Commit(MakeRollback(snapshot.version()));
    run.cluster.set_interceptor({});
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
  };
  RunScenario({.partition_count = 1}, scenario, 2, MakeSmallModel);
}

TEST(AdminTest, RollbackAboveTheMemoryLimitRefusesNoScore) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    const wire::Record snapshot = CreateSnapshot(run, admin);
    for (const uint64_t version :
         {snapshot.version(), run.model->settings().initial_version.value()}) {
      admin.Commit(MakeRollback(version));
      run.ExpectProgress();
    }
    EXPECT_TRUE(admin.reached_branches().contains("it restores the snapshot of a rollback"));
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    EXPECT_LT(run.history.TakeMaxCommitGap(), 500ms);
  };
  for (const uint32_t replica_count : {2, 3, 6}) {
    RunScenario(MakeOptionsWithoutSpareMemory(replica_count), scenario, 2, MakeSmallModel);
  }
}

// The second half of one group is cut off from all other servers.
TEST(AdminTest, RollbackAboveTheMemoryLimitRestoresOnlyServersThatReachEachOther) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    const wire::Record snapshot = CreateSnapshot(run, admin);
    const std::vector others = {NodeId(0), NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(6)};
    const std::vector cut_servers = {NodeId(5), NodeId(7)};
    run.cluster.network().AddCut(others, cut_servers, CutKind::kDrop, 15s);
    run.cluster.network().AddCut(cut_servers, others, CutKind::kDrop, 15s);
    run.scheduler.RunFor(5s);
    run.clients.TakeCounters();
    run.history.TakeMaxCommitGap();
    // Server 0 serves until the commit, and then copies from a peer. Only a recovery restores it.
    bool has_recovery = false;
    run.cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
      has_recovery |= receiver == NodeId(0) && message.desired_state().sync().is_restoring();
      return true;
    });
    admin.Commit(MakeRollback(snapshot.version()));
    run.scheduler.RunFor(3s);
    run.cluster.set_interceptor(nullptr);
    EXPECT_FALSE(has_recovery);
    EXPECT_LT(ToSeconds(run.history.TakeMaxCommitGap()), 0.5);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
  };
  RunScenario(MakeOptionsWithoutSpareMemory(4), scenario, 4, MakeSmallModel);
}

// The last server keeps reporting, but never finishes its part of either method.
TEST(AdminTest, RollbackDoesNotWaitForASlowServer) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    const wire::Record snapshot = CreateSnapshot(run, admin);
    const NodeId slow_server(run.cluster.topology().server_count() - 1);
    const TimePoint start_time = run.scheduler.now();
    run.cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
      const wire::DesiredState& state = message.desired_state();
      return receiver != slow_server || !(state.has_rollback() || state.sync().is_restoring()) ||
             run.scheduler.now() > start_time + 20s;
    });
    admin.Commit(MakeRollback(snapshot.version()));
    run.cluster.set_interceptor(nullptr);
    EXPECT_LT(ToSeconds(run.scheduler.now() - start_time), 10);
    run.ExpectProgress();
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
  };
  RunScenario({}, scenario, 2, MakeSmallModel);
  RunScenario(MakeOptionsWithoutSpareMemory(3), scenario, 2, MakeSmallModel);
}

// It asserts the violation; see journal/bug-failing-server-blocks-large-rollback.md.
TEST(AdminTest, KnownIssueRollbackWaitsForTheOnlySpareServer) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    const wire::Record snapshot = CreateSnapshot(run, admin);
    const NodeId slow_server(run.cluster.topology().server_count() - 1);
    const TimePoint end_time = run.scheduler.now() + 20s;
    run.cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
      return receiver != slow_server || !message.desired_state().sync().is_restoring() ||
             run.scheduler.now() > end_time;
    });
    admin.Commit(MakeRollback(snapshot.version()));
    run.cluster.set_interceptor(nullptr);
    EXPECT_GT(run.scheduler.now(), end_time);
  };
  RunScenario(MakeOptionsWithoutSpareMemory(2), scenario, 1, MakeSmallModel);
}

TEST(AdminTest, RollbackIsRefusedIfTheOnlySpareServerKeepsRestarting) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    const wire::Record snapshot = CreateSnapshot(run, admin);
    const NodeId failing_server(run.cluster.topology().server_count() - 1);
    const TimePoint start_time = run.scheduler.now();
    // Each restart is too quick for a missed report, and precedes the end of the restore.
    run.cluster.set_interceptor([&](NodeId sender, NodeId receiver, wire::Envelope& message) {
      const Duration elapsed = run.scheduler.now() - start_time;
      if (sender == failing_server && message.has_server_status()) {
        wire::Timestamp& timestamp = *message.mutable_server_status()->mutable_timestamp();
        timestamp.set_incarnation(timestamp.incarnation() + elapsed / 1s);
      }
      return receiver != failing_server || !message.desired_state().sync().is_restoring() ||
             elapsed > 20s;
    });
    const Status status = admin.Call(MakeRollback(snapshot.version())).status();
    run.cluster.set_interceptor(nullptr);
    EXPECT_TRUE(GetMessage(status).contains("has no second running server")) << status;
    EXPECT_LT(ToSeconds(run.scheduler.now() - start_time), 10);
  };
  RunScenario(MakeOptionsWithoutSpareMemory(2), scenario, 2, MakeSmallModel);
}

TEST(AdminTest, RollbackOutlastsOneQuickRestartOfTheOnlySpareServer) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    const wire::Record snapshot = CreateSnapshot(run, admin);
    const NodeId spare_server(run.cluster.topology().server_count() - 1);
    const TimePoint start_time = run.scheduler.now();
    // Its reports change their incarnation once, before the end of the restore.
    run.cluster.set_interceptor([&](NodeId sender, NodeId receiver, wire::Envelope& message) {
      const Duration elapsed = run.scheduler.now() - start_time;
      if (sender == spare_server && message.has_server_status() && elapsed < 2s) {
        wire::Timestamp& timestamp = *message.mutable_server_status()->mutable_timestamp();
        timestamp.set_incarnation(timestamp.incarnation() + 1);
      }
      return receiver != spare_server || !message.desired_state().sync().is_restoring() ||
             elapsed > 3s;
    });
    admin.Commit(MakeRollback(snapshot.version()));
    run.cluster.set_interceptor(nullptr);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
  };
  RunScenario(MakeOptionsWithoutSpareMemory(2), scenario, 2, MakeSmallModel);
}

TEST(AdminTest, RollbackAboveTheMemoryLimitNeedsDowntimeWithOneReplica) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    const wire::Record snapshot = CreateSnapshot(run, admin);
    EXPECT_TRUE(absl::IsOutOfRange(admin.Call(MakeRollback(snapshot.version())).status()));
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    admin.Commit(MakeRollback(snapshot.version(), /*allows_downtime=*/true));
  };
  RunScenario(MakeOptionsWithoutSpareMemory(1), scenario, 2, MakeSmallModel);
}

TEST(AdminTest, RollbackToThePresentStateNeedsNoMemory) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    for (int round = 0; round < 3; ++round) {
      admin.Commit(MakeAdminRequest(Request::PAUSE));
      const wire::AdminAction snapshot = admin.Commit(MakeAdminRequest(Request::CREATE_SNAPSHOT));
      admin.Commit(MakeRollback(snapshot.snapshot_version()));
      admin.FinishRequests();
      run.scheduler.RunFor(1s);
    }
  };
  RunScenario(MakeOptionsWithoutSpareMemory(1), scenario, 2, MakeSmallModel);
}

TEST(AdminTest, RollbackThatIsNoLongerRequestedChangesNothing) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    Request request = MakeRollback(CreateSnapshot(run, admin).version(), /*allows_downtime=*/true);
    request.set_request_id("abandoned");
    // The servers prepare or restore the snapshot, but no attempt can commit it.
    bool has_dropped_prepare = false;
    run.cluster.set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
      const bool is_dropped = message.has_prepare() && message.prepare().backward_counts(0) == 0;
      has_dropped_prepare |= is_dropped;
      return !is_dropped;
    });
    run.cluster.CallGateway(
        run.cluster.topology().GetGateway(0), [&](runtime::GatewayService& gateway) {
          gateway.Administer({request, run.history.seen_version()},
                             [](const StatusOr<wire::AdminReply>& reply) {
                               EXPECT_TRUE(absl::IsDeadlineExceeded(reply.status()));
                             });
        });
    run.scheduler.RunFor(20s);
    run.cluster.set_interceptor({});
    EXPECT_TRUE(has_dropped_prepare);
    run.ExpectProgress();
    EXPECT_EQ(admin.state().last_rollback_version(), 0);
  };
  for (const ClusterOptions& options :
       {ClusterOptions(), MakeOptionsWithoutSpareMemory(3), MakeOptionsWithoutSpareMemory(1)}) {
    RunScenario(options, scenario, 2, MakeSmallModel);
  }
}

TEST(AdminTest, OldestAutomaticSnapshotsExpireAndTheirFilesAreDeleted) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    const uint64_t manual_version = CreateSnapshot(run, admin).version();
    const auto measure_bytes = [&] {
      run.scheduler.RunFor(45s);
      return run.cluster.GetMachine(NodeId(0)).disk.CountBytes();
    };
    const uint64_t early_byte_count = measure_bytes();
    EXPECT_LT(measure_bytes(), early_byte_count * 3 / 2);
    EXPECT_EQ(admin.state().snapshots_size(), 1 + training::kMaxAutomaticSnapshotCount);
    EXPECT_EQ(admin.state().snapshots(0).record().version(), manual_version);
    admin.Commit(MakeRollback(admin.state().snapshots(10).record().version()));
  };
  RunScenario({.partition_count = 1, .checkpoint_interval = 300ms, .snapshot_interval = 500ms},
              scenario, 1, MakeSmallModel);
}

TEST(AdminTest, SnapshotsStayWithinTheirBudget) {
  constexpr uint64_t kBudgetBytes = 12'000;
  const auto scenario = [&](Simulation& run) {
    AdminClient admin(run);
    run.scheduler.RunFor(20s);
    const auto sum_bytes = [&] {
      const wire::AdminReply reply = admin.Call({}).value();
      uint64_t byte_count = 0;
      for (const wire::SnapshotReport& report : reply.snapshots())
        byte_count += report.byte_count();
      return byte_count;
    };
    EXPECT_GT(sum_bytes(), kBudgetBytes / 2);
    EXPECT_LE(sum_bytes(), kBudgetBytes);
    // Manual snapshots displace the automatic ones, but not each other.
    Status status;
    for (int count = 0; count <= training::kMaxManualSnapshotCount && status.ok(); ++count) {
      status = admin.Call(MakeAdminRequest(Request::CREATE_SNAPSHOT)).status();
    }
    EXPECT_TRUE(GetMessage(status).contains("snapshot_budget_mb")) << status;
    EXPECT_LE(sum_bytes(), kBudgetBytes);
  };
  RunScenario({.partition_count = 1,
               .replica_count = 1,
               .checkpoint_interval = 300ms,
               .snapshot_interval = 500ms,
               .snapshot_budget_bytes = kBudgetBytes},
              scenario, 1, MakeSmallModel);
}

TEST(AdminTest, ReplayUsesTheRatesOfEachStep) {
  RunScenario(
      {.checkpoint_interval = 1h},
      [](Simulation& run) {
        AdminClient admin(run);
        for (const float rate : {0.5F, 0.0F, 0.02F}) {
          Request request = MakeAdminRequest(Request::SET_RATES);
          request.mutable_rates()->set_connection_rate(rate);
          request.mutable_rates()->set_output_rate(rate);
          request.mutable_rates()->set_output_bias_rate(rate);
          admin.Commit(request);
          run.scheduler.RunFor(500ms);
        }
        run.LoseAllPower(100ms);
        run.ExpectProgress();
        EXPECT_NE(run.coverage.GetCount(Branch::kReplay), 0);
        EXPECT_EQ(admin.Call({}).value().rates().layers(1).connection_rate(), 0.02F);
      },
      2, MakeSmallModel);
}

}  // namespace
}  // namespace neurocut::simulation
