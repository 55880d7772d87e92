#include "tools/client/admin_action.h"

#include <optional>
#include <random>
#include <thread>

#include "base/notes.h"
#include "tools/client/blocking_client.h"
#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

// A gateway answers a status within 1 s, and relays the coordinator's answer to an action within
// 5 s. The coordinator abandons an action that is not repeated for 10 s, so a silent gateway must
// be left sooner.
constexpr Duration kStatusTimeout = 3s;
constexpr Duration kActionTimeout = 7s;
constexpr Duration kRetryDelay = 200ms;  // After every endpoint has failed.

// Fails unless the gateway knows a version and reaches a coordinator.
StatusOr<uint64_t> FetchVersion(const Endpoint& endpoint) {
  std::string detail;
  const auto read_version = [&](const nlohmann::json& status) -> std::optional<uint64_t> {
    detail = status.at("detail");
    if (status.at("version").is_null() || status.at("phase") == "unknown") return std::nullopt;
    return status.at("version").get<uint64_t>();
  };
  BlockingClient client({endpoint}, {.attempt_timeout = kStatusTimeout});
  ASSIGN_OR_RETURN(const std::optional<uint64_t> version,
                   ConvertResponse(client.Get("/v1/status"), read_version));
  if (version) return *version;
  return MakeError(StatusCode::kUnavailable, "{} cannot send an action now{}{}",
                   endpoint.url.ToString(), detail.empty() ? "" : ": ", detail);
}

// Fetches `version` if it is empty.
StatusOr<std::string> SendOnce(const Endpoint& endpoint, nlohmann::json request,
                               std::optional<uint64_t>& version) {
  if (!version) {
    ASSIGN_OR_RETURN(version, FetchVersion(endpoint));
  }
  request["seen_version"] = *version;
  return BlockingClient({endpoint}, {.attempt_timeout = kActionTimeout})
      .Post("/v1/admin/actions", request.dump());
}

}  // namespace

StatusOr<std::string> SendAdminAction(const std::vector<Endpoint>& endpoints,
                                      nlohmann::json& request, Duration retry_timeout) {
  // A wrong URL fails here, and not after all retries.
  RETURN_IF_ERROR(BlockingClient(endpoints, {.attempt_timeout = kStatusTimeout})
                      .Get("/v2/health/live")
                      .status());
  std::random_device device;
  request.emplace("request_id", fmt::format("{:08x}{:08x}{:08x}", device(), device(), device()));
  TimePoint deadline = kDistantFuture;
  Status last_error;
  std::optional<uint64_t> version;
  for (size_t failure_count = 0;;) {
    StatusOr<std::string> body =
        SendOnce(endpoints[failure_count % endpoints.size()], request, version);
    if (body.ok() || !IsRetryable(body.status())) return body;
    const TimePoint now = BootClock::now();
    deadline = std::min(deadline, now + retry_timeout);
    // A 504 shows that the endpoint works, and that the action is in progress.
    const bool is_pending = absl::IsDeadlineExceeded(body.status());
    // After a failure the version is kept. Otherwise a round-robin proxy could send every status
    // to a working gateway, and every action to a broken one.
    if (is_pending) {
      version.reset();
    } else {
      ++failure_count;
    }
    if (now >= deadline && (is_pending || failure_count >= endpoints.size())) {
      return MakeError(StatusCode::kDeadlineExceeded, "{}", GetMessage(body.status()));
    }
    if (std::exchange(last_error, body.status()) != body.status()) {
      PrintNote(fmt::format("Retrying: {}", GetMessage(last_error)));
    }
    if (!is_pending && failure_count % endpoints.size() == 0) {
      std::this_thread::sleep_for(kRetryDelay);
    }
  }
}

}  // namespace neurocut::tools
