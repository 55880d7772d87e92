#include "tools/client/status_summary.h"

#include <fmt/color.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <tuple>

#include "plan/placement.h"
#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

using Json = nlohmann::json;

constexpr size_t kNameWidth = 13;
constexpr size_t kLineWidth = 80;

void AppendLine(std::string_view name, std::string_view value, std::string& output) {
  output += fmt::format("{:<{}}{}\n", name, kNameWidth, value);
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
                  json.at("is_fresh").get<bool>() ? "" : "; scores are refused"),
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
             fmt::format("{:.0f} rows/s, {} rows waiting, {:.0f} ms a step", trained_rate,
                         json.at("backlog_rows").get<uint64_t>(),
                         1e3 * json.at("step_seconds").get<double>()),
             output);
  AppendLine("Log loss", log_loss > 0 ? fmt::format("{:.4f}", log_loss) : "no recent training",
             output);
}

std::string HighlightText(std::string_view text, fmt::terminal_color color, StatusStyle style) {
  if (!style.has_color) return std::string(text);
  return fmt::format(fmt::fg(color) | fmt::emphasis::bold, "{}", text);
}

// Names the slow servers by descending delay and load, so that a shortened list keeps the worst.
void AppendNodeList(std::string_view name, std::vector<const Json*> nodes,
                    fmt::terminal_color color, StatusStyle style, std::string& output) {
  std::ranges::sort(nodes, {}, [](const Json* node) {
    const bool is_slow = node->at("is_slow").get<bool>();
    // The nodes are elements of one array, so their addresses keep the cluster's order.
    return std::tuple(is_slow ? -node->value("tail_delay_seconds", 0.0) : 0,
                      is_slow ? -node->at("busy_fraction").get<double>() : 0, node);
  });
  std::string line;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const bool is_remainder = index == style.max_named_nodes;
    std::string item = is_remainder ? fmt::format("and {} more", nodes.size() - index)
                                    : nodes[index]->at("name").get<std::string>();
    const auto detail = nodes[index]->at("detail").get<std::string>();
    if (!is_remainder && !detail.empty()) item += " (" + detail + ")";
    if (!line.empty() && kNameWidth + line.size() + item.size() + 3 > kLineWidth) {
      AppendLine(std::exchange(name, ""), HighlightText(line + ",", color, style), output);
      line.clear();
    }
    line += line.empty() ? item : ", " + item;
    if (is_remainder) break;
  }
  if (!line.empty()) AppendLine(name, HighlightText(line, color, style), output);
}

void AppendServerLoad(const std::vector<const Json*>& nodes, std::string& output) {
  std::vector<std::pair<double, std::string>> loads;
  for (const Json* node : nodes) {
    if (node->at("role") != "server") continue;
    loads.emplace_back(node->at("busy_fraction").get<double>(), node->at("name"));
  }
  if (loads.empty()) return;
  std::ranges::sort(loads);
  AppendLine("Server load",
             fmt::format("median {:.0f}% busy; highest {:.0f}%, on {}",
                         100 * loads[(loads.size() - 1) / 2].first, 100 * loads.back().first,
                         loads.back().second),
             output);
}

// One line for each state and reason.
void AppendChanges(const Json& json, std::string& output) {
  std::map<std::pair<std::string, std::string>, std::vector<std::string>> names_by_progress;
  for (const Json& node : json.at("nodes")) {
    if (node.value("state", "active") == "active") continue;
    names_by_progress[{node.at("state"), node.at("awaited")}].push_back(node.at("name"));
  }
  std::string_view label = "Changes";
  for (const auto& [progress, names] : names_by_progress) {
    AppendLine(std::exchange(label, ""),
               fmt::format("{}{} {}: {}", names.front(),
                           names.size() > 1 ? fmt::format(" and {} more", names.size() - 1) : "",
                           progress.first, progress.second.empty() ? "done" : progress.second),
               output);
  }
  if (const std::string repair = json.value("repair", ""); !repair.empty()) {
    AppendLine("Repair", repair, output);
  }
  const uint32_t version = json.value("cluster_version", 0U);
  const auto upgraded_count = std::ranges::count_if(json.at("nodes"), [&](const Json& node) {
    return version != 0 && node.value("max_cluster_version", 0U) > version;
  });
  if (upgraded_count == 0) return;
  AppendLine("Upgrade",
             fmt::format("{} of {} nodes support a cluster version above {}; not finalized",
                         upgraded_count, json.at("nodes").size(), version),
             output);
}

void AppendNodes(const Json& json, StatusStyle style, std::string& output) {
  std::map<std::string, std::vector<const Json*>> nodes_by_health;
  std::vector<const Json*> slow_nodes;
  for (const Json& node : json.at("nodes")) {
    nodes_by_health[node.at("health").get<std::string>()].push_back(&node);
    if (node.at("is_slow").get<bool>()) slow_nodes.push_back(&node);
  }
  AppendServerLoad(nodes_by_health["healthy"], output);
  std::vector<uint32_t> replica_counts;
  for (const Json& entry : json.at("placement")) {
    const plan::PartitionRange range{entry.at("first_partition"), entry.at("layers"),
                                     entry.at("replicas")};
    AppendLine(replica_counts.empty() ? "Placement" : "", plan::FormatPartitionRange(range),
               output);
    std::ranges::copy(range.replica_counts, std::back_inserter(replica_counts));
  }
  AppendLine(
      "Nodes",
      fmt::format("{} of {} healthy; {} partitions x {} replicas; coordinator {}",
                  nodes_by_health["healthy"].size(), json.at("nodes").size(),
                  json.at("partitions").get<uint32_t>(), plan::FormatReplicaCounts(replica_counts),
                  json.at("coordinator").get<std::string>()),
      output);
  using enum fmt::terminal_color;
  AppendNodeList("Down", nodes_by_health["down"], red, style, output);
  AppendNodeList("Lagging", nodes_by_health["lagging"], magenta, style, output);
  AppendNodeList("Loading", nodes_by_health["loading"], blue, style, output);
  AppendNodeList("Slow", slow_nodes, yellow, style, output);
  AppendChanges(json, output);
}

// One item on each line, up to the limit of `style`.
void AppendItems(std::string_view name, std::vector<std::string> items, StatusStyle style,
                 std::string& output) {
  if (const size_t count = items.size(); count > style.max_named_nodes) {
    items.resize(style.max_named_nodes);
    items.push_back(fmt::format("and {} more", count - items.size()));
  }
  for (const std::string& item : items) AppendLine(std::exchange(name, ""), item, output);
}

// Returns the texts by descending key, and those with equal keys in alphabetical order.
std::vector<std::string> RankItems(std::vector<std::pair<double, std::string>> items) {
  for (auto& [key, text] : items) key = -key;
  std::ranges::sort(items);
  const auto texts = std::views::values(items);
  return {texts.begin(), texts.end()};
}

std::vector<std::string> DescribeProducers(const Json& producers) {
  std::vector<std::pair<double, std::string>> items;
  for (const Json& producer : producers) {
    const auto id = producer.at("id").get<std::string>();
    const std::string name = id.empty() ? "all others" : fmt::format("{:?}", id);
    const Json& recent = producer.at("recent");
    const auto row_count = recent.at("rows").get<uint64_t>();
    const auto idle_seconds = producer.at("idle_seconds").get<double>();
    if (row_count == 0) {
      items.emplace_back(-idle_seconds,
                         fmt::format("{}: no rows for {:.0f} s", name, idle_seconds));
      continue;
    }
    items.emplace_back(
        row_count, fmt::format("{}: {} rows, {:.3g}% positive, log loss {:.4f}", name, row_count,
                               100 * recent.at("positives").get<double>() / row_count,
                               recent.at("log_loss_sum").get<double>() / row_count));
  }
  return RankItems(std::move(items));
}

std::vector<std::string> DescribeAbsentValues(const Json& fields) {
  std::vector<std::pair<double, std::string>> items;
  for (const char* operation : {"score", "train"}) {
    const Json& recent = fields.at(operation).at("recent");
    const auto row_count = recent.at("rows").get<double>();
    for (size_t index = 0; const Json& name : fields.at("names")) {
      const auto absent_count = recent.at("absent").at(index++).get<double>();
      if (absent_count == 0) continue;
      const double share = absent_count / std::max(absent_count, row_count);
      items.emplace_back(share, fmt::format("{:?} in {:.3g}% of the rows to {}",
                                            name.get<std::string>(), 100 * share, operation));
    }
  }
  return RankItems(std::move(items));
}

void AppendScores(const Json& scores, std::string& output) {
  const auto bounds = scores.at("bounds").get<std::vector<double>>();
  const auto counts = scores.at("recent").at("counts").get<std::vector<double>>();
  const double row_count = std::reduce(counts.begin(), counts.end());
  if (row_count == 0) return;
  std::string text =
      fmt::format("mean {:.3g}", scores.at("recent").at("sum").get<double>() / row_count);
  double higher_count = row_count;
  for (size_t index = 0; const double bound : bounds) {
    higher_count -= scores.at("recent").at("counts").at(index++).get<double>();
    if (bound != 0.01 && bound != 0.1 && bound != 0.5) continue;
    text += fmt::format(", {:.3g}% over {}", 100 * higher_count / row_count, bound);
  }
  AppendLine("Scores", text, output);
}

void AppendData(const Json& json, StatusStyle style, std::string& output) {
  using enum fmt::terminal_color;
  const auto paused_count = json.at("paused_producers").get<uint32_t>();
  if (json.at("training_paused").get<bool>()) {
    AppendLine("Paused", HighlightText("all producers", yellow, style), output);
  } else if (paused_count > 0) {
    AppendLine("Paused",
               HighlightText(fmt::format("{} of the producers", paused_count), yellow, style),
               output);
  }
  auto warnings = json.at("data_warnings").get<std::vector<std::string>>();
  for (std::string& warning : warnings) warning = HighlightText(warning, yellow, style);
  AppendItems("Check", std::move(warnings), style, output);
  AppendItems("Producers", DescribeProducers(json.at("active_producers")), style, output);
  AppendScores(json.at("scores"), output);
  AppendItems("Absent", DescribeAbsentValues(json.at("fields")), style, output);
}

}  // namespace

StatusOr<std::string> SummarizeStatus(const std::string& body, StatusStyle style) {
  return ConvertResponse(body, [style](const Json& json) {
    std::string output;
    const auto detail = json.at("detail").get<std::string>();
    AppendLine("Phase", json.at("phase").get<std::string>() + (detail.empty() ? "" : ": " + detail),
               output);
    AppendLine("Cluster", json.value("cluster_id", "unknown"), output);
    AppendVersion(json, output);
    if (json.contains("coordinator")) {
      AppendRates(json, output);
      if (json.contains("data_warnings")) AppendData(json, style, output);
      AppendNodes(json, style, output);
    }
    return output;
  });
}

}  // namespace neurocut::tools
