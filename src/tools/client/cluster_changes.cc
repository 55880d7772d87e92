#include "tools/client/cluster_changes.h"

#include <algorithm>
#include <thread>

#include "api/configuration_json.h"
#include "base/notes.h"
#include "tools/client/admin_action.h"
#include "tools/client/blocking_client.h"
#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kProgressInterval = 5s;
// The change may have ended the only gateway that the command knows.
constexpr Duration kMaxSilence = 15s;

StatusOr<wire::Configuration> ReadConfiguration(const StatusOr<std::string>& body) {
  ASSIGN_OR_RETURN(const std::string text, ConvertResponse(body, [](const nlohmann::json& state) {
                     return state.at("configuration").dump();
                   }));
  wire::Configuration configuration;
  RETURN_IF_ERROR(api::ParseMessage(text, configuration));
  return configuration;
}

// Empty once the goal is reached.
std::string DescribeProgress(const nlohmann::json& status, const ChangeGoal& goal) {
  if (status.at("phase") != "running") {
    return fmt::format("phase {}: {}", status.at("phase").get<std::string>(),
                       status.at("detail").get<std::string>());
  }
  if (status.at("configuration").get<uint64_t>() < goal.configuration_number) {
    return "the gateway has an older configuration";
  }
  std::vector<NodeProgress> awaited_nodes;
  for (const nlohmann::json& entry : status.at("nodes")) {
    NodeProgress node{entry.at("name"), entry.at("health") == "healthy", entry.at("state"),
                      entry.at("awaited")};
    if (!goal.is_awaited(node)) continue;
    if (node.awaited.empty()) node.awaited = entry.at("health");
    awaited_nodes.push_back(std::move(node));
  }
  if (awaited_nodes.empty()) return {};
  const NodeProgress& first = awaited_nodes.front();
  return fmt::format("{} node(s), such as {} ({}: {})", awaited_nodes.size(), first.name,
                     first.state, first.awaited);
}

}  // namespace

StatusOr<wire::Configuration> FetchConfiguration(const std::vector<Endpoint>& endpoints) {
  return ReadConfiguration(
      BlockingClient(endpoints, {.retry_timeout = kProgressInterval * 2}).Get(kAdminStatePath));
}

StatusOr<wire::Configuration> RequestChange(const std::vector<Endpoint>& endpoints,
                                            const wire::ConfigurationChange& change,
                                            Duration timeout) {
  nlohmann::json request = {{"action", "change_nodes"}, {"change", api::DescribeMessage(change)}};
  const StatusOr<std::string> body = SendAdminAction(endpoints, request, timeout);
  if (!absl::IsDeadlineExceeded(body.status())) return ReadConfiguration(body);
  return MakeError(StatusCode::kDeadlineExceeded,
                   "{}\nThe change may or may not take effect; repeat the command",
                   GetMessage(body.status()));
}

StatusOr<std::vector<PartitionId>> FetchPartitions(const std::vector<Endpoint>& endpoints,
                                                   const std::vector<std::string>& server_names) {
  std::vector<PartitionId> partitions;
  const auto read_nodes = [&](const nlohmann::json& status) {
    for (const nlohmann::json& node : status.at("nodes")) {
      if (std::ranges::count(server_names, node.at("name").get<std::string>()) == 0) continue;
      partitions.emplace_back(node.at("partition").get<uint32_t>());
    }
    return !status.at("nodes").empty();
  };
  ASSIGN_OR_RETURN(const bool has_nodes,
                   ConvertResponse(BlockingClient(endpoints, {.attempt_timeout = 3s}).FetchStatus(),
                                   read_nodes));
  if (!has_nodes) return absl::UnavailableError("no coordinator answers");
  return partitions;
}

Status AwaitChange(const ChangeGoal& goal, Duration timeout) {
  const TimePoint start_time = BootClock::now();
  TimePoint answer_time = start_time;
  TimePoint progress_time = start_time + kProgressInterval;
  for (ptrdiff_t first_index = 0;;) {
    ASSIGN_OR_RETURN(std::vector<Endpoint> endpoints, goal.list_endpoints());
    // A gateway with broken links reports the phase "blocked" although the cluster runs.
    std::ranges::rotate(endpoints, endpoints.begin() + (first_index % std::ssize(endpoints)));
    const StatusOr<std::string> progress =
        ConvertResponse(BlockingClient(endpoints, {.attempt_timeout = 3s}).FetchStatus(),
                        [&](const nlohmann::json& status) {
                          if (status.at("phase") != "running") ++first_index;
                          return DescribeProgress(status, goal);
                        });
    if (progress.ok() ? progress->empty() : !IsRetryable(progress.status())) {
      return progress.status();
    }
    const std::string detail = progress.value_or(std::string(GetMessage(progress.status())));
    const TimePoint now = BootClock::now();
    if (progress.ok()) answer_time = now;
    if (now > answer_time + kMaxSilence) {
      return MakeError(StatusCode::kUnavailable,
                       "the change is committed and goes on, but no gateway answers: {}. To follow "
                       "it, repeat the command with a gateway that stays",
                       detail);
    }
    if (now > start_time + timeout) {
      return MakeError(StatusCode::kDeadlineExceeded,
                       "the change is committed and goes on, but after {:.0f} s it waits for {}",
                       ToSeconds(timeout), detail);
    }
    if (now >= progress_time) {
      progress_time = now + kProgressInterval;
      PrintNote("Waiting for " + detail);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace neurocut::tools
