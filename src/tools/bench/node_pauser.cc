#include "tools/bench/node_pauser.h"

#include <absl/strings/numbers.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <system_error>

namespace neurocut::tools {
namespace {

// Returns the value of `key` in /proc/<process>/status, or an empty string.
std::string ReadProcessField(const std::string& process, std::string_view key) {
  std::ifstream file(fmt::format("/proc/{}/status", process));
  const std::string prefix = fmt::format("{}:\t", key);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(prefix)) return line.substr(prefix.size());
  }
  return {};
}

std::vector<pid_t> ListChildProcesses(pid_t parent) {
  std::vector<pid_t> children;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", error)) {
    const std::string name = entry.path().filename();
    pid_t pid = 0;
    if (absl::SimpleAtoi(name, &pid) && ReadProcessField(name, "PPid") == std::to_string(parent)) {
      children.push_back(pid);
    }
  }
  return children;
}

}  // namespace

StatusOr<pid_t> NodePauser::FindProcess(const std::string& node_name) const {
  std::ifstream file(nodes_path_);
  if (!file) return MakeError(StatusCode::kNotFound, "cannot open {}", nodes_path_.string());
  try {
    for (const nlohmann::json& node : nlohmann::json::parse(file)) {
      if (node.at("name") != node_name) continue;
      const pid_t pid = node.at("pid");
      if (pid > 1 &&
          ReadProcessField(std::to_string(pid), "Name") == ReadProcessField("self", "Name")) {
        return pid;
      }
    }
  } catch (const nlohmann::json::exception& error) {
    return MakeError(StatusCode::kInvalidArgument, "{}: {}", nodes_path_.string(), error.what());
  }
  return MakeError(StatusCode::kNotFound, "{} lists no running process for node \"{}\"",
                   nodes_path_.string(), node_name);
}

Status NodePauser::Pause(const std::string& node_name) {
  ASSIGN_OR_RETURN(const pid_t node_pid, FindProcess(node_name));
  std::vector<pid_t> pids = ListChildProcesses(node_pid);
  pids.push_back(node_pid);
  for (const pid_t pid : pids) {
    if (kill(pid, SIGSTOP) != 0) {
      const std::string cause = std::generic_category().message(errno);
      Resume();
      return MakeError(StatusCode::kInternal, "cannot stop process {} of node {}: {}", pid,
                       node_name, cause);
    }
    stopped_pids_.push_back(pid);
  }
  return OkStatus();
}

void NodePauser::Resume() {
  for (const pid_t pid : stopped_pids_) kill(pid, SIGCONT);
  stopped_pids_.clear();
}

}  // namespace neurocut::tools
