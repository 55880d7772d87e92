#include "training/report_queue.h"

#include "runtime/cluster_version.h"
#include "runtime/process_probe.h"
#include "training/large_cluster.h"

namespace neurocut::training {
namespace {

// Queries share probes, which bounds the coordinator's work however many clients poll.
constexpr int kMaxProbesPerStatusInterval = 4;
// Fewer servers of a group are probed directly, which does not depend on the links between them.
constexpr size_t kMinRelayedGroupSize = 4;

}  // namespace

ReportQueue::ReportQueue(dataflow::FailureDetector& environment, const ReplicaTracker& replicas,
                         const replication::PeerTracker& peers)
    : environment_(environment), replicas_(replicas), peers_(peers), clock_(environment) {}

void ReportQueue::Submit(NodeId gateway, uint64_t request_id) {
  const TimePoint now = environment_.GetTime();
  if (queries_.try_emplace(request_id, Query{gateway, now}).second) last_arrival_time_ = now;
}

void ReportQueue::HandleProbeReply(NodeId node, const wire::ProcessProbeReply& reply) {
  const TimePoint probe_time = clock_.GetTimestampTime(reply.timestamp());
  const auto add_result = [&](NodeId probed_node, uint64_t incarnation) {
    ProbeResult& result = results_[probed_node];
    if (probe_time > result.probe_time) result = {probe_time, incarnation};
  };
  add_result(node, reply.incarnation());
  for (const auto& entry : reply.relayed_replies()) {
    const NodeId server(entry.server());
    if (environment_.topology().IsServer(server)) add_result(server, entry.incarnation());
  }
}

std::optional<uint64_t> ReportQueue::FindReportedIncarnation(NodeId node) const {
  if (!environment_.topology().IsMember(node)) return std::nullopt;
  const runtime::Role role = environment_.topology().GetRole(node);
  if (role == runtime::Role::kServer) {
    const wire::ServerStatus* status = replicas_.FindStatus(node);
    return status == nullptr ? std::nullopt : std::optional(status->timestamp().incarnation());
  }
  if (!peers_.IsAlive(node)) return std::nullopt;
  return role == runtime::Role::kGateway ? runtime::kGatewayIncarnation
                                         : peers_.GetHeartbeat(node).timestamp().incarnation();
}

bool ReportQueue::IsConfirmedSince(NodeId node, TimePoint time) const {
  const ProbeResult& result = results_[node];
  return node == environment_.self() ||
         (result.probe_time >= time && result.incarnation == FindReportedIncarnation(node));
}

bool ReportQueue::IsAwaited(NodeId node, TimePoint time) const {
  return !IsConfirmedSince(node, time) && FindReportedIncarnation(node) &&
         !environment_.IsUnreachable(node);
}

bool ReportQueue::IsComplete(Query& query) const {
  if (environment_.GetTime() >= query.arrival_time + environment_.tuning().ping_timeout)
    return true;
  for (NodeId& node = query.awaited_node; node.value() < environment_.topology().node_count();
       node = node.GetNext()) {
    if (IsAwaited(node, query.arrival_time)) return false;
  }
  return true;
}

// A burst of one probe for each of 1,000 servers would delay the coordinator's heartbeats.
void ReportQueue::SendRelayedProbes(wire::Envelope message, runtime::ServerSet& nodes) {
  const runtime::Topology& topology = environment_.topology();
  ++probe_round_count_;
  for (PartitionId partition; partition.value() < topology.partition_count;
       partition = partition.GetNext()) {
    const std::vector<NodeId> members = nodes.ListGroupMembers(topology, partition);
    if (members.size() < kMinRelayedGroupSize) continue;
    // The last members are trainers. They take turns, since one may be down.
    const NodeId relay = members[members.size() - 1 - probe_round_count_ % (members.size() / 2)];
    message.mutable_process_probe()->clear_relayed_servers();
    for (const NodeId member : members) {
      nodes.Erase(member);
      if (member != relay) message.mutable_process_probe()->add_relayed_servers(member.value());
    }
    environment_.Send(relay, message);
  }
}

void ReportQueue::SendProbesIfDue() {
  const runtime::Tuning& tuning = environment_.tuning();
  const TimePoint now = environment_.GetTime();
  const Duration interval =
      tuning.GetStatusInterval(environment_.topology()) / kMaxProbesPerStatusInterval;
  const bool is_resend = last_probe_time_ >= last_arrival_time_;
  if (now < last_probe_time_ + (is_resend ? tuning.GetPollInterval() : interval)) return;
  last_probe_time_ = now;
  runtime::ServerSet nodes;
  for (NodeId node; node.value() < environment_.topology().node_count(); node = node.GetNext()) {
    if (!IsConfirmedSince(node, last_arrival_time_) && FindReportedIncarnation(node)) {
      nodes.Insert(node);
    }
  }
  wire::Envelope message;
  *message.mutable_process_probe()->mutable_timestamp() = clock_.TakeTimestamp();
  if (IsLargeCluster(environment_.topology()) &&
      environment_.GetClusterVersion() >= runtime::kClusterVersion5) {
    SendRelayedProbes(message, nodes);
  }
  environment_.Multicast(nodes.ListServers(), message);
}

void ReportQueue::SendAnswer(uint64_t request_id, const Query& query,
                             const wire::ClusterReport& report) {
  wire::Envelope message;
  wire::QueryReply& reply = *message.mutable_query_reply();
  reply.set_request_id(request_id);
  *reply.mutable_report() = report;
  for (wire::NodeReport& node : *reply.mutable_report()->mutable_nodes()) {
    if (node.health() == wire::NodeReport::HEALTHY &&
        !IsConfirmedSince(NodeId(node.node()), query.arrival_time)) {
      node.set_health(wire::NodeReport::LAGGING);
      node.set_lag_reason("no answer to a probe");
    }
  }
  environment_.Send(query.gateway, message);
}

void ReportQueue::Advance(absl::FunctionRef<wire::ClusterReport()> make_report) {
  if (queries_.empty()) return;
  SendProbesIfDue();
  std::optional<wire::ClusterReport> report;
  for (auto entry = queries_.begin(); entry != queries_.end();) {
    if (!IsComplete(entry->second)) {
      ++entry;
      continue;
    }
    if (!report) report = make_report();
    SendAnswer(entry->first, entry->second, *report);
    entry = queries_.erase(entry);
  }
}

}  // namespace neurocut::training
