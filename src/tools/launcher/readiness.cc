#include "tools/launcher/readiness.h"

#include "cluster/credential_files.h"
#include "replication/history_guard.h"
#include "tools/client/blocking_client.h"
#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

Readiness SummarizeStatus(const nlohmann::json& status, uint32_t server_count) {
  uint32_t healthy_server_count = 0;
  bool are_controllers_healthy = true;
  for (const nlohmann::json& node : status.at("nodes")) {
    const bool is_healthy = node.at("health") == "healthy";
    if (node.at("role") == "server" && is_healthy) ++healthy_server_count;
    if (node.at("role") == "controller" && !is_healthy) are_controllers_healthy = false;
  }
  const auto detail = status.at("detail").get<std::string>();
  return {.serves_scores = status.at("is_fresh").get<bool>(),
          .are_nodes_healthy = healthy_server_count == server_count && are_controllers_healthy,
          .is_acceptance_refused = detail.starts_with(replication::kWrongAcceptedIdPrefix) ||
                                   detail.starts_with(replication::kWrongKeptIdPrefix),
          .detail = fmt::format("{} of {} servers are healthy; phase {}{}{}", healthy_server_count,
                                server_count, status.at("phase").get<std::string>(),
                                detail.empty() ? "" : ": ", detail)};
}

}  // namespace

StatusOr<std::vector<Endpoint>> ListGatewayEndpoints(const LocalPaths& paths,
                                                     const cluster::ClusterConfig& config) {
  ClientOptions options{.urls = config.ListUrls()};
  if (config.is_secure()) {
    options.ca_file = paths.GetClientDirectory() / cluster::kAuthorityFileName;
    options.token_file = paths.GetClientDirectory() / cluster::kAdminTokenFileName;
  }
  return ResolveEndpoints(options);
}

Readiness CheckReadiness(const std::vector<Endpoint>& gateways, uint32_t server_count) {
  const RetryPolicy policy{.attempt_timeout = 2s};
  const StatusOr<Readiness> summary = ConvertResponse(
      BlockingClient(gateways, policy).Get("/v1/status"),
      [&](const nlohmann::json& status) { return SummarizeStatus(status, server_count); });
  if (!summary.ok()) return {.detail = std::string(GetMessage(summary.status()))};
  Readiness readiness = *summary;
  for (const Endpoint& gateway : gateways) {
    if (!readiness.serves_scores) break;
    const StatusOr<std::string> reply =
        BlockingClient({gateway}, policy)
            .Post("/v1/score", R"({"inputs":[{"indices":[],"values":[]}],"timeout_ms":1000})");
    // A row over the model's work limit was evaluated too.
    readiness.serves_scores = reply.ok() || absl::IsOutOfRange(reply.status());
  }
  return readiness;
}

}  // namespace neurocut::tools
