#include "cluster/cluster_file.h"

#include <toml++/toml.h>

#include <limits>
#include <sstream>

#include "cluster/files.h"
#include "model/toml_reader.h"

namespace neurocut::cluster {
namespace {

constexpr uint32_t kClusterFileVersion = 4;
constexpr uint32_t kFirstVersionWithReplacements = 3;

// Leaves `value` unchanged if the key is absent or invalid.
template <typename Value>
void ReadOptionalKey(model::TomlReader& reader, const std::string& path, Value& value) {
  if constexpr (std::is_same_v<Value, std::string>) {
    value = reader.ReadString(path).value_or(value);
  } else if constexpr (std::is_same_v<Value, bool>) {
    value = reader.ReadBoolean(path).value_or(value);
  } else {
    value = reader.ReadInteger(path, 0, std::numeric_limits<Value>::max()).value_or(value);
  }
}

template <typename Value>
void ReadKey(model::TomlReader& reader, const std::string& path, Value& value) {
  reader.RequireKey(path);
  ReadOptionalKey(reader, path, value);
}

StatusOr<runtime::NodeState> ParseState(const std::string& prefix, std::string_view name) {
  for (int value = 0; value <= std::to_underlying(runtime::NodeState::kRemoved); ++value) {
    const auto state = static_cast<runtime::NodeState>(value);
    if (runtime::GetStateName(state) == name) return state;
  }
  return MakeError(StatusCode::kInvalidArgument, "{}state '{}' is no state of a node", prefix,
                   name);
}

StatusOr<NodeConfig> ReadNode(model::TomlReader& reader, const std::string& prefix,
                              uint32_t format_version) {
  NodeConfig node;
  std::string role_name(runtime::GetRoleName(node.role));
  ReadKey(reader, prefix + "name", node.name);
  ReadKey(reader, prefix + "role", role_name);
  ReadKey(reader, prefix + "host", node.host);
  ReadOptionalKey(reader, prefix + "zone", node.zone);
  ReadKey(reader, prefix + "port", node.port);
  ReadOptionalKey(reader, prefix + "http_port", node.http_port);
  ReadOptionalKey(reader, prefix + "etcd_port", node.etcd_port);
  node.thread_count = reader.ReadInteger(prefix + "threads", 0, kMaxThreadCount).value_or(0);
  ASSIGN_OR_RETURN(node.role, ParseRole(role_name));
  if (format_version > 1 && node.role == runtime::Role::kServer) {
    reader.RequireKey(prefix + "partition");
    node.partition =
        PartitionId(reader.ReadInteger(prefix + "partition", 0, kMaxNodeCount).value_or(0));
  }
  if (format_version >= kFirstVersionWithReplacements) {
    node.replaced_certificates =
        reader.ReadStrings(prefix + "replaced_certificates").value_or(std::vector<std::string>());
  }
  ASSIGN_OR_RETURN(node.state,
                   ParseState(prefix, reader.ReadString(prefix + "state").value_or("active")));
  node.change_number = reader.ReadInteger(prefix + "change", 0, INT64_MAX).value_or(0);
  return node;
}

StatusOr<PartitionConfig> ReadPartition(model::TomlReader& reader, const std::string& prefix) {
  PartitionConfig partition;
  partition.cost = reader.ReadInteger(prefix + "cost", 1, UINT32_MAX).value_or(1);
  if (const auto layers = reader.ReadNumbers(prefix + "layers", 0, UINT32_MAX)) {
    partition.layers.assign(layers->begin(), layers->end());
    if (layers->empty() || !std::ranges::equal(*layers, partition.layers)) {
      return MakeError(StatusCode::kInvalidArgument, "{}layers must list one or more integers",
                       prefix);
    }
  }
  return partition;
}

// Format 1 has two counts instead of a table: every partition has a slice of every layer, and the
// servers take the partitions in turn.
Status SetUniformPlacement(uint32_t partition_count, uint32_t replica_count,
                           ClusterConfig& config) {
  const uint32_t server_count = config.CountNodes(runtime::Role::kServer);
  if (server_count == 0 || server_count != uint64_t{partition_count} * replica_count) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the {} servers must equal partitions ({}) times replicas ({})", server_count,
                     partition_count, replica_count);
  }
  config.partitions.resize(partition_count);
  for (uint32_t index = 0; index < server_count; ++index) {
    config.nodes[index].partition = PartitionId(index % partition_count);
  }
  return OkStatus();
}

toml::table FormatPartition(const PartitionConfig& partition) {
  toml::table table{{"cost", partition.cost}};
  toml::array layers;
  for (const uint32_t layer : partition.layers) layers.push_back(layer);
  if (!layers.empty()) table.insert("layers", std::move(layers));
  return table;
}

toml::table FormatNode(const NodeConfig& node) {
  toml::table table{{"name", node.name},
                    {"role", runtime::GetRoleName(node.role)},
                    {"host", node.host},
                    {"port", node.port}};
  if (node.role == runtime::Role::kServer) table.insert("partition", node.partition.value());
  if (!node.zone.empty()) table.insert("zone", node.zone);
  if (node.http_port != 0) table.insert("http_port", node.http_port);
  if (node.etcd_port != 0) table.insert("etcd_port", node.etcd_port);
  if (node.thread_count != 0) table.insert("threads", node.thread_count);
  if (node.change_number != 0) {
    table.insert("state", runtime::GetStateName(node.state));
    table.insert("change", static_cast<int64_t>(node.change_number));
  }
  toml::array serial_numbers;
  for (const std::string& number : node.replaced_certificates) serial_numbers.push_back(number);
  if (!serial_numbers.empty()) table.insert("replaced_certificates", std::move(serial_numbers));
  return table;
}

}  // namespace

StatusOr<ClusterConfig> ParseClusterFile(std::string_view text) {
  ASSIGN_OR_RETURN(model::TomlReader reader, model::TomlReader::Parse(text));
  ClusterConfig config;
  uint32_t format_version = kClusterFileVersion;
  ReadKey(reader, "format_version", format_version);
  if (format_version == 0 || format_version > kClusterFileVersion) {
    return MakeError(StatusCode::kUnimplemented,
                     "format_version is {}, and this program reads 1 to {}", format_version,
                     kClusterFileVersion);
  }
  ReadKey(reader, "cluster_id", config.cluster_id);
  ReadKey(reader, "model", config.model_path);
  ReadOptionalKey(reader, "model_name", config.model_name);
  ReadOptionalKey(reader, "credentials", config.credentials_path);
  uint32_t partition_count = 0;
  uint32_t replica_count = 0;
  if (format_version == 1) {
    ReadKey(reader, "partitions", partition_count);
    ReadKey(reader, "replicas", replica_count);
  } else {
    reader.RequireKey("partitions");
    config.partitions.resize(reader.CountTables("partitions"));
    for (size_t index = 0; index < config.partitions.size(); ++index) {
      ASSIGN_OR_RETURN(config.partitions[index],
                       ReadPartition(reader, fmt::format("partitions[{}].", index)));
    }
  }
  ReadOptionalKey(reader, "checkpoint_interval_ms", config.checkpoint_interval_ms);
  ReadOptionalKey(reader, "snapshot_interval_ms", config.snapshot_interval_ms);
  ReadOptionalKey(reader, "snapshot_budget_mb", config.snapshot_budget_mb);
  ReadOptionalKey(reader, "score_latency_target_ms", config.score_latency_target_ms);
  ReadOptionalKey(reader, "repair_delay_ms", config.repair_delay_ms);
  config.configuration_number = reader.ReadInteger("configuration", 0, INT64_MAX).value_or(0);
  ReadOptionalKey(reader, "added_nodes", config.added_node_count);
  // Releases d6211c7 and e6a0ecc wrote this key into every cluster file. It has no effect.
  std::ignore = reader.ReadString("trainer_mode");
  ReadOptionalKey(reader, "automatic_http_ports", config.has_automatic_http_ports);
  reader.RequireKey("nodes");
  config.nodes.resize(reader.CountTables("nodes"));
  for (size_t index = 0; index < config.nodes.size(); ++index) {
    ASSIGN_OR_RETURN(config.nodes[index],
                     ReadNode(reader, fmt::format("nodes[{}].", index), format_version));
  }
  RETURN_IF_ERROR(reader.Finish());
  if (format_version == 1) {
    RETURN_IF_ERROR(SetUniformPlacement(partition_count, replica_count, config));
  }
  RETURN_IF_ERROR(ValidateClusterConfig(config));
  return config;
}

StatusOr<std::string> FormatClusterFile(const ClusterConfig& config) {
  RETURN_IF_ERROR(ValidateClusterConfig(config));
  toml::array partitions;
  for (const PartitionConfig& partition : config.partitions) {
    partitions.push_back(FormatPartition(partition));
  }
  toml::array nodes;
  for (const NodeConfig& node : config.nodes) nodes.push_back(FormatNode(node));
  toml::table table{{"format_version", kClusterFileVersion},
                    {"cluster_id", config.cluster_id},
                    {"model", config.model_path},
                    {"model_name", config.model_name},
                    {"partitions", std::move(partitions)},
                    {"checkpoint_interval_ms", config.checkpoint_interval_ms},
                    {"snapshot_interval_ms", config.snapshot_interval_ms},
                    {"snapshot_budget_mb", config.snapshot_budget_mb},
                    {"score_latency_target_ms", config.score_latency_target_ms},
                    {"repair_delay_ms", config.repair_delay_ms},
                    {"nodes", std::move(nodes)}};
  if (config.is_secure()) table.insert("credentials", config.credentials_path);
  if (config.has_automatic_http_ports) table.insert("automatic_http_ports", true);
  if (config.configuration_number != 0) {
    table.insert("configuration", static_cast<int64_t>(config.configuration_number));
    table.insert("added_nodes", config.added_node_count);
  }
  std::ostringstream text;
  text << "# A neurocut cluster. Keep the order of the nodes and of the partitions.\n"
       << toml::toml_formatter(table, toml::format_flags::none) << "\n";
  return std::move(text).str();
}

StatusOr<ClusterConfig> ReadClusterFile(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(path));
  StatusOr<ClusterConfig> config = ParseClusterFile(text);
  if (!config.ok()) return AddContext(config.status(), path.string());
  return config;
}

StatusOr<bool> CountsReplacements(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(path));
  ASSIGN_OR_RETURN(model::TomlReader reader, model::TomlReader::Parse(text));
  uint32_t format_version = 0;
  ReadKey(reader, "format_version", format_version);
  return format_version >= kFirstVersionWithReplacements;
}

Status CheckCountsReplacements(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const bool counts_replacements, CountsReplacements(path));
  if (counts_replacements) return OkStatus();
  return MakeError(
      StatusCode::kFailedPrecondition,
      "{} is from a release that did not count replacements, so a replaced machine could still "
      "join. Run `neurocut credentials DEPLOYMENT --new-authority`, or with --nothing-replaced "
      "instead if no machine was ever replaced. Then give each present host its new cluster.toml "
      "and credentials/",
      path.string());
}

Status WriteClusterFile(const std::filesystem::path& path, const ClusterConfig& config) {
  ASSIGN_OR_RETURN(const std::string text, FormatClusterFile(config));
  return WriteFileAtomically(path, text);
}

}  // namespace neurocut::cluster
