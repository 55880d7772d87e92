#include "tests/simulation/noisy_hosts.h"

#include <algorithm>
#include <cmath>

namespace neurocut::simulation {
namespace {

Duration ScaleDuration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

Duration DrawExponential(Random& random, Duration mean) {
  return ScaleDuration(mean, -std::log1p(-random.DrawFraction()));
}

Duration DrawUniform(Random& random, Duration minimum, Duration maximum) {
  return minimum + ScaleDuration(maximum - minimum, random.DrawFraction());
}

// Returns the class of the host at `quantile`, and that host's steal share.
std::pair<HostClass, double> FindQuantile(const HostClasses& classes, double quantile) {
  auto entry = classes.begin();
  for (; quantile > entry->host_share && entry + 1 != classes.end(); ++entry) {
    quantile -= entry->host_share;
  }
  return {*entry, entry->min_steal_share * std::pow(entry->max_steal_share / entry->min_steal_share,
                                                    quantile / entry->host_share)};
}

}  // namespace

HostClasses ListServerHostClasses() {
  return {{0.5, 0.001, 0.006, 2ms, 10ms},
          {0.395, 0.006, 0.1, 2ms, 20ms},
          {0.0725, 0.1, 0.2, 5ms, 40ms},
          {0.0275, 0.2, 0.35, 20ms, 100ms},
          {0.005, 0.35, 0.45, 50ms, 400ms}};
}

HostClasses ListGatewayHostClasses() {
  return {{0.6875, 0.001, 0.1, 2ms, 10ms}, {0.3125, 0.39, 0.61, 2ms, 10ms}};
}

NoisyHosts::NoisyHosts(Scheduler& scheduler, SimulatedCluster& cluster, const NoiseOptions& options,
                       uint64_t seed)
    : scheduler_(scheduler),
      cluster_(cluster),
      options_(options),
      host_random_(CombineHashes(seed, 1)),
      link_random_(CombineHashes(seed, 2)) {
  AddSources(runtime::Role::kServer, options.servers);
  AddSources(runtime::Role::kGateway, options.gateways);
  AddSources(runtime::Role::kController, options.controllers);
  cluster_.AddObserver(*this);
}

void NoisyHosts::Stop() {
  is_stopped_ = true;
  cluster_.RemoveObserver(*this);
}

void NoisyHosts::AddSources(runtime::Role role, const HostClasses& classes) {
  if (classes.empty()) return;
  std::vector<NodeId> hosts = cluster_.ListNodes();
  std::erase_if(hosts, [&](NodeId node) { return cluster_.topology().GetRole(node) != role; });
  ScheduleExchange(sources_.size(), hosts.size());
  for (size_t index = 0; index < hosts.size(); ++index) {
    std::swap(hosts[index], hosts[index + host_random_.DrawBelow(hosts.size() - index)]);
    const double fraction = (static_cast<double>(index) + 0.5) / static_cast<double>(hosts.size());
    const auto [host_class, steal_share] =
        FindQuantile(classes, std::lerp(options_.min_quantile, 1.0, fraction));
    const Duration mean_stall_duration =
        (host_class.min_stall_duration + host_class.max_stall_duration) / 2;
    sources_.push_back({hosts[index], ScaleDuration(mean_stall_duration, 1 / steal_share - 1),
                        host_class.min_stall_duration, host_class.max_stall_duration});
    ScheduleStall(sources_.size() - 1, 0s);
  }
}

void NoisyHosts::ScheduleStall(size_t source_index, Duration min_delay) {
  const Duration interval = DrawExponential(host_random_, sources_[source_index].mean_interval);
  scheduler_.Schedule(min_delay + interval, [this, source_index] {
    if (is_stopped_) return;
    const StallSource& source = sources_[source_index];
    const Duration duration =
        DrawUniform(host_random_, source.min_stall_duration, source.max_stall_duration);
    if (duration >= cluster_.tuning().ping_delay) {
      scheduler_.Trace("fault: the host of {} stalls for {:.3f} s",
                       cluster_.topology().GetName(source.host), ToSeconds(duration));
    }
    cluster_.StallHost(source.host, duration);
    ScheduleStall(source_index, duration);
  });
}

// An exchange keeps the distribution exact at all times, so that short runs are comparable.
void NoisyHosts::ScheduleExchange(size_t first_source_index, size_t source_count) {
  const Duration mean_interval =
      2 * options_.mean_steal_lifetime / static_cast<int64_t>(source_count);
  scheduler_.Schedule(DrawExponential(host_random_, mean_interval), [=, this] {
    if (is_stopped_) return;
    NodeId& first_host = sources_[first_source_index + host_random_.DrawBelow(source_count)].host;
    std::swap(first_host, sources_[first_source_index + host_random_.DrawBelow(source_count)].host);
    ScheduleExchange(first_source_index, source_count);
  });
}

void NoisyHosts::OnSend(NodeId sender, std::span<const NodeId> receivers,
                        const wire::Envelope& message) {
  const double probability = message.has_shard_gradients() || message.has_shard_delta()
                                 ? options_.bulk_link_stall_probability
                                 : options_.link_stall_probability;
  for (const NodeId receiver : receivers) {
    if (receiver == sender || !link_random_.DrawBool(probability)) continue;
    const Duration duration = DrawUniform(link_random_, options_.min_link_stall_duration,
                                          options_.max_link_stall_duration);
    scheduler_.Trace("fault: the link from {} to {} stalls for {:.3f} s",
                     cluster_.topology().GetName(sender), cluster_.topology().GetName(receiver),
                     ToSeconds(duration));
    cluster_.network().AddCut({sender}, {receiver}, CutKind::kDelay, duration);
  }
}

}  // namespace neurocut::simulation
