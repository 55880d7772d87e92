#include "cluster/cluster_file.h"

#include <toml++/toml.h>

#include <limits>
#include <optional>
#include <set>
#include <sstream>

#include "cluster/files.h"

namespace neurocut {
namespace {

constexpr uint32_t kClusterFileVersion = 1;

enum class Presence { kRequired, kOptional };

// Reads the keys of one table, and keeps the first error.
class KeyReader {
 public:
  explicit KeyReader(const toml::table& table) : table_(table) {}

  const toml::node* FindKey(std::string_view key, Presence presence) {
    known_keys_.insert(key);
    const toml::node* node = table_.get(key);
    if (node == nullptr && presence == Presence::kRequired) RecordError(table_, key, "is missing");
    return node;
  }

  template <typename T>
  void ReadKey(std::string_view key, T& value, Presence presence = Presence::kRequired) {
    const toml::node* node = FindKey(key, presence);
    if (node == nullptr) return;
    if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, bool>) {
      if (!node->is<T>()) {
        return RecordError(*node, key,
                           std::is_same_v<T, bool> ? "must be true or false" : "must be a string");
      }
    } else if (!node->is_integer() || !node->value<T>()) {
      return RecordError(
          *node, key,
          fmt::format("must be an integer from 0 to {}", std::numeric_limits<T>::max()));
    }
    value = *node->value<T>();
  }

  void RecordError(const toml::node& node, std::string_view key, std::string_view problem) {
    status_.Update(MakeError(StatusCode::kInvalidArgument, "line {}: key '{}' {}",
                             node.source().begin.line, key, problem));
  }

  Status Finish() {
    for (const auto& [key, node] : table_) {
      if (!known_keys_.contains(key.str())) RecordError(node, key.str(), "is unknown");
    }
    return status_;
  }

 private:
  const toml::table& table_;
  std::set<std::string_view> known_keys_;
  Status status_;
};

StatusOr<NodeConfig> ParseNode(const toml::table& table) {
  NodeConfig node;
  std::string role_name;
  KeyReader reader(table);
  reader.ReadKey("name", node.name);
  reader.ReadKey("role", role_name);
  reader.ReadKey("host", node.host);
  reader.ReadKey("zone", node.zone, Presence::kOptional);
  reader.ReadKey("port", node.port);
  reader.ReadKey("http_port", node.http_port, Presence::kOptional);
  reader.ReadKey("etcd_port", node.etcd_port, Presence::kOptional);
  reader.ReadKey("threads", node.thread_count, Presence::kOptional);
  if (node.thread_count > kMaxThreadCount) {
    reader.RecordError(table, "threads", fmt::format("must be at most {}", kMaxThreadCount));
  }
  RETURN_IF_ERROR(reader.Finish());
  ASSIGN_OR_RETURN(node.role, ParseRole(role_name));
  return node;
}

StatusOr<ClusterConfig> ParseCluster(const toml::table& table) {
  ClusterConfig config;
  uint32_t format_version = kClusterFileVersion;
  KeyReader reader(table);
  reader.ReadKey("format_version", format_version);
  if (format_version != kClusterFileVersion) {
    return MakeError(StatusCode::kUnimplemented, "format_version is {}, and this program reads {}",
                     format_version, kClusterFileVersion);
  }
  reader.ReadKey("cluster_id", config.cluster_id);
  reader.ReadKey("model", config.model_path);
  reader.ReadKey("model_name", config.model_name, Presence::kOptional);
  reader.ReadKey("credentials", config.credentials_path, Presence::kOptional);
  reader.ReadKey("partitions", config.partition_count);
  reader.ReadKey("replicas", config.replica_count);
  reader.ReadKey("checkpoint_interval_ms", config.checkpoint_interval_ms, Presence::kOptional);
  reader.ReadKey("automatic_http_ports", config.has_automatic_http_ports, Presence::kOptional);
  const toml::node* nodes = reader.FindKey("nodes", Presence::kRequired);
  if (nodes != nullptr && !nodes->is_array_of_tables()) {
    reader.RecordError(*nodes, "nodes", "must be an array of tables");
  }
  RETURN_IF_ERROR(reader.Finish());
  for (const toml::node& element : *nodes->as_array()) {
    ASSIGN_OR_RETURN(config.nodes.emplace_back(), ParseNode(*element.as_table()));
  }
  RETURN_IF_ERROR(ValidateClusterConfig(config));
  return config;
}

toml::table FormatNode(const NodeConfig& node) {
  toml::table table{{"name", node.name},
                    {"role", GetRoleName(node.role)},
                    {"host", node.host},
                    {"port", node.port}};
  if (!node.zone.empty()) table.insert("zone", node.zone);
  if (node.http_port != 0) table.insert("http_port", node.http_port);
  if (node.etcd_port != 0) table.insert("etcd_port", node.etcd_port);
  if (node.thread_count != 0) table.insert("threads", node.thread_count);
  return table;
}

}  // namespace

StatusOr<ClusterConfig> ParseClusterFile(std::string_view text) {
  try {
    return ParseCluster(toml::parse(text));
  } catch (const toml::parse_error& error) {
    return MakeError(StatusCode::kInvalidArgument, "line {}: {}", error.source().begin.line,
                     error.description());
  }
}

StatusOr<std::string> FormatClusterFile(const ClusterConfig& config) {
  RETURN_IF_ERROR(ValidateClusterConfig(config));
  toml::array nodes;
  for (const NodeConfig& node : config.nodes) nodes.push_back(FormatNode(node));
  toml::table table{{"format_version", kClusterFileVersion},
                    {"cluster_id", config.cluster_id},
                    {"model", config.model_path},
                    {"model_name", config.model_name},
                    {"partitions", config.partition_count},
                    {"replicas", config.replica_count},
                    {"checkpoint_interval_ms", config.checkpoint_interval_ms},
                    {"nodes", std::move(nodes)}};
  if (config.is_secure()) table.insert("credentials", config.credentials_path);
  if (config.has_automatic_http_ports) table.insert("automatic_http_ports", true);
  std::ostringstream text;
  text << "# A neurocut cluster. The order of the nodes assigns their partitions: keep it.\n"
       << toml::toml_formatter(table, toml::format_flags::none) << "\n";
  return std::move(text).str();
}

StatusOr<ClusterConfig> ReadClusterFile(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(path));
  StatusOr<ClusterConfig> config = ParseClusterFile(text);
  if (!config.ok()) return AddContext(config.status(), path.string());
  return config;
}

Status WriteClusterFile(const std::filesystem::path& path, const ClusterConfig& config) {
  ASSIGN_OR_RETURN(const std::string text, FormatClusterFile(config));
  return WriteFileAtomically(path, text);
}

}  // namespace neurocut
