#include "dataflow/reply_lags.h"

#include <algorithm>
#include <cmath>
#include "base/knob_trace.h"

namespace neurocut::dataflow {
namespace {

// With fewer, a server's own reply is too often the reference. Such placements usually share one
// machine, where a latency is mostly queueing, which the faster mean of ReplicaSelector follows.
constexpr size_t kMinPartitionCount = 5;
constexpr uint32_t kSmoothingSampleCount = 32;
// A server that is used only every few seconds may have changed since its last sample. The weight
// of a new one grows by this much for each second since then, up to kMaxSparseSampleWeight.
constexpr double kSampleWeightPerSecond = 0.25;
constexpr double kMaxSparseSampleWeight = 0.3;
// Of the expected latency. The bound keeps one long pause from excluding a server for minutes.
constexpr double kMaxSampleRatio = 4;

}  // namespace

void ReplyLags::RecordRequest(HopId hop_id, size_t partition_count, NodeId server, TimePoint now) {
  if (partition_count < kMinPartitionCount) return;
  static double variant = 0;
  if (const double v = Knob("v", 0); v != variant) { variant = v; for (ServerState& state : servers_) state = {}; }
  ExpireHops(now);
  const auto [entry, is_new] = hops_.try_emplace(hop_id);
  Hop& hop = entry->second;
  if (is_new) hop.requests.reserve(partition_count);
  if (is_new) hop.until_median = partition_count / 2;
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
    if (!hop.first_latency) first_latency_.AddSample(hop.first_latency.emplace(latency));
    if (!hop.median_latency && --hop.until_median == 0) hop.median_latency = latency;
    AddSample(server, std::max<Duration>(latency - *hop.first_latency, 0ns), now, std::max<Duration>(latency - hop.median_latency.value_or(latency), 0ns));
  }
  hop.requests.erase(request);
  if (hop.requests.empty()) hops_.erase(entry);
}

std::optional<Duration> ReplyLags::GetLag(NodeId server) const {
  const ServerState& state = servers_[server];
  if (state.sample_count == 0) return std::nullopt;
  const int mode = Knob("lag", 0);
  return std::chrono::round<Duration>((mode <= 0 ? state.lag_seconds : state.b[mode - 1]) * 1s);
}

void ReplyLags::ExpireHops(TimePoint now) {
  while (!hops_.empty() &&
         now >= hops_.begin()->second.requests.back().send_time + reply_timeout_) {
    const Hop hop = std::move(hops_.extract(hops_.begin()).mapped());
    // Without any reply, the cause is more likely this node than the servers.
    if (!hop.first_latency) continue;
    for (const Request& request : hop.requests) AddSample(request.server, reply_timeout_, now, reply_timeout_);
  }
}

void ReplyLags::AddSample(NodeId server, Duration lag, TimePoint now, Duration late) {
  ServerState& state = servers_[server];
  if (Knob("persist", 0) && state.sample_count != 0) {
    const double factor = 1 / (1 + ToSeconds(now - state.sample_time) * Knob("decay", 1) / 10);
    state.lag_seconds *= factor;
    for (double& b : state.b) b *= factor;
  }
  double sample = ToSeconds(lag);
  if (state.sample_count != 0) {
    sample = std::min(sample, kMaxSampleRatio * (ToSeconds(GetBaseLatency()) + state.lag_seconds));
  }
  state.sample_count = std::min(state.sample_count + 1, kSmoothingSampleCount);
  const double weight =
      std::max(1.0 / state.sample_count,
               std::min(kMaxSparseSampleWeight,
                        kSampleWeightPerSecond * ToSeconds(now - state.sample_time)));
  state.lag_seconds =
      std::sqrt(std::lerp(state.lag_seconds * state.lag_seconds, sample * sample, weight));
  const double x = std::min(ToSeconds(late), 9e-3);
  state.b[0] = std::lerp(state.b[0], x, weight);
  state.b[1] = std::sqrt(std::lerp(state.b[1] * state.b[1], x * x, weight));
  state.b[2] = std::lerp(state.b[2], x, std::max({1.0 / 96, state.sample_count < 32 ? weight : 0, std::min(kMaxSparseSampleWeight, kSampleWeightPerSecond * ToSeconds(now - state.sample_time))}));
  state.sample_time = now;
}

}  // namespace neurocut::dataflow
