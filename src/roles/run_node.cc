#include "roles/run_node.h"

#include <malloc.h>
#include <sysexits.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <cstdlib>
#include <future>
#include <tuple>

#include "api/http_server.h"
#include "base/allocator.h"
#include "base/cgroup_limits.h"
#include "base/notes.h"
#include "base/thread_pool.h"
#include "cluster/cluster_file.h"
#include "cluster/credential_files.h"
#include "cluster/files.h"
#include "cluster/model_copy.h"
#include "consensus/etcd_consensus.h"
#include "dataflow/role_assignment.h"
#include "model/directory/applied_batch_table_file.h"
#include "model/load_network.h"
#include "replication/lineage.h"
#include "roles/cluster_file_watcher.h"
#include "roles/configuration_file.h"
#include "roles/controller_node.h"
#include "roles/copied_data.h"
#include "roles/data_directory.h"
#include "roles/gateway_node.h"
#include "roles/part_transfer.h"
#include "roles/posting_gateway_service.h"
#include "roles/replacement_files.h"
#include "roles/server_node.h"
#include "roles/witnessing_nodes.h"
#include "runtime/configuration.h"
#include "transport/event_loop.h"
#include "transport/posix_directory.h"
#include "transport/revocation_list.h"

namespace neurocut::roles {
namespace {

namespace fs = std::filesystem;

// A role sets these before it runs the loop; see EventLoopOptions.
struct HistoryHooks {
  std::function<wire::RecordId()> get_seen_record = [] { return wire::RecordId(); };
  replication::HistoryGuard* guard = nullptr;
};

// What every role needs.
struct NodeContext {
  const NodeOptions& options;
  const cluster::ClusterConfig& config;
  const cluster::NodeConfig& node;
  const model::Network& network;
  transport::EventLoop& loop;
  fs::path config_directory;
  std::optional<transport::TlsFiles> tls;
  size_t thread_count = 1;
  // A role may set it. It tells whether the loop has stopped only to start again.
  std::function<bool()>& is_restarting;
  std::function<void()>& on_configuration;  // Likewise.
  std::function<void()>& on_stop_signal;    // Likewise, for a server.
  HistoryHooks& history;
};

size_t CountHostNodes(const cluster::ClusterConfig& config, const cluster::NodeConfig& node) {
  return std::ranges::count(config.ListPresentNodes(), node.host, &cluster::NodeConfig::host);
}

// A controller and its etcd member share one event loop.
class ControllerProcess final : public runtime::Node {
 public:
  ControllerProcess(runtime::Node& controller, runtime::Node& consensus)
      : controller_(controller), consensus_(consensus) {}

  void HandleMessage(NodeId sender, wire::Envelope& message) override {
    (message.has_bootstrap_protocol() ? consensus_ : controller_).HandleMessage(sender, message);
  }
  void HandleLinkFailure(NodeId peer) override {
    consensus_.HandleLinkFailure(peer);
    controller_.HandleLinkFailure(peer);
  }
  TimePoint Advance() override {
    const TimePoint consensus_time = consensus_.Advance();
    const TimePoint controller_time = controller_.Advance();
    // The controller may have started a write, whose deadline only this second call reports.
    return std::min({consensus_time, controller_time, consensus_.Advance()});
  }

 private:
  runtime::Node& controller_;
  runtime::Node& consensus_;
};

// In a virtual machine the first touch of a page can take 100 us, so a pass or step that is larger
// than any before it would stall the server. The heap keeps these pages; see RetainFreedMemory.
void TouchHeap(size_t byte_count) {
  constexpr size_t kBlockBytes = 1 << 20;
  const std::vector<std::string> blocks(byte_count / kBlockBytes, std::string(kBlockBytes, '\1'));
}

// A machine's own name often resolves to a loopback address there, so names listen everywhere.
std::string ChooseListenHost(const NodeOptions& options, const cluster::NodeConfig& node) {
  if (!options.listen_host.empty()) return options.listen_host;
  return transport::IsIpAddress(node.host) || transport::Address{node.host}.IsLoopback()
             ? node.host
             : transport::GetWildcardHost();
}

// A controller whose etcd member would accept a revoked key does not go on.
void UpdateRevocationList(const NodeContext& context, const cluster::ClusterConfig& config) {
  if (!context.tls) return;
  runtime::RunJobWithResult(
      context.loop, runtime::JobQueue::kDiskWrite,
      [&context, config] { return WriteRevocationList(context.options.data_directory, config); },
      [&context](Status status) {
        if (!status.ok()) context.loop.Halt(std::move(status));
      });
}

// After a failure the node goes on, because its peers repeat the counts in every handshake.
void StoreCountsInBackground(runtime::Environment& environment, const fs::path& data_directory,
                             const transport::ReplacementCounts& counts) {
  runtime::RunJobWithResult(
      environment, runtime::JobQueue::kDiskWrite,
      [data_directory, counts] { return StoreReplacementCounts(data_directory, counts); },
      [&environment](const Status& status) {
        if (!status.ok()) environment.Log(runtime::Severity::kWarning, GetMessage(status));
      });
}

// Fails if the data directory knows of a later replacement than the cluster file, or if the cluster
// file revokes this node's certificate.
Status CheckNotReplaced(const cluster::NodeConfig& node, uint32_t known_count,
                        const std::optional<transport::TlsFiles>& tls) {
  bool is_replaced = known_count > node.replacement_count();
  if (!is_replaced && tls) {
    ASSIGN_OR_RETURN(const std::string serial_number,
                     transport::ReadSerialNumber(tls->certificate));
    is_replaced = std::ranges::count(node.replaced_certificates, serial_number) > 0;
  }
  return is_replaced ? transport::MakeReplacedError(node.name, known_count) : OkStatus();
}

// Returns `result`. If the node was replaced, its data directory first records that.
Status RecordIfReplaced(Status result, const fs::path& data_directory,
                        const transport::ReplacementCounts& counts) {
  if (!transport::IsReplacedError(result)) return result;
  if (const Status status = StoreReplacementCounts(data_directory, counts); !status.ok()) {
    PrintNote(GetMessage(status));
  }
  return result;
}

Status RunLoop(const NodeContext& context, runtime::Node& node,
               consensus::EtcdConsensus* consensus = nullptr) {
  const ClusterFileWatcher watcher(
      context.loop, context.options.cluster_file, context.config,
      [&](const cluster::ClusterConfig& config) {
        context.loop.AddReplacementCounts(cluster::ListReplacementCounts(config));
        context.loop.UpdateAddresses(cluster::ListNodeAddresses(config));
        if (consensus != nullptr) {
          consensus->UpdateAddresses(cluster::ListEtcdAddresses(config));
          UpdateRevocationList(context, config);
        }
      });
  context.loop.Log(
      runtime::Severity::kInfo,
      fmt::format("started in cluster {} on {} with {} threads", context.config.cluster_id,
                  context.loop.listen_address().ToString(), context.thread_count));
  return context.loop.Run(node);
}

// Steps follow each other without a pause, so trainers fill the run queues of a host that they
// share. A scorer or gateway then gets about five times a trainer's CPU share, much as live
// scoring does within one server (journal/score-tail.md). Threads that start later inherit the nice
// value.
void LowerTrainerPriority(const NodeContext& context) {
  constexpr int kNiceIncrement = 7;
  const dataflow::RoleAssignment roles(context.loop.topology(), context.loop.tuning());
  if (roles.IsDedicatedTrainer(context.loop.self()) &&
      std::ranges::count(context.config.ListPresentNodes(), context.node.host,
                         &cluster::NodeConfig::host) > 1) {
    std::ignore = nice(kNiceIncrement);  // Raising the value needs no privilege.
  }
}

// Replaces any earlier part in `directory`, and then has the node start again.
Status FetchPart(const NodeContext& context, const fs::path& model, const fs::path& directory) {
  std::error_code ignored;
  fs::remove_all(directory, ignored);
  RETURN_IF_ERROR(cluster::LinkModel(model, {}, directory));
  context.loop.Log(runtime::Severity::kInfo, fmt::format("fetching the files of partition {}",
                                                         context.node.partition.value()));
  PartFetcher fetcher(context.loop, directory / model.filename(), [&context] {
    context.is_restarting = [] { return true; };
    context.loop.Stop();
  });
  return RunLoop(context, fetcher);
}

Status RunServer(const NodeContext& context) {
  const NodeId self = context.loop.self();
  RETURN_IF_ERROR(DiscardFilesOfEarlierId(context.options.data_directory, context.config, self));
  fs::path model = context.config_directory / context.config.model_path;
  const fs::path fetched_directory = context.options.data_directory / kFetchedModelDirectoryName;
  std::unique_ptr<model::Network> fetched_network;
  if (context.config.FindFirstId(self) != self && !HasPartFiles(model, context.node.partition)) {
    if (!HasPartFiles(fetched_directory / model.filename(), context.node.partition)) {
      return FetchPart(context, model, fetched_directory);
    }
    model = fetched_directory / model.filename();
    ASSIGN_OR_RETURN(fetched_network, model::LoadInstalledNetwork(model));
  }
  LowerTrainerPriority(context);
  ASSIGN_OR_RETURN(
      const auto checkpoints,
      transport::OpenPosixDirectory(context.options.data_directory / kCheckpointDirectoryName));
  const size_t local_neuron_count =
      context.network.settings().neuron_count() / context.loop.topology().partition_count;
  const auto prepare_heap = [local_neuron_count] {
    malloc_trim(0);  // Releases the read buffers, up to 150 MB, and every other free page.
    TouchHeap(std::min<size_t>(64 << 20, 128 * local_neuron_count));
  };
  ASSIGN_OR_RETURN(const auto root, transport::OpenPosixDirectory(context.options.data_directory));
  ASSIGN_OR_RETURN(wire::RecordId seen_record, replication::WitnessFile::ReadRecordId(*root));
  ServerNode server(context.loop, fetched_network ? *fetched_network : context.network,
                    *checkpoints, context.thread_count, prepare_heap, std::move(seen_record));
  WitnessingServer node(context.loop, *root, server, model);
  context.history = {[&server] { return server.seen_record(); }};
  context.on_stop_signal = [&server] { server.AnnounceExit(); };
  const Status result = RunLoop(context, node);
  // The source's file may have been damaged, so the next start fetches it again.
  if (std::error_code ignored; fetched_network && absl::IsDataLoss(result)) {
    fs::remove_all(fetched_directory, ignored);
  }
  return result;
}

StatusOr<replication::AppliedBatchTable> LoadInitialAppliedBatchTable(const NodeContext& context) {
  const model::ModelSettings& settings = context.network.settings();
  ASSIGN_OR_RETURN(const std::string bytes,
                   model::ReadAppliedBatchTableFile(
                       context.config_directory / context.config.model_path, settings));
  wire::AppliedBatchTableSnapshot snapshot;
  if (!snapshot.ParseFromString(bytes)) {
    return MakeError(StatusCode::kDataLoss, "{} is malformed", model::kAppliedBatchTableFileName);
  }
  snapshot.set_version(settings.initial_version.value());
  return replication::AppliedBatchTable::FromSnapshot(snapshot);
}

// The node's files tolerate SIGKILL at any moment, and so this exit too.
void ExitWithRunningJob(const Status& result) {
  PrintNote(
      fmt::format("neurocut node: exiting although a disk or compute job is still running{}{}",
                  result.ok() ? "" : ", after this error: ", GetMessage(result)));
  std::_Exit(GetExitStatus(result));
}

// Exits with `result` if the write hangs.
void RenewOriginBeforeExit(const fs::path& data_directory, const Status& result) {
  std::future<Status> written =
      std::async(std::launch::async, OriginFile::RenewOrigin, data_directory);
  if (written.wait_for(2s) != std::future_status::ready) ExitWithRunningJob(result);
  if (const Status status = written.get(); !status.ok()) PrintNote(GetMessage(status));
}

// The controllers of a host share half of its memory. The rest is for etcd and for other nodes.
uint64_t GetMaxLogMemoryBytes(const NodeContext& context) {
  const auto controller_count =
      std::ranges::count_if(context.config.nodes, [&](const cluster::NodeConfig& node) {
        return node.role == runtime::Role::kController && node.host == context.node.host;
      });
  const uint64_t host_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return std::min(host_bytes, ReadCgroupLimits().memory_bytes) / 2 / controller_count;
}

// The first signal stops `loop` after the handover. A second one stops it at once.
void HandOverOnSignal(boost::asio::signal_set& signals, consensus::EtcdConsensus& consensus,
                      transport::EventLoop& loop) {
  signals.async_wait([&](boost::system::error_code error, int) {
    if (error) return;
    loop.Post([&] { consensus.HandOver([&loop] { loop.Stop(); }); });
    signals.async_wait([&loop](boost::system::error_code second_error, int) {
      if (!second_error) loop.Stop();
    });
  });
}

// Selects the files with which etcd accepts only the controllers.
void RestrictEtcdAccess(const NodeContext& context, consensus::EtcdOptions& options) {
  if (context.tls) {
    const fs::path path = context.tls->authority.parent_path() / cluster::kEtcdAuthorityFileName;
    if (PathExists(path)) {
      options.controller_authorities = path;
      return;
    }
  } else if (auto files = cluster::GetLocalEtcdFiles(context.config_directory, context.node.name);
             PathExists(files.authority)) {
    options.tls = std::move(files);
    return;
  }
  context.loop.Log(runtime::Severity::kWarning,
                   context.tls ? "etcd accepts the keys of all nodes, because credentials/ has no "
                                 "etcd-ca.crt; `neurocut credentials` writes it"
                               : "etcd accepts every local user, because the cluster has no "
                                 "credentials; `neurocut credentials --new-authority` adds them");
}

Status RunController(const NodeContext& context) {
  ASSIGN_OR_RETURN(replication::AppliedBatchTable initial_applied_batch_table,
                   LoadInitialAppliedBatchTable(context));
  const fs::path& data_directory = context.options.data_directory;
  ASSIGN_OR_RETURN(const auto log,
                   transport::OpenPosixDirectory(data_directory / kLogDirectoryName));
  consensus::EtcdOptions etcd_options{
      .data_directory = data_directory / kEtcdDirectoryName,
      .addresses = cluster::ListEtcdAddresses(context.config),
      .listen_host = ChooseListenHost(context.options, context.node),
      .tls = context.tls,
      .cluster_id = context.config.cluster_id,
      .accepted_outage_id = context.options.accepted_outage_id};
  RestrictEtcdAccess(context, etcd_options);
  if (context.tls) {
    RETURN_IF_ERROR(WriteRevocationList(data_directory, context.config));
    etcd_options.revocation_list = GetRevocationListPath(data_directory);
  }
  ASSIGN_OR_RETURN(const auto consensus,
                   consensus::EtcdConsensus::Create(context.loop, std::move(etcd_options)));
  OriginFile origin_file(data_directory);
  StartRecord start_record(context.config_directory, context.config.cluster_id);
  ControllerNode controller(
      context.loop, context.network.settings(), *log, *consensus,
      {.checkpoint_interval = std::chrono::milliseconds(context.config.checkpoint_interval_ms),
       .snapshots = {std::chrono::milliseconds(context.config.snapshot_interval_ms),
                     context.config.snapshot_budget_mb * uint64_t{1'000'000}},
       .accepted_omission_version = Version(context.options.accepted_omission_version),
       .lost_fallback_version = Version(context.options.lost_fallback_version),
       .repair_delay = std::chrono::milliseconds(context.config.repair_delay_ms),
       .max_log_memory_bytes = GetMaxLogMemoryBytes(context),
       .max_first_cluster_version =
           cluster::ReadFirstClusterVersion(context.config_directory).value_or(UINT32_MAX),
       .history = {.cluster_id = context.config.cluster_id,
                   .accepted_cluster_id = context.options.accepted_cluster_id,
                   .kept_cluster_id = context.options.kept_cluster_id,
                   .directory_origin = origin_file.origin(),
                   .first_start_error = start_record.first_start_error(),
                   .recorded_loss = start_record.recorded_loss()},
       .origin_file = &origin_file,
       .start_record = &start_record},
      std::move(initial_applied_batch_table));
  context.history = {[&controller] { return controller.GetHeadId(); }, &controller.history()};
  ControllerProcess process(controller, *consensus);
  boost::asio::signal_set signals(context.loop.io_context(), SIGTERM, SIGINT);
  HandOverOnSignal(signals, *consensus, context.loop);
  const Status result = RunLoop(context, process, consensus.get());
  RenewOriginBeforeExit(data_directory, result);
  return result;
}

std::vector<api::MetricSample> CollectTransportMetrics(const transport::EventLoop& loop) {
  const transport::TransportCounters counters = loop.GetCounters();
  const auto make_counter = [](std::string_view name, std::string help, uint64_t value) {
    return api::MetricSample{fmt::format("neurocut_link_{}_total", name), std::move(help),
                             static_cast<double>(value), true};
  };
  return {make_counter("sent_frames", "Frames sent to other nodes.", counters.sent_frames),
          make_counter("received_frames", "Frames received from other nodes.",
                       counters.received_frames),
          make_counter("failures", "Links that closed or did not open.", counters.link_failures)};
}

// The first signal drains `server` and then stops `loop`. A second one stops `loop` at once.
void DrainOnSignal(boost::asio::signal_set& signals, api::HttpServer& server,
                   transport::EventLoop& loop, bool& is_draining) {
  signals.async_wait([&](boost::system::error_code error, int) {
    if (error) return;
    is_draining = true;
    loop.Log(runtime::Severity::kInfo, "draining client connections");
    server.Drain([&loop](size_t open_connection_count) {
      loop.Post([&loop, open_connection_count] {
        loop.Log(
            open_connection_count == 0 ? runtime::Severity::kInfo : runtime::Severity::kWarning,
            fmt::format("stopping with {} open client connections", open_connection_count));
        loop.Stop();
      });
    });
    signals.async_wait([&loop](boost::system::error_code, int) { loop.Stop(); });
  });
}

bool HasManyPartitions(const NodeContext& context) {
  return context.loop.topology().partition_count >= 16;
}

// Each hand-off between threads can wait for a busy host (journal/wakeup-delays.md). With many
// partitions, HTTP adds little to the event loop's work, and the network stack needs the other
// cores of a small machine. On a shared host, an HTTP thread uses the cores that others leave idle.
bool ServesClientsOnEventLoop(const NodeContext& context) {
  return context.thread_count <= (HasManyPartitions(context) ? 3 : 1) &&
         CountHostNodes(context.config, context.node) == 1;
}

// A pass over many partitions wakes its gateway dozens of times, and a virtual machine's idle core
// waits for the host each time. Polling takes a core, so the network stack must have two others
// (journal/score-factors.md).
Duration ChoosePollingDuration(const NodeContext& context) {
  constexpr Duration kHopDuration = 4ms;
  const bool has_own_host = CountHostNodes(context.config, context.node) == 1 &&
                            !transport::Address{context.node.host}.IsLoopback();
  return HasManyPartitions(context) && has_own_host && CountAvailableCores() >= 3 ? kHopDuration
                                                                                  : 0ms;
}

// `restart_loss` is the accepted loss for which the gateway starts again, on entry and on return.
Status RunGateway(const NodeContext& context, std::optional<wire::AcceptedLoss>& restart_loss) {
  ASSIGN_OR_RETURN(const auto root, transport::OpenPosixDirectory(context.options.data_directory));
  ASSIGN_OR_RETURN(wire::RecordId seen_record, replication::WitnessFile::ReadRecordId(*root));
  if (restart_loss) {
    seen_record.Clear();
    *seen_record.mutable_accepted_loss() = *std::exchange(restart_loss, std::nullopt);
  }
  api::HttpServerOptions http_options{
      .address = {ChooseListenHost(context.options, context.node), context.node.http_port},
      // The event loop is one of the node's threads.
      .thread_count = std::max<size_t>(1, context.thread_count - 1),
      .tls = context.tls,
      .settings = context.network.settings(),
      .topology = context.loop.topology(),
      .cluster_id =
          replication::GetPublicClusterId(context.config.cluster_id, seen_record.accepted_loss()),
      .model_name = context.config.model_name,
      .model_fingerprint = context.network.GetFingerprint(),
      .collect_extra_metrics = [&loop = context.loop] { return CollectTransportMetrics(loop); },
      .post_to_service = std::bind_front(&transport::EventLoop::Post, &context.loop)};
  if (ServesClientsOnEventLoop(context)) {
    http_options.io_context = &context.loop.io_context();
    http_options.post_to_service = nullptr;
  }
  http_options.limits.score_latency_target = context.loop.tuning().scoring.score_latency_target;
  ASSIGN_OR_RETURN(http_options.model_text,
                   cluster::ReadModelText(context.config_directory / context.config.model_path));
  if (context.config.is_secure()) {
    ASSIGN_OR_RETURN(http_options.tokens, cluster::ReadTokens(context.config_directory /
                                                              context.config.credentials_path));
  }
  GatewayNode gateway(context.loop, context.network.settings(), std::move(seen_record));
  gateway.set_has_one_core(CountAvailableCores() == 1);
  context.loop.SetPollingDuration(ChoosePollingDuration(context));
  WitnessingGateway node(context.loop, *root, gateway, http_options.cluster_id);
  context.history = {[&gateway] { return gateway.versions().seen_record_id(); }};
  http_options.traffic = gateway.traffic();
  http_options.commit_tokens = &node.tokens();
  PostingGatewayService service(context.loop, gateway);
  ASSIGN_OR_RETURN(const auto http_server,
                   api::HttpServer::Start(std::move(http_options), service));
  boost::asio::signal_set signals(context.loop.io_context(), SIGTERM, SIGINT);
  bool is_draining = false;
  DrainOnSignal(signals, *http_server, context.loop, is_draining);
  context.is_restarting = [&] { return !is_draining && node.new_accepted_loss(); };
  // A drained gateway ends as on a signal.
  context.on_configuration = [&, has_raised = false]() mutable {
    if (context.loop.topology().IsOutgoing(context.loop.self()) && !is_draining &&
        !std::exchange(has_raised, true)) {
      std::raise(SIGTERM);
    }
  };
  const Status result = RunLoop(context, node);
  context.on_configuration = [] {};
  const bool restarts = result.ok() && context.is_restarting();
  context.is_restarting = [restarts] { return restarts; };
  RETURN_IF_ERROR(result);
  if (restarts) restart_loss = node.new_accepted_loss();
  return OkStatus();
}

Status RunRole(const NodeContext& context, std::optional<wire::AcceptedLoss>& restart_loss) {
  if (context.node.role == runtime::Role::kServer) return RunServer(context);
  return context.node.role == runtime::Role::kController ? RunController(context)
                                                         : RunGateway(context, restart_loss);
}

// The stopped loop handles no signals, so they get their default action until it has restarted.
void AwaitJobBeforeRestart() {
  PrintNote("neurocut node: the restart waits, because a disk job is still running");
  std::signal(SIGTERM, SIG_DFL);
  std::signal(SIGINT, SIG_DFL);
}

// A gateway that has been drained does not run again either.
Status CheckNotRemoved(const runtime::Topology& topology, NodeId self) {
  if (!topology.IsMember(self)) return transport::MakeRemovedError(topology.GetName(self));
  return topology.IsServer(self) || !topology.IsOutgoing(self)
             ? OkStatus()
             : transport::MakeDrainedError(topology.GetName(self));
}

// After a failure the node goes on, because its peers repeat the configuration in every handshake.
void StoreConfigurationInBackground(runtime::Environment& environment,
                                    const fs::path& data_directory) {
  runtime::RunJobWithResult(
      environment, runtime::JobQueue::kDiskWrite,
      [data_directory, changes = runtime::ListChanges(environment.topology())] {
        return StoreConfiguration(data_directory, changes);
      },
      [&environment](const Status& status) {
        if (!status.ok()) environment.Log(runtime::Severity::kWarning, GetMessage(status));
      });
}

// Returns whether the node must start again.
StatusOr<bool> RunNodeOnce(const NodeOptions& options,
                           std::optional<wire::AcceptedLoss>& restart_loss) {
  std::signal(SIGHUP, SIG_IGN);  // Until the watcher handles it.
  ASSIGN_OR_RETURN(cluster::ClusterConfig config, cluster::ReadClusterFile(options.cluster_file));
  // A cluster without credentials is on loopback, and so has no machine to replace.
  if (config.is_secure()) RETURN_IF_ERROR(cluster::CheckCountsReplacements(options.cluster_file));
  RETURN_IF_ERROR(LoadConfiguration(options.data_directory, options.name, config));
  ASSIGN_OR_RETURN(const NodeId self, config.FindNode(options.name));
  RETURN_IF_ERROR(CheckNotRemoved(cluster::BuildTopology(config), self));
  const cluster::NodeConfig& node = config.nodes[self.value()];
  const fs::path config_directory = options.cluster_file.parent_path();
  ASSIGN_OR_RETURN(const auto network,
                   model::LoadInstalledNetwork(config_directory / config.model_path));
  malloc_trim(0);  // Releases the tables of the threshold calibration.
  const auto assignment = cluster::BuildLayerAssignment(config, network->settings());
  if (!assignment.ok()) return AddContext(assignment.status(), options.cluster_file.string());
  ASSIGN_OR_RETURN(const DirectoryLock lock, ClaimDataDirectory(options.data_directory, config,
                                                                self, network->GetFingerprint()));
  // A restore in place leaves no sign of a copy.
  if (!options.accepted_cluster_id.empty())
    RETURN_IF_ERROR(SyncDirectoryTree(options.data_directory));

  std::optional<transport::TlsFiles> tls;
  if (config.is_secure())
    tls = cluster::GetTlsFiles(config_directory / config.credentials_path, node.name);
  ASSIGN_OR_RETURN(transport::ReplacementCounts counts,
                   LoadReplacementCounts(options.data_directory, config));
  RETURN_IF_ERROR(RecordIfReplaced(CheckNotReplaced(node, counts[self.value()], tls),
                                   options.data_directory, counts));
  std::unique_ptr<transport::EventLoop> loop;
  transport::EventLoopOptions loop_options{
      .self = self,
      .topology = cluster::BuildTopology(config),
      .addresses = cluster::ListNodeAddresses(config),
      .listen_address = {ChooseListenHost(options, node), node.port},
      .tls = tls,
      .cluster_id = cluster::GetLayoutId(config),
      .model_fingerprint = network->GetPartitionedFingerprint(),
      .stop_on_signals = node.role == runtime::Role::kServer,
      .replacement_counts = counts,
      .on_replacement = [&](const transport::ReplacementCounts& new_counts) {
        counts = new_counts;
        StoreCountsInBackground(*loop, options.data_directory, counts);
      }};
  std::function<bool()> is_restarting = [] { return false; };
  std::function<void()> on_configuration = [] {};
  loop_options.on_configuration = [&](const runtime::Topology&) {
    StoreConfigurationInBackground(*loop, options.data_directory);
    on_configuration();
  };
  std::function<void()> on_stop_signal = [] {};
  loop_options.on_stop_signal = [&] { on_stop_signal(); };
  HistoryHooks history;
  loop_options.get_seen_record = [&] { return history.get_seen_record(); };
  loop_options.on_conflicting_peer = [&](const std::string& name, const wire::RecordId& id) {
    if (history.guard != nullptr) history.guard->CheckConflictingPeer(name, id);
  };
  loop_options.on_shutdown_timeout = [&](const Status& result) {
    const runtime::Topology& topology = loop->topology();
    if ((result.ok() && is_restarting()) || topology.FindNode(options.name) != self) {
      return AwaitJobBeforeRestart();
    }
    // This write may hang too.
    const std::future<Status> recorded =
        std::async(std::launch::async, RecordIfReplaced, result, options.data_directory, counts);
    recorded.wait_for(1s);
    ExitWithRunningJob(result);
  };
  loop_options.tuning = cluster::BuildTuning(config);
  loop_options.topology.assignment = *assignment;
  ASSIGN_OR_RETURN(loop, transport::EventLoop::Create(std::move(loop_options)));
  StoreCountsInBackground(*loop, options.data_directory, counts);

  size_t thread_count = options.thread_count != 0 ? options.thread_count : node.thread_count;
  if (thread_count == 0) {
    thread_count = cluster::ChooseThreadCount(config, node,
                                              CountAvailableCores() / CountHostNodes(config, node));
  }
  const NodeContext context{options,          config, node,         *network,      *loop,
                            config_directory, tls,    thread_count, is_restarting, on_configuration,
                            on_stop_signal,   history};
  const Status result =
      RecordIfReplaced(RunRole(context, restart_loss), options.data_directory, counts);
  const runtime::Topology& topology = loop->topology();
  if (Status status = CheckNotRemoved(topology, self); !status.ok()) {
    RETURN_IF_ERROR(StoreConfiguration(options.data_directory, runtime::ListChanges(topology)));
    if (topology.FindNode(options.name) == self) return status;
    PrintNote("neurocut node: starting again, since a repair has moved this server");
    return true;
  }
  RETURN_IF_ERROR(result);
  return is_restarting();
}

}  // namespace

int GetExitStatus(const Status& result) {
  if (result.ok()) return EXIT_SUCCESS;
  return transport::IsReplacedError(result) ? EX_CONFIG : EXIT_FAILURE;
}

Status RunNode(const NodeOptions& options) {
  RetainFreedMemory();
  std::optional<wire::AcceptedLoss> restart_loss;
  for (bool restarts = true; restarts;) {
    ASSIGN_OR_RETURN(restarts, RunNodeOnce(options, restart_loss));
  }
  return OkStatus();
}

}  // namespace neurocut::roles
