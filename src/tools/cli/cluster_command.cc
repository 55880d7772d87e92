#include "tools/cli/cluster_command.h"

#include <absl/strings/str_join.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "base/notes.h"
#include "cluster/added_nodes.h"
#include "cluster/credential_files.h"
#include "cluster/deployment.h"
#include "plan/sizing.h"
#include "tools/cli/client_options.h"
#include "tools/cli/command.h"
#include "tools/cli/upgrade_commands.h"
#include "tools/client/admin_action.h"
#include "tools/client/cluster_changes.h"
#include "tools/launcher/online_resize.h"

namespace neurocut::tools {
namespace {

namespace fs = std::filesystem;

struct ClusterOptions {
  ClientOptions client;
  fs::path directory;  // Of `up` or of a deployment.
  uint32_t timeout_seconds = kDefaultAdminRetrySeconds;
  NodeCounts counts;
  std::string hosts_file;
  std::vector<std::string> names;

  Duration timeout() const { return std::chrono::seconds(timeout_seconds); }
};

// A deployment supplies what the options leave open.
StatusOr<std::vector<Endpoint>> ListEndpoints(const ClusterOptions& options) {
  ClientOptions client = options.client;
  if (options.directory.empty()) return ResolveEndpoints(client);
  ASSIGN_OR_RETURN(const auto config,
                   cluster::ReadClusterFile(options.directory / cluster::kClusterFileName));
  if (client.urls.empty()) client.urls = config.ListUrls();
  const fs::path credentials = options.directory / "client";
  if (client.ca_file.empty()) client.ca_file = credentials / cluster::kAuthorityFileName;
  if (client.token_file.empty()) client.token_file = credentials / cluster::kAdminTokenFileName;
  return ResolveEndpoints(client);
}

Status RunResize(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const cluster::ClusterConfig config,
                   ResizeRunningCluster(options.directory, options.counts, options.timeout()));
  return WriteOutput(fmt::format(
      "Servers {} (partitions {} x replicas {}), gateways {}\nServing at {}\n",
      config.CountNodes(runtime::Role::kServer), config.partition_count(),
      plan::FormatReplicaCounts(cluster::BuildTopology(config).ListReplicaCounts()),
      config.CountNodes(runtime::Role::kGateway), absl::StrJoin(config.ListUrls(), ",")));
}

// A repair can move a server to any partition, so it needs the memory of the largest.
Status CheckMemory(const cluster::ClusterConfig& config, const fs::path& directory,
                   const std::vector<cluster::NodeConfig>& added_nodes,
                   const std::vector<cluster::HostEntry>& entries) {
  std::optional<uint64_t> needed_bytes;
  for (const cluster::HostEntry& entry : entries) {
    if (entry.memory_bytes == 0 || entry.role == runtime::Role::kGateway ||
        std::ranges::count(added_nodes, entry.host, &cluster::NodeConfig::host) == 0) {
      continue;
    }
    if (!needed_bytes) {
      ASSIGN_OR_RETURN(needed_bytes, cluster::EstimateServerBytes(config, directory));
    }
    if (entry.memory_bytes >= *needed_bytes) continue;
    return MakeError(StatusCode::kInvalidArgument, "a server needs up to {}, and {} has {}",
                     plan::FormatBytes(*needed_bytes), entry.host,
                     plan::FormatBytes(entry.memory_bytes));
  }
  return OkStatus();
}

Status RunAdd(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const std::string hosts_text, ReadWholeFile(options.hosts_file));
  const StatusOr<std::vector<cluster::HostEntry>> entries = cluster::ParseHostsFile(hosts_text);
  if (!entries.ok()) return AddContext(entries.status(), options.hosts_file);
  const auto commit_change = [&](cluster::ClusterConfig& config) -> Status {
    ASSIGN_OR_RETURN(const std::vector<Endpoint> endpoints, ListEndpoints(options));
    ASSIGN_OR_RETURN(wire::Configuration configuration, FetchConfiguration(endpoints));
    RETURN_IF_ERROR(cluster::ApplyConfiguration(configuration, config));
    ASSIGN_OR_RETURN(const auto added_nodes, cluster::PlanAddedNodes(config, *entries));
    if (added_nodes.empty()) return OkStatus();
    RETURN_IF_ERROR(CheckMemory(config, options.directory, added_nodes, *entries));
    wire::ConfigurationChange change;
    for (const cluster::NodeConfig& node : added_nodes) {
      *change.add_added_nodes() = cluster::DescribeAddedNode(node);
    }
    ASSIGN_OR_RETURN(configuration, RequestChange(endpoints, change, options.timeout()));
    return cluster::ApplyConfiguration(configuration, config);
  };
  ASSIGN_OR_RETURN(const cluster::ClusterConfig config,
                   cluster::ReconfigureDeployment(options.directory, commit_change));
  std::string text;
  for (const cluster::NodeConfig& node : config.nodes) {
    if (node.state != runtime::NodeState::kJoining) continue;
    text += node.role == runtime::Role::kGateway
                ? fmt::format("Joining:     {} at {}\n", node.name, config.GetUrl(node))
                : fmt::format("Joining:     {} on {}, in partition {}\n", node.name, node.host,
                              node.partition.value());
  }
  if (text.empty()) return WriteOutput("The cluster already has a node for every line.\n");
  return WriteOutput(fmt::format(
      "{}\nCopy {}/hosts/HOST to each of these hosts, and start those nodes. They become active "
      "once they have caught up.\n",
      text, options.directory.string()));
}

// `add_name` enters a name in the change, whose goal for each node is `expected_state`.
Status RunStateChange(const ClusterOptions& options,
                      void (*add_name)(wire::ConfigurationChange&, const std::string&),
                      std::string_view expected_state, std::string_view result) {
  ASSIGN_OR_RETURN(std::vector<Endpoint> endpoints, ListEndpoints(options));
  wire::ConfigurationChange change;
  for (const std::string& name : options.names) add_name(change, name);
  ASSIGN_OR_RETURN(const wire::Configuration configuration,
                   RequestChange(endpoints, change, options.timeout()));
  const auto is_awaited = [&](const NodeProgress& node) {
    return std::ranges::count(options.names, node.name) != 0 &&
           (node.state != expected_state || !node.awaited.empty());
  };
  RETURN_IF_ERROR(AwaitChange({[&] { return endpoints; }, configuration.number(), is_awaited},
                              options.timeout()));
  if (!options.directory.empty()) {
    const auto follow_cluster = [&](cluster::ClusterConfig& config) -> Status {
      ASSIGN_OR_RETURN(const wire::Configuration present, FetchConfiguration(endpoints));
      return cluster::ApplyConfiguration(present, config);
    };
    RETURN_IF_ERROR(cluster::ReconfigureDeployment(options.directory, follow_cluster).status());
  }
  return WriteOutput(fmt::format("{}: {}\n", absl::StrJoin(options.names, ", "), result));
}

CLI::App& AddSubcommand(CLI::App& group, const std::string& name, const std::string& description,
                        ClusterOptions& options) {
  CLI::App& command = *group.add_subcommand(name, description);
  command
      .add_option("--timeout", options.timeout_seconds,
                  "Seconds to wait; a committed change goes on after that")
      ->capture_default_str();
  return command;
}

void AddStateCommand(CLI::App& group, const std::string& name, const std::string& description,
                     void (*add_name)(wire::ConfigurationChange&, const std::string&),
                     std::string_view expected_state, std::string_view result) {
  auto options = std::make_shared<ClusterOptions>();
  CLI::App& command = AddSubcommand(group, name, description, *options);
  command.add_option("NAME", options->names, "Servers or gateways")->required();
  command.add_option("--deployment", options->directory,
                     "The output of `neurocut init`: it supplies the URLs and credentials, and is "
                     "updated");
  AddClientOptions(command, options->client);
  SetCommandAction(command,
                   [=] { return RunStateChange(*options, add_name, expected_state, result); });
}

// Empty if every host has the whole model.
std::vector<std::string> ListMovableServers(const fs::path& directory, const std::string& old_host,
                                            const std::string& new_host) {
  const auto config = cluster::ReadClusterFile(directory / cluster::kClusterFileName);
  std::vector<std::string> names;
  if (std::error_code ignored; !config.ok() || config->partition_count() == 1 ||
                               !fs::is_directory(directory / config->model_path, ignored)) {
    return names;
  }
  for (const cluster::NodeConfig& node : config->ListPresentNodes()) {
    // After an interrupted command, the cluster file already has `new_host`.
    if (node.role == runtime::Role::kServer && (node.host == old_host || node.host == new_host)) {
      names.push_back(node.name);
    }
  }
  return names;
}

}  // namespace

Status ReplaceDeployedHost(const fs::path& directory, const std::string& old_host,
                           const std::string& new_host) {
  const std::vector<std::string> names = ListMovableServers(directory, old_host, new_host);
  StatusOr<std::vector<PartitionId>> partitions = std::vector<PartitionId>();
  if (!names.empty()) {
    const StatusOr<std::vector<Endpoint>> endpoints = ListEndpoints({.directory = directory});
    partitions = endpoints.ok() ? FetchPartitions(*endpoints, names) : endpoints.status();
  }
  RETURN_IF_ERROR(cluster::ReplaceHost(directory, old_host, new_host,
                                       partitions.value_or(std::vector<PartitionId>())));
  if (partitions.ok()) return OkStatus();
  PrintNote(fmt::format(
      "The cluster did not say whether a repair has moved {0}: {1}. If its log stays at \"fetching "
      "the files\", repeat this command with --old-host {2} --new-host {2} while the controllers "
      "and a gateway run.",
      absl::StrJoin(names, ", "), GetMessage(partitions.status()), new_host));
  return OkStatus();
}

void AddClusterCommand(CLI::App& app) {
  CLI::App& group =
      *app.add_subcommand("cluster", "Change or upgrade the nodes of a running cluster");
  group.require_subcommand(1);
  auto options = std::make_shared<ClusterOptions>();

  CLI::App& resize = AddSubcommand(
      group, "resize", "Resize a running cluster of `up`, and wait until it is healthy", *options);
  resize.add_option("--data-dir", options->directory, "The cluster's directory")->required();
  resize.add_option("--servers", options->counts.server_count, "Servers; the partitions stay")
      ->check(CLI::Range(1U, cluster::kMaxNodeCount));
  resize.add_option("--gateways", options->counts.gateway_count, "Gateways")
      ->check(CLI::Range(1U, uint32_t{plan::kMaxPlannedGatewayCount}));
  SetCommandAction(resize, [options] { return RunResize(*options); });

  CLI::App& add =
      AddSubcommand(group, "add", "Add servers and gateways to a cluster of machines", *options);
  add.add_option("DEPLOYMENT", options->directory, "The output of `neurocut init`")->required();
  add.add_option("--hosts", options->hosts_file,
                 "As for `init`; the lines that the cluster already has are skipped")
      ->required();
  AddClientOptions(add, options->client);
  SetCommandAction(add, [options] { return RunAdd(*options); });

  using Change = wire::ConfigurationChange;
  AddStateCommand(
      group, "drain", "Move the work and the checkpoint copies of nodes to others",
      [](Change& change, const std::string& name) { change.add_drained_names(name); }, "draining",
      "drained");
  AddStateCommand(
      group, "restore", "Cancel the drain or the removal of servers",
      [](Change& change, const std::string& name) { change.add_restored_names(name); }, "active",
      "active");
  AddStateCommand(
      group, "remove", "Drain nodes, and remove them for good",
      [](Change& change, const std::string& name) { change.add_removed_names(name); }, "removed",
      "removed");
  AddUpgradeCommands(group);
}

}  // namespace neurocut::tools
