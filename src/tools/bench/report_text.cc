#include <fmt/format.h>

#include <vector>

#include "tools/bench/report.h"

namespace neurocut::tools {
namespace {

double GetNumber(const Report& object, const char* key) { return object.at(key).get<double>(); }

std::string FormatMilliseconds(const Report& value) {
  return value.is_null() ? "-" : fmt::format("{:.1f} ms", value.get<double>());
}

std::string FormatLatencies(const Report& latency) {
  return fmt::format("p50 {}, p99 {}, p99.9 {}", FormatMilliseconds(latency.at("p50_ms")),
                     FormatMilliseconds(latency.at("p99_ms")),
                     FormatMilliseconds(latency.at("p999_ms")));
}

std::string FormatCounts(const Report& counts) {
  std::vector<std::string> parts;
  for (const auto& [name, count] : counts.items()) {
    parts.push_back(fmt::format("{}: {}", name, count.dump()));
  }
  return parts.empty() ? "none" : fmt::to_string(fmt::join(parts, ", "));
}

template <typename... Arguments>
void AppendLine(std::string& text, std::string_view label, fmt::format_string<Arguments...> format,
                Arguments&&... arguments) {
  text +=
      fmt::format("{:<21}{}\n", label, fmt::format(format, std::forward<Arguments>(arguments)...));
}

void AppendScoring(const Report& scoring, std::string& text) {
  const Report& window = scoring.at("worst_window");
  AppendLine(text, "Scoring", "{:.0f} requests, {:.0f} misses ({:.0f} late)",
             GetNumber(scoring, "request_count"), GetNumber(scoring, "miss_count"),
             GetNumber(scoring, "late_count"));
  AppendLine(text, "  latency", "{}", FormatLatencies(scoring.at("latency")));
  AppendLine(text, "  worst window", "seconds {:.0f} to {:.0f}: {:.3f}% misses, p99 {}",
             GetNumber(window, "start_second"), GetNumber(window, "end_second"),
             100 * GetNumber(window, "miss_fraction"), FormatMilliseconds(window.at("p99_ms")));
  AppendLine(text, "  refused or failed", "{}", FormatCounts(scoring.at("failures")));
  AppendLine(text, "  admitted", "{:.0f} a second; {}", GetNumber(scoring, "admitted_per_second"),
             FormatLatencies(scoring.at("admitted_latency")));
  AppendLine(text, "  longest send delay", "{}",
             FormatMilliseconds(scoring.at("max_send_delay_ms")));
}

void AppendHedges(const Report& scoring, std::string& text) {
  AppendLine(text, "  hedges", "{:.0f}, of which {:.0f} were answered first",
             GetNumber(scoring, "hedge_count"), GetNumber(scoring, "faster_hedge_count"));
}

void AppendGateways(const Report& gateways, std::string& text) {
  if (gateways.size() < 2) return;
  for (const Report& gateway : gateways) {
    AppendLine(text, "  gateway", "{}: {:.0f} requests, {:.2f}% misses; {}",
               gateway.at("url").get<std::string>(), GetNumber(gateway, "request_count"),
               100 * GetNumber(gateway, "miss_fraction"), FormatLatencies(gateway.at("latency")));
  }
}

void AppendTraining(const Report& training, std::string& text) {
  AppendLine(text, "Training", "{:.0f} batches, {:.0f} unacknowledged; {:.0f} rows a second",
             GetNumber(training, "batch_count"), GetNumber(training, "unacknowledged_count"),
             GetNumber(training, "acknowledged_rows_per_second"));
  AppendLine(text, "  acknowledgement", "{}", FormatLatencies(training.at("latency")));
  AppendLine(text, "  failed attempts", "{}", FormatCounts(training.at("failed_attempts")));
  AppendLine(text, "  backlog growth", "{:.0f} batches (limit {:.0f})",
             GetNumber(training, "backlog_growth_batches"),
             GetNumber(training, "backlog_growth_limit"));
  if (const Report& loss = training.at("last_quarter_log_loss"); !loss.is_null()) {
    AppendLine(text, "  log loss", "{:.4f} in the last quarter", loss.get<double>());
  }
}

}  // namespace

std::string FormatReport(const Report& report) {
  const bool is_hedged = report.at("hedged").get<bool>();
  std::string text;
  AppendLine(text, "Load", "{:.0f} scores and {:.0f} training rows a second",
             GetNumber(report, "score_rate"), GetNumber(report, "train_rate"));
  AppendLine(text, "Run", "{:.0f} s after {:.0f} s of warm-up; {} rows, seed {}",
             GetNumber(report, "duration_seconds"), GetNumber(report, "warmup_seconds"),
             report.at("rows").get<std::string>(), report.at("seed").get<std::string>());
  if (report.at("process_count") > 1) {
    AppendLine(text, "Processes", "the figures cover {:.0f} of {:.0f}",
               GetNumber(report, "history_count"), GetNumber(report, "process_count"));
  }
  if (report.at("score_rate") > 0) {
    AppendScoring(report.at("scoring"), text);
    if (const double share = report.at("explain_share").get<double>(); share > 0) {
      AppendLine(text, "Explained", "{:g}% of the scores", 100 * share);
    }
    if (is_hedged) AppendHedges(report.at("scoring"), text);
    AppendGateways(report.at("gateways"), text);
  }
  if (report.at("train_rate") > 0) AppendTraining(report.at("training"), text);
  AppendLine(text, "Longest version gap", "{}",
             FormatMilliseconds(report.at("longest_version_gap_ms")));
  for (const Report& pause : report.at("pauses")) {
    AppendLine(text, "Paused", "{} {} for {:.1f} s at second {:.1f}",
               pause.at("role").get<std::string>(), pause.at("node").get<std::string>(),
               GetNumber(pause, "seconds"), GetNumber(pause, "start_second"));
  }
  const auto get_verdict = [&](const char* key) {
    if (report.at("interrupted").get<bool>()) return "not judged: the run was interrupted";
    return report.at(key).get<bool>() ? "passed" : "FAILED";
  };
  AppendLine(text, "Gate 1 (scoring)", "{}{}", get_verdict("gate_1_passed"),
             is_hedged ? " (with --hedge, so it is no result of the benchmark)" : "");
  AppendLine(text, "Gate 2 (training)", "{}", get_verdict("gate_2_passed"));
  return text;
}

}  // namespace neurocut::tools
