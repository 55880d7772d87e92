#include "bench/simulation/noise_profiles.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <vector>

#include "dataflow/role_assignment.h"

namespace neurocut::simulation {
namespace {

// The load has shown which server is the busiest after this long.
constexpr Duration kSelectionDelay = 500ms;

NoiseProfile MakeHostProfile(const NoiseOptions& options) {
  return [options](Scheduler& scheduler, SimulatedCluster& cluster, uint64_t seed) {
    return std::make_unique<NoisyHosts>(scheduler, cluster, options, seed);
  };
}

NoiseOptions RemoveLinkStalls(NoiseOptions options) {
  options.bulk_link_stall_probability = options.link_stall_probability = 0;
  return options;
}

// With no stall over 40 ms, and the same steal times.
HostClasses ListShortStallClasses() {
  HostClasses classes = ListServerHostClasses();
  for (HostClass& host_class : classes) {
    host_class.min_stall_duration = std::min<Duration>(host_class.min_stall_duration, 5ms);
    host_class.max_stall_duration = std::min<Duration>(host_class.max_stall_duration, 40ms);
  }
  return classes;
}

std::vector<NodeId> ListServers(const SimulatedCluster& cluster) {
  std::vector<NodeId> servers = cluster.ListNodes();
  servers.resize(cluster.topology().server_count());
  return servers;
}

// Every `interval`, one of `candidates` stalls for `duration`.
void RepeatStalls(Scheduler& scheduler, SimulatedCluster& cluster, std::vector<NodeId> candidates,
                  Duration duration, Duration interval, Random random) {
  cluster.StallHost(candidates[random.DrawBelow(candidates.size())], duration);
  scheduler.Schedule(interval, [=, &scheduler, &cluster, candidates = std::move(candidates)] {
    RepeatStalls(scheduler, cluster, candidates, duration, interval, random);
  });
}

std::unique_ptr<NoisyHosts> StartSlowServer(Scheduler& scheduler, SimulatedCluster& cluster,
                                            uint64_t seed) {
  scheduler.Schedule(kSelectionDelay, [=, &scheduler, &cluster] {
    const NodeId busiest_server = std::ranges::max(ListServers(cluster), {}, [&](NodeId server) {
      return cluster.GetMachine(server).cpu->usage().work.visit_count;
    });
    RepeatStalls(scheduler, cluster, {busiest_server}, 90ms, 100ms, Random(seed));
  });
  return nullptr;
}

std::unique_ptr<NoisyHosts> StartPauses(Scheduler& scheduler, SimulatedCluster& cluster,
                                        uint64_t seed) {
  RepeatStalls(scheduler, cluster, ListServers(cluster), 300ms, 500ms, Random(seed));
  return nullptr;
}

// The trainers of the first group run a quarter of the time, and stay responsive.
std::unique_ptr<NoisyHosts> StartSlowGroup(Scheduler& scheduler, SimulatedCluster& cluster,
                                           uint64_t seed) {
  const dataflow::RoleAssignment roles(cluster.topology(), runtime::Tuning());
  for (const NodeId server : cluster.topology().ListGroupMembers(PartitionId(0))) {
    if (roles.IsTrainer(server))
      RepeatStalls(scheduler, cluster, {server}, 30ms, 40ms, Random(seed));
  }
  return nullptr;
}

// The coordinator's host stalls, and its tunnel then drops a burst of packets. That stalls the
// links to a third of the servers for one or two TCP retransmission timeouts.
void RepeatCoordinatorLosses(Scheduler& scheduler, SimulatedCluster& cluster, Random random) {
  const NodeId coordinator = cluster.GetCoordinator();
  cluster.StallHost(coordinator, 80ms);
  std::vector<NodeId> servers = ListServers(cluster);
  std::erase_if(servers, [&](NodeId) { return random.DrawBelow(3) != 0; });
  cluster.network().AddCut(servers, {coordinator}, CutKind::kDelay,
                           random.DrawBool(0.5) ? 300ms : 700ms);
  scheduler.Schedule(
      1500ms, [=, &scheduler, &cluster] { RepeatCoordinatorLosses(scheduler, cluster, random); });
}

std::unique_ptr<NoisyHosts> StartSlowCoordinator(Scheduler& scheduler, SimulatedCluster& cluster,
                                                 uint64_t seed) {
  RepeatCoordinatorLosses(scheduler, cluster, Random(seed));
  return MakeHostProfile({})(scheduler, cluster, seed);
}

// The mean wakeup delay at `quantile` of the hosts (journal/wakeup-delays.md).
Duration GetMeanWakeupDelay(double quantile) {
  constexpr auto kPoints = std::to_array<std::pair<double, double>>(
      {{0, 0.01}, {0.5, 0.1}, {0.75, 0.35}, {0.84, 0.7}, {0.9, 1.6}, {1, 1.9}});
  const auto* upper =
      std::ranges::upper_bound(kPoints, quantile, {}, &std::pair<double, double>::first);
  const auto* lower = std::prev(upper);
  const double fraction = (quantile - lower->first) / (upper->first - lower->first);
  return std::chrono::round<Duration>(std::lerp(lower->second, upper->second, fraction) * 1ms);
}

// Gateways and controllers get wakeup delays in place of stalls. Any range of a role's indices
// covers the quantiles about evenly.
std::unique_ptr<NoisyHosts> StartWakeupDelays(Scheduler& scheduler, SimulatedCluster& cluster,
                                              uint64_t seed) {
  double quantile = Random(seed).DrawFraction();
  for (const NodeId node : cluster.ListNodes()) {
    if (cluster.topology().GetRole(node) == runtime::Role::kServer) continue;
    quantile = std::fmod(quantile + std::numbers::phi, 1);
    cluster.GetMachine(node).cpu->set_mean_wakeup_delay(GetMeanWakeupDelay(quantile));
    cluster.GetMachine(node).cpu->StopStalls();
  }
  // The usual link delays include the wakeups of a median host.
  cluster.network().conditions().min_delay = 450us;
  cluster.network().conditions().max_delay = 1000us;
  return MakeHostProfile({.gateways = {}, .controllers = {}})(scheduler, cluster, seed);
}

}  // namespace

std::map<std::string, NoiseProfile> ListNoiseProfiles() {
  return {
      {"quiet", [](Scheduler&, SimulatedCluster&, uint64_t) { return nullptr; }},
      {"noisy", MakeHostProfile({})},
      {"moving", MakeHostProfile({.mean_steal_lifetime = 1s})},
      {"noisy-gateways",
       MakeHostProfile({.gateways = {{0.25, 0.01, 0.1, 2ms, 10ms}, {0.75, 0.15, 0.5, 2ms, 10ms}}})},
      {"servers-only", MakeHostProfile(RemoveLinkStalls({.gateways = {}, .controllers = {}}))},
      {"short-stalls-only",
       MakeHostProfile(RemoveLinkStalls({.servers = ListShortStallClasses()}))},
      {"links-only", MakeHostProfile({.servers = {}, .gateways = {}, .controllers = {}})},
      {"wakeups", StartWakeupDelays},
      {"slow-server", StartSlowServer},
      {"slow-group", StartSlowGroup},
      {"slow-coordinator", StartSlowCoordinator},
      {"pauses", StartPauses},
  };
}

}  // namespace neurocut::simulation
