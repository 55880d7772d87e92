#include "tools/client/stop_check.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "runtime/tuning.h"

namespace neurocut::tools {
namespace {

// Nodes that can do each other's work.
struct Group {
  std::string role;
  size_t node_count = 0;       // Active.
  size_t remaining_count = 0;  // Healthy and active, and not to be stopped.
  size_t stopped_count = 0;    // Active and running, and to be stopped.
  // Whether a running node that is not active is to be stopped. It answers when the active ones
  // fail, and keeps its checkpoint copies until they have theirs.
  bool stops_standby = false;
};

size_t GetRequiredCount(const Group& group) {
  if (group.role == "controller") return group.node_count / 2 + 1;
  const size_t other_count = group.stops_standby ? group.node_count : group.node_count - 1;
  return group.role == "server" ? std::clamp<size_t>(other_count, 1, 2) : 1;
}

}  // namespace

Status CheckNodesMayStop(const nlohmann::json& status, std::span<const std::string> names) {
  if (status.at("phase") != "running") {
    return MakeError(StatusCode::kFailedPrecondition, "the cluster's phase is {}: {}",
                     status.at("phase").dump(), status.at("detail").dump());
  }
  std::map<std::string, Group> groups;  // By description.
  std::vector<std::string> unknown_names(names.begin(), names.end());
  for (const nlohmann::json& node : status.at("nodes")) {
    const std::string role = node.at("role");
    const bool is_stopped = std::erase(unknown_names, node.at("name").get<std::string>()) != 0;
    Group& group = groups[role == "server" ? "servers of partition " + node.at("partition").dump()
                                           : role + "s"];
    group.role = role;
    const bool is_running = node.at("health") != "down";
    if (role != "controller" && node.value("state", "active") != "active") {
      group.stops_standby |= is_stopped && is_running;
      continue;
    }
    ++group.node_count;
    group.remaining_count += !is_stopped && node.at("health") == "healthy";
    group.stopped_count += is_stopped && is_running;
  }
  if (!unknown_names.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "the cluster has no node {:?}",
                     unknown_names.front());
  }
  for (const auto& [description, group] : groups) {
    if (group.role == "server" && group.stopped_count > 1) {
      return MakeError(
          StatusCode::kFailedPrecondition,
          "{} {} would stop, and may hold both copies of a checkpoint; expected at most 1",
          group.stopped_count, description);
    }
    if ((group.stopped_count == 0 && !group.stops_standby) ||
        group.remaining_count >= GetRequiredCount(group))
      continue;
    return MakeError(StatusCode::kFailedPrecondition,
                     "{} of the {} {} would remain healthy; expected at least {}",
                     group.remaining_count, group.node_count, description, GetRequiredCount(group));
  }
  return OkStatus();
}

Duration GetLinkCheckDuration(const nlohmann::json& status, std::span<const std::string> names) {
  uint32_t server_count = 0;
  bool stops_server = false;
  for (const nlohmann::json& node : status.at("nodes")) {
    if (node.at("role") != "server") continue;
    ++server_count;
    stops_server |= node.at("health") != "down" &&
                    std::ranges::count(names, node.at("name").get<std::string>()) != 0;
  }
  if (!stops_server) return {};
  // One tick starts the check, two precede the ping, and one ends its timeout.
  constexpr int kTickCount = 4;
  const runtime::Tuning tuning;
  return kTickCount * tuning.GetStatusInterval({.groups = {1, server_count}}) +
         tuning.GetPropagationTimeout();
}

}  // namespace neurocut::tools
