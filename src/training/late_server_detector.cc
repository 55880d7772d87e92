#include "training/late_server_detector.h"

#include <algorithm>
#include <utility>

#include "training/large_cluster.h"

namespace neurocut::training {
namespace {

constexpr Duration kMinProbeInterval = 10ms;
// Keeps the probes of one call at 500 a second.
constexpr Duration kProbeIntervalPerServer = 2ms;
// There, a server is late only after the pause timeout, which is many of the usual intervals.
constexpr Duration kMinLargeClusterProbeInterval = 40ms;
constexpr int kLargeClusterProbeIntervalFactor = 2;
// Repeating work takes longer than a shorter stall.
constexpr Duration kMinLateTimeout = 15ms;
constexpr int kRoundTripsPerLateTimeout = 3;

}  // namespace

LateServerDetector::LateServerDetector(runtime::Environment& environment, StepDelays& delays)
    : environment_(environment), delays_(delays), probe_id_(environment.DrawRandomBits()) {}

Duration LateServerDetector::GetProbeInterval(size_t server_count) {
  return std::max<Duration>(kMinProbeInterval,
                            kProbeIntervalPerServer * static_cast<int64_t>(server_count));
}

Duration LateServerDetector::ChooseProbeInterval(size_t server_count) const {
  const Duration interval = GetProbeInterval(server_count);
  if (!IsLargeCluster(environment_.topology())) return interval;
  return std::max(kMinLargeClusterProbeInterval, kLargeClusterProbeIntervalFactor * interval);
}

Duration LateServerDetector::GetSilence(NodeId server) const {
  const auto found = silence_start_times_.find(server);
  return found == silence_start_times_.end() ? Duration() : environment_.GetTime() - found->second;
}

void LateServerDetector::SendProbe(NodeId server) {
  const TimePoint now = environment_.GetTime();
  probe_times_[server] = now;
  wire::Envelope message;
  wire::Timestamp& timestamp = *message.mutable_process_probe()->mutable_timestamp();
  timestamp.set_incarnation(probe_id_);
  timestamp.set_time_ns(Duration(now.time_since_epoch()).count());
  environment_.Send(server, message);
}

void LateServerDetector::ProbeServers(std::span<const NodeId> servers, TimePoint start_time) {
  const TimePoint now = environment_.GetTime();
  // Probes must not add to an overload of this node or its network.
  const Duration interval =
      std::max(ChooseProbeInterval(servers.size()), 2 * round_trip_.value().value_or(0s));
  for (const NodeId server : servers) {
    if (now < std::max(start_time, probe_times_[server]) + interval) continue;
    if (silence_start_times_.try_emplace(server, now).second) SendProbe(server);
  }
}

void LateServerDetector::CheckProbes(const runtime::ServerSet& view) {
  const TimePoint now = environment_.GetTime();
  const Duration pause_timeout = environment_.tuning().pause_timeout;
  // A server must be late well before its silence removes it from the view. In a large cluster that
  // takes longer, and so does a repeated pass.
  const Duration timeout =
      IsLargeCluster(environment_.topology())
          ? pause_timeout
          : std::min(pause_timeout / 2,
                     std::max(kMinLateTimeout, round_trip_.value().value_or(pause_timeout) *
                                                   kRoundTripsPerLateTimeout));
  // After a stall of this process, the replies may still be unread.
  const bool has_stalled = now - std::exchange(check_time_, now) > kCheckInterval + timeout / 2;
  std::erase_if(silence_start_times_, [&](const auto& entry) {
    if (view.Contains(entry.first)) return false;
    late_servers_.Erase(entry.first);
    return true;
  });
  const Duration resend_interval =
      std::max(pause_timeout / 2, ChooseProbeInterval(silence_start_times_.size()));
  for (const auto& [server, start_time] : silence_start_times_) {
    if (!has_stalled && now - start_time >= timeout) late_servers_.Insert(server);
    // A probe or its reply may be lost.
    if (now >= probe_times_[server] + resend_interval) SendProbe(server);
  }
}

void LateServerDetector::HandleProbeReply(NodeId server, const wire::ProcessProbeReply& reply) {
  if (reply.timestamp().incarnation() != probe_id_ || silence_start_times_.erase(server) == 0) {
    return;
  }
  const TimePoint now = environment_.GetTime();
  const Duration round_trip = now - TimePoint(Duration(reply.timestamp().time_ns()));
  round_trip_.AddSample(round_trip);
  // No trace shows the wait that a repetition has avoided.
  if (late_servers_.Contains(server))
    delays_.AddSample(server, {round_trip, wire::Wait::STALL}, now);
  late_servers_.Erase(server);
}

}  // namespace neurocut::training
