// An admin action takes effect once, and only while its sender waits. AdminClient fails the run if
// a request of SendAbandoned commits.
#include "tests/simulation/admin_scenario.h"
#include "training/admin_state.h"

namespace neurocut::simulation {
namespace {

using Request = wire::AdminRequest;

NodeId GetFirstGateway(Simulation& run) { return run.cluster.topology().GetGateway(0); }

std::vector<Request> MakeRequestOfEachKind(uint64_t snapshot_version) {
  std::vector<Request> requests = {MakeAdminRequest(Request::PAUSE),
                                   MakeAdminRequest(Request::RESUME),
                                   MakeAdminRequest(Request::CREATE_SNAPSHOT),
                                   MakeAdminRequest(Request::DELETE_SNAPSHOT, snapshot_version),
                                   MakeRollback(snapshot_version),
                                   MakeAdminRequest(Request::SET_RATES)};
  requests.back().mutable_rates()->set_clip(0.5F);
  return requests;
}

// Sends `request` once. Its connection stays open until the result's request_stop.
std::stop_source SendOnce(Simulation& run, const Request& request) {
  std::stop_source connection;
  run.cluster.CallGateway(
      GetFirstGateway(run),
      [call = runtime::AdminCall{request, run.history.seen_version(), connection.get_token()}](
          runtime::GatewayService& gateway) {
        gateway.Administer(call, [](const StatusOr<wire::AdminReply>& /*reply*/) {});
      });
  return connection;
}

TEST(AdminRequestTest, OldOrFutureVersionStartsNoAction) {
  RunScenario({}, [](Simulation& run) {
    AdminClient admin(run);
    const uint64_t snapshot_version = CreateSnapshot(run, admin).version();
    const Version old_version = run.history.seen_version();
    run.scheduler.RunFor(11s);
    for (const Request& request : MakeRequestOfEachKind(snapshot_version)) {
      admin.SendAbandoned(GetFirstGateway(run), request, old_version);
      admin.SendAbandoned(GetFirstGateway(run), request, Version(1'000'000));
    }
    run.scheduler.RunFor(12s);
  });
}

TEST(AdminRequestTest, RequestThatWaitedInAPausedGatewayStartsNoAction) {
  RunScenario({}, [](Simulation& run) {
    AdminClient admin(run);
    const uint64_t snapshot_version = CreateSnapshot(run, admin).version();
    run.cluster.Pause(GetFirstGateway(run), 15s);
    run.scheduler.RunFor(100ms);
    for (const Request& request : MakeRequestOfEachKind(snapshot_version)) {
      admin.SendAbandoned(GetFirstGateway(run), request, run.history.seen_version());
    }
    run.scheduler.RunFor(27s);
  });
}

TEST(AdminRequestTest, QueriesThatWaitedInTheNetworkStartNoAction) {
  RunScenario({}, [](Simulation& run) {
    AdminClient admin(run);
    std::vector<wire::Envelope> queries;
    run.cluster.set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
      if (message.has_admin_query()) queries.push_back(message);
      return !message.has_admin_query();
    });
    admin.SendAbandoned(GetFirstGateway(run), MakeAdminRequest(Request::PAUSE),
                        run.history.seen_version());
    run.scheduler.RunFor(21s);
    run.cluster.set_interceptor({});
    EXPECT_FALSE(queries.empty());
    for (const wire::Envelope& query : queries) {
      run.cluster.Deliver(GetFirstGateway(run), run.cluster.GetCoordinator(), query);
    }
    run.scheduler.RunFor(2s);
  });
}

TEST(AdminRequestTest, DelayedRequestDoesNotUndoALaterAction) {
  RunScenario({}, [](Simulation& run) {
    AdminClient admin(run);
    const Version seen_version = run.history.seen_version();
    admin.Commit(MakeAdminRequest(Request::PAUSE));
    admin.SendAbandoned(GetFirstGateway(run), MakeAdminRequest(Request::RESUME), seen_version);
    run.scheduler.RunFor(6s);
    admin.FinishRequests();
  });
}

TEST(AdminRequestTest, InterruptedRollbackDoesNotCommitWhenItBecomesPossible) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    Request request = MakeRollback(CreateSnapshot(run, admin).version(), /*allows_downtime=*/true);
    request.set_request_id("interrupted");
    run.cluster.set_interceptor([](NodeId, NodeId, wire::Envelope& message) {
      return !message.has_state_transfer_reply();
    });
    std::stop_source connection = SendOnce(run, request);
    run.scheduler.RunFor(2s);
    connection.request_stop();
    run.scheduler.RunFor(1200ms);
    run.cluster.set_interceptor({});
    run.scheduler.RunFor(15s);
    EXPECT_EQ(admin.state().last_rollback_version(), 0);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
  };
  for (const ClusterOptions& options :
       {ClusterOptions(), MakeOptionsWithoutSpareMemory(3), MakeOptionsWithoutSpareMemory(1)}) {
    RunScenario(options, scenario, 1, MakeSmallModel);
  }
}

TEST(AdminRequestTest, OtherContentWithTheSameIdDoesNotRenewARequest) {
  RunScenario({.partition_count = 1, .replica_count = 2}, [](Simulation& run) {
    AdminClient admin(run);
    Request request = MakeRollback(CreateSnapshot(run, admin).version());
    const uint64_t expected_version = CreateSnapshot(run, admin).version();
    request.set_request_id("corrected");
    run.cluster.Kill(NodeId(1), Crash::kProcess, 25s);
    run.scheduler.RunFor(2s);
    SendOnce(run, request);
    run.scheduler.RunFor(6s);
    request.set_version(expected_version);
    EXPECT_EQ(admin.Commit(request).snapshot_version(), expected_version);
  });
}

TEST(AdminRequestTest, RequestIdOutlastsTheListOfActionsAndTheLog) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    Request request = MakeRollback(CreateSnapshot(run, admin).version());
    request.set_request_id("once");
    const uint64_t version = admin.Commit(request).version();
    run.clients.set_producing(false);
    for (int count = 0; count < training::kMaxRetainedActionCount; ++count) {
      admin.Commit(MakeAdminRequest(Request::RESUME));
    }
    run.clients.set_producing(true);
    run.scheduler.RunFor(8s);
    run.LoseAllPower(100ms);
    EXPECT_EQ(admin.Commit(request).version(), version);
    request.set_allows_downtime(true);
    EXPECT_TRUE(absl::IsAlreadyExists(admin.Call(request).status()));
  };
  RunScenario({.partition_count = 1, .checkpoint_interval = 300ms}, scenario, 1, MakeSmallModel);
}

TEST(AdminRequestTest, ConcurrentActionsAllCommit) {
  RunScenario({}, [](Simulation& run) {
    AdminClient admin(run);
    Request request = MakeAdminRequest(Request::PAUSE);
    for (int index = 0; index < 20; ++index) {
      request.set_producer_id(fmt::format("other-{}", index));
      admin.Start(request);
    }
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return admin.is_idle(); }, 60s));
    EXPECT_EQ(admin.state().paused_producer_ids_size(), 20);
  });
}

}  // namespace
}  // namespace neurocut::simulation
