// Exports during training. HistoryChecker compares the digest of each record with the reference,
// and these tests compare the exported parameters with that digest.
#include "roles/server_node.h"
#include "tests/simulation/admin_scenario.h"
#include "tests/simulation/export_client.h"

namespace neurocut::simulation {
namespace {

void ExpectExportedVersion(Simulation& run, const wire::ExportReply& start) {
  EXPECT_NE(run.cluster.decision().record().digest(), start.record().digest());
  EXPECT_EQ(ReadExportDigest(run, start), StatusOr<model::Digest>(start.record().digest()));
}

TEST(ExportTest, OverlappingExportsKeepTheirVersionsAfterTheStepsAreDropped) {
  RunScenario({}, [](Simulation& run) {
    std::vector<wire::ExportReply> exports;
    for (int round = 0; round < 3; ++round) {
      exports.push_back(CallExport(run, {}).value());
      run.scheduler.RunFor(run.scheduler.DrawDuration(2s, 5s));
      for (const wire::ExportReply& start : exports) ExpectExportedVersion(run, start);
    }
    // A server that still had the steps since the first export would grant a new lease on it.
    wire::ExportReply late_export = exports.front();
    late_export.set_export_id(1);
    wire::Envelope message;
    message.mutable_export_lease()->set_export_id(late_export.export_id());
    *message.mutable_export_lease()->mutable_state() = late_export.record().state();
    for (const NodeId server : run.cluster.topology().ListGroupMembers(PartitionId(0))) {
      run.cluster.Deliver(run.cluster.topology().GetGateway(0), server, message);
    }
    EXPECT_TRUE(GetMessage(ReadExportDigest(run, late_export).status())
                    .starts_with("no server of partition 0 holds"));
  });
}

TEST(ExportTest, LeaseEndsNinetySecondsAfterTheLastRequest) {
  const auto run_scenario = [](Simulation& run) {
    const wire::ExportReply first = CallExport(run, {}).value();
    const wire::ExportReply second = CallExport(run, {}).value();
    run.scheduler.RunFor(5s);
    run.clients.set_producing(false);
    run.scheduler.RunFor(80s);
    ExpectExportedVersion(run, first);
    run.scheduler.RunFor(7s);
    EXPECT_TRUE(absl::IsNotFound(ReadExportDigest(run, second).status()));
  };
  RunScenario({.partition_count = 1}, run_scenario, /*default_seed_count=*/1);
}

TEST(ExportTest, ContinuesOnTheLastReplicaAndGateway) {
  RunScenario({}, [](Simulation& run) {
    const runtime::Topology& topology = run.cluster.topology();
    const wire::ExportReply start = CallExport(run, {}).value();
    std::vector<NodeId> nodes = topology.ListGroupMembers(PartitionId(1));
    std::erase(nodes, NodeId(run.scheduler.DrawElement(nodes)));
    nodes.push_back(topology.GetGateway(0));
    nodes.push_back(run.cluster.GetCoordinator());
    for (const NodeId node : nodes) {
      run.scheduler.RunFor(run.scheduler.DrawDuration(2s, 5s));
      // The node fails while chunks are in flight.
      run.scheduler.Schedule(run.scheduler.DrawDuration(10us, 1ms), [&run, node] {
        run.cluster.Kill(node,
                         run.scheduler.DrawElement(std::array{Crash::kProcess, Crash::kPower}), 1s);
      });
      ExpectExportedVersion(run, start);
      run.ExpectHealth();
      ExpectExportedVersion(run, start);
    }
  });
}

TEST(ExportTest, AsksTheViewBeforeManySilentServers) {
  const auto run_scenario = [](Simulation& run) {
    std::vector<NodeId> servers = run.cluster.topology().servers();
    servers.resize(servers.size() - 2);
    for (const NodeId server : servers) run.cluster.Kill(server, Crash::kProcess, 1h);
    run.scheduler.RunFor(3s);
    const wire::ExportReply start = CallExport(run, {}).value();
    run.scheduler.RunFor(1s);
    ExpectExportedVersion(run, start);
    for (const NodeId server : servers) run.cluster.Start(server);
  };
  RunScenario({.partition_count = 1, .replica_count = 24}, run_scenario, /*default_seed_count=*/1);
}

TEST(ExportTest, ContinuesOnAnotherReplicaAfterABitFlip) {
  RunScenario({.replica_count = 2}, [](Simulation& run) {
    const wire::ExportReply start = CallExport(run, {}).value();
    run.scheduler.RunFor(1s);
    run.clients.set_producing(false);
    run.scheduler.RunFor(3s);
    auto& server = static_cast<roles::ServerNode&>(run.cluster.GetNode(NodeId(0)));
    auto& store = const_cast<engine::CellStore&>(server.replica().partition().store());
    const engine::ParameterIndex index = store.GetNeuronCell(0);
    store.lines[index / engine::kCellsPerLine].key_words[index % engine::kCellsPerLine] ^= 1;
    ExpectExportedVersion(run, start);
    run.clients.set_producing(true);
  });
}

TEST(ExportTest, ContinuesOnAReplicaThatCaughtUpFromDeltas) {
  RunScenario({.replica_count = 2}, [](Simulation& run) {
    const std::vector<NodeId>& servers = run.cluster.topology().ListGroupMembers(PartitionId(0));
    const wire::ExportReply start = CallExport(run, {}).value();
    run.scheduler.RunFor(1s);
    run.cluster.Pause(servers[1], 2s);
    run.scheduler.RunFor(6s);
    run.cluster.Kill(servers[0], Crash::kProcess, 3s);
    ExpectExportedVersion(run, start);
  });
}

// With its default size, the delta log covers some of these pauses.
TEST(ExportTest, ContinuesAfterEveryReplicaHasCaughtUpFromASnapshot) {
  const ClusterOptions options{.replica_count = 2,
                               .tuning = {.storage = {.min_delta_log_bytes = 0}}};
  RunScenario(options, [](Simulation& run) {
    const wire::ExportReply start = CallExport(run, {}).value();
    int copy_count = 0;
    run.cluster.set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
      copy_count += message.state_transfer_reply().is_last() ? 1 : 0;
      return true;
    });
    for (const NodeId server : run.cluster.topology().ListGroupMembers(PartitionId(0))) {
      run.scheduler.RunFor(1s);
      run.cluster.Pause(server, 6s);
      run.ExpectHealth();
    }
    run.cluster.set_interceptor({});
    EXPECT_GE(copy_count, 2);
    run.scheduler.RunFor(4s);
    ExpectExportedVersion(run, start);
  });
}

TEST(ExportTest, ContinuesOnAReplicaThatMissedARollback) {
  for (const bool rolls_back : {false, true}) {
    RunScenario({.replica_count = 2}, [rolls_back](Simulation& run) {
      const std::vector<NodeId>& servers = run.cluster.topology().ListGroupMembers(PartitionId(0));
      AdminClient admin(run);
      const uint64_t snapshot_version = CreateSnapshot(run, admin).version();
      const wire::ExportReply start = CallExport(run, {}).value();
      run.scheduler.RunFor(1s);
      run.cluster.Pause(servers[0], 10s);
      run.scheduler.RunFor(1s);
      if (rolls_back) admin.Commit(MakeRollback(snapshot_version));
      run.ExpectHealth();
      ExpectExportedVersion(run, start);
      run.cluster.Kill(servers[1], Crash::kProcess, 3s);
      ExpectExportedVersion(run, start);
    });
  }
}

TEST(ExportTest, FailsOnceEveryReplicaOfAPartitionHasRestarted) {
  RunScenario({.replica_count = 2}, [](Simulation& run) {
    const wire::ExportReply start = CallExport(run, {}).value();
    for (const NodeId server : run.cluster.topology().ListGroupMembers(PartitionId(0))) {
      run.scheduler.RunFor(5s);
      run.cluster.Kill(server, Crash::kProcess, 100ms);
      run.ExpectHealth();
    }
    EXPECT_EQ(ReadExportDigest(run, start).status().code(), StatusCode::kNotFound);
  });
}

// Sends `request` again after each reply, until `end_time`.
void ReadChunksUntil(Simulation& run, const wire::ExportRequest& request, TimePoint end_time) {
  if (run.scheduler.now() >= end_time) return;
  run.cluster.CallGateway(
      run.cluster.topology().GetGateway(0), [=, &run](runtime::GatewayService& gateway) {
        gateway.Export(request, [=, &run](const StatusOr<wire::ExportReply>& reply) {
          ASSERT_EQ(reply.status(), OkStatus());
          ReadChunksUntil(run, request, end_time);
        });
      });
}

TEST(ExportTest, ScoresDoNotWaitBehindConcurrentReads) {
  const auto scenario = [](Simulation& run) {
    run.clients.set_producing(false);
    wire::ExportRequest request;
    request.set_action(wire::ExportRequest::READ);
    request.set_export_id(CallExport(run, {}).value().export_id());
    request.set_chunk_index(1);  // A full chunk of connections.
    run.scheduler.RunFor(1s);
    run.clients.AddScorer(3ms);
    const auto measure_max_score_latency = [&](int concurrent_read_count) {
      run.clients.TakeCounters();
      for (int count = 0; count < concurrent_read_count; ++count) {
        ReadChunksUntil(run, request, run.scheduler.now() + 400ms);
      }
      run.scheduler.RunFor(400ms);
      return ToMilliseconds(run.clients.counters().max_score_latency);
    };
    const double latency_behind_one_chunk = measure_max_score_latency(1);
    // The command's default: 4 threads with 2 reads each.
    EXPECT_LT(measure_max_score_latency(8), 1.4 * latency_behind_one_chunk);
  };
  const CostModel costs{.max_speed_ratio = 1, .mean_stall_interval = 0s};
  RunScenario({.partition_count = 1, .replica_count = 1, .gateway_count = 1, .costs = costs},
              scenario, 1, [](uint64_t) { return MakeDenseModel(2, 130); });
}

}  // namespace
}  // namespace neurocut::simulation
