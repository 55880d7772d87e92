#pragma once

#include <optional>
#include <span>
#include <vector>

#include "dataflow/failure_detector.h"
#include "dataflow/role_assignment.h"
#include "runtime/server_set.h"

namespace neurocut::dataflow {

// Chooses the node for each request, by measured latency and outstanding requests.
class ReplicaSelector {
 public:
  // `detector` must outlive this object.
  explicit ReplicaSelector(FailureDetector& detector) : detector_(detector) {}

  FailureDetector& detector() const { return detector_; }
  // No server outside `view` is chosen.
  void set_view(runtime::ServerSet view) { view_ = std::move(view); }

  // If false, only a failed node adds a candidate. A gateway's spare nodes are trainers, which
  // scores must not slow while training is behind.
  void set_may_use_spare_nodes(bool may_use) { may_use_spare_nodes_ = may_use; }

  // Another node has found `servers` late.
  void set_late_servers(runtime::ServerSet servers) { late_servers_ = std::move(servers); }
  const runtime::ServerSet& late_servers() const { return late_servers_; }

  TimePoint GetRefusalTime(NodeId node) const { return nodes_[node].refusal_time; }
  // Whether `node` is in late_servers(), has refused a request lately, or has sent nothing for
  // `max_wait` after one.
  bool IsLate(NodeId node, Duration max_wait) const;
  // A late node is chosen only if no other remains.
  std::optional<NodeId> ChooseNode(const Route& route, const runtime::ServerSet& excluded,
                                   Duration max_wait) const;

  // Each request ends with exactly one of the three calls after this one.
  void RecordRequest(NodeId node);
  void RecordReply(NodeId node, Duration latency);
  void RecordRefusal(NodeId node);
  // The request is no longer needed, after `duration` without a reply.
  void RecordAbandonment(NodeId node, Duration duration);
  // `delay` is the wire::StageReply.queue_us of a live request. Each preferred node with a standing
  // queue adds one more node to the candidates, as a failed one does. But a node that replaces no
  // failed one is a candidate only while it has no such queue itself.
  void RecordQueueDelay(NodeId node, Duration delay);
  void RecordLag(NodeId node, Duration lag);
  double GetLag(NodeId node) const;
  bool is_live = false;
  mutable bool prefers_oldest = false;

 private:
  struct NodeState {
    // Returns `mean` as discounted for the time since the last request.
    Duration DecayMean(Duration mean, TimePoint now) const;

    double mean_square_lag = 0;
    int lag_count = 0;
    TimePoint lag_time = kDistantPast;
    Duration mean_latency{};
    Duration mean_queue_delay{};
    TimePoint request_time = kDistantPast;
    TimePoint refusal_time = kDistantPast;
    uint32_t outstanding_count = 0;
  };

  bool IsInView(NodeId node) const;

  FailureDetector& detector_;
  runtime::ServerSet view_;
  runtime::ServerSet late_servers_;
  bool may_use_spare_nodes_ = false;
  runtime::NodeTable<NodeState> nodes_;
};

}  // namespace neurocut::dataflow
