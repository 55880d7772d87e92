// Pauses and link stalls in a cluster with dedicated trainers and steps of 200 to
// 400 ms. All bounds are in simulated time.
#include "dataflow/role_assignment.h"
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

// The parameters are the placement and the number of producers.
class CommitGapTest : public testing::TestWithParam<std::pair<ClusterOptions, uint32_t>> {
 protected:
  ~CommitGapTest() override {
    if (gaps_.empty()) return;
    std::ranges::sort(gaps_);
    fmt::print("longest commit gap of a seed: median {:.0f} ms, maximum {:.0f} ms\n",
               ToMilliseconds(gaps_[gaps_.size() / 2]), ToMilliseconds(gaps_.back()));
  }

  static void RunWithLongSteps(absl::FunctionRef<void(Simulation&)> scenario,
                               uint64_t seed_count = 1,
                               std::optional<uint64_t> only_seed = std::nullopt) {
    ClusterOptions options = GetParam().first;
    options.controller_count = 5;
    options.checkpoint_interval = 10s;
    options.slice_duration = 22ms;
    options.links = {.min_delay = 500us, .max_delay = 3ms};
    RunScenario(
        options,
        [&](Simulation& run) {
          for (uint32_t index = 0; index < GetParam().second; ++index) {
            run.clients.AddProducer({.interval = 3s,
                                     .max_row_count = 1000,
                                     .concurrent_resend_probability = 0,
                                     .conflict_probability = 0,
                                     .duplicate_probability = 0});
          }
          run.scheduler.RunFor(run.scheduler.DrawDuration(6s, 7s));
          run.history.TakeMaxCommitGap();
          scenario(run);
        },
        seed_count, [](uint64_t seed) { return MakeModel(seed, /*has_work_limit=*/false); },
        only_seed);
  }

  void ExpectCommitsEverySecond(Simulation& run) {
    run.scheduler.RunFor(4s);
    gaps_.push_back(run.history.TakeMaxCommitGap());
    EXPECT_LT(ToSeconds(gaps_.back()), 1);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
  }

 private:
  std::vector<Duration> gaps_;
};

NodeId DrawServer(Simulation& run, bool is_trainer) {
  const dataflow::RoleAssignment roles(run.cluster.topology(), run.cluster.tuning());
  std::vector<NodeId> servers =
      runtime::ServerSet(run.cluster.decision().record().view()).ListServers();
  std::erase_if(servers, [&](NodeId server) { return roles.IsTrainer(server) != is_trainer; });
  return run.scheduler.DrawElement(servers);
}

// Counts the attempts that reached Prepare and did not commit.
class DiscardedAttemptCounter final : public Observer {
 public:
  uint64_t count() const { return count_; }

  void OnSend(NodeId /*sender*/, std::span<const NodeId> /*receivers*/,
              const wire::Envelope& message) override {
    if (!message.has_prepare() || message.prepare().attempt() <= last_prepare_.attempt()) return;
    if (message.prepare().base() == last_prepare_.base()) ++count_;
    last_prepare_ = message.prepare();
  }

 private:
  wire::Prepare last_prepare_;
  uint64_t count_ = 0;
};

// Records the last attempt that one server has prepared.
class ReportRecorder final : public Observer {
 public:
  explicit ReportRecorder(NodeId server) : server_(server) {}

  const std::optional<wire::AttemptId>& last_attempt() const { return last_attempt_; }

  void OnSend(NodeId sender, std::span<const NodeId> /*receivers*/,
              const wire::Envelope& message) override {
    if (sender == server_ && message.has_prepared()) last_attempt_ = message.prepared().attempt();
  }

 private:
  const NodeId server_;
  std::optional<wire::AttemptId> last_attempt_;
};

TEST_P(CommitGapTest, NoFault) {
  RunWithLongSteps([this](Simulation& run) { ExpectCommitsEverySecond(run); });
}

TEST_P(CommitGapTest, AttemptCommitsWithoutAPausedScorer) {
  RunWithLongSteps([this](Simulation& run) {
    const NodeId scorer = DrawServer(run, /*is_trainer=*/false);
    const auto is_in_view = [&] {
      return runtime::ServerSet(run.cluster.decision().record().view()).Contains(scorer);
    };
    DiscardedAttemptCounter discarded_attempts;
    run.cluster.AddObserver(discarded_attempts);
    ReportRecorder reports(scorer);
    run.cluster.AddObserver(reports);
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return reports.last_attempt().has_value(); }, 2s));
    run.scheduler.RunFor(run.scheduler.random().DrawBelow(450) * 1ms);  // Any phase of a step.
    run.cluster.Pause(scorer, 2s);
    const TimePoint deadline = run.scheduler.now() + 1500ms;
    const auto has_committed_without_scorer = [&] {
      return run.cluster.decision().record().state().attempt() > reports.last_attempt();
    };
    EXPECT_TRUE(run.scheduler.RunUntil(has_committed_without_scorer, 1500ms));
    run.cluster.RemoveObserver(reports);
    run.scheduler.RunFor(deadline - run.scheduler.now());
    ExpectCommitsEverySecond(run);
    EXPECT_TRUE(is_in_view());
    EXPECT_EQ(discarded_attempts.count(), 0);
    run.cluster.RemoveObserver(discarded_attempts);
  });
}

TEST_P(CommitGapTest, TrainerPaused) {
  RunWithLongSteps([this](Simulation& run) {
    run.cluster.Pause(DrawServer(run, /*is_trainer=*/true), 2s);
    ExpectCommitsEverySecond(run);
  });
}

TEST_P(CommitGapTest, CoordinatorPaused) {
  RunWithLongSteps([this](Simulation& run) {
    run.cluster.Pause(run.cluster.GetCoordinator(), 2s);
    ExpectCommitsEverySecond(run);
  });
}

// Stalls links for a TCP retransmission timeout, just as a message of an attempt enters them.
class LinkStaller final : public Observer {
 public:
  explicit LinkStaller(Simulation& run) : run_(run) {}

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override {
    Scheduler& scheduler = run_.scheduler;
    const bool is_of_attempt = message.has_prepare() || message.has_prepared() ||
                               message.has_shard_gradients() || message.has_shard_delta() ||
                               message.has_training_request() ||
                               message.stage_request().has_attempt();
    if (!is_of_attempt || receivers.empty() || scheduler.now() < next_stall_time_ ||
        !scheduler.random().DrawBool(1.0 / run_.cluster.topology().server_count())) {
      return;
    }
    next_stall_time_ = scheduler.now() + scheduler.DrawDuration(600ms, 1s);
    run_.cluster.network().AddCut({sender}, {receivers.back()}, CutKind::kDelay,
                                  scheduler.DrawDuration(200ms, 300ms));
  }

 private:
  Simulation& run_;
  TimePoint next_stall_time_;
};

TEST_P(CommitGapTest, LinkStallsRemoveNoServer) {
  RunWithLongSteps([this](Simulation& run) {
    LinkStaller staller(run);
    run.cluster.AddObserver(staller);
    run.scheduler.RunFor(8s);
    ExpectCommitsEverySecond(run);
    run.cluster.RemoveObserver(staller);
    EXPECT_EQ(run.coverage.GetCount(Branch::kSilentServerRemoved), 0);
    EXPECT_EQ(run.coverage.GetCount(Branch::kBrokenLinkFound), 0);
    EXPECT_EQ(run.coverage.GetCount(Branch::kStragglerRemoved), 0);
    EXPECT_EQ(run.coverage.GetCount(Branch::kLostMessageFound), 0);
  });
}

// In some seeds a step's fixed cost exceeds its target duration.
class CommitGapSeedsTest : public CommitGapTest {
 protected:
  static constexpr uint64_t kSeedCount = 12;
};

// RunScenario also expects the backlog to drain.
TEST_P(CommitGapSeedsTest, ScorerPaused) {
  RunWithLongSteps(
      [](Simulation& run) {
        run.cluster.Pause(DrawServer(run, /*is_trainer=*/false), 2s);
        run.scheduler.RunFor(5500ms);
        EXPECT_LT(ToSeconds(run.history.TakeMaxCommitGap()), 1);
      },
      kSeedCount);
}

TEST_P(CommitGapSeedsTest, SaturatedServersRefuseNoScore) {
  RunWithLongSteps(
      [](Simulation& run) {
        run.scheduler.RunFor(5500ms);
        EXPECT_EQ(run.clients.counters().refused_score_count, 0);
      },
      kSeedCount);
}

TEST_P(CommitGapSeedsTest, PausedScorerGetsNoLongAttemptDiscarded) {
  const auto run_scenario = [](Simulation& run) {
    DiscardedAttemptCounter discarded_attempts;
    run.cluster.AddObserver(discarded_attempts);
    run.cluster.Pause(DrawServer(run, /*is_trainer=*/false), 2s);
    run.scheduler.RunFor(5500ms);
    run.cluster.RemoveObserver(discarded_attempts);
    EXPECT_EQ(discarded_attempts.count(), 0);
  };
  RunWithLongSteps(run_scenario, /*seed_count=*/1, /*only_seed=*/9017);
  RunWithLongSteps(run_scenario, kSeedCount / 2);
}

auto ListSmallClusters() {
  return testing::Values(std::pair(ClusterOptions{.partition_count = 4, .replica_count = 6}, 120U));
}

INSTANTIATE_TEST_SUITE_P(Small, CommitGapTest, ListSmallClusters());
INSTANTIATE_TEST_SUITE_P(Small, CommitGapSeedsTest, ListSmallClusters());
INSTANTIATE_TEST_SUITE_P(Large, CommitGapTest,
                         testing::Values(std::pair(MakeLayerPlacement({{22, 9}, {13, 10}, {5, 14}}),
                                                   200U)));

}  // namespace
}  // namespace neurocut::simulation
