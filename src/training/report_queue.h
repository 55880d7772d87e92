#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "dataflow/failure_detector.h"
#include "replication/peer_tracker.h"
#include "runtime/server_set.h"
#include "runtime/timestamp_clock.h"
#include "training/replica_tracker.h"

namespace neurocut::training {

// The coordinator's report queries, from arrival to answer. A node's last report may be that of a
// process that has since ended, with or without closing its links. So a node is HEALTHY only if the
// process that sent the report has answered a probe from after the query's arrival.
class ReportQueue {
 public:
  // The arguments must outlive this object.
  ReportQueue(dataflow::FailureDetector& environment, const ReplicaTracker& replicas,
              const replication::PeerTracker& peers);

  // `request_id` may be that of a waiting query.
  void Submit(NodeId gateway, uint64_t request_id);
  void HandleProbeReply(NodeId node, const wire::ProcessProbeReply& reply);
  // Sends the probes that are due, and answers the queries that wait for no node any more.
  void Advance(absl::FunctionRef<wire::ClusterReport()> make_report);

 private:
  struct Query {
    NodeId gateway;
    TimePoint arrival_time;
    NodeId awaited_node;  // The query no longer waits for any node with a lower id.
  };
  struct ProbeResult {
    TimePoint probe_time = kDistantPast;
    uint64_t incarnation = 0;
  };

  // Of the node's last report, or nothing if that is not recent.
  std::optional<uint64_t> FindReportedIncarnation(NodeId node) const;
  bool IsConfirmedSince(NodeId node, TimePoint time) const;
  bool IsAwaited(NodeId node, TimePoint time) const;
  // Advances query.awaited_node.
  bool IsComplete(Query& query) const;
  // Removes from `nodes` the servers that get `message` through another member of their group.
  void SendRelayedProbes(wire::Envelope message, runtime::ServerSet& nodes);
  void SendProbesIfDue();
  void SendAnswer(uint64_t request_id, const Query& query, const wire::ClusterReport& report);

  dataflow::FailureDetector& environment_;
  const ReplicaTracker& replicas_;
  const replication::PeerTracker& peers_;
  const runtime::TimestampClock clock_;
  std::map<uint64_t, Query> queries_;  // By ReportQuery.request_id. Each ends within ping_timeout.
  runtime::NodeTable<ProbeResult> results_;
  TimePoint last_arrival_time_ = kDistantPast;
  TimePoint last_probe_time_ = kDistantPast;
  size_t probe_round_count_ = 0;
};

}  // namespace neurocut::training
