#include "replication/report_table.h"

#include "runtime/identifiers.h"
#include "runtime/traffic_counters.h"

namespace neurocut::replication {

ReportTable::ReportTable(runtime::Environment& environment)
    : environment_(environment),
      min_gap_(environment.tuning().ping_timeout +
               environment.tuning().GetStatusInterval(environment.topology())),
      entries_(environment.topology().node_count(),
               {.report_time = environment.GetTime(), .gap_end_time = environment.GetTime()}),
      links_(environment.topology().node_count()) {}

bool ReportTable::ObserveReport(NodeId node, const wire::Timestamp& timestamp,
                                const wire::FailureReport& report) {
  Entry& entry = entries_[node.value()];
  if (timestamp.incarnation() == entry.timestamp.incarnation() &&
      timestamp.time_ns() < entry.timestamp.time_ns()) {
    return false;
  }
  const TimePoint now = environment_.GetTime();
  if (now - std::exchange(entry.report_time, now) >= min_gap_) entry.gap_end_time = now;
  entry.timestamp = timestamp;
  entry.is_disk_stalled = report.is_disk_stalled();
  links_.SetUnreachableNodes(node, runtime::ServerSet(report.unreachable_nodes()));
  return true;
}

void ReportTable::ObserveServerStatus(NodeId server, const wire::ServerStatus& status) {
  if (environment_.topology().GetRole(server) != runtime::Role::kServer ||
      !ObserveReport(server, status.timestamp(), status.failures())) {
    return;
  }
  Entry& entry = entries_[server.value()];
  entry.state = status.has_state() ? std::optional(status.state()) : std::nullopt;
  entry.has_missing_state = status.has_missing_state();
  entry.checkpoints = status.checkpoints();
}

void ReportTable::ObserveVersionRead(NodeId gateway, const wire::VersionRead& read) {
  if (environment_.topology().GetRole(gateway) != runtime::Role::kGateway) return;
  if (ObserveReport(gateway, read.timestamp(), read.failures()) && read.has_traffic()) {
    entries_[gateway.value()].traffic = read.traffic();
  }
}

wire::TrafficReport ReportTable::SumTraffic() const {
  wire::TrafficReport sum;
  for (uint32_t index = 0; index < environment_.topology().gateway_count; ++index) {
    const NodeId gateway = environment_.topology().GetGateway(index);
    if (!IsReporting(gateway)) continue;
    const wire::TrafficReport& traffic = entries_[gateway.value()].traffic;
    runtime::AddTrafficCounts(traffic.total(), 1, *sum.mutable_total());
    runtime::AddTrafficCounts(traffic.earlier(), 1, *sum.mutable_earlier());
  }
  return sum;
}

Duration ReportTable::GetSilenceDuration(NodeId node) const {
  return environment_.GetTime() - entries_[node.value()].report_time;
}

bool ReportTable::IsReporting(NodeId node) const {
  const runtime::Topology& topology = environment_.topology();
  return GetSilenceDuration(node) < (topology.GetRole(node) == runtime::Role::kGateway
                                         ? environment_.tuning().GetPropagationTimeout()
                                         : environment_.tuning().GetStatusTimeout(topology));
}

bool ReportTable::IsReportingSteadily(NodeId node) const {
  return GetSilenceDuration(node) < min_gap_ &&
         environment_.GetTime() - entries_[node.value()].gap_end_time >= min_gap_;
}

bool ReportTable::HoldsState(NodeId server, const wire::StateId& state,
                             const runtime::ServerSet& view) const {
  const Entry& entry = entries_[server.value()];
  return IsReporting(server) && entry.state &&
         (*entry.state == state || (view.Contains(server) && !entry.has_missing_state));
}

std::vector<std::vector<NodeId>> ReportTable::ListCheckpointReplicas(
    const wire::StateId& state) const {
  const runtime::Topology& topology = environment_.topology();
  std::vector<std::vector<NodeId>> replicas(topology.partition_count);
  for (NodeId server; server.value() < topology.server_count(); server = server.GetNext()) {
    const Entry& entry = entries_[server.value()];
    if (entry.is_disk_stalled || !IsReporting(server)) continue;
    for (const wire::HeldCheckpoint& checkpoint : entry.checkpoints) {
      if (checkpoint.state() == state && checkpoint.partition() < replicas.size()) {
        replicas[checkpoint.partition()].push_back(server);
      }
    }
  }
  return replicas;
}

}  // namespace neurocut::replication
