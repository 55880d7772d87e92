#include "tools/launcher/supervisor.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/log_rotation.h"
#include "base/thread_pool.h"
#include "roles/origin_file.h"
#include "roles/wait_until.h"
#include "tools/launcher/log_files.h"
#include "tools/launcher/node_directories.h"
#include "tools/launcher/online_resize.h"

namespace neurocut::tools {
namespace {

constexpr uint32_t kFailingCount = 3;
constexpr Duration kStableRunDuration = 30s;
constexpr Duration kMinRestartDelay = 100ms;
constexpr Duration kMaxRestartDelay = 10s;

sigset_t GetHandledSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGCHLD, SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, number);
  return signals;
}

// Runs between fork and exec, so it makes async-signal-safe calls only.
[[noreturn]] void ExecuteChild(pid_t parent, int log_descriptor, char* const* arguments) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  // In a process group of its own, a node gets no Ctrl-C, and one signal reaches its etcd member.
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent && setpgid(0, 0) == 0 &&
      dup2(open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO) >= 0 &&
      dup2(log_descriptor, STDOUT_FILENO) >= 0 && dup2(log_descriptor, STDERR_FILENO) >= 0 &&
      sigprocmask(SIG_SETMASK, &no_signals, nullptr) == 0) {
    execv(arguments[0], arguments);
  }
  _exit(127);
}

}  // namespace

Supervisor::Supervisor(LocalCluster& cluster, std::vector<std::string> node_arguments)
    : cluster_(cluster),
      node_arguments_(std::move(node_arguments)),
      executable_(std::filesystem::read_symlink("/proc/self/exe")) {
  std::signal(SIGCHLD, SIG_DFL);
  std::signal(SIGPIPE, SIG_IGN);
  const sigset_t signals = GetHandledSignals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  prctl(PR_SET_CHILD_SUBREAPER, 1);
}

// Nodes lose nothing in a crash, so there is no separate orderly shutdown to wait for.
Supervisor::~Supervisor() {
  for (const auto& [name, child] : children_) {
    if (child.pid == 0) continue;
    kill(child.pid, SIGKILL);
    kill(-child.pid, SIGKILL);
  }
  roles::WaitUntil(20s, [] {
    pid_t pid = 0;
    while ((pid = waitpid(-1, nullptr, WNOHANG)) > 0) {
    }
    return pid < 0;
  });
  for (const auto& directory :
       ListOwnDirectories(cluster_.paths, cluster_.config, runtime::Role::kController)) {
    const Status status = roles::OriginFile::RenewOrigin(directory);
    if (!status.ok()) spdlog::warn("{}", GetMessage(status));
  }
  unlink(cluster_.paths.GetNodeList().c_str());
}

bool Supervisor::RunOnce() {
  const Status follow_status = FollowConfiguration(cluster_);
  if (std::exchange(follow_status_, follow_status) != follow_status && !follow_status.ok()) {
    spdlog::warn("{}", GetMessage(follow_status));
  }
  ReapChildren();
  RetireRemovedNodes();
  StartDueNodes();
  const bool is_maintenance_due = BootClock::now() >= next_maintenance_time_;
  if (is_node_list_stale_) {
    const Status status = WriteNodeList();
    is_node_list_stale_ = !status.ok();
    if (!status.ok() && is_maintenance_due) spdlog::warn("{}", GetMessage(status));
  }
  if (is_maintenance_due) {
    next_maintenance_time_ = BootClock::now() + 1s;
    RotateLogFile(cluster_.paths.GetLogFile(std::string(kSupervisorLogName)), kMaxLogFileBytes);
    for (const cluster::NodeConfig& node : cluster_.config.ListPresentNodes()) {
      RotateLogFile(cluster_.paths.GetLogFile(node.name), kMaxLogFileBytes);
    }
  }
  const sigset_t signals = GetHandledSignals();
  const timespec timeout{.tv_nsec = Duration(100ms).count()};
  const int signal_number = sigtimedwait(&signals, nullptr, &timeout);
  return signal_number < 0 || signal_number == SIGCHLD;
}

bool Supervisor::IsFailing(NodeId node) const {
  const auto child = children_.find(cluster_.config.nodes[node.value()].name);
  return child != children_.end() && child->second.failure_count >= kFailingCount;
}

bool Supervisor::ShouldRun(const std::string& name) const {
  const cluster::NodeConfig& node = cluster_.config.nodes[cluster_.config.FindNode(name)->value()];
  return node.role == runtime::Role::kGateway ? node.state < runtime::NodeState::kDraining
                                              : node.is_present();
}

void Supervisor::ObserveRecovery() {
  has_recovered_ = true;
  RetireRemovedNodes();
}

// A node is removed only after others have its copies. But nodes/ may be a backup from before that,
// so the cluster must first have recovered without it.
void Supervisor::RetireRemovedNodes() {
  for (const cluster::NodeConfig& node : cluster_.config.nodes) {
    if (node.is_present() || !PathExists(cluster_.paths.GetNodeDirectory(node.name)) ||
        cluster_.config.HasName(node.name)) {
      continue;
    }
    if (const auto child = children_.find(node.name);
        child != children_.end() && child->second.pid != 0) {
      kill(child->second.pid, SIGKILL);
    } else if (has_recovered_ && !is_node_list_stale_) {
      DeleteNodeDirectory(cluster_.paths, cluster_.config, node.name).IgnoreError();
    }
  }
}

StatusOr<pid_t> Supervisor::SpawnNode(const cluster::NodeConfig& node) const {
  // The gateways parse the rows of all servers, which takes up to a tenth of the cores.
  const size_t node_count = std::ranges::distance(cluster_.config.ListPresentNodes());
  const size_t share_count = node.role == runtime::Role::kGateway
                                 ? std::min(node_count, 10 * cluster_.config.ListUrls().size())
                                 : node_count;
  const size_t core_count = CountAvailableCores();
  size_t thread_count = cluster::ChooseThreadCount(cluster_.config, node, core_count / share_count);
  if (node.role == runtime::Role::kServer) {
    // All servers prepare a step at the same time, and the other nodes then have little to do.
    const size_t server_count = cluster_.config.CountNodes(runtime::Role::kServer);
    thread_count = std::max(thread_count, (core_count + server_count / 2) / server_count);
  }
  if (node.thread_count != 0) thread_count = node.thread_count;
  std::vector<std::string> arguments = {executable_,  "node",
                                        "--cluster",  cluster_.paths.GetClusterFile(),
                                        "--name",     node.name,
                                        "--data-dir", cluster_.paths.GetNodeDirectory(node.name),
                                        "--threads",  std::to_string(thread_count)};
  arguments.insert(arguments.end(), node_arguments_.begin(), node_arguments_.end());
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  ASSIGN_OR_RETURN(const FileDescriptor log, OpenLogFile(cluster_.paths.GetLogFile(node.name)));
  const pid_t parent = getpid();
  const pid_t pid = fork();
  if (pid < 0) return MakeSystemError("start", node.name);
  if (pid == 0) ExecuteChild(parent, log.get(), pointers.data());
  return pid;
}

// A server takes a core while it loads, so a large growth would starve the serving nodes. But each
// activation costs every node some work, so hundreds of servers must not join in pairs.
bool Supervisor::MayStartJoiningServer() const {
  const size_t count =
      std::ranges::count_if(cluster_.config.nodes, [this](const cluster::NodeConfig& node) {
        const auto child = children_.find(node.name);
        return node.state == runtime::NodeState::kJoining && child != children_.end() &&
               child->second.pid != 0;
      });
  constexpr size_t kNodesPerJoiningServer = 32;
  return count < std::max<size_t>({1, CountAvailableCores() / 2,
                                   cluster_.config.nodes.size() / kNodesPerJoiningServer});
}

// In reverse order, so that the controllers elect a coordinator while the servers are starting.
void Supervisor::StartDueNodes() {
  for (const cluster::NodeConfig& node : cluster_.config.ListPresentNodes() | std::views::reverse) {
    Child& child = children_[node.name];
    const TimePoint now = BootClock::now();
    if (child.pid != 0 && now - child.start_time > kStableRunDuration) child.failure_count = 0;
    if (child.pid != 0 || now < child.restart_time || !ShouldRun(node.name)) continue;
    if (node.role == runtime::Role::kServer && node.state == runtime::NodeState::kJoining &&
        !MayStartJoiningServer()) {
      continue;
    }
    const StatusOr<pid_t> pid = SpawnNode(node);
    if (!pid.ok()) {
      ScheduleRestart(node.name, fmt::format("did not start: {}", GetMessage(pid.status())), true);
      continue;
    }
    child.pid = *pid;
    child.start_time = now;
    is_node_list_stale_ = true;
  }
}

void Supervisor::ReapChildren() {
  int status = 0;
  for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
    const auto child =
        std::ranges::find(children_, pid, [](const auto& entry) { return entry.second.pid; });
    if (child == children_.end()) continue;  // An orphaned etcd member.
    child->second.pid = 0;
    is_node_list_stale_ = true;
    const std::string& name = child->first;
    if (!ShouldRun(name)) continue;
    if (WIFEXITED(status)) {
      ScheduleRestart(name, fmt::format("exited with status {}", WEXITSTATUS(status)),
                      WEXITSTATUS(status) != 0);
    } else {
      const int number = WTERMSIG(status);
      ScheduleRestart(name, fmt::format("ended on signal {} ({})", number, strsignal(number)),
                      number != SIGKILL && number != SIGTERM);
    }
  }
}

void Supervisor::ScheduleRestart(const std::string& name, const std::string& cause,
                                 bool is_failure) {
  Child& child = children_[name];
  if (is_failure) ++child.failure_count;
  const Duration backoff = kMinRestartDelay * (1 << std::min(child.failure_count, 10U));
  // A node that was killed from outside restarts at once, and so stays in nodes.json.
  const Duration delay = is_failure ? std::min(kMaxRestartDelay, backoff) : 0s;
  child.restart_time = BootClock::now() + delay;
  if (is_failure && child.failure_count == kFailingCount) {
    const std::filesystem::path log_path = cluster_.paths.GetLogFile(name);
    spdlog::error("{} keeps failing: it {}. {} ends with:{}", name, cause, log_path.string(),
                  ReadLogTail(log_path));
  } else {
    spdlog::warn("{} {}; restarting it in {:.1f} s", name, cause, ToSeconds(delay));
  }
}

Status Supervisor::WriteNodeList() const {
  auto list = nlohmann::ordered_json::array();
  for (const cluster::NodeConfig& node : cluster_.config.ListPresentNodes()) {
    const pid_t pid = children_.at(node.name).pid;
    // A node that awaits its restart is left out, so that no entry has a stale process id.
    if (pid == 0) continue;
    list.push_back({{"name", node.name},
                    {"role", runtime::GetRoleName(node.role)},
                    {"pid", pid},
                    {"data_dir", cluster_.paths.GetNodeDirectory(node.name).string()}});
    if (node.role == runtime::Role::kGateway) list.back()["url"] = cluster_.config.GetUrl(node);
  }
  return cluster::WriteFileAtomically(
      cluster_.paths.GetNodeList(),
      list.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
}

}  // namespace neurocut::tools
