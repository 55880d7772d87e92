#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "runtime/environment.h"
#include "training/participants.h"

namespace neurocut::training {

// One round of the coordinator's probes, which finds the participants that are silent.
//
// A server that has not answered after half of the timeout is also probed through two members of
// its group. An answer on that path shows that only its link to the coordinator has stalled, and
// extends its timeout. If several servers are that late, the round grows to all participants.
class ProbeRound {
 public:
  static constexpr Duration kMinTimeout = 120ms;

  // The reference arguments must outlive this object. `timeout_scale` multiplies every timeout.
  ProbeRound(runtime::Environment& environment, const Participants& participants, int timeout_scale,
             bool checks_peers);

  TimePoint start_time() const { return start_time_; }
  // After the round has ended, these are the silent servers. Ascending.
  std::vector<NodeId> ListAwaitedServers() const;

  // Probes those of `servers` that this round has not probed yet.
  void ProbeServers(std::vector<NodeId> servers);
  // Returns whether `reply` is the first direct answer of `sender` in this round.
  bool HandleReply(NodeId sender, const wire::ProbeReply& reply);
  // A link failure after a probe counts as that server's silence, without waiting.
  void HandleLinkFailure(NodeId server);
  // Returns when to call it again, or kDistantPast once the round has ended.
  TimePoint Advance();

 private:
  struct AwaitedServer {
    TimePoint probe_time;
    TimePoint deadline;
    bool is_probed_indirectly = false;
    bool has_link_failure = false;
  };

  void ProbeLateServers();
  void ProbeIndirectly(NodeId server);
  bool IsWholePartitionSilent() const;

  runtime::Environment& environment_;
  const Participants& participants_;
  const int timeout_scale_;
  const Duration timeout_;
  const TimePoint start_time_;
  wire::Envelope probe_;
  runtime::ServerSet probed_servers_;
  size_t probed_count_ = 0;
  std::map<NodeId, AwaitedServer> awaited_servers_;
  TimePoint min_deadline_ = kDistantPast;  // Applies to every awaited server.
};

}  // namespace neurocut::training
