#include "bench/simulation/noise_profiles.h"

#include <algorithm>
#include <vector>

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
      {"slow-server", StartSlowServer},
      {"pauses", StartPauses},
  };
}

}  // namespace neurocut::simulation
