#include "tools/export/final_export.h"

#include <absl/strings/str_join.h>

#include "cluster/files.h"
#include "tools/client/admin_action.h"
#include "tools/client/blocking_client.h"
#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

// Returns the version of the pause.
StatusOr<uint64_t> CommitFinalPause(const std::vector<Endpoint>& endpoints) {
  nlohmann::json request = {{"action", "pause"}, {"final", true}};
  return ConvertResponse(
      SendAdminAction(endpoints, request, std::chrono::seconds(kDefaultAdminRetrySeconds)),
      [](const nlohmann::json& reply) { return reply.at("action").at("version").get<uint64_t>(); });
}

Status CheckPauseHasLasted(const std::vector<Endpoint>& endpoints, uint64_t pause_version) {
  const auto has_lasted = [&](const nlohmann::json& state) {
    return state.at("final_pause").get<bool>() &&
           std::ranges::none_of(state.at("actions"), [&](const nlohmann::json& action) {
             return action.at("version") > pause_version && !action.contains("error") &&
                    action.at("request").at("action") == "resume";
           });
  };
  BlockingClient client(endpoints, {.retry_timeout = 60s});
  ASSIGN_OR_RETURN(const bool is_paused, ConvertResponse(client.Get(kAdminStatePath), has_lasted));
  if (is_paused) return OkStatus();
  return absl::AbortedError("training was resumed during the final export; export again");
}

}  // namespace

Status CheckNoManualSnapshots(const std::vector<Endpoint>& endpoints, std::string_view advice) {
  const auto list_manual_versions = [](const nlohmann::json& state) {
    std::vector<uint64_t> versions;
    for (const nlohmann::json& snapshot : state.at("snapshots")) {
      if (!snapshot.at("automatic")) versions.push_back(snapshot.at("version"));
    }
    return versions;
  };
  ASSIGN_OR_RETURN(
      const std::vector<uint64_t> versions,
      ConvertResponse(BlockingClient(endpoints, {.retry_timeout = 30s}).Get(kAdminStatePath),
                      list_manual_versions));
  if (versions.empty()) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "a resize cannot keep snapshots, and there are manual ones of versions {}; {}",
                   absl::StrJoin(versions, ", "), advice);
}

Status CheckNoFinalPause(const std::vector<Endpoint>& endpoints, std::string_view advice) {
  ASSIGN_OR_RETURN(
      const bool has_final_pause,
      ConvertResponse(
          BlockingClient(endpoints, {.retry_timeout = 30s}).Get(kAdminStatePath),
          [](const nlohmann::json& state) { return state.at("final_pause").get<bool>(); }));
  if (!has_final_pause) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "a final export has paused this cluster for a new one that replaces it; {}",
                   advice);
}

StatusOr<model::ModelFile> ExportFinalNetwork(const std::vector<Endpoint>& endpoints,
                                              const std::filesystem::path& directory,
                                              ExportLimits limits) {
  model::ModelFile model;
  // An unusable `directory` fails before the pause.
  RETURN_IF_ERROR(
      cluster::CreateDirectoryAtomically(directory, [&](const std::filesystem::path& staging) {
        RETURN_IF_ERROR(CheckNoManualSnapshots(endpoints, "run `neurocut snapshot delete` first"));
        ASSIGN_OR_RETURN(const uint64_t pause_version, CommitFinalPause(endpoints));
        StatusOr<model::ModelFile> written = WriteExport(endpoints, staging, limits);
        if (!written.ok()) {
          return AddContext(written.status(),
                            "training stays paused until `neurocut training resume`");
        }
        model = *std::move(written);
        return CheckPauseHasLasted(endpoints, pause_version);
      }));
  return model;
}

}  // namespace neurocut::tools
