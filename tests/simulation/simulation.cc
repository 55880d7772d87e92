#include "tests/simulation/simulation.h"

#include "protocol/timing.h"
#include "tests/support/random_network.h"

namespace neurocut::simulation {
namespace {

constexpr uint32_t kScoreRowCount = 6;

}  // namespace

std::unique_ptr<Network> MakeModel(uint64_t seed, bool has_work_limit) {
  ExplicitNetworkData data = MakeRandomNetworkData(seed, {.max_layer_count = 4});
  if (seed % 5 == 0) data.settings.initial_version = Version(1000);
  if (has_work_limit) {
    const std::unique_ptr<Network> unlimited = CreateExplicitNetwork(data).value();
    ThreadPool threads(1);
    const uint64_t visit_count =
        Reference(*unlimited, threads).Score(MakeHeavyRow(data.settings)).front().visit_count;
    data.settings.max_visits_per_row = std::max<uint64_t>(1, visit_count * 7 / 8);
  }
  return CreateExplicitNetwork(std::move(data)).value();
}

Simulation::Simulation(uint64_t seed, std::unique_ptr<Network> network,
                       const ClusterOptions& options, std::FILE* trace_file)
    : model(std::move(network)),
      scheduler(seed, trace_file),
      cluster(scheduler, *model, options),
      history(scheduler, *model,
              MakeRandomRows(model->settings(), kScoreRowCount, scheduler.random()).rows),
      ownership(scheduler, cluster.topology()),
      coverage(cluster.topology()),
      clients(scheduler, cluster, history, model->settings()) {
  cluster.AddObserver(history);
  cluster.AddObserver(ownership);
  cluster.AddObserver(coverage);
}

void Simulation::ExpectProgress(Duration timeout) {
  // An earlier report may describe a process that has since died.
  const TimePoint start_time = scheduler.now() + GetStatusTimeout(cluster.topology());
  const auto is_serving = [&] {
    return clients.IsHealthySince(start_time) && clients.HasServedScoresSince(start_time);
  };
  bool has_progressed = scheduler.RunUntil(is_serving, timeout);
  clients.set_producing(false);
  has_progressed = has_progressed &&
                   scheduler.RunUntil([this] { return clients.open_batch_count() == 0; }, timeout);
  clients.set_producing(true);
  scheduler.Expect(has_progressed, "no progress: {} batches are open, scores are {}, {}",
                   clients.open_batch_count(),
                   clients.HasServedScoresSince(start_time) ? "served" : "refused",
                   clients.DescribeStatus());
}

void Simulation::LoseAllPower(Duration max_downtime) {
  for (const NodeId node : cluster.ListNodes()) {
    cluster.Kill(node, Crash::kPower, scheduler.DrawDuration(max_downtime / 8, max_downtime));
  }
}

}  // namespace neurocut::simulation
