#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "dataflow/hedge_policy.h"
#include "runtime/node_table.h"

namespace neurocut::dataflow {

// Estimates how much each server delays the hops of live passes (journal/late-scores.md).
//
// A request's lag is the time by which its latency exceeds that of its hop's median reply, or 0.
// That leaves out the router's own stalls, which delay all replies of a hop, and exceed the
// differences between servers. A hop ends with its last reply, so an early one gains nothing.
class ReplyLags {
 public:
  using HopId = std::pair<uint64_t, uint32_t>;  // A pass id and a stage index.

  // A request without a reply after `reply_timeout` counts as answered then.
  explicit ReplyLags(Duration reply_timeout) : reply_timeout_(reply_timeout) {}

  // `partition_count` is that of the hop. Ignores a hop with too few partitions for a comparison.
  void RecordRequest(HopId hop_id, size_t partition_count, NodeId server, TimePoint now);
  // Call it also for a reply that a hedge has overtaken. Ignores one without a recorded request.
  void RecordReply(HopId hop_id, NodeId server, bool is_declined, TimePoint now);

  // The latency of a usual median reply. It is the part of a latency that GetLag leaves out.
  Duration GetBaseLatency() const { return median_latency_.value().value_or(0ns); }
  // The mean, which decays while `server` has no samples. Absent before its first.
  std::optional<Duration> GetLag(NodeId server, TimePoint now) const;

 private:
  struct Request {
    NodeId server;
    TimePoint send_time;
  };
  struct Hop {
    size_t early_reply_count = 0;  // Of those still missing, up to and including the median one.
    std::optional<Duration> median_latency;
    std::vector<Request> requests;  // Those without a reply, by send time. Never empty.
  };
  struct ServerState {
    Duration mean_lag{};
    uint32_t sample_count = 0;  // It saturates.
    TimePoint sample_time = kDistantPast;
  };

  void ExpireHops(TimePoint now);
  void AddSample(NodeId server, Duration lag, TimePoint now);

  const Duration reply_timeout_;
  std::map<HopId, Hop> hops_;  // Pass ids ascend with time.
  QuantileTracker median_latency_{0.5};
  runtime::NodeTable<ServerState> servers_;
};

}  // namespace neurocut::dataflow
