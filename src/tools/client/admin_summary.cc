#include "tools/client/admin_summary.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace neurocut::tools {
namespace {

using Json = nlohmann::json;

uint64_t GetActionVersion(const Json& reply) { return reply.at("action").at("version"); }

// Users' text is printed as JSON, which escapes control characters.
std::string FormatPauses(const Json& reply) {
  std::string text = reply.at("paused") ? "Training is paused for all producers.\n" : "";
  if (reply.at("final_pause")) text = "Training is paused for all producers by a final export.\n";
  for (const Json& producer_id : reply.at("paused_producers")) {
    text += fmt::format("Producer {} is paused.\n", producer_id.dump());
  }
  return text.empty() ? "Training is not paused.\n" : text;
}

std::string FormatRates(const Json& rates) {
  constexpr std::string_view kRow = "{:<6} {:<16} {:<12} {:<12} {}\n";
  std::string text =
      fmt::format(kRow, "layer", "connection_rate", "bias_rate", "clip", "output_rate");
  for (size_t index = 0; const Json& layer : rates.at("layers")) {
    const auto format_rate = [&](const char* key) {
      return layer.contains(key) ? layer.at(key).dump() : "-";
    };
    text += fmt::format(kRow, index++, format_rate("connection_rate"), format_rate("bias_rate"),
                        format_rate("clip"), format_rate("output_rate"));
  }
  return text + fmt::format("output_bias_rate {}\n", rates.at("output_bias_rate").dump());
}

std::string FormatAction(const Json& action) {
  const Json& request = action.at("request");
  std::string text =
      fmt::format("{}  version {}  {}", action.at("time").get<std::string>(),
                  action.at("version").dump(), request.at("action").get<std::string>());
  for (const auto& [key, value] : request.items()) {
    if (key != "action" && key != "request_id") text += fmt::format(" {}={}", key, value.dump());
  }
  if (request.at("action") == "create_snapshot" && action.contains("snapshot_version")) {
    text += " snapshot_version=" + action.at("snapshot_version").dump();
  }
  if (!request.contains("request_id")) text += " (automatic)";
  if (action.contains("error")) text += "; refused: " + action.at("error").get<std::string>();
  return text + "\n";
}

}  // namespace

std::string FormatPauseReply(const Json& reply) {
  return fmt::format("Committed as version {}.\n{}", GetActionVersion(reply), FormatPauses(reply));
}

std::string FormatRatesReply(const Json& reply) {
  return fmt::format("Committed as version {}.\n{}", GetActionVersion(reply),
                     FormatRates(reply.at("rates")));
}

std::string FormatFieldAction(const Json& reply) {
  const Json& request = reply.at("action").at("request");
  return fmt::format("Committed as version {}.\nThe model has the {} field {}.\n",
                     GetActionVersion(reply), request.at("type").get<std::string>(),
                     request.at("field").dump());
}

std::string FormatSnapshotAction(const Json& reply) {
  const uint64_t snapshot_version = reply.at("action").at("snapshot_version");
  const Json& name = reply.at("action").at("request").at("action");
  if (name == "rollback") {
    return fmt::format("Version {} has the parameters of version {}.\n{}", GetActionVersion(reply),
                       snapshot_version, FormatPauses(reply));
  }
  return fmt::format("{} the snapshot of version {}.\n",
                     name == "create_snapshot" ? "Created" : "Deleted", snapshot_version);
}

std::string FormatTrainingState(const Json& reply) {
  std::string text = FormatPauses(reply) + "\n" + FormatRates(reply.at("rates"));
  if (!reply.at("actions").empty()) text += "\n";
  for (const Json& action : reply.at("actions")) text += FormatAction(action);
  return text;
}

std::string FormatSnapshots(const Json& reply) {
  constexpr std::string_view kRow = "{:<10} {:<25} {:<10} {:<17} {:<13} {:<9} {}\n";
  std::string text =
      fmt::format(kRow, "version", "time", "kind", "digest", "applied_rows", "MB", "health");
  for (const Json& snapshot : reply.at("snapshots")) {
    text +=
        fmt::format(kRow, snapshot.at("version").dump(), snapshot.at("time").get<std::string>(),
                    snapshot.at("automatic") ? "automatic" : "manual",
                    snapshot.at("digest").get<std::string>(), snapshot.at("applied_rows").dump(),
                    fmt::format("{:.1f}", snapshot.at("bytes").get<double>() / 1e6),
                    snapshot.at("health").get<std::string>());
  }
  return text;
}

}  // namespace neurocut::tools
