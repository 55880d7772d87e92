#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "cluster/cluster_config.h"
#include "transport/event_loop.h"

namespace neurocut::roles {

// Rereads the cluster file on SIGHUP and within a second of a change. It logs and ignores a file
// that is invalid or has another layout id. It runs on the loop's thread; destroy it after
// EventLoop::Run returns and before the loop.
class ClusterFileWatcher {
 public:
  // `on_change` gets each content that differs from the previous one, advanced to the loop's
  // configuration.
  ClusterFileWatcher(transport::EventLoop& loop, std::filesystem::path path,
                     cluster::ClusterConfig config,
                     std::function<void(const cluster::ClusterConfig&)> on_change);
  ~ClusterFileWatcher();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace neurocut::roles
