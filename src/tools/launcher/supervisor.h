#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "tools/launcher/local_cluster.h"

namespace neurocut::tools {

inline constexpr std::string_view kSupervisorLogName = "supervisor";

// Runs each node of a local cluster as a child process, restarts it when it ends, and keeps
// nodes.json current. It follows the changes of the configuration. The kernel kills the children if
// the constructing thread ends, and the destructor kills and reaps them. A process may have one
// Supervisor, on its main thread: it takes over SIGCHLD, SIGTERM, SIGINT and SIGHUP, and reaps
// every descendant.
class Supervisor {
 public:
  // `cluster` must outlive this object. `node_arguments` are appended to each node's command line.
  Supervisor(LocalCluster& cluster, std::vector<std::string> node_arguments);
  ~Supervisor();

  // Does the work that is due, and waits up to 100 ms. Returns false once a signal asks to stop.
  bool RunOnce();
  // Nodes that start from now on get no `node_arguments`.
  void ClearNodeArguments() { node_arguments_.clear(); }
  // Call it once the cluster serves. From then on, the directories of removed nodes are deleted.
  void ObserveRecovery();

  // Whether the node has ended by itself soon after each of its last few starts.
  bool IsFailing(NodeId node) const;

 private:
  struct Child {
    pid_t pid = 0;  // 0 while the node is not running.
    TimePoint start_time = kDistantPast;
    TimePoint restart_time = kDistantPast;
    uint32_t failure_count = 0;  // Consecutive short runs that no outside signal ended.
  };

  StatusOr<pid_t> SpawnNode(const cluster::NodeConfig& node) const;
  void RetireRemovedNodes();
  // False for a removed node and a drained gateway.
  bool ShouldRun(const std::string& name) const;
  bool MayStartJoiningServer() const;
  void StartDueNodes();
  void ReapChildren();
  void ScheduleRestart(const std::string& name, const std::string& cause, bool is_failure);
  Status WriteNodeList() const;

  LocalCluster& cluster_;
  std::vector<std::string> node_arguments_;
  std::string executable_;
  std::map<std::string, Child> children_;  // By node name, which a moved server keeps.
  Status follow_status_;                   // Of the last FollowConfiguration.
  bool has_recovered_ = false;
  bool is_node_list_stale_ = true;
  TimePoint next_maintenance_time_ = kDistantPast;
};

}  // namespace neurocut::tools
