#include "client/status_summary.h"

#include <fmt/ranges.h>

#include "client/json_response.h"

namespace neurocut {
namespace {

using Json = nlohmann::json;

void AppendLine(std::string_view name, std::string_view value, std::string& output) {
  output += fmt::format("{:<13}{}\n", name, value);
}

void AppendVersion(const Json& json, std::string& output) {
  if (json.at("version").is_null()) {
    AppendLine("Version", "none is available; scores are refused", output);
    return;
  }
  const Json& age = json.at("version_age_ms");
  AppendLine(
      "Version",
      fmt::format("{}, {}{}", json.at("version").get<uint64_t>(),
                  age.is_null() ? "age unknown" : fmt::format("{} ms old", age.get<uint64_t>()),
                  json.at("is_fresh").get<bool>() ? "" : "; stale, so scores are refused"),
      output);
  AppendLine("Digest", json.at("digest").get<std::string>(), output);
  AppendLine("Applied rows", std::to_string(json.at("applied_rows").get<uint64_t>()), output);
}

void AppendRates(const Json& json, std::string& output) {
  const auto trained_rate = json.at("trained_rows_per_second").get<double>();
  const auto log_loss = json.at("log_loss").get<double>();
  AppendLine("Scoring",
             fmt::format("{:.0f} rows/s", json.at("scored_rows_per_second").get<double>()), output);
  AppendLine("Training",
             fmt::format("{:.0f} rows/s, {} rows waiting", trained_rate,
                         json.at("backlog_rows").get<uint64_t>()),
             output);
  AppendLine("Log loss", log_loss > 0 ? fmt::format("{:.4f}", log_loss) : "no recent training",
             output);
}

void AppendNodes(const Json& json, std::string& output) {
  std::vector<std::string> lagging;
  std::vector<std::string> loading;
  std::vector<std::string> down;
  for (const Json& node : json.at("nodes")) {
    const auto name = node.at("name").get<std::string>();
    if (node.at("health") == "down") down.push_back(name);
    if (node.at("health") == "loading") loading.push_back(name);
    if (node.at("health") == "lagging") {
      lagging.push_back(fmt::format("{} (version {})", name, node.at("version").get<uint64_t>()));
    }
  }
  const size_t node_count = json.at("nodes").size();
  AppendLine("Nodes",
             fmt::format("{} of {} healthy; {} partitions x {} replicas; coordinator {}",
                         node_count - lagging.size() - loading.size() - down.size(), node_count,
                         json.at("partitions").get<uint32_t>(), json.at("replicas").get<uint32_t>(),
                         json.at("coordinator").get<std::string>()),
             output);
  const auto append_names = [&](std::string_view health, const std::vector<std::string>& names) {
    if (!names.empty()) AppendLine(health, fmt::to_string(fmt::join(names, ", ")), output);
  };
  append_names("Lagging", lagging);
  append_names("Loading", loading);
  append_names("Down", down);
}

}  // namespace

StatusOr<std::string> SummarizeStatus(const std::string& body) {
  return ConvertResponse(body, [](const Json& json) {
    std::string output;
    const auto detail = json.at("detail").get<std::string>();
    AppendLine("Phase", json.at("phase").get<std::string>() + (detail.empty() ? "" : ": " + detail),
               output);
    AppendVersion(json, output);
    if (json.contains("coordinator")) {
      AppendRates(json, output);
      AppendNodes(json, output);
    }
    return output;
  });
}

}  // namespace neurocut
