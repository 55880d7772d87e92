// The protocol's timeouts and limits. They affect how soon work is done, never a result. A constant
// that only paces or bounds one node's own work stays beside its code.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "runtime/pass_tuning.h"
#include "runtime/scoring_tuning.h"
#include "runtime/step_tuning.h"
#include "runtime/storage_tuning.h"
#include "runtime/topology.h"

namespace neurocut::runtime {

// Every node of a cluster must have the same values. The timeouts that the subsystems share stand
// here, and each subsystem's own settings in its member.
struct Tuning {
  // Failure detection.

  // An awaited peer is pinged after this much silence.
  Duration ping_delay = 40ms;
  // A server that answers no node's ping for this long is paused or down. Virtual machines on
  // shared hosts stall for up to 100 ms.
  Duration pause_timeout = 120ms;
  // A link that carries nothing for this long is broken. A TCP retransmission timeout stalls a
  // working link for up to 300 ms.
  Duration link_timeout = 350ms;
  // A peer that answers no ping for this long is unreachable.
  Duration ping_timeout = 500ms;
  // After this long, a request that takes little work is sent elsewhere or fails.
  Duration GetReplyTimeout() const { return 2 * ping_timeout; }
  // A report or a new state reaches every node within this time, even after three TCP
  // retransmission timeouts.
  Duration GetPropagationTimeout() const { return 4 * ping_timeout; }
  // A silent or slow server is awaited for this long where going on without it is costly.
  Duration replica_wait_timeout = 3s;
  // A failure counts against a node or a producer for this long.
  Duration stability_window = 10s;
  // The first record waits this long for all servers, once it has one for each partition.
  Duration startup_timeout = 5s;

  // Periodic messages.

  // Between controllers. It exceeds a round trip, so it is also the delay before a resend to them.
  Duration heartbeat_interval = 25ms;
  // Of empty steps, of version reads on an idle gateway, and of other polls and retries.
  Duration GetPollInterval() const { return 4 * heartbeat_interval; }
  // How often each server reports. It grows with the cluster, which keeps a controller's share at
  // about a thousand messages a second. Stalls are found by probes, not by missing reports.
  Duration GetStatusInterval(const Topology& topology) const {
    return std::max<Duration>(GetPollInterval(), topology.server_count() * 1ms);
  }
  // A server whose last report is older counts as down.
  Duration GetStatusTimeout(const Topology& topology) const {
    return GetReplyTimeout() + 2 * GetStatusInterval(topology);
  }
  // Before an excluded server may return to the view.
  Duration GetMinReadmissionDelay() const { return 2 * GetPollInterval(); }

  // Elections.

  Duration GetMinCoordinatorTimeout() const { return 6 * heartbeat_interval; }
  // Controllers become candidates in turn, starting after the last coordinator.
  Duration GetCandidacyStagger() const { return 2 * heartbeat_interval; }
  // The votes thus arrive before the first candidate needs them.
  Duration GetPreVoteTimeout() const { return GetMinCoordinatorTimeout() - GetCandidacyStagger(); }
  // For a controller whose log lags, or that is worse connected than another.
  Duration GetFallbackCandidateDelay() const { return 2 * GetMinCoordinatorTimeout(); }
  // A coordinator resigns after it has been worse connected than a peer for this long, and then is
  // no candidate for as long. Controllers notice a failure or a return at slightly different times.
  Duration GetPoorConnectivityTimeout() const { return 2 * ping_timeout; }

  // Clients.

  Duration request_timeout = 10s;  // Of a training batch or an export call.
  Duration session_timeout = 60s;  // Of an idle export or checkpoint stream.
  // Longer than a client takes to move from a silent gateway to the next.
  Duration GetExportLeaseDuration() const { return 3 * request_timeout; }

  // Subsystems.

  PassTuning passes;
  ScoringTuning scoring;
  StepTuning steps;
  StorageTuning storage;
};

}  // namespace neurocut::runtime
