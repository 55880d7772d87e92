#include "api/status_reply.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/data_status.h"
#include "api/guard_status.h"
#include "api/json_replies.h"
#include "api/node_health.h"
#include "api/step_delay_status.h"
#include "plan/placement.h"
#include "runtime/added_fields.h"

namespace neurocut::api {
namespace {

using Json = nlohmann::ordered_json;

Json DescribeNode(const wire::NodeReport& report, const NodeAssessment& assessment,
                  const runtime::Topology& topology) {
  const NodeId node(report.node());
  const runtime::Role role = topology.GetRole(node);
  Json json = {{"name", topology.GetName(node)},
               {"role", runtime::GetRoleName(role)},
               {"health", GetHealthName(report.health())},
               {"state", runtime::GetStateName(topology.GetState(node))},
               {"awaited", report.awaited_change()},
               {"is_slow", assessment.is_slow},
               {"detail", assessment.detail},
               {"max_cluster_version", report.max_cluster_version()},
               {"version", report.version()}};
  if (role == runtime::Role::kServer) {
    json["partition"] = topology.GetPartition(node).value();
    json["replica"] = topology.GetReplicaIndex(node);
    json["busy_fraction"] = report.busy_fraction();
    json["tail_delay_seconds"] = report.delays().tail_seconds();
    json["visit_count"] = report.visit_count();
    json["sent_bytes"] = report.sent_bytes();
    json["connection_count"] = report.connection_count();
    json["parameter_bytes"] = report.parameter_bytes();
  }
  return json;
}

Json DescribePlacement(const runtime::Topology& topology) {
  Json json = Json::array();
  for (const plan::PartitionRange& range :
       plan::ListPartitionRanges(topology.assignment, topology.ListReplicaCounts())) {
    json.push_back({{"first_partition", range.first_partition},
                    {"layers", range.layers},
                    {"replicas", range.replica_counts}});
  }
  return json;
}

void AddClusterReport(const wire::ClusterReport& report, const runtime::Topology& topology,
                      Json& json) {
  json["phase"] = report.phase();
  json["detail"] = report.detail();
  json["coordinator"] = topology.GetName(NodeId(report.coordinator()));
  json["cluster_version"] = report.cluster_version();
  json["epoch"] = report.epoch();
  json["checkpoint_version"] = report.checkpoint_version();
  json["has_user_batches"] = report.has_user_batches();
  json["training_paused"] = report.is_training_paused();
  json["paused_producers"] = report.paused_producer_count();
  json["snapshots"] = report.snapshot_count();
  json["last_admin_version"] = report.last_admin_version();
  json["backlog_rows"] = report.backlog_rows();
  json["trained_rows_per_second"] = report.trained_rows_per_second();
  json["scored_rows_per_second"] = report.scored_rows_per_second();
  json["log_loss"] = report.log_loss();
  json["step_seconds"] = report.step_seconds();
  json["slowest_attempt"] = DescribeSlowestAttempt(report.step_delays(), topology);
  json["mean_active_neurons"] =
      std::vector<double>(report.mean_active_neurons().begin(), report.mean_active_neurons().end());
  json["mean_visits_per_row"] = report.mean_visits_per_row();
  json["repair"] = report.repair_detail();
  json["view_change_count"] = report.view_change_count();
  const std::map<NodeId, NodeAssessment> assessments = AssessNodes(report, topology);
  Json& nodes = json["nodes"] = Json::array();
  for (const wire::NodeReport& node : report.nodes()) {
    nodes.push_back(DescribeNode(node, assessments.at(NodeId(node.node())), topology));
  }
}

}  // namespace

void AppendStatusReply(const runtime::StatusReply& reply, const HttpServerOptions& options,
                       std::span<const LatencyBucket> score_latencies, TimePoint now,
                       std::string& output) {
  const runtime::Topology& topology = reply.topology ? *reply.topology : options.topology;
  Json json = {{"version", nullptr},
               {"version_age_ms", nullptr},
               {"digest", nullptr},
               {"applied_rows", nullptr},
               {"cluster_id", options.cluster_id},
               {"is_fresh", reply.CanScore(now)},
               {"configuration", topology.configuration_number},
               {"partitions", topology.partition_count},
               {"replicas", topology.GetMinReplicaCount()},
               {"placement", DescribePlacement(topology)}};
  if (const auto& current = reply.current) {
    json["version"] = current->version.value();
    if (current->committed_after > kDistantPast) json["version_age_ms"] = GetAgeMs(*current, now);
    json["digest"] = fmt::format("{:016x}", reply.digest);
    json["applied_rows"] = reply.applied_rows;
  }
  json["guards"] = reply.guards ? DescribeGuards(*reply.guards) : Json();
  if (reply.report) {
    AddClusterReport(*reply.report, topology, json);
    model::ModelSettings settings{.features = options.settings.features};
    runtime::ApplyAddedFields(reply.added_fields, settings);
    AddDataStatus(*reply.report, settings, topology, json);
    for (std::string& warning : ListGuardWarnings(reply.guards.value_or(wire::GuardReport()))) {
      json["data_warnings"].push_back(std::move(warning));
    }
  } else {
    json["phase"] = "unknown";
    json["detail"] = "no coordinator answers";
    json["nodes"] = Json::array();
  }
  if (reply.unreachable_partition && json["phase"] == "running") {
    json["phase"] = "blocked";
    json["detail"] =
        fmt::format("this gateway reaches no server of partition {} that holds the newest version",
                    reply.unreachable_partition->value());
  }
  if (!reply.CanScore(now) && json["phase"] == "running") {
    json["phase"] = "blocked";
    if (!reply.current) {
      json["detail"] = "no majority of controllers has sent this gateway a version";
    } else if (reply.report->detail().empty()) {
      json["detail"] = "no step has committed in the last 2 seconds; see the controllers' logs";
    }
  }
  Json& buckets = json["score_latency_buckets"] = Json::array();
  for (const LatencyBucket& bucket : score_latencies) {
    // The infinite bound is written as null.
    buckets.push_back(Json::array({bucket.upper_bound_seconds, bucket.cumulative_count}));
  }
  output += json.dump(-1, ' ', false, Json::error_handler_t::replace);
  output += '\n';
}

}  // namespace neurocut::api
