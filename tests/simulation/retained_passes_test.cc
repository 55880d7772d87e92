// A late or failed server costs only its own passes, and a late one stays in the view.

#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

const ClusterOptions kCluster = {.partition_count = 2, .replica_count = 4};
constexpr Duration kPauseDuration = 300ms;

// Calls `inject_fault` for the first server that `find_server` returns for a message, and follows
// the step that is then running until it commits.
class FaultedStep final : public Observer {
 public:
  using ServerFinder = std::function<std::optional<NodeId>(NodeId sender, const wire::Envelope&)>;

  FaultedStep(Simulation& run, ServerFinder find_server, std::function<void(NodeId)> inject_fault)
      : run_(run), find_server_(std::move(find_server)), inject_fault_(std::move(inject_fault)) {
    run.cluster.AddObserver(*this);
    run.scheduler.RunFor(2s);
    run.cluster.RemoveObserver(*this);
  }

  void OnSend(NodeId sender, std::span<const NodeId> /*receivers*/,
              const wire::Envelope& message) override {
    if (commit_delay) return;
    if (message.has_training_request()) {
      const wire::TrainingRequest& request = message.training_request();
      if (request.attempt() != first_attempt_ && fault_time_) ++restart_count;
      first_attempt_ = request.attempt();
      if (fault_time_) repeated_pass_count += request.passes_size();
    }
    if (message.has_prepare() && message.prepare().attempt() != first_attempt_) has_new_cut = true;
    if (message.stage_request().has_forward_hop()) ++hedged_backward_count;
    if (fault_time_ || first_attempt_ == wire::AttemptId()) return;
    if (const std::optional<NodeId> server = find_server_(sender, message)) {
      fault_time_ = run_.scheduler.now();
      inject_fault_(*server);
    }
  }
  void OnDecision(const wire::Decision& decision, bool /*is_late*/) override {
    if (fault_time_ && !commit_delay && !decision.record().segments().empty()) {
      commit_delay = run_.scheduler.now() - *fault_time_;
    }
  }
  void OnLog(NodeId /*node*/, std::string_view message) override {
    if (message.contains("from the view")) ++eviction_count;
  }

  std::optional<Duration> commit_delay;  // From the fault.
  int restart_count = 0;                 // Of all passes.
  int repeated_pass_count = 0;
  int hedged_backward_count = 0;
  int eviction_count = 0;
  bool has_new_cut = false;

 private:
  Simulation& run_;
  ServerFinder find_server_;
  std::function<void(NodeId)> inject_fault_;
  wire::AttemptId first_attempt_;
  std::optional<TimePoint> fault_time_;
};

std::optional<NodeId> FindLeader(NodeId /*sender*/, const wire::Envelope& message) {
  if (!message.has_prepare()) return std::nullopt;
  return NodeId(message.prepare().members(0));
}

// Its execution has then left gradients on a server, which must not count.
std::optional<NodeId> FindRouterAfterBackwardRequest(NodeId sender, const wire::Envelope& message) {
  return message.stage_request().is_backward() ? std::optional(sender) : std::nullopt;
}

FaultedStep RunWithPause(Simulation& run, FaultedStep::ServerFinder find_server) {
  return {run, std::move(find_server),
          [&run](NodeId server) { run.cluster.Pause(server, kPauseDuration); }};
}

void ExpectCommitDuringThePause(const FaultedStep& step) {
  ASSERT_TRUE(step.commit_delay);
  EXPECT_LT(*step.commit_delay, kPauseDuration * 2 / 3);
  EXPECT_EQ(step.restart_count, 0);
  EXPECT_EQ(step.eviction_count, 0);
}

TEST(RetainedPassesTest, PausedOwnerCostsANewCut) {
  RunScenario(kCluster, [](Simulation& run) {
    const FaultedStep step = RunWithPause(run, FindLeader);
    ExpectCommitDuringThePause(step);
    EXPECT_TRUE(step.has_new_cut);
    EXPECT_GT(step.repeated_pass_count, 0);
  });
}

TEST(RetainedPassesTest, PassOfAPausedRouterIsExecutedAgain) {
  RunScenario(kCluster, [](Simulation& run) {
    const FaultedStep step = RunWithPause(run, FindRouterAfterBackwardRequest);
    ExpectCommitDuringThePause(step);
    EXPECT_GT(step.repeated_pass_count, 0);
  });
}

TEST(RetainedPassesTest, KilledContributorCostsANewCut) {
  RunScenario(kCluster, [](Simulation& run) {
    const FaultedStep step(run, FindLeader, [&run](NodeId server) {
      run.cluster.Kill(server, Crash::kProcess, /*downtime=*/500ms);
    });
    EXPECT_TRUE(step.commit_delay && step.has_new_cut);
    EXPECT_EQ(step.restart_count, 0);
  });
}

// Both replicas then have the gradients, and the reference model shows that only one's count.
TEST(RetainedPassesTest, LostBackwardReplyIsComputedByAnotherReplica) {
  RunScenario(kCluster, [](Simulation& run) {
    const auto find_replier = [](NodeId sender, const wire::Envelope& message) {
      return message.stage_reply().is_backward() ? std::optional(sender) : std::nullopt;
    };
    bool has_dropped = false;
    const FaultedStep step(run, find_replier, [&](NodeId server) {
      run.cluster.set_interceptor([&, server](NodeId sender, NodeId, wire::Envelope& message) {
        return sender != server || !message.stage_reply().is_backward() ||
               std::exchange(has_dropped, true);
      });
    });
    run.cluster.set_interceptor(nullptr);
    ExpectCommitDuringThePause(step);
    EXPECT_GT(step.hedged_backward_count, 0);
    EXPECT_EQ(step.repeated_pass_count, 0);
  });
}

TEST(RetainedPassesTest, PauseOfAnyServerRemovesNone) {
  RunScenario(kCluster, [](Simulation& run) {
    for (uint32_t index = 0; index < 8; ++index) {
      const FaultedStep step =
          RunWithPause(run, [index](NodeId, const wire::Envelope&) { return NodeId(index); });
      ExpectCommitDuringThePause(step);
    }
  });
}

}  // namespace
}  // namespace neurocut::simulation
