#include "gateway/json_replies.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>

#include "http/error_codes.h"
#include "http/json_text.h"
#include "model/arithmetic.h"

namespace neurocut {
namespace {

using Json = nlohmann::ordered_json;

void AppendJson(const Json& json, std::string& output) {
  output += json.dump(-1, ' ', false, Json::error_handler_t::replace);
  output += '\n';
}

void AppendScores(std::span<const float> logits, std::string& output) {
  output += R"(,"scores":[)";
  for (const float logit : logits) {
    AppendFloat(ComputeScore(logit), output);
    output += ',';
  }
  output.back() = ']';
  output += R"(,"logits":[)";
  for (const float logit : logits) {
    AppendFloat(logit, output);
    output += ',';
  }
  output.back() = ']';
}

std::string_view GetRoleName(Role role) {
  if (role == Role::kServer) return "server";
  return role == Role::kController ? "controller" : "gateway";
}

std::string_view GetHealthName(wire::NodeReport::Health health) {
  switch (health) {
    case wire::NodeReport::HEALTHY:
      return "healthy";
    case wire::NodeReport::LAGGING:
      return "lagging";
    case wire::NodeReport::LOADING:
      return "loading";
    default:
      return "down";
  }
}

Json DescribeNode(const wire::NodeReport& report, const Topology& topology) {
  const NodeId node(report.node());
  const Role role = topology.GetRole(node);
  Json json = {{"name", topology.GetName(node)},
               {"role", GetRoleName(role)},
               {"health", GetHealthName(report.health())},
               {"version", report.version()}};
  if (role == Role::kServer) {
    json["partition"] = topology.GetPartition(node).value();
    json["replica"] = topology.GetReplicaIndex(node);
    json["busy_fraction"] = report.busy_fraction();
    json["visit_count"] = report.visit_count();
    json["connection_count"] = report.connection_count();
    json["parameter_bytes"] = report.parameter_bytes();
  }
  return json;
}

void AddClusterReport(const wire::ClusterReport& report, const Topology& topology, Json& json) {
  json["phase"] = report.phase();
  json["detail"] = report.detail();
  json["coordinator"] = topology.GetName(NodeId(report.coordinator()));
  json["epoch"] = report.epoch();
  json["checkpoint_version"] = report.checkpoint_version();
  json["backlog_rows"] = report.backlog_rows();
  json["trained_rows_per_second"] = report.trained_rows_per_second();
  json["scored_rows_per_second"] = report.scored_rows_per_second();
  json["log_loss"] = report.log_loss();
  json["step_seconds"] = report.step_seconds();
  json["mean_active_neurons"] =
      std::vector<double>(report.mean_active_neurons().begin(), report.mean_active_neurons().end());
  json["mean_visits_per_row"] = report.mean_visits_per_row();
  json["view_change_count"] = report.view_change_count();
  Json& nodes = json["nodes"] = Json::array();
  for (const wire::NodeReport& node : report.nodes()) nodes.push_back(DescribeNode(node, topology));
}

}  // namespace

int64_t GetAgeMs(const CurrentVersion& current, TimePoint now) {
  return std::chrono::ceil<std::chrono::milliseconds>(
             std::max(now - current.committed_after, Duration::zero()))
      .count();
}

void AppendScoreReply(const ScoreReply& reply, TimePoint now, std::string& output) {
  output += R"({"version":)";
  output += fmt::format_int(reply.current.version.value()).c_str();
  output += R"(,"version_age_ms":)";
  output += fmt::format_int(GetAgeMs(reply.current, now)).c_str();
  AppendScores(reply.logits, output);
  output += "}\n";
}

void AppendTrainReply(const TrainReply& reply, std::string& output) {
  fmt::format_to(std::back_inserter(output),
                 R"({{"version":{},"applied_version":{},"duplicate":{})", reply.version.value(),
                 reply.applied_version ? std::to_string(reply.applied_version->value()) : "null",
                 reply.is_duplicate);
  if (!reply.logits.empty()) AppendScores(reply.logits, output);
  output += "}\n";
}

void AppendStatusReply(const StatusReply& reply, const Topology& topology, TimePoint now,
                       std::string& output) {
  Json json = {{"version", nullptr},
               {"version_age_ms", nullptr},
               {"digest", nullptr},
               {"applied_rows", nullptr},
               {"is_fresh", false},
               {"partitions", topology.partition_count},
               {"replicas", topology.replica_count}};
  if (const auto& current = reply.current) {
    json["version"] = current->version.value();
    if (current->committed_after > kDistantPast) json["version_age_ms"] = GetAgeMs(*current, now);
    json["digest"] = fmt::format("{:016x}", reply.digest);
    json["applied_rows"] = reply.applied_rows;
    json["is_fresh"] = now - current->committed_after < kMaxVersionAge;
  }
  if (reply.report) {
    AddClusterReport(*reply.report, topology, json);
  } else {
    json["phase"] = "unknown";
    json["detail"] = "no coordinator answers";
    json["nodes"] = Json::array();
  }
  AppendJson(json, output);
}

void AppendProducerReply(const ProducerReply& reply, std::string& output) {
  Json ranges = Json::array();
  for (const wire::SequenceRange& range : reply.ranges) {
    ranges.push_back({{"first", range.first()}, {"last", range.last()}});
  }
  AppendJson({{"version", reply.version.value()}, {"ranges", std::move(ranges)}}, output);
}

void AppendModelReply(const ModelSettings& settings, std::string_view model_text,
                      uint64_t fingerprint, std::string& output) {
  Json features;
  if (settings.features) {
    features = {{"categorical", settings.features->categorical},
                {"numeric", settings.features->numeric}};
  }
  AppendJson({{"features", std::move(features)},
              {"input_count", settings.input_count()},
              {"neuron_count", settings.neuron_count()},
              {"fingerprint", fmt::format("{:016x}", fingerprint)},
              {"toml", model_text}},
             output);
}

void AppendErrorReply(const Status& error, std::string& output) {
  const std::string_view name = FindHttpError(&HttpError::code, error.code()).name;
  AppendJson({{"error", {{"code", name}, {"message", GetMessage(error)}}}}, output);
}

}  // namespace neurocut
