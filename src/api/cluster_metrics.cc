#include "api/cluster_metrics.h"

#include <algorithm>
#include <functional>
#include <map>

#include "api/data_metrics.h"
#include "api/guard_status.h"
#include "api/input_usage.h"
#include "api/node_health.h"
#include "api/step_delay_status.h"
#include "plan/placement.h"

namespace neurocut::api {
namespace {

void AddVersionMetrics(const runtime::StatusReply& status, TimePoint now, Families& families) {
  const auto& current = status.current;
  AddValue("version_is_fresh", "1 if this gateway can serve the newest version.",
           status.CanScore(now), families);
  if (!current) return;
  AddValue("version", "The newest committed version.", current->version.value(), families);
  AddValue("applied_rows_total", "Rows applied up to that version.", status.applied_rows, families);
  if (current->committed_after > kDistantPast) {
    AddValue("version_age_seconds", "An upper bound on that version's age.",
             ToSeconds(now - current->committed_after), families);
  }
}

void AddStepMetrics(const wire::ClusterReport& report, Families& families) {
  AddValue("epoch", "Rises with each change of coordinator.", report.epoch(), families);
  AddValue("cluster_version", "Selects the formats that nodes use.", report.cluster_version(),
           families);
  const auto is_upgraded = [&](const wire::NodeReport& node) {
    return report.cluster_version() != 0 && node.max_cluster_version() > report.cluster_version();
  };
  AddValue("upgraded_nodes", "Nodes that support a higher cluster version.",
           std::ranges::count_if(report.nodes(), is_upgraded), families);
  AddValue("view_changes_total", "Changes of the set of in-sync servers.",
           report.view_change_count(), families);
  AddValue("backlog_rows", "Rows that wait for a step.", report.backlog_rows(), families);
  AddValue("step_seconds", "Recent mean duration of a step.", report.step_seconds(), families);
  AddValue("checkpoint_version", "The newest complete checkpoint.", report.checkpoint_version(),
           families);
  AddValue("producers", "Producers with an applied batch.", report.producer_count(), families);
  AddValue("resident_producers", "Producers that are not archived.",
           report.resident_producer_count(), families);
  AddValue("resident_sequence_ranges", "Ranges of applied sequences of the resident producers.",
           report.resident_range_count(), families);
  AddValue("training_is_paused", "1 while training is paused for all producers.",
           report.is_training_paused(), families);
  AddValue("paused_producers", "Producers that are paused by id.", report.paused_producer_count(),
           families);
  AddValue("snapshots", "Snapshots that a rollback can restore.", report.snapshot_count(),
           families);
  if (report.trained_rows_per_second() == 0) return;
  AddValue("log_loss", "Recent score-before-learn log loss.", report.log_loss(), families);
  AddValue("visits_per_row", "Recent mean of the connections that a trained row visits.",
           report.mean_visits_per_row(), families);
  auto& activity = AddFamily("active_neurons", "Recent mean for a trained row.", families);
  for (int layer = 1; layer < report.mean_active_neurons_size(); ++layer) {
    AddSeries(activity, report.mean_active_neurons(layer), {{"layer", std::to_string(layer)}});
  }
}

void AddHealthMetrics(const wire::ClusterReport& report, const runtime::Topology& topology,
                      Families& families) {
  const auto get_role = [&](const wire::NodeReport& node) {
    return topology.GetRole(NodeId(node.node()));
  };
  auto& counts = AddFamily("nodes", "Nodes by role and health.", families);
  for (const runtime::Role role :
       {runtime::Role::kServer, runtime::Role::kController, runtime::Role::kGateway}) {
    for (const auto health : {wire::NodeReport::HEALTHY, wire::NodeReport::LAGGING,
                              wire::NodeReport::LOADING, wire::NodeReport::DOWN}) {
      const auto count = std::ranges::count_if(report.nodes(), [&](const wire::NodeReport& node) {
        return get_role(node) == role && node.health() == health;
      });
      AddSeries(counts, count,
                {{"health", std::string(GetHealthName(health))},
                 {"role", std::string(runtime::GetRoleName(role))}});
    }
  }

  auto& healthy = AddFamily("node_is_healthy", "0 if the node is down, loads or lags.", families);
  std::vector<uint32_t> replica_counts(topology.partition_count);
  for (const wire::NodeReport& node : report.nodes()) {
    const bool is_healthy = node.health() == wire::NodeReport::HEALTHY;
    AddSeries(healthy, is_healthy,
              {{"node", topology.GetName(NodeId(node.node()))},
               {"role", std::string(runtime::GetRoleName(get_role(node)))}});
    if (is_healthy && get_role(node) == runtime::Role::kServer) {
      ++replica_counts[topology.GetPartition(NodeId(node.node())).value()];
    }
  }
  AddValue("replicas", "Servers in the smallest replica group.", topology.GetMinReplicaCount(),
           families);
  AddValue("min_healthy_replicas", "Healthy servers in the replica group that has the fewest.",
           std::ranges::min(replica_counts), families);
  const auto add_partition_family = [&](const char* name, const char* help,
                                        std::span<const uint32_t> values) {
    auto& family = AddFamily(name, help, families);
    for (uint32_t index = 0; index < values.size(); ++index) {
      AddSeries(family, values[index],
                {{"layers", plan::FormatLayers(topology.assignment.ListLayers(PartitionId(index)))},
                 {"partition", std::to_string(index)}});
    }
  };
  add_partition_family("partition_replicas", "Servers of the partition.",
                       topology.ListReplicaCounts());
  add_partition_family("partition_healthy_replicas", "Healthy servers of the partition.",
                       replica_counts);
}

void AddConfigurationMetrics(const runtime::Topology& topology, Families& families) {
  using enum runtime::NodeState;
  AddValue("configuration_number", "Committed changes of the nodes.", topology.configuration_number,
           families);
  auto& counts = AddFamily("changing_nodes", "Nodes that are not active, by state.", families);
  for (const runtime::NodeState state : {kJoining, kDraining, kLeaving, kMoving}) {
    AddSeries(counts, std::ranges::count(topology.members, state, &runtime::Member::state),
              {{"state", std::string(runtime::GetStateName(state))}});
  }
}

void AddServerMetrics(const wire::ClusterReport& report, const runtime::Topology& topology,
                      Families& families) {
  const auto add_family = [&](std::string_view name, std::string help, auto get_value) {
    auto& family = AddFamily(name, std::move(help), families);
    for (const wire::NodeReport& node : report.nodes()) {
      const NodeId server(node.node());
      if (topology.GetRole(server) != runtime::Role::kServer ||
          node.health() == wire::NodeReport::DOWN) {
        continue;
      }
      AddSeries(family, std::invoke(get_value, node), {{"node", topology.GetName(server)}});
    }
  };
  const std::map<NodeId, NodeAssessment> assessments = AssessNodes(report, topology);
  add_family(
      "server_is_slow", "1 if the server delays steps, is too busy, or just left the view.",
      [&](const wire::NodeReport& node) { return assessments.at(NodeId(node.node())).is_slow; });
  add_family("server_tail_delay_seconds", "The delay to steps that it reached in 3 of 10 seconds.",
             [](const wire::NodeReport& node) { return node.delays().tail_seconds(); });
  add_family("server_busy_ratio", "Recent share of time that the server spent computing.",
             &wire::NodeReport::busy_fraction);
  add_family("server_visits_total", "Connections visited.", &wire::NodeReport::visit_count);
  add_family("server_corruptions_total", "Times that the server found its memory corrupt.",
             &wire::NodeReport::corruption_count);
  add_family("server_sent_bytes_total", "Bytes sent to other nodes.",
             &wire::NodeReport::sent_bytes);
  add_family("server_parameter_bytes", "Memory of the server's partition.",
             &wire::NodeReport::parameter_bytes);
}

}  // namespace

void AppendSample(const MetricSample& sample, Families& families) {
  families.push_back(
      {sample.name, sample.help,
       sample.is_counter ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge});
  AddSeries(families.back(), sample.value);
}

void AppendClusterMetrics(const runtime::StatusReply& status, const runtime::Topology& topology,
                          TimePoint now, Families& families) {
  AddVersionMetrics(status, now, families);
  AddValue("cluster_is_running", "1 if a coordinator answers and commits steps.",
           status.report && status.CanScore(now), families);
  if (status.guards) AppendGuardMetrics(*status.guards, families);
  if (!status.report) return;
  AddStepMetrics(*status.report, families);
  if (const auto used_share = EstimateUsedInputShare(*status.report, topology)) {
    AddValue("used_input_ratio", "Estimated share of the connected inputs that have been trained.",
             *used_share, families);
  }
  AppendStepDelayMetrics(*status.report, topology, families);
  AppendProducerMetrics(*status.report, families);
  AddHealthMetrics(*status.report, topology, families);
  AddConfigurationMetrics(topology, families);
  AddServerMetrics(*status.report, topology, families);
}

}  // namespace neurocut::api
