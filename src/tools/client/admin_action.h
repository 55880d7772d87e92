#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "tools/client/endpoint.h"

namespace neurocut::tools {

inline constexpr std::string_view kAdminStatePath = "/v1/admin/state";
inline constexpr uint32_t kDefaultAdminRetrySeconds = 900;

// Sends `request`, a body of POST /v1/admin/actions, until it has a final answer or `retry_timeout`
// has passed, and returns the body of the reply. It adds a random request_id if there is none, and
// a recent seen_version. Prints the causes of retries to the standard error. Fails
// with kDeadlineExceeded if the outcome is unknown.
StatusOr<std::string> SendAdminAction(const std::vector<Endpoint>& endpoints,
                                      nlohmann::json& request, Duration retry_timeout);

}  // namespace neurocut::tools
