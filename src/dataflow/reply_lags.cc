#include "dataflow/reply_lags.h"

#include <algorithm>

#include "dataflow/estimate_decay.h"

namespace neurocut::dataflow {
namespace {

// With fewer, the median reply is the first one. Such placements usually share one
// machine, where a latency is mostly queueing, which the faster mean of ReplicaSelector follows.
constexpr size_t kMinPartitionCount = 5;
constexpr uint32_t kSmoothingSampleCount = 32;
// A server that is used only every few seconds may have changed since its last sample. The weight
// of a new one grows by this much for each second since then, up to kMaxSparseSampleWeight.
constexpr double kSampleWeightPerSecond = 0.25;
constexpr double kMaxSparseSampleWeight = 0.3;
// Of the expected latency. The bound keeps one long pause from excluding a server for minutes.
constexpr int kMaxSampleRatio = 4;

}  // namespace

void ReplyLags::RecordRequest(HopId hop_id, size_t partition_count, NodeId server, TimePoint now) {
  if (partition_count < kMinPartitionCount) return;
  ExpireHops(now);
  const auto [entry, is_new] = hops_.try_emplace(hop_id);
  Hop& hop = entry->second;
  if (is_new) {
    hop.early_reply_count = partition_count / 2;
    hop.requests.reserve(partition_count);
  }
  if (std::ranges::count(hop.requests, server, &Request::server) == 0) {
    hop.requests.push_back({server, now});
  }
}

void ReplyLags::RecordReply(HopId hop_id, NodeId server, bool is_declined, TimePoint now) {
  const auto entry = hops_.find(hop_id);
  if (entry == hops_.end()) return;
  Hop& hop = entry->second;
  const auto request = std::ranges::find(hop.requests, server, &Request::server);
  if (request == hop.requests.end()) return;
  if (!is_declined) {
    const Duration latency = now - request->send_time;
    if (!hop.median_latency && --hop.early_reply_count == 0) {
      median_latency_.AddSample(hop.median_latency.emplace(latency));
    }
    AddSample(server, std::max<Duration>(latency - hop.median_latency.value_or(latency), 0ns), now);
  }
  hop.requests.erase(request);
  if (hop.requests.empty()) hops_.erase(entry);
}

std::optional<Duration> ReplyLags::GetLag(NodeId server, TimePoint now) const {
  const ServerState& state = servers_[server];
  if (state.sample_count == 0) return std::nullopt;
  return DecayEstimate(state.mean_lag, now - state.sample_time);
}

void ReplyLags::ExpireHops(TimePoint now) {
  while (!hops_.empty() &&
         now >= hops_.begin()->second.requests.back().send_time + reply_timeout_) {
    const Hop hop = std::move(hops_.extract(hops_.begin()).mapped());
    // If most replies are missing, the cause is more likely this node than the servers.
    if (!hop.median_latency) continue;
    for (const Request& request : hop.requests) AddSample(request.server, reply_timeout_, now);
  }
}

void ReplyLags::AddSample(NodeId server, Duration lag, TimePoint now) {
  ServerState& state = servers_[server];
  // Without the decay, one early reply would restore the old mean, and end the server's trial.
  state.mean_lag = GetLag(server, now).value_or(0ns);
  const Duration sample = std::min(lag, kMaxSampleRatio * (GetBaseLatency() + state.mean_lag));
  state.sample_count = std::min(state.sample_count + 1, kSmoothingSampleCount);
  const double weight =
      std::max(1.0 / state.sample_count,
               std::min(kMaxSparseSampleWeight,
                        kSampleWeightPerSecond * ToSeconds(now - state.sample_time)));
  state.mean_lag += std::chrono::round<Duration>((sample - state.mean_lag) * weight);
  state.sample_time = now;
}

}  // namespace neurocut::dataflow
