#pragma once

#include <map>
#include <optional>
#include <span>

#include "dataflow/hedge_policy.h"
#include "runtime/environment.h"
#include "runtime/server_set.h"
#include "training/step_delays.h"

namespace neurocut::training {

// Probes the servers that an attempt waits for. One is late while its probe has been unanswered for
// several times the usual round trip. That only gets work repeated elsewhere, so the timeout is far
// shorter than the one that removes a server from the view.
class LateServerDetector {
 public:
  // The arguments must outlive this object. `delays` gets the delay of each late reply.
  LateServerDetector(runtime::Environment& environment, StepDelays& delays);

  // The shortest interval at which each of `server_count` awaited servers is probed.
  static Duration GetProbeInterval(size_t server_count);

  const runtime::ServerSet& late_servers() const { return late_servers_; }
  // Since the first unanswered probe, or 0.
  Duration GetSilence(NodeId server) const;

  // Probes those of `servers` that are due. The wait for them began at `start_time`.
  void ProbeServers(std::span<const NodeId> servers, TimePoint start_time);
  // Updates late_servers(), and forgets the servers outside `view`. While an attempt runs, it must
  // be called at least every kCheckInterval.
  void CheckProbes(const runtime::ServerSet& view);
  // Ignores the reply to any other sender's probe.
  void HandleProbeReply(NodeId server, const wire::ProcessProbeReply& reply);

  static constexpr Duration kCheckInterval = 5ms;

 private:
  Duration ChooseProbeInterval(size_t server_count) const;
  void SendProbe(NodeId server);

  runtime::Environment& environment_;
  StepDelays& delays_;
  const uint64_t probe_id_;  // The incarnation in the timestamps of this object's probes.
  runtime::NodeTable<TimePoint> probe_times_{kDistantPast};  // Of each server's last probe.
  std::map<NodeId, TimePoint> silence_start_times_;  // Of the servers with an unanswered probe.
  runtime::ServerSet late_servers_;                  // All are in silence_start_times_.
  dataflow::QuantileTracker round_trip_{0.9};
  TimePoint check_time_ = kDistantPast;
};

}  // namespace neurocut::training
