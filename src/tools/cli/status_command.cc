#include "tools/cli/status_command.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/notes.h"
#include "tools/cli/client_options.h"
#include "tools/cli/command.h"
#include "tools/client/blocking_client.h"
#include "tools/client/status_summary.h"

namespace neurocut::tools {
namespace {

constexpr Duration kWatchInterval = 1s;

struct StatusOptions {
  ClientOptions client;
  bool prints_json = false;
  bool names_all_nodes = false;
  bool is_watching = false;
};

StatusOr<std::string> FetchStatusText(BlockingClient& client, const StatusOptions& options) {
  ASSIGN_OR_RETURN(std::string body, client.FetchStatus());
  if (options.prints_json) return body;
  StatusStyle style{.has_color = isatty(STDOUT_FILENO) != 0 && std::getenv("NO_COLOR") == nullptr};
  if (options.names_all_nodes) style.max_named_nodes = SIZE_MAX;
  return SummarizeStatus(body, style);
}

// Runs until the output fails, the token is refused or another cluster answers. An unreachable
// cluster is a status too.
Status WatchStatus(BlockingClient& client, const StatusOptions& options) {
  const bool redraws = isatty(STDOUT_FILENO) != 0 && !options.prints_json;
  while (true) {
    const StatusOr<std::string> text = FetchStatusText(client, options);
    if (absl::IsUnauthenticated(text.status()) || absl::IsPermissionDenied(text.status()) ||
        absl::IsInvalidArgument(text.status())) {
      return text.status();
    }
    std::string frame =
        text.ok() ? *text : fmt::format("No status    {}\n", GetMessage(text.status()));
    if (!options.prints_json) {
      frame = fmt::format("{}Time         {:%F %T}\n{}\n", redraws ? "\033[H\033[J" : "",
                          fmt::localtime(std::time(nullptr)), frame);
    } else if (!text.ok()) {
      WriteStandardError(std::exchange(frame, ""));
    }
    RETURN_IF_ERROR(WriteOutput(frame));
    std::this_thread::sleep_for(kWatchInterval);
  }
}

Status RunStatus(const StatusOptions& options) {
  ASSIGN_OR_RETURN(std::vector<Endpoint> endpoints, ResolveEndpoints(options.client));
  BlockingClient client(std::move(endpoints), {.attempt_timeout = 5s});
  if (options.is_watching) return WatchStatus(client, options);
  ASSIGN_OR_RETURN(const std::string text, FetchStatusText(client, options));
  return WriteOutput(text);
}

}  // namespace

void AddStatusCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("status", "Show the cluster's version, rates and unhealthy nodes");
  const auto options = std::make_shared<StatusOptions>();
  command.add_flag("--json", options->prints_json, "Print the body of GET /v1/status");
  command.add_flag("--all", options->names_all_nodes,
                   "List every unhealthy or slow node, producer and absent field");
  command.add_flag("--watch", options->is_watching, "Refresh every second until interrupted");
  AddClientOptions(command, options->client);
  SetCommandAction(command, [options] { return RunStatus(*options); });
}

}  // namespace neurocut::tools
