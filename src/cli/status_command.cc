#include "cli/status_command.h"

#include <CLI/CLI.hpp>

#include "cli/client_options.h"
#include "cli/command.h"
#include "client/blocking_client.h"
#include "client/status_summary.h"

namespace neurocut {
namespace {

struct StatusOptions {
  ClientOptions client;
  bool prints_json = false;
};

Status RunStatus(const StatusOptions& options) {
  ASSIGN_OR_RETURN(std::vector<Endpoint> endpoints, ResolveEndpoints(options.client));
  BlockingClient client(std::move(endpoints), {.attempt_timeout = 5s});
  ASSIGN_OR_RETURN(std::string text, client.Get("/v1/status"));
  if (!options.prints_json) {
    ASSIGN_OR_RETURN(text, SummarizeStatus(text));
  }
  fmt::print("{}", text);
  return OkStatus();
}

}  // namespace

void AddStatusCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("status", "Show the cluster's version, rates and unhealthy nodes");
  const auto options = std::make_shared<StatusOptions>();
  command.add_flag("--json", options->prints_json, "Print the body of GET /v1/status");
  AddClientOptions(command, options->client);
  SetCommandAction(command, [options] { return RunStatus(*options); });
}

}  // namespace neurocut
