#include "replication/report_table.h"

#include "runtime/identifiers.h"
#include "runtime/traffic_counters.h"

namespace neurocut::replication {
namespace {

// A server is lossy after this many gaps in its reports, until as many reports as the window has
// arrive without one. A cut of any length is a single gap.
constexpr uint32_t kMinLossCount = 3;
constexpr int kLossWindowReportCount = 40;

}  // namespace

ReportTable::ReportTable(runtime::Environment& environment)
    : environment_(environment),
      entries_({.report_time = environment.GetTime(), .gap_end_time = environment.GetTime()}) {}

Duration ReportTable::GetMinGap() const {
  return environment_.tuning().ping_timeout +
         environment_.tuning().GetStatusInterval(environment_.topology());
}

bool ReportTable::HasSlowReports() const {
  const runtime::Tuning& tuning = environment_.tuning();
  return tuning.GetStatusInterval(environment_.topology()) > tuning.GetPollInterval();
}

bool ReportTable::ObserveReport(NodeId node, const wire::Timestamp& timestamp,
                                const wire::FailureReport& report) {
  Entry& entry = entries_[node];
  if (timestamp.incarnation() == entry.timestamp.incarnation() &&
      timestamp.time_ns() < entry.timestamp.time_ns()) {
    return false;
  }
  const TimePoint now = environment_.GetTime();
  if (now - std::exchange(entry.report_time, now) >= GetMinGap()) {
    entry.gap_end_time = now;
    if (HasSlowReports() && environment_.topology().IsServer(node)) links_.MarkReachable(node);
  }
  entry.timestamp = timestamp;
  entry.is_disk_stalled = report.is_disk_stalled();
  runtime::ServerSet unreachable_nodes(report.unreachable_nodes());
  for (const NodeId peer : unreachable_nodes.ListServers()) {
    // The node may not have pinged the peer since its return.
    if (HasSlowReports() && environment_.topology().IsServer(peer) &&
        now < entries_[peer].gap_end_time + GetMinGap()) {
      unreachable_nodes.Erase(peer);
    }
  }
  links_.SetUnreachableNodes(node, std::move(unreachable_nodes));
  return true;
}

bool ReportTable::IsCutOffFromGateway(NodeId server) const {
  const runtime::Topology& topology = environment_.topology();
  const std::vector<NodeId>& members = topology.ListGroupMembers(topology.GetPartition(server));
  return std::ranges::any_of(topology.gateways, [&](NodeId gateway) {
    return IsReportingSteadily(gateway) && !links_.AreConnected(gateway, server) &&
           links_.CountConnected(gateway, members) != 0;
  });
}

std::optional<PartitionId> ReportTable::FindUnreachablePartition(
    NodeId gateway, const runtime::ServerSet& servers) const {
  const runtime::Topology& topology = environment_.topology();
  for (PartitionId partition; partition.value() < topology.partition_count;
       partition = partition.GetNext()) {
    const std::vector<NodeId> members = servers.ListGroupMembers(topology, partition);
    if (!members.empty() && links_.CountConnected(gateway, members) == 0) return partition;
  }
  return std::nullopt;
}

void ReportTable::ObserveServerStatus(NodeId server, const wire::ServerStatus& status) {
  if (environment_.topology().GetRole(server) != runtime::Role::kServer) return;
  Entry& entry = entries_[server];
  const bool is_same_process = status.timestamp().incarnation() == entry.timestamp.incarnation();
  if (!ObserveReport(server, status.timestamp(), status.failures())) return;
  entry.is_previous_status_lost =
      is_same_process && status.report().status_count() > entry.status_count + 1;
  entry.status_count = status.report().status_count();
  if (entry.is_previous_status_lost) {
    if (entry.report_time > entry.loss_time + 2 * GetLossWindow()) entry.loss_count = 0;
    ++entry.loss_count;
    entry.loss_time = entry.report_time;
  }
  entry.state = status.has_state() ? std::optional(status.state()) : std::nullopt;
  entry.has_missing_state = status.sync().has_missing_state();
  entry.cleared_version =
      status.scrub().unverified_steps_id() == 0 ? status.scrub().scrubbed_state_version() : 0;
  entry.checkpoints = status.storage().checkpoints();
}

void ReportTable::ObserveVersionRead(NodeId gateway, const wire::VersionRead& read) {
  if (environment_.topology().GetRole(gateway) != runtime::Role::kGateway) return;
  if (ObserveReport(gateway, read.timestamp(), read.failures()) && read.has_traffic()) {
    entries_[gateway].traffic = read.traffic();
  }
}

wire::TrafficReport ReportTable::SumTraffic() const {
  wire::TrafficReport sum;
  for (const NodeId gateway : environment_.topology().gateways) {
    if (!IsReporting(gateway)) continue;
    const wire::TrafficReport& traffic = entries_[gateway].traffic;
    runtime::AddTrafficCounts(traffic.total(), 1, *sum.mutable_total());
    runtime::AddTrafficCounts(traffic.earlier(), 1, *sum.mutable_earlier());
  }
  return sum;
}

Duration ReportTable::GetSilenceDuration(NodeId node) const {
  return environment_.GetTime() - entries_[node].report_time;
}

bool ReportTable::IsReporting(NodeId node) const {
  const runtime::Topology& topology = environment_.topology();
  return GetSilenceDuration(node) < (topology.GetRole(node) == runtime::Role::kGateway
                                         ? environment_.tuning().GetPropagationTimeout()
                                         : environment_.tuning().GetStatusTimeout(topology));
}

bool ReportTable::IsReportingSteadily(NodeId node) const {
  return GetSilenceDuration(node) < GetMinGap() &&
         environment_.GetTime() - entries_[node].gap_end_time >= GetMinGap();
}

Duration ReportTable::GetLossWindow() const {
  return kLossWindowReportCount * environment_.tuning().GetStatusInterval(environment_.topology());
}

runtime::ServerSet ReportTable::SelectServersWithLosses(uint32_t min_loss_count) const {
  const TimePoint window_start_time = environment_.GetTime() - GetLossWindow();
  runtime::ServerSet servers;
  for (const NodeId server : environment_.topology().servers()) {
    const Entry& entry = entries_[server];
    if (entry.loss_time >= window_start_time && entry.loss_count >= min_loss_count) {
      servers.Insert(server);
    }
  }
  return servers;
}

bool ReportTable::IsMajority(const runtime::ServerSet& servers) const {
  return 2 * servers.ListServers().size() > environment_.topology().server_count();
}

bool ReportTable::HasLossyLinks() const {
  return IsMajority(SelectServersWithLosses(2));  // One cut gives each server a single gap.
}

runtime::ServerSet ReportTable::GetLossyServers() const {
  if (IsMajority(SelectServersWithLosses(1))) return {};
  return SelectServersWithLosses(kMinLossCount);
}

bool ReportTable::HoldsState(NodeId server, const wire::StateId& state,
                             const runtime::ServerSet& view) const {
  const Entry& entry = entries_[server];
  return IsReporting(server) && entry.state &&
         (*entry.state == state || (view.Contains(server) && !entry.has_missing_state));
}

std::vector<std::vector<NodeId>> ReportTable::ListCheckpointReplicas(
    const wire::StateId& state) const {
  const runtime::Topology& topology = environment_.topology();
  std::vector<std::vector<NodeId>> replicas(topology.partition_count);
  for (const NodeId server : topology.servers()) {
    const Entry& entry = entries_[server];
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
