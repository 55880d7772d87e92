#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "base/status.h"
#include "base/time.h"

namespace neurocut::tools {

// Decides from a body of GET /v1/status whether the nodes `names` may stop together. Fails with
// kFailedPrecondition and the reason if not, and with kInvalidArgument for an unknown name. Throws
// nlohmann::json::exception if `status` is malformed.
Status CheckNodesMayStop(const nlohmann::json& status, std::span<const std::string> names);

// A status query makes the gateways check their idle links to the servers. Returns how long after
// `status` another one shows the broken links, or 0 if `names` has no running server.
Duration GetLinkCheckDuration(const nlohmann::json& status, std::span<const std::string> names);

}  // namespace neurocut::tools
