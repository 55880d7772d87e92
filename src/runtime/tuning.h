// The protocol's timeouts and limits. They affect how soon work is done, never a result. A constant
// that only paces or bounds one node's own work stays beside its code.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "runtime/topology.h"

namespace neurocut::runtime {

enum class TrainerMode {
  kAutomatic,  // Dedicated in a large cluster, and otherwise shared.
  kShared,     // Every server scores and trains.
  kDedicated,  // In a group of three or more, up to three fifths train and the rest score.
  // Like kDedicated, but scorers also compute the passes of large steps. That gave half as much
  // training again on 400 servers. It is not the default, because a paused scorer then costs an
  // attempt, and busy scorers stretched simulated commit gaps past 1 s. Choose it if training falls
  // behind while scorers are mostly idle (journal/many-machines.md).
  kOverflow,
};

// Every node of a cluster must have the same values.
struct Tuning {
  // Admission keeps scores within this latency.
  Duration score_latency_target = 50ms;
  // During an overload, the mean latency is held at this share of the target, or at a larger one
  // while few scores are late.
  double overload_latency_share = 0.6;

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
  // A silent node is awaited for this long where replacing it is costly, and states are kept for as
  // long, so that it can catch up from deltas. It must exceed kMaxVersionAge.
  Duration max_pause_duration = 3s;
  // A failure counts against a node or a producer for this long.
  Duration stability_window = 10s;
  // The first record waits this long for all servers, once it has one for each partition.
  Duration startup_timeout = 5s;
  Duration disk_timeout = 20s;  // For one chunk of a checkpoint.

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

  // Passes. Sizes are in standard rows; see WorkEstimator.

  uint64_t standard_row_work = 20'000;
  uint32_t max_scoring_pass_size = 160;
  uint32_t max_live_request_size = 64;  // A larger request with several rows is bulk scoring.
  // Of one gateway's passes of one class. More work waits in the gateway, which can still drop it.
  uint32_t max_running_scoring_size = 2560;
  uint32_t training_pass_size = 512;
  uint32_t max_training_pass_size = 1024;  // In a step with many passes.
  // A pass is abandoned and split once it has done this many times the work of a full one.
  uint32_t pass_budget_factor = 4;
  // A gateway starts a scoring pass after this share of a typical pass's duration.
  double pass_interval_share = 0.6;
  Duration min_pass_interval = 2ms;  // While another pass is in flight.
  // A request is hedged after this multiple of the 90th percentile of its stage's latency.
  double live_hedge_factor = 1.25;
  double background_hedge_factor = 2.5;
  double max_hedge_share = 0.1;  // Of all requests.
  // A gateway whose passes take this many times as long as half of its peers' forwards its
  // requests.
  double forwarding_slowdown_factor = 1.3;
  // Passes within this share of the latency target are fast enough, whatever the peers' take.
  double forwarding_latency_share = 0.3;
  Duration GetMinForwardingPassDuration() const {
    return std::chrono::round<Duration>(forwarding_latency_share * score_latency_target);
  }

  // Steps.

  TrainerMode trainer_mode = TrainerMode::kAutomatic;
  uint32_t max_router_count = 256;
  uint32_t max_passes_per_router = 4;  // In flight.
  uint32_t max_owner_count = 10;       // In one group, whose owners all exchange gradients.
  // With the time to detect a paused server and to repeat a small step, this is under a second.
  Duration target_step_duration = 400ms;
  // An attempt fails if no server computes any of it for this long.
  Duration progress_timeout = 5s;
  // A batch whose rows together visit more connections is rejected.
  uint64_t max_batch_visit_count = 1'000'000'000;
  // So is one whose passes do more work, which counts active neurons too; see dataflow::PassResult.
  uint64_t max_batch_work = 2'000'000'000;
  // On each server, a step and the old values of recent ones may together use this much memory plus
  // a quarter of the partition's.
  uint64_t base_step_memory_bytes = 500'000'000;
  // A step may use a segment for this many versions after it was written. The coordinator renews
  // those of a step that takes longer.
  uint64_t segment_lifetime_versions = 128;
  // An export or a rollback may use a quarter of a partition's memory again, and at least this.
  uint64_t min_spare_memory_bytes = uint64_t{1} << 30;
};

}  // namespace neurocut::runtime
