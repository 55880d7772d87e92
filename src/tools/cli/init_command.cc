#include "tools/cli/init_command.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>
#include <memory>

#include "cluster/deployment.h"
#include "cluster/files.h"
#include "cluster/node_placement.h"
#include "model/load_network.h"
#include "plan/sizing.h"
#include "roles/directory_lock.h"
#include "tools/cli/cluster_command.h"
#include "tools/cli/command.h"
#include "tools/cli/load_options.h"
#include "tools/launcher/local_paths.h"

namespace neurocut::tools {
namespace {

struct InitOptions {
  std::string model;
  std::string hosts_file;
  std::string output_directory;
  std::string host_memory;
  cluster::PlacementOptions placement;
  uint32_t checkpoint_interval_ms = cluster::kDefaultCheckpointIntervalMs;
  uint32_t snapshot_interval_ms = cluster::kDefaultSnapshotIntervalMs;
  uint32_t snapshot_budget_mb = 0;
  uint32_t repair_delay_ms = cluster::kDefaultRepairDelayMs;
  uint32_t score_latency_target_ms = cluster::kDefaultScoreLatencyTargetMs;
};

struct ReplaceOptions {
  std::string directory;
  std::string old_host;
  std::string new_host;
};

struct CredentialsOptions {
  std::string directory;
  cluster::CredentialsUpdate update;
};

void PrintControllerWarnings(const cluster::ClusterConfig& config) {
  std::map<std::string, uint32_t> domain_counts;
  for (const cluster::NodeConfig& node : config.nodes) {
    if (node.role != runtime::Role::kController) continue;
    ++domain_counts["host " + node.host];
    ++domain_counts["zone " + node.zone];
  }
  const uint32_t controller_count = config.CountNodes(runtime::Role::kController);
  for (const auto& [domain, count] : domain_counts) {
    if (2 * count < controller_count) continue;
    fmt::print(
        "Warning:     {} has {} of the {} controllers, so losing its disks can lose acknowledged "
        "training\n",
        domain, count, controller_count);
  }
}

void PrintCapacityWarnings(const plan::ModelProfile& model,
                           const cluster::NodePlacement& placement) {
  const plan::Placement& partitions = placement.partitions;
  if (const size_t count = std::ranges::count(partitions.replica_counts, 1U); count != 0) {
    fmt::print(
        "Warning:     {} of the {} partitions have no spare replica, so scoring and training stop "
        "while one of those servers is down; {} servers would give each a spare\n",
        count, partitions.partition_count(), partitions.CountServers() + count);
  }
  if (const uint32_t count = plan::CountPassRequests(model, partitions.assignment);
      count >= 2 * partitions.partition_count()) {
    fmt::print(
        "Warning:     a pass needs {} requests, because the partitions have slices of several "
        "stages; more partitions or memory may allow a layer cut, with one for each partition\n",
        count);
  }
  if (const uint32_t count = placement.config.CountNodes(runtime::Role::kGateway);
      count < placement.needed_gateway_count) {
    fmt::print(
        "Warning:     the load needs about {} gateways with a spare, and {} lines have "
        "role=gateway\n",
        placement.needed_gateway_count, count);
  }
}

void PrintPlacement(const plan::ModelProfile& model, const cluster::NodePlacement& placement,
                    const std::string& directory) {
  const cluster::ClusterConfig& config = placement.config;
  const plan::Placement& partitions = placement.partitions;
  fmt::print("Model:       {:.0f} neurons, about {:.0f} connections\n",
             model.GetTotalSize().neuron_count, model.GetTotalSize().connection_count);
  fmt::print("Servers:     {} = {} partitions x {} replicas\n",
             config.CountNodes(runtime::Role::kServer), config.partition_count(),
             plan::FormatReplicaCounts(partitions.replica_counts));
  for (const plan::PartitionRange& range :
       plan::ListPartitionRanges(partitions.assignment, partitions.replica_counts)) {
    fmt::print("Placement:   {}\n", plan::FormatPartitionRange(range));
  }
  fmt::print("Memory:      a server needs up to {}, and the smallest has {}\n",
             plan::FormatBytes(plan::EstimateLargestServerBytes(model, partitions.assignment)),
             plan::FormatBytes(placement.smallest_server_bytes));
  for (const cluster::NodeConfig& node : config.nodes) {
    if (node.role == runtime::Role::kController) {
      fmt::print("Controller:  {} on {} in zone {}\n", node.name, node.host, node.zone);
    } else if (node.role == runtime::Role::kGateway) {
      fmt::print("Gateway:     {} at {}\n", node.name, config.GetUrl(node));
    }
  }
  for (const cluster::HostEntry& entry : placement.unused_entries) {
    fmt::print("No server:   {} is left over\n", entry.host);
  }
  PrintControllerWarnings(config);
  PrintCapacityWarnings(model, placement);
  fmt::print(
      "\nCopy {0}/hosts/HOST to each host. There, for each NAME in its file `nodes`, run:\n"
      "  neurocut node --cluster cluster.toml --name NAME --data-dir DIR\n"
      "Clients use {0}/client. Keep {0}/authority secret.\n",
      directory);
}

Status RunInit(InitOptions options) {
  ASSIGN_OR_RETURN(const auto network, model::LoadNetwork(options.model));
  ASSIGN_OR_RETURN(const std::string hosts_text, ReadWholeFile(options.hosts_file));
  const StatusOr<std::vector<cluster::HostEntry>> entries = cluster::ParseHostsFile(hosts_text);
  if (!entries.ok()) return AddContext(entries.status(), options.hosts_file);
  uint64_t& memory_bytes = options.placement.host_memory_bytes;
  ASSIGN_OR_RETURN(memory_bytes, options.host_memory.empty()
                                     ? plan::GetAvailableMemoryBytes()
                                     : cluster::ParseMemorySize(options.host_memory));
  if (options.host_memory.empty() &&
      std::ranges::count(*entries, 0U, &cluster::HostEntry::memory_bytes) > 0) {
    fmt::print("Assuming that each host has {} like this machine; --memory states otherwise.\n",
               plan::FormatBytes(memory_bytes));
  }
  const plan::ModelProfile model = plan::ProfileNetwork(*network, options.model);
  ASSIGN_OR_RETURN(cluster::NodePlacement placement,
                   cluster::PlaceNodes(model, *entries, options.placement));
  placement.config.checkpoint_interval_ms = options.checkpoint_interval_ms;
  placement.config.snapshot_interval_ms = options.snapshot_interval_ms;
  placement.config.snapshot_budget_mb = options.snapshot_budget_mb;
  placement.config.repair_delay_ms = options.repair_delay_ms;
  placement.config.score_latency_target_ms = options.score_latency_target_ms;
  RETURN_IF_ERROR(cluster::WriteDeployment(placement.config, options.model, *network,
                                           options.output_directory));
  PrintPlacement(model, placement, options.output_directory);
  return OkStatus();
}

// Returns nullopt unless `directory` belongs to `neurocut up`. A resize takes the credentials that
// it found before its commit point, so it would undo a later change.
StatusOr<std::optional<roles::DirectoryLock>> LockLocalCluster(const std::string& directory) {
  std::error_code ignored;
  const LocalPaths paths{std::filesystem::canonical(directory, ignored).parent_path()};
  if (!std::filesystem::equivalent(directory, paths.GetConfigDirectory(), ignored) ||
      !PathExists(paths.root / "neurocut.lock")) {
    return std::nullopt;
  }
  StatusOr<roles::DirectoryLock> lock = roles::DirectoryLock::Acquire(paths.root);
  if (!lock.ok()) return AddContext(lock.status(), "run `neurocut down` first");
  if (PathExists(paths.GetResizeDirectory())) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "a resize of {} was interrupted; run `neurocut up` and `neurocut down` first",
                     paths.root.string());
  }
  return *std::move(lock);
}

}  // namespace

void AddInitCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "init", "Write the cluster file and the credentials for a cluster of machines.");
  auto options = std::make_shared<InitOptions>();
  cluster::PlacementOptions& placement = options->placement;
  command.add_option("--model", options->model, "The model file or network directory")->required();
  command
      .add_option("--hosts", options->hosts_file,
                  "A file with one line for each node: HOST ZONE [role=R] [memory=64G] [cores=N]")
      ->required();
  command.add_option("--output", options->output_directory, "The directory to create")->required();
  command.add_option("--memory", options->host_memory,
                     "Memory of each host whose lines state none (default: as on this machine)");
  command
      .add_option("--partitions", placement.layout.partition_count,
                  "Partitions (default: servers divided by --replicas, or the fewest that fit)")
      ->check(CLI::Range(1U, cluster::kMaxNodeCount));
  command
      .add_option("--replicas", placement.layout.replica_count,
                  "Copies of each partition (default: all servers, divided by work)")
      ->check(CLI::Range(1U, cluster::kMaxNodeCount));
  AddLoadOptions(command, placement.load);
  command.add_option("--port", placement.first_http_port, "The first HTTPS port of each host")
      ->capture_default_str();
  command
      .add_option("--internal-port", placement.first_port, "The first internal port of each host")
      ->capture_default_str();
  command
      .add_option("--checkpoint-interval-ms", options->checkpoint_interval_ms,
                  "Time between checkpoints")
      ->capture_default_str();
  command
      .add_option("--snapshot-interval-ms", options->snapshot_interval_ms,
                  "Time between automatic snapshots, or 0 for none")
      ->capture_default_str();
  command
      .add_option("--snapshot-budget-mb", options->snapshot_budget_mb,
                  "Disk space for snapshots on each server (default: from the partitions' size)")
      ->check(CLI::Range(1U, UINT32_MAX));
  command
      .add_option("--score-latency-target-ms", options->score_latency_target_ms,
                  "In an overload, scores that would take longer are refused")
      ->capture_default_str();
  command
      .add_option("--repair-delay-ms", options->repair_delay_ms,
                  "Silence after which a server's partition gets another replica, or 0 for never")
      ->capture_default_str();
  SetCommandAction(command, [options] { return RunInit(*options); });
}

void AddReplaceCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("replace", "Move the nodes of a lost host to a new host.");
  auto options = std::make_shared<ReplaceOptions>();
  command.add_option("DIRECTORY", options->directory, "The output of `neurocut init`")->required();
  command.add_option("--old-host", options->old_host, "The lost host")->required();
  command
      .add_option("--new-host", options->new_host,
                  "Its replacement, which may have the same address")
      ->required();
  SetCommandAction(command, [options]() -> Status {
    RETURN_IF_ERROR(ReplaceDeployedHost(options->directory, options->old_host, options->new_host));
    fmt::print(
        "Copy {0}/cluster.toml to every host; running nodes reload it.\n"
        "Then copy {0}/hosts/{1} to {1}, and start its nodes with empty data directories.\n",
        options->directory, options->new_host);
    return OkStatus();
  });
}

void AddCredentialsCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "credentials", "Update the hosts' and the clients' credentials from authority/.");
  auto options = std::make_shared<CredentialsOptions>();
  command
      .add_option("DIRECTORY", options->directory,
                  "The output of `neurocut init`, or DATA_DIR/cluster of `neurocut up`")
      ->required();
  CLI::Option* authority_flag =
      command.add_flag("--new-authority", options->update.creates_authority,
                       "First replace or create the authority, every certificate and every token");
  command
      .add_flag("--nothing-replaced", options->update.is_nothing_replaced,
                "Upgrade a cluster file of format 1 or 2 without a new authority, because no "
                "machine was ever replaced")
      ->excludes(authority_flag);
  SetCommandAction(command, [options]() -> Status {
    ASSIGN_OR_RETURN(const auto lock, LockLocalCluster(options->directory));
    RETURN_IF_ERROR(cluster::UpdateCredentials(options->directory, options->update));
    fmt::print("{}\nClients use {}/client.\n",
               options->update.creates_authority || options->update.is_nothing_replaced
                   ? "Stop all nodes, give each host its new cluster.toml and credentials/, and "
                     "start them."
                   : "Give each gateway's host its new credentials/, and restart the gateways in "
                     "turn. Do the same for each controller whose host has no etcd-ca.crt there.",
               options->directory);
    return OkStatus();
  });
}

}  // namespace neurocut::tools
