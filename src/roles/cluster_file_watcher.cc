#include "roles/cluster_file_watcher.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>

#include "cluster/cluster_file.h"
#include "runtime/configuration.h"

namespace neurocut::roles {

class ClusterFileWatcher::State {
 public:
  State(transport::EventLoop& loop, std::filesystem::path path, cluster::ClusterConfig config,
        std::function<void(const cluster::ClusterConfig&)> on_change)
      : loop_(loop),
        path_(std::move(path)),
        config_(std::move(config)),
        on_change_(std::move(on_change)),
        signals_(loop.io_context(), SIGHUP),
        timer_(loop.io_context()) {
    AwaitSignal();
    AwaitTimer();
  }

 private:
  void AwaitSignal() {
    signals_.async_wait([this](const boost::system::error_code& error, int /*signal_number*/) {
      if (error) return;
      ReloadFile();
      AwaitSignal();
    });
  }

  void AwaitTimer() {
    timer_.expires_after(1s);
    timer_.async_wait([this](const boost::system::error_code& error) {
      if (error) return;
      std::error_code ignored;
      const auto write_time = std::filesystem::last_write_time(path_, ignored);
      // The file may have a better address for a node that has since been added.
      if (std::exchange(write_time_, write_time) != write_time ||
          std::exchange(node_count_, loop_.topology().node_count()) !=
              loop_.topology().node_count()) {
        ReloadFile();
      }
      AwaitTimer();
    });
  }

  void ReloadFile() {
    StatusOr<cluster::ClusterConfig> config = cluster::ReadClusterFile(path_);
    if (config.ok() && cluster::GetLayoutId(*config) != cluster::GetLayoutId(config_)) {
      config = MakeError(StatusCode::kInvalidArgument,
                         "its cluster_id, nodes or zones differ; only addresses can be reloaded");
    }
    if (config.ok()) {
      const wire::Configuration changes = runtime::ListChanges(loop_.topology());
      Status status = cluster::ApplyConfiguration(changes, *config);
      status.Update(cluster::ApplyConfiguration(changes, config_));
      if (!status.ok()) config = status;
    }
    if (!config.ok()) {
      return loop_.Log(runtime::Severity::kWarning,
                       fmt::format("ignoring the cluster file: {}", GetMessage(config.status())));
    }
    if (*config != config_) {
      loop_.Log(runtime::Severity::kInfo, "reloaded the addresses from " + path_.string());
    } else if (config_.configuration_number == 0) {
      return;
    }
    config_ = *std::move(config);
    on_change_(config_);
  }

  transport::EventLoop& loop_;
  std::filesystem::path path_;
  cluster::ClusterConfig config_;
  std::function<void(const cluster::ClusterConfig&)> on_change_;
  // Unset at first, so that the first poll catches a change during start-up.
  std::optional<std::filesystem::file_time_type> write_time_;
  uint32_t node_count_ = 0;
  boost::asio::signal_set signals_;
  boost::asio::steady_timer timer_;
};

ClusterFileWatcher::ClusterFileWatcher(transport::EventLoop& loop, std::filesystem::path path,
                                       cluster::ClusterConfig config,
                                       std::function<void(const cluster::ClusterConfig&)> on_change)
    : state_(std::make_unique<State>(loop, std::move(path), std::move(config),
                                     std::move(on_change))) {}

ClusterFileWatcher::~ClusterFileWatcher() = default;

}  // namespace neurocut::roles
