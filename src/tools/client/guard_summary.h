#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace neurocut::tools {

// The output of the `guards` commands. Throws nlohmann::json::exception unless `reply` is an admin
// reply.
std::string FormatGuardsReply(const nlohmann::json& reply);

}  // namespace neurocut::tools
