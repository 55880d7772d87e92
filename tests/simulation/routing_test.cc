// Hedges and resends of scoring passes. All bounds are in simulated time.
#include <map>
#include <ranges>

#include "roles/gateway_node.h"
#include "tests/simulation/random_run.h"
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

// For an interceptor: delivers `message` after `delay`, and returns false to drop the original.
bool DelayMessage(Simulation& simulation, Duration delay, NodeId sender, NodeId receiver,
                  const wire::Envelope& message) {
  simulation.scheduler.Schedule(
      delay, [=, &simulation] { simulation.cluster.Deliver(sender, receiver, message); });
  return false;
}

bool IsScoringReply(const Simulation& simulation, NodeId receiver, const wire::Envelope& message) {
  return message.has_stage_reply() &&
         simulation.cluster.topology().GetRole(receiver) == runtime::Role::kGateway;
}

// Expects that no score is refused, and returns the highest latency.
Duration RunWithInterceptor(Simulation& simulation, Duration duration,
                            SimulatedCluster::Interceptor interceptor) {
  simulation.cluster.set_interceptor(std::move(interceptor));
  simulation.scheduler.RunFor(duration);
  simulation.cluster.set_interceptor(nullptr);
  const ClientCounters counters = simulation.clients.TakeCounters();
  EXPECT_EQ(counters.refused_score_count, 0);
  EXPECT_GT(counters.served_score_count, 20);
  return counters.max_score_latency;
}

std::unique_ptr<model::Network> MakeDeepModel(uint64_t /*seed*/) { return MakeDenseModel(101, 6); }

TEST(RoutingTest, PausedScorerDelaysNoScore) {
  const ClusterOptions options{
      .partition_count = 18, .replica_count = 6, .links = {.min_delay = 1800us, .max_delay = 2ms}};
  RunScenario(options, [&](Simulation& simulation) {
    // The first model replica scores.
    const NodeId server(simulation.scheduler.random().DrawBelow(options.partition_count));
    simulation.cluster.Pause(server, 2s);
    simulation.scheduler.RunFor(4s);
    const ClientCounters counters = simulation.clients.TakeCounters();
    EXPECT_EQ(counters.refused_score_count, 0);
    EXPECT_GT(counters.served_score_count, 20);
    // Each stage takes 4 ms, a hedge 7 ms, and a repeated version read 4 ms.
    EXPECT_LT(counters.max_score_latency, 40ms);
  });
}

// Returns the share of the scores of the next two seconds that were forwarded.
double MeasureForwardedShare(Simulation& simulation) {
  simulation.clients.TakeCounters();
  // Like served_score_count, this includes the requests that exceed the work limit.
  const auto count_forwarded_scores = [&] {
    return simulation.coverage.GetCount(Branch::kForwardedScore) +
           simulation.coverage.GetCount(Branch::kFailedForwardedScore);
  };
  const uint64_t initial_count = count_forwarded_scores();
  simulation.scheduler.RunFor(2s);
  const ClientCounters counters = simulation.clients.TakeCounters();
  EXPECT_EQ(counters.refused_score_count, 0);
  return static_cast<double>(count_forwarded_scores() - initial_count) /
         static_cast<double>(counters.served_score_count);
}

void RunForwardingScenario(uint64_t seed_count) {
  const auto run_scenario = [](Simulation& simulation) {
    const runtime::Topology& topology = simulation.cluster.topology();
    uint32_t slow_gateway_count = 0;
    bool drops_forwarded_requests = false;
    simulation.cluster.set_interceptor(
        [&](NodeId sender, NodeId receiver, wire::Envelope& message) {
          if (message.has_forwarded_requests()) return !drops_forwarded_requests;
          return !IsScoringReply(simulation, receiver, message) ||
                 topology.GetGatewayIndex(receiver) >= slow_gateway_count ||
                 DelayMessage(simulation, 30ms, sender, receiver, message);
        });
    simulation.clients.AddScorer(2ms);
    EXPECT_EQ(MeasureForwardedShare(simulation), 0);

    slow_gateway_count = 1;
    simulation.scheduler.RunFor(3s);
    EXPECT_NEAR(MeasureForwardedShare(simulation), 1.0 / 3, 0.1);

    drops_forwarded_requests = true;
    EXPECT_LT(MeasureForwardedShare(simulation), 0.01);

    drops_forwarded_requests = false;
    slow_gateway_count = 0;
    simulation.scheduler.RunFor(6s);
    EXPECT_EQ(MeasureForwardedShare(simulation), 0);

    slow_gateway_count = 3;
    simulation.scheduler.RunFor(6s);
    EXPECT_EQ(MeasureForwardedShare(simulation), 0);
    simulation.cluster.set_interceptor(nullptr);
  };
  RunScenario({.gateway_count = 3}, run_scenario, seed_count);
}

TEST(RoutingTest, GatewayForwardsOnlyWhileItIsSlowerThanPeersThatAnswer) {
  RunForwardingScenario(/*seed_count=*/2);
}

// The models of some seeds have a work limit that many rows exceed.
TEST(RoutingTest, RowsOverTheWorkLimitDoNotStopForwarding) {
  RunForwardingScenario(/*seed_count=*/10);
}

// Gateway 0 takes 100 ms longer for each stage, and 100 ms pass before a reply of gateway 1 reaches
// it.
TEST(RoutingTest, SlowPeerAndOwnPassesDelayNoForwardedScore) {
  const auto run_scenario = [](Simulation& simulation) {
    const runtime::Topology& topology = simulation.cluster.topology();
    const auto delay_replies = [&](NodeId sender, NodeId receiver, wire::Envelope& message) {
      const bool is_delayed = receiver == topology.GetGateway(0) &&
                              (message.has_stage_reply() || (message.has_forwarded_replies() &&
                                                             sender == topology.GetGateway(1)));
      return !is_delayed || DelayMessage(simulation, 100ms, sender, receiver, message);
    };
    Duration max_latency{};
    const auto send_score = [&] {
      model::RowBatch rows = simulation.history.score_rows().CopyRows(0, 1);
      simulation.cluster.CallGateway(topology.GetGateway(0), [&, encoded_rows = rows.Encode()](
                                                                 runtime::GatewayService& gateway) {
        gateway.Score({encoded_rows, 1}, [&, send_time = simulation.scheduler.now()](
                                             const StatusOr<runtime::ScoreReply>& reply) {
          EXPECT_TRUE(reply.ok());
          max_latency = std::max(max_latency, simulation.scheduler.now() - send_time);
        });
      });
    };
    simulation.cluster.set_interceptor(delay_replies);
    simulation.clients.AddScorer(2ms);
    simulation.scheduler.RunFor(4s);
    for (int index = 0; index < 500; ++index) {
      send_score();
      simulation.scheduler.RunFor(2ms);
    }
    simulation.scheduler.RunFor(2s);
    simulation.cluster.set_interceptor(nullptr);
    EXPECT_GT(max_latency, 0ms);
    EXPECT_LT(max_latency, 50ms);
  };
  RunScenario({.gateway_count = 4}, run_scenario, /*default_seed_count=*/3,
              [](uint64_t) { return MakeDenseModel(3, 6); });
}

TEST(RoutingTest, TwoFastGatewaysScoreForFourSlowOnes) {
  const auto run_scenario = [](Simulation& simulation) {
    simulation.cluster.set_interceptor(
        [&](NodeId sender, NodeId receiver, wire::Envelope& message) {
          return !IsScoringReply(simulation, receiver, message) ||
                 simulation.cluster.topology().GetGatewayIndex(receiver) < 2 ||
                 DelayMessage(simulation, 30ms, sender, receiver, message);
        });
    simulation.clients.AddScorer(2ms);
    simulation.scheduler.RunFor(3s);
    // Two thirds of the scores are forwarded, each to two peers.
    EXPECT_GT(MeasureForwardedShare(simulation), 1);
    simulation.cluster.set_interceptor(nullptr);
  };
  RunScenario({.gateway_count = 6}, run_scenario, /*default_seed_count=*/1,
              [](uint64_t) { return MakeDenseModel(3, 6); });
}

// Gateway 0 gets its replies late, and at 20 kB a second. It is overloaded before its peers answer
// it.
TEST(RoutingTest, GatewayThatItsSlowHostOverloadsForwards) {
  const auto run_scenario = [](Simulation& simulation) {
    const NodeId slow_gateway = simulation.cluster.topology().GetGateway(0);
    bool are_peers_silent = true;
    TimePoint link_idle_time;
    simulation.cluster.set_interceptor(
        [&](NodeId sender, NodeId receiver, wire::Envelope& message) {
          if (message.has_forwarded_requests()) return !are_peers_silent;
          if (receiver != slow_gateway || !message.has_stage_reply()) return true;
          const TimePoint now = simulation.scheduler.now();
          link_idle_time = std::max(link_idle_time, now) + 50us * message.ByteSizeLong();
          return DelayMessage(simulation, link_idle_time + 12ms - now, sender, receiver, message);
        });
    const std::string rows = simulation.history.score_rows().CopyRows(0, 1).Encode();
    // Sends 2,000 scores in a second, and returns the number that were refused.
    const auto count_refused_scores = [&] {
      int reply_count = 0;
      int refused_count = 0;
      for (uint32_t index = 0; index < 2000; ++index) {
        simulation.cluster.CallGateway(slow_gateway, [&](runtime::GatewayService& gateway) {
          gateway.Score({rows, 1}, [&](const StatusOr<runtime::ScoreReply>& reply) {
            ++reply_count;
            refused_count += reply.ok() ? 0 : 1;
          });
        });
        simulation.scheduler.RunFor(500us);
      }
      simulation.scheduler.RunUntil([&] { return reply_count == 2000; }, 5s);
      return refused_count;
    };
    count_refused_scores();
    ASSERT_GT(count_refused_scores(), 200);
    are_peers_silent = false;
    count_refused_scores();
    EXPECT_EQ(count_refused_scores(), 0);
    simulation.cluster.set_interceptor(nullptr);
  };
  RunScenario({.gateway_count = 4}, run_scenario, /*default_seed_count=*/1,
              [](uint64_t) { return MakeDenseModel(3, 6); });
}

// All passes take equally long.
TEST(RoutingTest, OneCoreGatewaysLeaveTheirPassesToLargerOnes) {
  const auto run_scenario = [](Simulation& simulation) {
    const runtime::Topology& topology = simulation.cluster.topology();
    const auto has_one_core = [&](NodeId gateway) { return topology.GetGatewayIndex(gateway) < 4; };
    for (const NodeId gateway : topology.gateways) {
      static_cast<roles::GatewayNode&>(simulation.cluster.GetNode(gateway))
          .set_has_one_core(has_one_core(gateway));
    }
    bool are_larger_gateways_silent = false;
    int misdirected_call_count = 0;
    simulation.cluster.set_interceptor(
        [&](NodeId sender, NodeId receiver, wire::Envelope& message) {
          if (message.has_forwarded_requests()) {
            if (!has_one_core(receiver)) return !are_larger_gateways_silent;
            misdirected_call_count += message.forwarded_requests().requests().empty() ? 0 : 1;
          }
          return !IsScoringReply(simulation, receiver, message) ||
                 DelayMessage(simulation, 5ms, sender, receiver, message);
        });
    const std::string rows = simulation.history.score_rows().CopyRows(0, 1).Encode();
    // Sends 400 scores in a second, and returns the number that were forwarded.
    const auto count_forwarded_scores = [&] {
      int served_count = 0;
      int forwarded_count = 0;
      for (uint32_t index = 0; index < 400; ++index) {
        simulation.cluster.CallGateway(
            topology.GetGateway(index % 4), [&](runtime::GatewayService& gateway) {
              gateway.Score({rows, 1}, [&](const StatusOr<runtime::ScoreReply>& reply) {
                served_count += reply.ok() ? 1 : 0;
                forwarded_count += reply.ok() && reply->stage_times.is_forwarded ? 1 : 0;
              });
            });
        simulation.scheduler.RunFor(2500us);
      }
      simulation.scheduler.RunUntil([&] { return served_count == 400; }, 5s);
      EXPECT_EQ(served_count, 400);
      return forwarded_count;
    };
    count_forwarded_scores();
    EXPECT_EQ(count_forwarded_scores(), 400);
    EXPECT_EQ(misdirected_call_count, 0);

    are_larger_gateways_silent = true;
    EXPECT_EQ(count_forwarded_scores(), 0);
    simulation.cluster.set_interceptor(nullptr);
  };
  RunScenario({.gateway_count = 6}, run_scenario, /*default_seed_count=*/2,
              [](uint64_t) { return MakeDenseModel(3, 6); });
}

// Sends scores to gateway-0, whose own passes are slow and which gets no commit notice. Returns the
// number that were forwarded. `change_replies` may alter its peers' messages.
int CountForwardedScores(Simulation& simulation,
                         absl::FunctionRef<void(wire::ForwardedReplies&)> change_replies) {
  const NodeId gateway = simulation.cluster.topology().GetGateway(0);
  auto& node = static_cast<roles::GatewayNode&>(simulation.cluster.GetNode(gateway));
  simulation.cluster.set_interceptor([&](NodeId sender, NodeId receiver, wire::Envelope& message) {
    if (receiver != gateway) return true;
    if (message.has_forwarded_replies()) change_replies(*message.mutable_forwarded_replies());
    if (message.has_commit_notice()) return false;
    return !message.has_stage_reply() || DelayMessage(simulation, 60ms, sender, receiver, message);
  });
  const std::string rows = simulation.history.score_rows().CopyRows(0, 1).Encode();
  int reply_count = 0;
  int forwarded_count = 0;
  const auto on_reply = [&](const StatusOr<runtime::ScoreReply>& reply) {
    ++reply_count;
    ASSERT_TRUE(reply.ok()) << reply.status();
    forwarded_count += reply->stage_times.is_forwarded ? 1 : 0;
    // The commit token names this record.
    EXPECT_GE(node.versions().seen_record_id().version(), reply->current.version.value());
  };
  for (int index = 0; index < 600; ++index) {
    simulation.cluster.CallGateway(
        gateway, [&](runtime::GatewayService& service) { service.Score({rows, 1}, on_reply); });
    simulation.scheduler.RunFor(5ms);
  }
  EXPECT_TRUE(simulation.scheduler.RunUntil([&] { return reply_count == 600; }, 5s));
  simulation.cluster.set_interceptor(nullptr);
  return forwarded_count;
}

TEST(RoutingTest, ForwardedScoreIsOfTheGatewaysOwnHistory) {
  const auto run_scenario = [](Simulation& simulation) {
    using Replies = wire::ForwardedReplies;
    EXPECT_GT(CountForwardedScores(simulation, [](Replies&) {}), 300);
    const auto change_cluster_id = [](Replies& replies) {
      replies.mutable_seen_record_id()->mutable_accepted_loss()->set_cluster_id("restored");
    };
    const auto change_epoch = [](Replies& replies) {
      replies.mutable_seen_record_id()->set_epoch_id(1);
    };
    const auto lower_versions = [](Replies& replies) {
      for (Replies::Reply& reply : *replies.mutable_replies()) reply.set_version(1);
    };
    EXPECT_EQ(CountForwardedScores(simulation, change_cluster_id), 0);
    EXPECT_EQ(CountForwardedScores(simulation, change_epoch), 0);
    EXPECT_EQ(CountForwardedScores(simulation, lower_versions), 0);
  };
  RunScenario({.gateway_count = 3}, run_scenario, /*default_seed_count=*/1,
              [](uint64_t) { return MakeDenseModel(3, 6); });
}

// HistoryChecker compares the age in each reply with the time of its version's commit.
TEST(RoutingTest, AgeOfAForwardedScoreIncludesTheTransit) {
  const auto run_scenario = [](Simulation& simulation) {
    simulation.cluster.set_interceptor(
        [&](NodeId sender, NodeId receiver, wire::Envelope& message) {
          const bool is_delayed = receiver == simulation.cluster.topology().GetGateway(0) &&
                                  (message.has_stage_reply() || message.has_forwarded_replies());
          return !is_delayed || DelayMessage(simulation, 60ms, sender, receiver, message);
        });
    simulation.clients.AddScorer(2ms);
    simulation.scheduler.RunFor(2s);
    EXPECT_GT(MeasureForwardedShare(simulation), 0.1);
    simulation.cluster.set_interceptor(nullptr);
  };
  RunScenario({.gateway_count = 4}, run_scenario, /*default_seed_count=*/1,
              [](uint64_t) { return MakeDenseModel(3, 6); });
}

TEST(RoutingTest, StageOfOverASecondCompletes) {
  const auto run_scenario = [](Simulation& simulation) {
    simulation.cluster.set_interceptor(
        [&](NodeId sender, NodeId receiver, wire::Envelope& message) {
          return !IsScoringReply(simulation, receiver, message) ||
                 DelayMessage(simulation, 1200ms, sender, receiver, message);
        });
    simulation.scheduler.RunFor(100ms);
    simulation.clients.TakeCounters();
    simulation.scheduler.RunFor(1500ms);
    EXPECT_GT(simulation.clients.TakeCounters().served_score_count, 0);
    simulation.cluster.set_interceptor(nullptr);
  };
  RunScenario({.partition_count = 17, .replica_count = 2}, run_scenario, 2,
              [](uint64_t) { return MakeDenseModel(2, 17); });
}

TEST(RoutingTest, BusyServersGetFewRepeatedRequests) {
  const auto run_scenario = [](Simulation& simulation) {
    simulation.clients.AddScorer(3ms);  // One request in 100 is large.
    std::set<std::tuple<uint64_t, uint32_t, PartitionId>> calls;
    size_t request_count = 0;
    simulation.cluster.set_interceptor(
        [&](NodeId sender, NodeId receiver, wire::Envelope& message) {
          if (const wire::StageRequest& request = message.stage_request();
              message.has_stage_request() && !request.has_attempt()) {
            ++request_count;
            calls.emplace(request.pass_id(), request.stage_index(),
                          simulation.cluster.topology().GetPartition(receiver));
          }
          return !IsScoringReply(simulation, receiver, message) ||
                 DelayMessage(simulation, 300ms, sender, receiver, message);
        });
    simulation.scheduler.RunFor(2s);
    simulation.cluster.set_interceptor(nullptr);
    ASSERT_FALSE(calls.empty());
    // The hedge budget is 10%, and the gateways' saved credit about 5%.
    EXPECT_LT(request_count, calls.size() * 115 / 100);
  };
  RunScenario({.partition_count = 17, .replica_count = 2}, run_scenario);
}

TEST(RoutingTest, LostMessagesAreResentToTheOnlyReplica) {
  RunScenario({.partition_count = 17, .replica_count = 1}, [](Simulation& simulation) {
    for (const auto kind : {wire::Envelope::kStageRequest, wire::Envelope::kStageReply}) {
      int message_count = 0;
      const Duration latency =
          RunWithInterceptor(simulation, 2s, [&](NodeId, NodeId, wire::Envelope& message) {
            return message.body_case() != kind || ++message_count != 30;
          });
      EXPECT_LT(latency, 350ms);
    }
  });
}

TEST(RoutingTest, DeepNetworkHasShortHopsAndRepeatsFewRequests) {
  const auto run_scenario = [](Simulation& simulation) {
    std::set<std::tuple<uint64_t, uint32_t, PartitionId>> calls;
    size_t request_count = 0;
    const Duration latency = RunWithInterceptor(
        simulation, 2s, [&](NodeId sender, NodeId receiver, wire::Envelope& message) {
          if (const wire::StageRequest& request = message.stage_request();
              message.has_stage_request() && !request.has_attempt()) {
            ++request_count;
            calls.emplace(request.pass_id(), request.stage_index(),
                          simulation.cluster.topology().GetPartition(receiver));
          }
          const bool is_delayed = IsScoringReply(simulation, receiver, message) &&
                                  simulation.scheduler.random().DrawBool(0.02);
          return !is_delayed || DelayMessage(simulation, 2ms, sender, receiver, message);
        });
    EXPECT_LT(latency, 200ms);
    EXPECT_LT(request_count, calls.size() * 105 / 100);
  };
  RunScenario({.partition_count = 6, .replica_count = 5}, run_scenario, 1, MakeDeepModel);
}

TEST(RoutingTest, RandomFaultsKeepThePromises) {
  for (uint64_t seed = 1;
       const auto& shape : {std::pair(6, 5), {6, 6}, {17, 1}, {17, 2}, {18, 3}}) {
    EXPECT_EQ(RunSeed(seed++, {.shape = shape}).failure, "");
  }
}

}  // namespace
}  // namespace neurocut::simulation
