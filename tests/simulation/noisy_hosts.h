// The stalls of virtual machines on shared hosts, and of their links (journal/noisy-hosts.md).
#pragma once

#include <cstdint>
#include <vector>

#include "tests/simulation/simulated_cluster.h"

namespace neurocut::simulation {

// Hosts with similar steal time, which is the share of time in which a host runs nothing.
struct HostClass {
  double host_share = 0;
  // The hosts' steal times are log-uniform in this range, and a stall's duration is uniform.
  double min_steal_share = 0;
  double max_steal_share = 0;
  Duration min_stall_duration{};
  Duration max_stall_duration{};
};

// By ascending steal time. The host shares add up to 1. An empty list stands for quiet hosts.
using HostClasses = std::vector<HostClass>;

// The steal times were measured on 400 servers and on 16 gateways. The stalls' durations were not:
// those of the servers are fitted to the measured evictions.
HostClasses ListServerHostClasses();
HostClasses ListGatewayHostClasses();

struct NoiseOptions {
  HostClasses servers = ListServerHostClasses();
  HostClasses gateways = ListGatewayHostClasses();
  HostClasses controllers = ListServerHostClasses();
  // The hosts of a role get evenly spaced quantiles between this one and 1. A small cluster needs
  // a high value to get a host of the rare classes.
  double min_quantile = 0;
  // The mean time until a host exchanges its steal time with another host of its role.
  Duration mean_steal_lifetime = 60s;
  // That a message stalls its link in one direction, like a TCP retransmission timeout.
  double bulk_link_stall_probability = 5e-5;  // Gradients and deltas.
  double link_stall_probability = 1e-6;       // All other messages.
  Duration min_link_stall_duration = 200ms;
  Duration max_link_stall_duration = 380ms;
};

// Stalls hosts and links from its construction until Stop. It draws nothing from the scheduler's
// generator, and the hosts' stalls depend only on `seed`, so two protocols get the same ones.
class NoisyHosts final : private Observer {
 public:
  // The reference arguments must outlive this object, and it must outlive every run of `scheduler`.
  NoisyHosts(Scheduler& scheduler, SimulatedCluster& cluster, const NoiseOptions& options,
             uint64_t seed);
  ~NoisyHosts() override { Stop(); }

  // Stalls that have begun still take their time.
  void Stop();

 private:
  // One quantile of a role's steal time. It moves between that role's hosts.
  struct StallSource {
    NodeId host;
    Duration mean_interval{};  // From the end of a stall to the start of the next.
    Duration min_stall_duration{};
    Duration max_stall_duration{};
  };

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override;
  void AddSources(runtime::Role role, const HostClasses& classes);
  void ScheduleStall(size_t source_index, Duration min_delay);
  void ScheduleExchange(size_t first_source_index, size_t source_count);

  Scheduler& scheduler_;
  SimulatedCluster& cluster_;
  const NoiseOptions options_;
  Random host_random_;
  Random link_random_;
  std::vector<StallSource> sources_;
  bool is_stopped_ = false;
};

}  // namespace neurocut::simulation
