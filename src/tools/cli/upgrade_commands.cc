#include "tools/cli/upgrade_commands.h"

#include <absl/strings/str_join.h>

#include <CLI/CLI.hpp>
#include <memory>
#include <thread>

#include "tools/cli/client_options.h"
#include "tools/client/admin_action.h"
#include "tools/client/blocking_client.h"
#include "tools/client/json_response.h"
#include "tools/client/stop_check.h"

namespace neurocut::tools {
namespace {

struct UpgradeOptions {
  ClientOptions client;
  std::vector<std::string> names;
  uint32_t retry_seconds = kDefaultAdminRetrySeconds;
};

Status RunOkToStop(const UpgradeOptions& options) {
  ASSIGN_OR_RETURN(const std::vector<Endpoint> endpoints, ResolveEndpoints(options.client));
  Status decision;
  const auto check_nodes = [&](const nlohmann::json& status) {
    decision = CheckNodesMayStop(status, options.names);
    return GetLinkCheckDuration(status, options.names);
  };
  BlockingClient client(endpoints);
  ASSIGN_OR_RETURN(const Duration duration, ConvertResponse(client.FetchStatus(), check_nodes));
  if (decision.ok() && duration != Duration()) {
    std::this_thread::sleep_for(duration);
    RETURN_IF_ERROR(ConvertResponse(client.FetchStatus(), check_nodes).status());
  }
  RETURN_IF_ERROR(decision);
  return WriteOutput(fmt::format("May stop: {}\n", absl::StrJoin(options.names, ", ")));
}

Status RunFinalizeUpgrade(const UpgradeOptions& options) {
  ASSIGN_OR_RETURN(const std::vector<Endpoint> endpoints, ResolveEndpoints(options.client));
  nlohmann::json request = {{"action", "finalize_upgrade"}};
  const auto format_reply = [](const nlohmann::json& reply) {
    return fmt::format("The cluster version is {}. Releases without it can no longer join.\n",
                       reply.at("cluster_version").dump());
  };
  ASSIGN_OR_RETURN(const std::string text,
                   ConvertResponse(SendAdminAction(endpoints, request, options.retry_seconds * 1s),
                                   format_reply));
  return WriteOutput(text);
}

}  // namespace

void AddUpgradeCommands(CLI::App& cluster) {
  const auto options = std::make_shared<UpgradeOptions>();
  CLI::App& check =
      *cluster.add_subcommand("ok-to-stop", "Exit with 0 only if these nodes may stop together");
  check.add_option("NAME", options->names, "Servers, controllers or gateways")->required();
  AddClientOptions(check, options->client);
  SetCommandAction(check, [options] { return RunOkToStop(*options); });

  CLI::App& finalize = *cluster.add_subcommand(
      "finalize-upgrade", "Raise the cluster version, after which no node can go back");
  finalize
      .add_option("--retry-seconds", options->retry_seconds,
                  "How long to resend an action that is not confirmed")
      ->capture_default_str();
  AddClientOptions(finalize, options->client);
  SetCommandAction(finalize, [options] { return RunFinalizeUpgrade(*options); });
}

}  // namespace neurocut::tools
