// Gradients and deltas that go around a stalled link.
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

// Stalls a link between two contributors as one kind of message enters it, and times the commit.
class ShardStaller final : public Observer {
 public:
  ShardStaller(Simulation& run, wire::Envelope::BodyCase body) : run_(run), body_(body) {}

  std::optional<Duration> commit_delay() const { return commit_delay_; }

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override {
    if (message.has_prepare() && message.prepare().owner_count() > 1 && !stall_time_) {
      prepare_ = message.prepare();
    }
    const wire::AttemptId& attempt = message.has_shard_delta()
                                         ? message.shard_delta().attempt()
                                         : message.shard_gradients().attempt();
    if (stall_time_ || message.body_case() != body_ || attempt != prepare_.attempt()) return;
    const NodeId receiver(prepare_.members(1));
    if (sender != NodeId(prepare_.members(0)) || std::ranges::count(receivers, receiver) == 0)
      return;
    stall_time_ = run_.scheduler.now();
    run_.cluster.network().AddCut({sender}, {receiver}, CutKind::kDelay, 300ms);
  }
  void OnDecision(const wire::Decision& decision, bool /*is_late*/) override {
    if (stall_time_ && !commit_delay_ &&
        decision.record().state().attempt() == prepare_.attempt()) {
      commit_delay_ = run_.scheduler.now() - *stall_time_;
    }
  }

 private:
  Simulation& run_;
  const wire::Envelope::BodyCase body_;
  wire::Prepare prepare_;
  std::optional<TimePoint> stall_time_;
  std::optional<Duration> commit_delay_;
};

class ShardRelayTest : public testing::TestWithParam<wire::Envelope::BodyCase> {};

TEST_P(ShardRelayTest, AttemptCommitsDuringTheStall) {
  RunScenario({.partition_count = 1, .replica_count = 3}, [](Simulation& run) {
    // Large steps have several owners.
    run.clients.AddProducer({.interval = 100ms, .max_row_count = 900});
    ShardStaller staller(run, GetParam());
    run.cluster.AddObserver(staller);
    run.scheduler.RunUntil([&] { return staller.commit_delay().has_value(); }, 3s);
    run.cluster.RemoveObserver(staller);
    EXPECT_LT(ToMilliseconds(staller.commit_delay().value_or(3s)), 120);
  });
}

INSTANTIATE_TEST_SUITE_P(Messages, ShardRelayTest,
                         testing::Values(wire::Envelope::kShardGradients,
                                         wire::Envelope::kShardDelta));

}  // namespace
}  // namespace neurocut::simulation
