#include "tools/launcher/local_cluster.h"

#include <csignal>

#include "base/bytes.h"
#include "base/notes.h"
#include "base/thread_pool.h"
#include "cluster/credential_files.h"
#include "cluster/deployment.h"
#include "cluster/model_copy.h"
#include "consensus/etcd_options.h"
#include "model/load_network.h"
#include "plan/sizing.h"
#include "roles/copied_data.h"
#include "roles/wait_until.h"
#include "tools/launcher/model_mirror.h"
#include "tools/launcher/node_directories.h"
#include "tools/launcher/online_resize.h"
#include "tools/launcher/recovery_checks.h"
#include "tools/launcher/resize.h"
#include "transport/posix_directory.h"

namespace neurocut::tools {
namespace {

namespace fs = std::filesystem;

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
constexpr uint32_t kControllerCount = 3;
constexpr Duration kStopTimeout = 30s;
// An etcd member outlives its killed controller by a moment.
constexpr Duration kPortReleaseTimeout = 2s;

StatusOr<LocalPaths> GetLocalPaths(const fs::path& data_directory) {
  std::error_code error;
  const fs::path root = fs::absolute(data_directory, error);
  if (error) return MakeError(kInvalid, "--data-dir '{}': {}", root.string(), error.message());
  return LocalPaths{root.lexically_normal()};
}

// Each cluster has a loopback address of its own for its internal ports, so they are still free
// when it recovers, whatever other clusters did in the meantime.
std::string ChooseInternalHost(const std::string& cluster_id) {
  const uint64_t hash = HashBytes(cluster_id);
  return fmt::format("127.{}.{}.{}", 1 + (hash >> 32) % 254, (hash >> 16) % 256, 1 + hash % 254);
}

StatusOr<cluster::ClusterConfig> DesignCluster(const LocalClusterOptions& options,
                                               const plan::ModelProfile& model) {
  ASSIGN_OR_RETURN(const uint64_t memory_bytes, plan::GetAvailableMemoryBytes());
  ASSIGN_OR_RETURN(const plan::Placement placement,
                   plan::PlanLocalCluster(model, options.server_count, options.layout, memory_bytes,
                                          CountAvailableCores()));
  // A gateway's threads grow with the machine, so only its routing thread limits it.
  const uint32_t gateway_count = options.gateway_count.value_or(plan::EstimateGatewayCount(
      model, placement.assignment, options.load, plan::GatewayLinks::kLoopback, /*core_count=*/0));
  if (!options.gateway_count &&
      gateway_count > std::min<size_t>(CountAvailableCores(), plan::kMaxPlannedGatewayCount)) {
    return MakeError(kInvalid,
                     "--score-rate and --train-rate need {} gateways, too many for this machine's "
                     "{} cores; `neurocut init` plans for several machines",
                     gateway_count, CountAvailableCores());
  }
  cluster::ClusterConfig config{.credentials_path = options.is_secure ? "credentials" : ""};
  ASSIGN_OR_RETURN(config.cluster_id, cluster::GenerateClusterId());
  cluster::SetPlacement(placement, ChooseInternalHost(config.cluster_id), config);
  for (const auto& [role, count] : {std::pair(runtime::Role::kController, kControllerCount),
                                    std::pair(runtime::Role::kGateway, gateway_count)}) {
    const std::string host =
        role == runtime::Role::kGateway ? "127.0.0.1" : ChooseInternalHost(config.cluster_id);
    for (uint32_t index = 0; index < count; ++index) {
      config.nodes.push_back(cluster::MakeNode(role, index, host, ""));
    }
  }
  return config;
}

Status CheckCompatibility(const LocalClusterOptions& options, const LocalCluster& cluster) {
  const cluster::ClusterConfig& config = cluster.config;
  const auto make_conflict = [&](std::string_view option, std::string_view stored) {
    return MakeError(kInvalid,
                     "{} conflicts with the cluster in {}, which has {}; omit the option to "
                     "recover that cluster, or choose another --data-dir",
                     option, cluster.paths.root.string(), stored);
  };
  if (options.is_secure && !config.is_secure()) {
    return make_conflict(
        "--secure",
        fmt::format("no credentials until `neurocut credentials {} --new-authority` adds them",
                    cluster.paths.GetConfigDirectory().string()));
  }
  if (!options.model) return OkStatus();
  ASSIGN_OR_RETURN(const auto installed, LoadStoredModel(cluster.paths, config));
  ASSIGN_OR_RETURN(const auto given,
                   model::LoadNetwork(*options.model, model::ParameterAccess::kSlicesOnly,
                                      installed->settings().defaults_version));
  ASSIGN_OR_RETURN(const std::string stored, GetOriginalFingerprint(cluster.paths, config));
  if (std::to_string(given->GetFingerprint()) != stored) {
    return make_conflict("--model " + *options.model, "another model");
  }
  // The fingerprint omits lifted limits.
  const model::GuardSettings& guards = installed->settings().guards;
  const model::GuardSettings& given_guards = given->settings().guards;
  if (guards.lifts_run_limit == given_guards.lifts_run_limit &&
      guards.lifts_feed_limit == given_guards.lifts_feed_limit) {
    return OkStatus();
  }
  constexpr std::string_view kOtherLimits =
      "other limits in [guards], which only `neurocut guards set` changes";
  if (installed->GetFingerprint() == given->GetFingerprint()) {
    return make_conflict("--model " + *options.model, kOtherLimits);
  }
  // A resize stores the results of `guards set`, and one of release 622ba7d2 omits a limit of 0.
  PrintNote(fmt::format("Warning: unlike {}, the cluster has {}", *options.model, kOtherLimits));
  return OkStatus();
}

Status ApplySettings(const LocalClusterOptions& options, LocalCluster& cluster) {
  cluster::ClusterConfig& config = cluster.config;
  config.checkpoint_interval_ms =
      options.checkpoint_interval_ms.value_or(config.checkpoint_interval_ms);
  config.snapshot_interval_ms = options.snapshot_interval_ms.value_or(config.snapshot_interval_ms);
  config.snapshot_budget_mb = options.snapshot_budget_mb.value_or(config.snapshot_budget_mb);
  config.score_latency_target_ms =
      options.score_latency_target_ms.value_or(config.score_latency_target_ms);
  config.repair_delay_ms = options.repair_delay_ms.value_or(config.repair_delay_ms);
  const bool sets_http_ports = options.http_port || cluster.is_new;
  uint32_t http_port = options.http_port.value_or(cluster::kDefaultHttpPort);
  if (sets_http_ports) config.has_automatic_http_ports = http_port == 0;
  for (cluster::NodeConfig& node : config.nodes) {
    node.thread_count = options.thread_count.value_or(node.thread_count);
    if (node.role != runtime::Role::kGateway || !node.is_present()) continue;
    node.thread_count = options.gateway_thread_count.value_or(node.thread_count);
    if (!sets_http_ports || config.has_automatic_http_ports) continue;
    if (http_port > UINT16_MAX)
      return MakeError(kInvalid, "the port of {} exceeds 65535", node.name);
    node.http_port = http_port++;
  }
  return OkStatus();
}

// Keeps each stored port that is free, and chooses the others.
Status ReserveAllPorts(LocalCluster& cluster) {
  struct PortUse {
    const std::string& host;
    uint16_t& port;
    uint16_t count = 1;
    bool is_fixed = false;
  };
  std::vector<PortUse> uses;
  for (cluster::NodeConfig& node : cluster.config.nodes) {
    if (!node.is_present()) continue;
    uses.push_back({node.host, node.port});
    if (node.role == runtime::Role::kController)
      uses.push_back({node.host, node.etcd_port, consensus::kEtcdPortCount});
    if (node.role == runtime::Role::kGateway) {
      uses.push_back({node.host, node.http_port, 1, !cluster.config.has_automatic_http_ports});
    }
  }
  const TimePoint deadline = BootClock::now() + (cluster.is_new ? 0s : kPortReleaseTimeout);
  for (const PortUse& use : uses) {
    if (use.port == 0) continue;
    Status status;
    const bool is_reserved = roles::WaitUntil(deadline - BootClock::now(), [&] {
      status = cluster.ports.ReservePorts({use.host, use.port}, use.count);
      return status.ok();
    });
    if (is_reserved) continue;
    if (use.is_fixed) {
      return MakeError(kInvalid, "{}; choose another --port, or 0 for a free one",
                       GetMessage(status));
    }
    use.port = 0;
  }
  for (const PortUse& use : uses) {
    if (use.port != 0) continue;
    ASSIGN_OR_RETURN(use.port, cluster.ports.AllocatePorts(use.host, use.count));
  }
  return OkStatus();
}

Status WriteNewConfig(const fs::path& model, const model::Network& network,
                      cluster::ClusterConfig& config, const fs::path& directory) {
  ASSIGN_OR_RETURN(const auto layers, cluster::BuildLayerAssignment(config, network.settings()));
  ASSIGN_OR_RETURN(config.model_path, cluster::InstallModel(model, network, layers, directory));
  RETURN_IF_ERROR(WriteModelMirror(directory / config.model_path));
  if (config.is_secure()) {
    const fs::path authority = directory / "authority";
    RETURN_IF_ERROR(cluster::CreateAuthorityFiles(authority, config.cluster_id));
    RETURN_IF_ERROR(cluster::WriteClientCredentials(authority, directory / "client"));
    RETURN_IF_ERROR(cluster::WriteBrowserCertificate(authority, config, directory / "client"));
    for (const cluster::NodeConfig& node : config.nodes) {
      RETURN_IF_ERROR(
          cluster::WriteNodeCredentials(authority, node, directory / config.credentials_path));
    }
  }
  RETURN_IF_ERROR(cluster::ProtectLocalEtcd(config, directory));
  RETURN_IF_ERROR(WriteFirstStartMarker(directory));
  return cluster::WriteClusterFile(directory / cluster::kClusterFileName, config);
}

Status ResizeCluster(const LocalClusterOptions& options, const plan::Placement& placement,
                     const ClusterExporter& export_cluster, LocalCluster& cluster) {
  RETURN_IF_ERROR(CheckResizable(cluster.paths, cluster.config));
  RETURN_IF_ERROR(ApplySettings(options, cluster));
  // This refuses an occupied --port first, and keeps the old layout's gateways off the public
  // ports.
  RETURN_IF_ERROR(ReserveAllPorts(cluster));
  const cluster::ClusterConfig public_config = cluster.config;
  for (cluster::NodeConfig& node : cluster.config.nodes) {
    if (node.role != runtime::Role::kGateway || !node.is_present()) continue;
    ASSIGN_OR_RETURN(node.http_port, cluster.ports.AllocatePorts(node.host, 1));
  }
  const fs::path network_directory = cluster.paths.GetResizeDirectory() / "network";
  RETURN_IF_ERROR(transport::OpenPosixDirectory(cluster.paths.GetResizeDirectory()).status());
  RETURN_IF_ERROR(cluster::ProtectLocalEtcd(cluster.config, cluster.paths.GetConfigDirectory()));
  cluster.paths.is_resizing = true;
  RETURN_IF_ERROR(cluster::WriteClusterFile(cluster.paths.GetClusterFile(), cluster.config));
  ASSIGN_OR_RETURN(const ExportedCluster exported, export_cluster(cluster, network_directory));
  cluster.paths.is_resizing = false;

  cluster.config = public_config;
  // The new layout's log has no record of an accepted loss, which may have changed the id.
  cluster.config.cluster_id = exported.cluster_id;
  ReplaceServers(placement, cluster.config);
  cluster.ports = {};
  RETURN_IF_ERROR(ReserveAllPorts(cluster));
  RETURN_IF_ERROR(
      CommitResize(cluster.paths, network_directory, cluster.config, exported.cluster_version));
  RETURN_IF_ERROR(FinishResize(cluster.paths));
  cluster.ports = {};
  ASSIGN_OR_RETURN(cluster.config, cluster::ReadClusterFile(cluster.paths.GetClusterFile()));
  return OkStatus();
}

}  // namespace

StatusOr<LocalCluster> OpenLocalCluster(const LocalClusterOptions& options,
                                        const ClusterExporter& export_cluster) {
  RaiseOpenFileLimit();  // Each reserved port takes a file descriptor.
  ASSIGN_OR_RETURN(const LocalPaths paths, GetLocalPaths(options.data_directory));
  if (!options.model && !PathExists(paths.GetClusterFile()) &&
      !PathExists(paths.GetResizedConfigDirectory())) {
    return MakeError(kInvalid, "{} holds no cluster, so --model is required", paths.root.string());
  }
  ASSIGN_OR_RETURN(roles::DirectoryLock lock, roles::DirectoryLock::Acquire(paths.root));
  LocalCluster cluster{paths, std::move(lock)};
  RETURN_IF_ERROR(FinishResize(paths));
  cluster.is_new = !PathExists(paths.GetClusterFile());
  std::unique_ptr<model::Network> network;
  if (cluster.is_new) {
    ASSIGN_OR_RETURN(network, model::LoadNetwork(*options.model));
    ASSIGN_OR_RETURN(cluster.config,
                     DesignCluster(options, plan::ProfileNetwork(*network, *options.model)));
    RETURN_IF_ERROR(CheckNodesDirectory(paths, cluster.config));
  } else {
    ASSIGN_OR_RETURN(cluster.config, cluster::ReadClusterFile(paths.GetClusterFile()));
    RETURN_IF_ERROR(CheckNodesDirectory(paths, cluster.config));
    // The supervisor may have ended before it followed a change. It reserves the ports below.
    RETURN_IF_ERROR(FollowConfiguration(cluster));
    cluster.ports = {};
    RETURN_IF_ERROR(CheckNodesHaveData(cluster, options.accepted_cluster_id));
    RepairModel(paths.GetConfigDirectory() / cluster.config.model_path, paths.GetNodesDirectory());
    RETURN_IF_ERROR(CheckCompatibility(options, cluster));
    RETURN_IF_ERROR(KillRemainingNodes(paths, cluster.config, kStopTimeout));
    RETURN_IF_ERROR(options.accepted_cluster_id.empty()
                        ? CheckDirectoryOrigins(cluster)
                        : roles::SyncDirectoryTree(paths.GetConfigDirectory()));
    ASSIGN_OR_RETURN(const auto placement, ChooseNewPlacement(options, cluster));
    if (placement && !options.replans && CanResizeOnline(*placement, cluster.config)) {
      cluster.pending_counts.server_count = placement->CountServers();
    } else if (placement) {
      RETURN_IF_ERROR(ResizeCluster(options, *placement, export_cluster, cluster));
    }
    if (options.gateway_count != cluster.config.ListUrls().size()) {
      cluster.pending_counts.gateway_count = options.gateway_count;
    }
  }
  const cluster::ClusterConfig stored_config = cluster.config;
  RETURN_IF_ERROR(ApplySettings(options, cluster));
  RETURN_IF_ERROR(ReserveAllPorts(cluster));
  if (cluster.is_new) {
    RETURN_IF_ERROR(cluster::CreateDirectoryAtomically(
        paths.GetConfigDirectory(), [&](const fs::path& staging) {
          return WriteNewConfig(*options.model, *network, cluster.config, staging);
        }));
    return cluster;
  }
  RETURN_IF_ERROR(cluster::ProtectLocalEtcd(cluster.config, paths.GetConfigDirectory()));
  // No machine of this cluster can have been replaced, so an earlier format is simply upgraded.
  ASSIGN_OR_RETURN(const bool counts_replacements,
                   cluster::CountsReplacements(paths.GetClusterFile()));
  if (cluster.config != stored_config || !counts_replacements) {
    RETURN_IF_ERROR(cluster::WriteClusterFile(paths.GetClusterFile(), cluster.config));
  }
  return cluster;
}

StatusOr<bool> StopLocalCluster(const fs::path& data_directory) {
  ASSIGN_OR_RETURN(const LocalPaths paths, GetLocalPaths(data_directory));
  ASSIGN_OR_RETURN(const auto supervisor, roles::DirectoryLock::FindHolder(paths.root));
  if (!PathExists(paths.GetClusterFile())) {
    return MakeError(kInvalid, "{} holds no cluster of `neurocut up`", paths.root.string());
  }
  Status status = roles::DirectoryLock::StopHolder(paths.root, SIGTERM, kStopTimeout);
  if (absl::IsDeadlineExceeded(status)) {
    status = roles::DirectoryLock::StopHolder(paths.root, SIGKILL, kStopTimeout);
  }
  RETURN_IF_ERROR(status);
  ASSIGN_OR_RETURN(const cluster::ClusterConfig config,
                   cluster::ReadClusterFile(paths.GetClusterFile()));
  RETURN_IF_ERROR(KillRemainingNodes(paths, config, kStopTimeout));
  std::error_code ignored;
  fs::remove(paths.GetNodeList(), ignored);
  return supervisor.has_value();
}

}  // namespace neurocut::tools
