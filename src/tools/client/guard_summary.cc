#include "tools/client/guard_summary.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "model/label_run.h"

namespace neurocut::tools {
namespace {

using Json = nlohmann::json;

uint64_t GetLimit(const Json& guards, bool label, std::string_view key_prefix = "") {
  return guards.at(fmt::format("{}max_{}_run", key_prefix, model::kLabelNames[label]));
}

std::string FormatLimit(uint64_t limit) { return limit == 0 ? "none" : std::to_string(limit); }

std::string FormatFeedLimit(const Json& guards) {
  const bool label = guards.at("feed_label") == 1;
  const uint64_t burst_rows = guards.at("feed_burst_rows");
  const uint64_t model_burst_rows = guards.at("model_feed_burst_rows");
  std::string text = fmt::format("Limit on feeds of {} rows: {}", model::kLabelNames[label],
                                 FormatLimit(burst_rows));
  if (burst_rows != model_burst_rows)
    text += fmt::format(" (in the model: {})", FormatLimit(model_burst_rows));
  if (burst_rows != 0) {
    text += fmt::format("; a surplus of {} is available",
                        guards.at("feed_available_rows").get<uint64_t>());
    if (const uint64_t row_count = guards.value("feed_max_common_run", uint64_t{0});
        row_count != 0) {
      text += fmt::format("\nLimit on batches without a {} row: {} consecutive rows",
                          model::kLabelNames[label], row_count);
    }
  }
  if (const uint64_t row_count = guards.at("feed_discounted_rows"); row_count != 0) {
    text += fmt::format("\nWeight that cluster version 4 has taken: {} rows", row_count);
  }
  return text + "\n";
}

// Users' text is printed as JSON, which escapes control characters.
std::string FormatNames(const Json& names) {
  std::string text;
  for (const Json& name : names) text += (text.empty() ? "" : ", ") + name.dump();
  return text.empty() ? "none" : text;
}

}  // namespace

std::string FormatGuardsReply(const Json& reply) {
  const Json& guards = reply.at("guards");
  std::string text;
  if (reply.contains("action")) {
    text = fmt::format("Committed as version {}.\n", reply.at("action").at("version").dump());
  }
  for (const bool label : {false, true}) {
    const uint64_t limit = GetLimit(guards, label);
    const uint64_t model_limit = GetLimit(guards, label, "model_");
    text += fmt::format(
        "Limit on consecutive {} rows: {}{}\n", model::kLabelNames[label], FormatLimit(limit),
        limit == model_limit ? "" : fmt::format(" (in the model: {})", FormatLimit(model_limit)));
  }
  text += FormatFeedLimit(guards);
  if (guards.at("run_rows") != 0) {
    text += fmt::format("Present run: {} {} rows\n", guards.at("run_rows").get<uint64_t>(),
                        model::kLabelNames[guards.at("run_label") == 1]);
  }
  return text + fmt::format("Required fields: {}\nSuspended requirements: {}\n",
                            FormatNames(guards.at("required_fields")),
                            FormatNames(guards.at("suspended_fields")));
}

}  // namespace neurocut::tools
