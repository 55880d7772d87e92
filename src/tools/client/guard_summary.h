// Text for the "guards" object of a status or an admin reply. Both functions throw
// nlohmann::json::exception if it has another shape.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace neurocut::tools {

// The output of the `guards` commands.
std::string FormatGuardsReply(const nlohmann::json& reply);
// What an operator should check: a run of over half its limit, and lifted guards.
std::vector<std::string> ListGuardWarnings(const nlohmann::json& guards);

}  // namespace neurocut::tools
