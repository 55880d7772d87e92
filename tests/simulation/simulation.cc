#include "tests/simulation/simulation.h"

#include "tests/support/random_network.h"

namespace neurocut::simulation {
namespace {

constexpr uint32_t kScoreRowCount = 6;
constexpr Duration kProgressTimeout = 60s;

}  // namespace

Simulation::Simulation(uint64_t seed, std::unique_ptr<model::Network> network,
                       const ClusterOptions& options, std::FILE* trace_file)
    : model(std::move(network)),
      scheduler(seed, trace_file),
      cluster(scheduler, *model, options),
      history(scheduler, *model,
              MakeRandomRows(model->settings(), kScoreRowCount, scheduler.random()).rows,
              options.tuning.steps.max_batch_visit_count),
      ownership(scheduler, cluster.topology(), cluster.tuning()),
      durability(scheduler, cluster.topology()),
      coverage(cluster.topology()),
      clients(scheduler, cluster, history, model->settings()) {
  cluster.AddObserver(history);
  cluster.AddObserver(ownership);
  cluster.AddObserver(cuts);
  cluster.AddObserver(durability);
  cluster.AddObserver(coverage);
}

void Simulation::ExpectService() {
  const TimePoint start_time = scheduler.now();
  const bool is_scoring = scheduler.RunUntil(
      [&] { return clients.HasServedScoresSince(start_time); }, kProgressTimeout);
  scheduler.Expect(is_scoring, "no progress: scores are refused; {}", clients.DescribeStatus());
  clients.set_producing(false);
  const bool is_training =
      scheduler.RunUntil([this] { return clients.open_batch_count() == 0; }, kProgressTimeout);
  scheduler.Expect(is_training, "no progress: batches are unanswered; {}",
                   clients.DescribeStatus());
  clients.set_producing(true);
}

void Simulation::ExpectHealth() {
  // An earlier report may describe a process that has since died.
  const TimePoint time = scheduler.now() + runtime::Tuning().GetStatusTimeout(cluster.topology());
  const bool is_healthy =
      scheduler.RunUntil([&] { return clients.IsHealthySince(time); }, kProgressTimeout);
  scheduler.Expect(is_healthy, "no progress: a node is not healthy; {}", clients.DescribeStatus());
}

void Simulation::ExpectProgress() {
  ExpectHealth();
  ExpectService();
}

void Simulation::LoseAllPower(Duration max_downtime) {
  for (const NodeId node : cluster.ListNodes()) {
    cluster.Kill(node, Crash::kPower, scheduler.DrawDuration(max_downtime / 8, max_downtime));
  }
}

}  // namespace neurocut::simulation
