#include "tools/launcher/run_local_cluster.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <cstdio>

#include "cluster/credential_files.h"
#include "tools/archive/complete_archive.h"
#include "tools/client/admin_action.h"
#include "tools/client/blocking_client.h"
#include "tools/client/json_response.h"
#include "tools/export/final_export.h"
#include "tools/launcher/log_files.h"
#include "tools/launcher/online_resize.h"
#include "tools/launcher/readiness.h"
#include "tools/launcher/recovery_checks.h"
#include "tools/launcher/supervisor.h"

namespace neurocut::tools {
namespace {

constexpr Duration kProgressInterval = 5s;
// How long a recovered cluster that serves scores is given to make every node healthy.
constexpr Duration kRecoveryHealthTimeout = 60s;
// A controller also refuses the accepted id briefly, until it hears from the peer that replaced it.
constexpr Duration kAcceptanceRefusalTimeout = 10s;
constexpr std::string_view kReadyMessage = "ready";

void PrintLine(const std::string& line) {
  std::puts(line.c_str());
  std::fflush(stdout);
}

// Whether the process at the reading end of `pipe`, if there is a pipe, has ended.
bool IsReaderGone(const FileDescriptor& pipe) {
  pollfd request{.fd = pipe.get()};
  return poll(&request, 1, 0) > 0;
}

// A recovery goes on without failing nodes as long as the others can serve.
Status CheckFailingNodes(const LocalCluster& cluster, const std::vector<NodeId>& failing_nodes) {
  const runtime::Topology topology = cluster::BuildTopology(cluster.config);
  std::vector<uint32_t> group_counts(topology.partition_count);
  uint32_t controller_count = 0;
  uint32_t gateway_count = 0;
  for (const NodeId node : failing_nodes) {
    const runtime::Role role = topology.GetRole(node);
    if (cluster.is_new ||
        (role == runtime::Role::kServer &&
         ++group_counts[topology.GetPartition(node).value()] ==
             topology.GetReplicaCount(topology.GetPartition(node))) ||
        (role == runtime::Role::kController && ++controller_count == topology.majority()) ||
        (role == runtime::Role::kGateway && !topology.IsOutgoing(node) &&
         ++gateway_count == cluster.config.ListUrls().size())) {
      const std::filesystem::path log_path = cluster.paths.GetLogFile(topology.GetName(node));
      return MakeError(StatusCode::kUnavailable,
                       "the cluster cannot start, because {} keeps failing. {} ends with:{}",
                       topology.GetName(node), log_path.string(), ReadLogTail(log_path));
    }
  }
  return OkStatus();
}

// Whether the controllers' stop in `detail` asks for another acceptance than that of `options`.
// CheckAcceptedId misses an id that only etcd has, and does not compare histories.
bool NeedsOtherIds(const LocalClusterOptions& options, const std::string& detail) {
  const auto lacks_id = [&](std::string_view option, const std::string& cluster_id) {
    return detail.contains(option) && (cluster_id.empty() || !detail.contains(cluster_id));
  };
  return !options.accepted_cluster_id.empty() &&
         (lacks_id("--accept-lost-commits", options.accepted_cluster_id) ||
          lacks_id("--keep-history", options.kept_cluster_id));
}

Status AwaitReadiness(const UpOptions& options, const LocalCluster& cluster, Supervisor& supervisor,
                      const FileDescriptor& ready_pipe) {
  const TimePoint start_time = BootClock::now();
  TimePoint progress_time = start_time + kProgressInterval;
  TimePoint serving_time = kDistantFuture;
  TimePoint refusal_time = kDistantFuture;
  while (supervisor.RunOnce() && !IsReaderGone(ready_pipe)) {
    RemoveFirstStartMarker(cluster);  // Batches can commit before every node is healthy.
    // An interrupted change of the nodes may complete meanwhile.
    const runtime::Topology topology = cluster::BuildTopology(cluster.config);
    ASSIGN_OR_RETURN(std::vector<Endpoint> all_gateways,
                     ListGatewayEndpoints(cluster.paths, cluster.config));
    std::vector<NodeId> failing_nodes;
    for (const NodeId node : topology.ListNodes()) {
      if (supervisor.IsFailing(node)) failing_nodes.push_back(node);
    }
    RETURN_IF_ERROR(CheckFailingNodes(cluster, failing_nodes));
    // A gateway has an outdated cluster id until it learns of an accepted loss.
    const auto identity = std::make_shared<ClusterIdentity>();
    for (Endpoint& gateway : all_gateways) gateway.cluster = identity;
    std::vector<Endpoint> gateways;
    for (auto endpoint = all_gateways.begin(); const NodeId gateway : topology.gateways) {
      if (topology.IsOutgoing(gateway)) continue;
      if (!supervisor.IsFailing(gateway)) gateways.push_back(*endpoint);
      ++endpoint;
    }
    Readiness readiness = CheckReadiness(gateways, topology.server_count());
    readiness.detail += DescribeLackOfSpace(cluster);
    const TimePoint now = BootClock::now();
    if (readiness.serves_scores) {
      if (readiness.are_nodes_healthy) return OkStatus();
      serving_time = std::min(serving_time, now);
      if (!cluster.is_new &&
          (!failing_nodes.empty() || now - serving_time > kRecoveryHealthTimeout)) {
        PrintLine("Degraded: " + readiness.detail);
        return OkStatus();
      }
    }
    refusal_time =
        readiness.is_acceptance_refused || NeedsOtherIds(options.cluster, readiness.detail)
            ? std::min(refusal_time, now)
            : kDistantFuture;
    if (refusal_time < now - kAcceptanceRefusalTimeout) {
      return MakeError(StatusCode::kInvalidArgument, "the cluster cannot start: {}",
                       readiness.detail);
    }
    if (now - start_time > std::chrono::seconds(options.start_timeout_seconds)) {
      return MakeError(StatusCode::kDeadlineExceeded,
                       "the cluster was not ready within --start-timeout {} s: {}{}",
                       options.start_timeout_seconds, readiness.detail, DescribeOutage(cluster));
    }
    if (now >= progress_time) {
      progress_time = now + kProgressInterval;
      PrintLine("Waiting: " + readiness.detail + DescribeOutage(cluster));
    }
  }
  return MakeError(StatusCode::kCancelled, "stopped before the cluster was ready");
}

void PrintEndpoints(const LocalCluster& cluster) {
  const std::string urls = absl::StrJoin(cluster.config.ListUrls(), ",");
  PrintLine("Serving at " + urls);
  if (!cluster.config.is_secure()) return;
  const std::filesystem::path directory = cluster.paths.GetClientDirectory();
  PrintLine(fmt::format("Clients need --ca-file {} --token-file {}",
                        (directory / cluster::kAuthorityFileName).string(),
                        (directory / cluster::kAdminTokenFileName).string()));
}

// Releases the terminal or pipes of the caller, who may be waiting for them to close.
Status RedirectOutput(const LocalPaths& paths) {
  ASSIGN_OR_RETURN(const FileDescriptor log,
                   OpenLogFile(paths.GetLogFile(std::string(kSupervisorLogName))));
  const FileDescriptor no_input(open("/dev/null", O_RDONLY | O_CLOEXEC));
  if (dup2(no_input.get(), STDIN_FILENO) < 0 || dup2(log.get(), STDOUT_FILENO) < 0 ||
      dup2(log.get(), STDERR_FILENO) < 0 || chdir("/") != 0) {
    return MakeSystemError("detach from", "the terminal");
  }
  return OkStatus();
}

void WriteMessage(const FileDescriptor& pipe, std::string_view message) {
  // A failure means that the reader has ended, and then nobody needs the message.
  std::ignore = write(pipe.get(), message.data(), message.size());
}

std::vector<std::string> ListNodeArguments(const UpOptions& options) {
  std::vector<std::string> arguments;
  if (!options.accepted_outage_id.empty()) {
    arguments.push_back("--accept-bare-majority=" + options.accepted_outage_id);
  }
  if (options.accepted_omission_version != 0) {
    arguments.push_back(
        fmt::format("--accept-omitted-batches={}", options.accepted_omission_version));
  }
  if (options.lost_fallback_version != 0) {
    arguments.push_back(fmt::format("--accept-lost-fallback={}", options.lost_fallback_version));
  }
  if (!options.cluster.accepted_cluster_id.empty()) {
    arguments.push_back("--accept-lost-commits=" + options.cluster.accepted_cluster_id);
    if (!options.cluster.kept_cluster_id.empty()) {
      arguments.push_back("--keep-history=" + options.cluster.kept_cluster_id);
    }
  }
  return arguments;
}

Status FinishStart(const UpOptions& options, const LocalCluster& cluster, Supervisor& supervisor,
                   const FileDescriptor& ready_pipe) {
  RETURN_IF_ERROR(AwaitReadiness(options, cluster, supervisor, ready_pipe));
  RemoveFirstStartMarker(cluster);
  RemoveAcceptanceMarker(cluster);
  supervisor.ObserveRecovery();
  return OkStatus();
}

StatusOr<ExportedCluster> ExportOldLayout(const UpOptions& options, LocalCluster& cluster,
                                          const std::filesystem::path& directory,
                                          const FileDescriptor& ready_pipe) {
  PrintLine("Resizing: recovering the old layout, without serving clients");
  RETURN_IF_ERROR(CheckAcceptedId(cluster, options.cluster.accepted_cluster_id));
  Supervisor supervisor(cluster, ListNodeArguments(options));
  RETURN_IF_ERROR(FinishStart(options, cluster, supervisor, ready_pipe));
  ASSIGN_OR_RETURN(const std::vector<Endpoint> gateways,
                   ListGatewayEndpoints(cluster.paths, cluster.config));
  RETURN_IF_ERROR(CheckNoFinalPause(
      gateways, "to resize it, start it with its old layout and run `neurocut training resume`"));
  RETURN_IF_ERROR(CheckNoManualSnapshots(
      gateways, "start the cluster with its old layout, and run `neurocut snapshot delete` first"));
  RETURN_IF_ERROR(CompleteArchive(gateways, cluster.config.CountNodes(runtime::Role::kController),
                                  options.archive_directory));
  PrintLine("Resizing: exporting the network, without its automatic snapshots");
  RETURN_IF_ERROR(ExportNetwork(gateways, directory).status());
  ASSIGN_OR_RETURN(
      const uint32_t cluster_version,
      ConvertResponse(
          BlockingClient(gateways, {.retry_timeout = 30s}).Get(kAdminStatePath),
          [](const nlohmann::json& state) { return state.at("cluster_version").get<uint32_t>(); }));
  if (supervisor.RunOnce() && !IsReaderGone(ready_pipe)) {
    return ExportedCluster{gateways.front().cluster->GetId(), cluster_version};
  }
  return MakeError(StatusCode::kCancelled, "stopped before the resize was committed");
}

Status ReachPendingCounts(const UpOptions& options, const LocalCluster& cluster,
                          Supervisor& supervisor, const FileDescriptor& ready_pipe) {
  const NodeCounts counts = cluster.pending_counts;
  if (!counts.server_count && !counts.gateway_count) return OkStatus();
  PrintLine("Resizing: adding or removing nodes, while the cluster serves");
  const Duration timeout = std::chrono::seconds(options.start_timeout_seconds);
  const TimePoint deadline = BootClock::now() + timeout;
  ASSIGN_OR_RETURN(const uint64_t number, StartResize(cluster.paths, counts, timeout));
  const auto is_changing = [](const cluster::NodeConfig& node) {
    return node.state == runtime::NodeState::kJoining || node.state == runtime::NodeState::kLeaving;
  };
  while (BootClock::now() < deadline && supervisor.RunOnce() && !IsReaderGone(ready_pipe)) {
    if (cluster.config.configuration_number >= number &&
        std::ranges::none_of(cluster.config.nodes, is_changing)) {
      return AwaitReadiness(options, cluster, supervisor, ready_pipe);
    }
  }
  return MakeError(
      StatusCode::kCancelled,
      "stopped before the resize was complete; it resumes with the next `neurocut up`");
}

// If `ready_pipe` is open, detaches once the cluster is ready, says so on the pipe and closes it.
Status Supervise(UpOptions options, FileDescriptor& ready_pipe) {
  const auto export_cluster = [&](LocalCluster& old_cluster,
                                  const std::filesystem::path& directory) {
    StatusOr<ExportedCluster> exported =
        ExportOldLayout(options, old_cluster, directory, ready_pipe);
    options.cluster.accepted_cluster_id.clear();  // The old layout has accepted the loss.
    return exported;
  };
  ASSIGN_OR_RETURN(LocalCluster cluster, OpenLocalCluster(options.cluster, export_cluster));
  const cluster::ClusterConfig& config = cluster.config;
  PrintLine(fmt::format(
      "{} the cluster in {}: servers {} (partitions {} x replicas {}), "
      "controllers {}, gateways {}",
      cluster.is_new ? "Starting" : "Recovering", cluster.paths.root.string(),
      config.CountNodes(runtime::Role::kServer), config.partition_count(),
      plan::FormatReplicaCounts(cluster::BuildTopology(config).ListReplicaCounts()),
      config.CountNodes(runtime::Role::kController), config.CountNodes(runtime::Role::kGateway)));
  RETURN_IF_ERROR(CheckAcceptedId(cluster, options.cluster.accepted_cluster_id));
  Supervisor supervisor(cluster, ListNodeArguments(options));
  RETURN_IF_ERROR(FinishStart(options, cluster, supervisor, ready_pipe));
  supervisor.ClearNodeArguments();  // They apply to this start only.
  RETURN_IF_ERROR(ReachPendingCounts(options, cluster, supervisor, ready_pipe));
  PrintEndpoints(cluster);
  if (ready_pipe.is_open()) {
    RETURN_IF_ERROR(RedirectOutput(cluster.paths));
    WriteMessage(std::exchange(ready_pipe, FileDescriptor()), kReadyMessage);
  }
  while (supervisor.RunOnce()) {
  }
  return OkStatus();
}

Status SuperviseInBackground(const UpOptions& options) {
  // The background process must not keep the caller's descriptors open.
  closefrom(STDERR_FILENO + 1);
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) return MakeSystemError("create", "a pipe");
  FileDescriptor reader(descriptors[0]);
  FileDescriptor writer(descriptors[1]);
  const pid_t pid = fork();
  if (pid < 0) return MakeSystemError("start", "the supervisor");
  if (pid == 0) {
    reader = FileDescriptor();
    setsid();
    const Status status = Supervise(options, writer);
    if (!status.ok()) WriteMessage(writer, GetMessage(status));
    _exit(status.ok() ? 0 : 1);
  }
  writer = FileDescriptor();
  ASSIGN_OR_RETURN(const std::string message, ReadToEnd(reader, "the supervisor's pipe"));
  if (message == kReadyMessage) return OkStatus();
  return MakeError(StatusCode::kUnavailable, "{}",
                   message.empty() ? "the supervisor ended unexpectedly" : message);
}

}  // namespace

Status RunLocalCluster(const UpOptions& options) {
  if (options.is_detached) return SuperviseInBackground(options);
  FileDescriptor no_pipe;
  return Supervise(options, no_pipe);
}

}  // namespace neurocut::tools
