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
// A request's lag is its latency minus that of its hop's first reply. That leaves out the router's
// own stalls, which delay all replies of a hop, and exceed the differences between servers. A hop
// ends with its last reply, so the estimate is a root mean square, which weights rare large lags.
class ReplyLags {
 public:
  using HopId = std::pair<uint64_t, uint32_t>;  // A pass id and a stage index.

  // A request without a reply after `reply_timeout` counts as answered then.
  explicit ReplyLags(Duration reply_timeout) : reply_timeout_(reply_timeout) {}

  // `partition_count` is that of the hop. Ignores a hop with too few partitions for a comparison.
  void RecordRequest(HopId hop_id, size_t partition_count, NodeId server, TimePoint now);
  // Call it also for a reply that a hedge has overtaken. Ignores one without a recorded request.
  void RecordReply(HopId hop_id, NodeId server, bool is_declined, TimePoint now);

  // The latency of a usual first reply. It is the part of a latency that GetLag leaves out.
  Duration GetBaseLatency() const { return first_latency_.value().value_or(0ns); }
  // Absent before the first sample of `server`.
  std::optional<Duration> GetLag(NodeId server) const;
  TimePoint GetSampleTime(NodeId server) const { return servers_[server].sample_time; }

 private:
  struct Request {
    NodeId server;
    TimePoint send_time;
  };
  struct Hop {
    std::optional<Duration> first_latency;
    std::optional<Duration> median_latency;
    size_t until_median = 0;
    std::vector<Request> requests;  // Those without a reply, by send time. Never empty.
  };
  struct ServerState {
    double lag_seconds = 0;
    double b[3] = {};
    uint32_t sample_count = 0;  // It saturates.
    TimePoint sample_time = kDistantPast;
  };

  void ExpireHops(TimePoint now);
  void AddSample(NodeId server, Duration lag, TimePoint now, Duration late = 0ns);

  const Duration reply_timeout_;
  std::map<HopId, Hop> hops_;  // Pass ids ascend with time.
  QuantileTracker first_latency_{0.5};
  runtime::NodeTable<ServerState> servers_;
};

}  // namespace neurocut::dataflow
