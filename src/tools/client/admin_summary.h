// The text that the admin commands print. Each function takes a reply of the admin paths, and
// throws as nlohmann::json does if it is malformed; see ConvertResponse.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace neurocut::tools {

std::string FormatPauseReply(const nlohmann::json& reply);
std::string FormatRatesReply(const nlohmann::json& reply);
// For the creation or the deletion of a snapshot, and for a rollback.
std::string FormatFieldAction(const nlohmann::json& reply);
std::string FormatSnapshotAction(const nlohmann::json& reply);

std::string FormatTrainingState(const nlohmann::json& reply);
std::string FormatSnapshots(const nlohmann::json& reply);

}  // namespace neurocut::tools
