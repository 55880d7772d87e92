#include "node/run_node.h"

#include <malloc.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <csignal>

#include "base/allocator.h"
#include "base/thread_pool.h"
#include "cluster/cluster_file.h"
#include "cluster/credential_files.h"
#include "cluster/files.h"
#include "consensus/etcd_consensus.h"
#include "gateway/http_server.h"
#include "model/directory/ledger_file.h"
#include "model/load_network.h"
#include "node/cluster_file_watcher.h"
#include "node/data_directory.h"
#include "node/posting_gateway_service.h"
#include "protocol/controller/controller_node.h"
#include "protocol/gateway/gateway_node.h"
#include "protocol/server/server_node.h"
#include "transport/event_loop.h"
#include "transport/posix_directory.h"

namespace neurocut {
namespace {

namespace fs = std::filesystem;

// What every role needs.
struct NodeContext {
  const NodeOptions& options;
  const ClusterConfig& config;
  const NodeConfig& node;
  const Network& network;
  EventLoop& loop;
  fs::path config_directory;
  std::optional<TlsFiles> tls;
  size_t thread_count = 1;
};

// A controller and its etcd member share one event loop.
class ControllerProcess final : public Node {
 public:
  ControllerProcess(Node& controller, Node& consensus)
      : controller_(controller), consensus_(consensus) {}

  void HandleMessage(NodeId sender, wire::Envelope& message) override {
    (message.has_start_gate() ? consensus_ : controller_).HandleMessage(sender, message);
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
  Node& controller_;
  Node& consensus_;
};

// In a virtual machine the first touch of a page can take 100 us, so a pass or step that is larger
// than any before it would stall the server. The heap keeps these pages; see RetainFreedMemory.
void TouchHeap(size_t byte_count) {
  constexpr size_t kBlockBytes = 1 << 20;
  const std::vector<std::string> blocks(byte_count / kBlockBytes, std::string(kBlockBytes, '\1'));
}

// A machine's own name often resolves to a loopback address there, so names listen everywhere.
std::string ChooseListenHost(const NodeOptions& options, const NodeConfig& node) {
  if (!options.listen_host.empty()) return options.listen_host;
  return IsIpAddress(node.host) || Address{node.host}.IsLoopback() ? node.host : GetWildcardHost();
}

Status RunLoop(const NodeContext& context, Node& node, EtcdConsensus* consensus = nullptr) {
  const ClusterFileWatcher watcher(context.loop, context.options.cluster_file, context.config,
                                   [&](const ClusterConfig& config) {
                                     context.loop.UpdateAddresses(ListNodeAddresses(config));
                                     if (consensus != nullptr) {
                                       consensus->UpdateAddresses(ListEtcdAddresses(config));
                                     }
                                   });
  context.loop.Log(
      Severity::kInfo,
      fmt::format("started in cluster {} on {} with {} threads", context.config.cluster_id,
                  context.loop.listen_address().ToString(), context.thread_count));
  return context.loop.Run(node);
}

Status RunServer(const NodeContext& context) {
  ASSIGN_OR_RETURN(const auto checkpoints,
                   OpenPosixDirectory(context.options.data_directory / kCheckpointDirectoryName));
  const size_t local_neuron_count =
      context.network.settings().neuron_count() / context.loop.topology().partition_count;
  const auto prepare_heap = [local_neuron_count] {
    malloc_trim(0);  // Releases the read buffers, up to 150 MB, and every other free page.
    TouchHeap(std::min<size_t>(64 << 20, 128 * local_neuron_count));
  };
  ServerNode server(context.loop, context.network, *checkpoints, context.thread_count,
                    prepare_heap);
  return RunLoop(context, server);
}

StatusOr<Ledger> LoadInitialLedger(const NodeContext& context) {
  const ModelSettings& settings = context.network.settings();
  ASSIGN_OR_RETURN(const std::string bytes,
                   ReadLedgerFile(context.config_directory / context.config.model_path, settings));
  wire::LedgerSnapshot snapshot;
  if (!snapshot.ParseFromString(bytes)) {
    return MakeError(StatusCode::kDataLoss, "{} is malformed", kLedgerFileName);
  }
  snapshot.set_version(settings.initial_version.value());
  return Ledger::FromSnapshot(snapshot);
}

Status RunController(const NodeContext& context) {
  ASSIGN_OR_RETURN(Ledger initial_ledger, LoadInitialLedger(context));
  const fs::path& data_directory = context.options.data_directory;
  ASSIGN_OR_RETURN(const auto log, OpenPosixDirectory(data_directory / kLogDirectoryName));
  EtcdOptions etcd_options{.data_directory = data_directory / kEtcdDirectoryName,
                           .addresses = ListEtcdAddresses(context.config),
                           .listen_host = ChooseListenHost(context.options, context.node),
                           .tls = context.tls,
                           .cluster_id = context.config.cluster_id,
                           .accept_bare_majority = context.options.accept_bare_majority};
  ASSIGN_OR_RETURN(const auto consensus,
                   EtcdConsensus::Create(context.loop, std::move(etcd_options)));
  ControllerNode controller(
      context.loop, context.network.settings(), *log, *consensus,
      {.checkpoint_interval = std::chrono::milliseconds(context.config.checkpoint_interval_ms)},
      std::move(initial_ledger));
  ControllerProcess process(controller, *consensus);
  return RunLoop(context, process, consensus.get());
}

std::vector<MetricSample> CollectTransportMetrics(const EventLoop& loop) {
  const TransportCounters counters = loop.GetCounters();
  const auto make_counter = [](std::string_view name, std::string help, uint64_t value) {
    return MetricSample{fmt::format("neurocut_link_{}_total", name), std::move(help),
                        static_cast<double>(value), true};
  };
  return {make_counter("sent_frames", "Frames sent to other nodes.", counters.sent_frames),
          make_counter("received_frames", "Frames received from other nodes.",
                       counters.received_frames),
          make_counter("failures", "Links that closed or did not open.", counters.link_failures)};
}

// The first signal drains `server` and then stops `loop`. A second one stops `loop` at once.
void DrainOnSignal(boost::asio::signal_set& signals, HttpServer& server, EventLoop& loop) {
  signals.async_wait([&](boost::system::error_code error, int) {
    if (error) return;
    loop.Log(Severity::kInfo, "draining client connections");
    server.Drain([&loop](size_t open_connection_count) {
      loop.Post([&loop, open_connection_count] {
        loop.Log(open_connection_count == 0 ? Severity::kInfo : Severity::kWarning,
                 fmt::format("stopping with {} open client connections", open_connection_count));
        loop.Stop();
      });
    });
    signals.async_wait([&loop](boost::system::error_code, int) { loop.Stop(); });
  });
}

Status RunGateway(const NodeContext& context) {
  HttpServerOptions http_options{
      .address = {ChooseListenHost(context.options, context.node), context.node.http_port},
      // The event loop is one of the node's threads.
      .thread_count = std::max<size_t>(1, context.thread_count - 1),
      .tls = context.tls,
      .settings = context.network.settings(),
      .topology = context.loop.topology(),
      .model_name = context.config.model_name,
      .model_fingerprint = context.network.GetFingerprint(),
      .collect_extra_metrics = [&loop = context.loop] { return CollectTransportMetrics(loop); },
      .post_to_service = std::bind_front(&EventLoop::Post, &context.loop)};
  ASSIGN_OR_RETURN(http_options.model_text,
                   ReadModelText(context.config_directory / context.config.model_path));
  if (context.config.is_secure()) {
    ASSIGN_OR_RETURN(http_options.tokens,
                     ReadTokens(context.config_directory / context.config.credentials_path));
  }
  GatewayNode gateway(context.loop, context.network.settings());
  PostingGatewayService service(context.loop, gateway);
  ASSIGN_OR_RETURN(const auto http_server, HttpServer::Start(std::move(http_options), service));
  boost::asio::signal_set signals(context.loop.io_context(), SIGTERM, SIGINT);
  DrainOnSignal(signals, *http_server, context.loop);
  return RunLoop(context, gateway);
}

}  // namespace

Status RunNode(const NodeOptions& options) {
  RetainFreedMemory();
  std::signal(SIGHUP, SIG_IGN);  // Until the watcher handles it.
  ASSIGN_OR_RETURN(const ClusterConfig config, ReadClusterFile(options.cluster_file));
  ASSIGN_OR_RETURN(const NodeId self, config.FindNode(options.name));
  const NodeConfig& node = config.nodes[self.value()];
  const fs::path config_directory = options.cluster_file.parent_path();
  ASSIGN_OR_RETURN(const auto network, LoadInstalledNetwork(config_directory / config.model_path));
  malloc_trim(0);  // Releases the tables of the threshold calibration.
  ASSIGN_OR_RETURN(const DirectoryLock lock, ClaimDataDirectory(options.data_directory, config,
                                                                self, network->GetFingerprint()));

  std::optional<TlsFiles> tls;
  if (config.is_secure()) tls = GetTlsFiles(config_directory / config.credentials_path, node.name);
  EventLoopOptions loop_options{.self = self,
                                .topology = BuildTopology(config),
                                .addresses = ListNodeAddresses(config),
                                .listen_address = {ChooseListenHost(options, node), node.port},
                                .tls = tls,
                                .cluster_id = GetLayoutId(config),
                                .model_fingerprint = network->GetFingerprint(),
                                .stop_on_signals = node.role != Role::kGateway};
  ASSIGN_OR_RETURN(const auto loop, EventLoop::Create(std::move(loop_options)));

  size_t thread_count = options.thread_count != 0 ? options.thread_count : node.thread_count;
  if (thread_count == 0) {
    const size_t host_node_count = std::ranges::count(config.nodes, node.host, &NodeConfig::host);
    thread_count = std::max<size_t>(1, CountAvailableCores() / host_node_count);
  }
  const NodeContext context{options, config,           node, *network,
                            *loop,   config_directory, tls,  thread_count};
  if (node.role == Role::kServer) return RunServer(context);
  return node.role == Role::kController ? RunController(context) : RunGateway(context);
}

}  // namespace neurocut
