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

Supervisor::Supervisor(const LocalCluster& cluster, std::vector<std::string> node_arguments)
    : cluster_(cluster),
      node_arguments_(std::move(node_arguments)),
      executable_(std::filesystem::read_symlink("/proc/self/exe")),
      children_(cluster.config.nodes.size()) {
  std::signal(SIGCHLD, SIG_DFL);
  std::signal(SIGPIPE, SIG_IGN);
  const sigset_t signals = GetHandledSignals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  prctl(PR_SET_CHILD_SUBREAPER, 1);
}

// Nodes lose nothing in a crash, so there is no separate orderly shutdown to wait for.
Supervisor::~Supervisor() {
  for (const Child& child : children_) {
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
  for (const auto& directory : cluster_.paths.ListControllerDirectories(cluster_.config)) {
    const Status status = roles::OriginFile::RenewOrigin(directory);
    if (!status.ok()) spdlog::warn("{}", GetMessage(status));
  }
  unlink(cluster_.paths.GetNodeList().c_str());
}

bool Supervisor::RunOnce() {
  ReapChildren();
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
    for (const cluster::NodeConfig& node : cluster_.config.nodes) {
      RotateLogFile(cluster_.paths.GetLogFile(node.name), kMaxLogFileBytes);
    }
  }
  const sigset_t signals = GetHandledSignals();
  const timespec timeout{.tv_nsec = Duration(100ms).count()};
  const int signal_number = sigtimedwait(&signals, nullptr, &timeout);
  return signal_number < 0 || signal_number == SIGCHLD;
}

bool Supervisor::IsFailing(NodeId node) const {
  return children_[node.value()].failure_count >= kFailingCount;
}

StatusOr<pid_t> Supervisor::SpawnNode(const cluster::NodeConfig& node) const {
  // The gateways parse the rows of all servers, which takes up to a tenth of the cores.
  const size_t share_count =
      node.role == runtime::Role::kGateway
          ? std::min(children_.size(), 10 * cluster_.config.ListUrls().size())
          : children_.size();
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

// In reverse order, so that the controllers elect a coordinator while the servers are starting.
void Supervisor::StartDueNodes() {
  for (size_t index = children_.size(); index-- > 0;) {
    Child& child = children_[index];
    const TimePoint now = BootClock::now();
    if (child.pid != 0 && now - child.start_time > kStableRunDuration) child.failure_count = 0;
    if (child.pid != 0 || now < child.restart_time) continue;
    const StatusOr<pid_t> pid = SpawnNode(cluster_.config.nodes[index]);
    if (!pid.ok()) {
      ScheduleRestart(index, fmt::format("did not start: {}", GetMessage(pid.status())), true);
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
    const auto child = std::ranges::find(children_, pid, &Child::pid);
    if (child == children_.end()) continue;  // An orphaned etcd member.
    child->pid = 0;
    is_node_list_stale_ = true;
    const size_t index = child - children_.begin();
    if (WIFEXITED(status)) {
      ScheduleRestart(index, fmt::format("exited with status {}", WEXITSTATUS(status)),
                      WEXITSTATUS(status) != 0);
    } else {
      const int number = WTERMSIG(status);
      ScheduleRestart(index, fmt::format("ended on signal {} ({})", number, strsignal(number)),
                      number != SIGKILL && number != SIGTERM);
    }
  }
}

void Supervisor::ScheduleRestart(size_t index, const std::string& cause, bool is_failure) {
  Child& child = children_[index];
  if (is_failure) ++child.failure_count;
  const Duration backoff = kMinRestartDelay * (1 << std::min(child.failure_count, 10U));
  // A node that was killed from outside restarts at once, and so stays in nodes.json.
  const Duration delay = is_failure ? std::min(kMaxRestartDelay, backoff) : 0s;
  child.restart_time = BootClock::now() + delay;
  const std::string& name = cluster_.config.nodes[index].name;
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
  for (size_t index = 0; index < children_.size(); ++index) {
    const cluster::NodeConfig& node = cluster_.config.nodes[index];
    // A node that awaits its restart is left out, so that no entry has a stale process id.
    if (children_[index].pid == 0) continue;
    list.push_back({{"name", node.name},
                    {"role", runtime::GetRoleName(node.role)},
                    {"pid", children_[index].pid},
                    {"data_dir", cluster_.paths.GetNodeDirectory(node.name).string()}});
    if (node.role == runtime::Role::kGateway) list.back()["url"] = cluster_.config.GetUrl(node);
  }
  return cluster::WriteFileAtomically(
      cluster_.paths.GetNodeList(),
      list.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
}

}  // namespace neurocut::tools
