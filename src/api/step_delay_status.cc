#include "api/step_delay_status.h"

#include <absl/strings/ascii.h>

#include "runtime/quantiles.h"

namespace neurocut::api {
namespace {

using Json = nlohmann::ordered_json;

std::string GetPhaseName(int phase) {
  return absl::AsciiStrToLower(wire::AttemptTrace::Phase_Name(phase));
}

std::string GetCauseName(int kind) { return absl::AsciiStrToLower(wire::Wait::Kind_Name(kind)); }

double ConvertToSeconds(uint64_t microseconds) { return static_cast<double>(microseconds) / 1e6; }

void AppendCompletionMetrics(const wire::StepDelayReport& report, Families& families) {
  if (report.completions().empty()) return;
  const auto make_labels = [](const wire::CompletionSums& sums) -> Labels {
    return {{"event", absl::AsciiStrToLower(wire::CompletionSums::Event_Name(sums.event()))},
            {"stage", std::to_string(sums.stage())}};
  };
  auto& counts = AddFamily("step_completions_total", "Samples of each event of a step.", families);
  for (const wire::CompletionSums& sums : report.completions()) {
    AddSeries(counts, sums.sample_count(), make_labels(sums));
  }
  auto& participants = AddFamily("step_completion_participants_total",
                                 "Passes, servers or groups in those samples.", families);
  for (const wire::CompletionSums& sums : report.completions()) {
    if (sums.participant_count() != 0) {
      AddSeries(participants, sums.participant_count(), make_labels(sums));
    }
  }
  auto& times = AddFamily("step_completion_seconds_total",
                          "Time until half, 90% and all of them had reached the event.", families);
  for (const wire::CompletionSums& sums : report.completions()) {
    if (sums.seconds_size() != std::ssize(runtime::kQuantiles)) continue;
    for (int index = 0; const runtime::Quantile& quantile : runtime::kQuantiles) {
      Labels labels = make_labels(sums);
      labels.push_back({"share", quantile.name});
      AddSeries(times, sums.seconds(index++), std::move(labels));
    }
  }
}

}  // namespace

void AppendStepDelayMetrics(const wire::ClusterReport& report, const runtime::Topology& topology,
                            Families& families) {
  const wire::StepDelayReport& delays = report.step_delays();
  auto& attempts = AddFamily("step_attempts_total", "Attempts at steps.", families);
  AddSeries(attempts, delays.prepared_attempt_count(), {{"outcome", "prepared"}});
  AddSeries(attempts, delays.discarded_attempt_count(), {{"outcome", "discarded"}});
  auto& phases = AddFamily("step_phase_seconds_total", "Time of attempts, by phase.", families);
  for (int phase = 0; phase < delays.phase_seconds_size(); ++phase) {
    AddSeries(phases, delays.phase_seconds(phase), {{"phase", GetPhaseName(phase)}});
  }
  auto& causes = AddFamily("step_delay_seconds_total",
                           "Time that attempts waited for a single node, by cause.", families);
  for (int kind = 0; kind < delays.delay_seconds_size(); ++kind) {
    AddSeries(causes, delays.delay_seconds(kind), {{"cause", GetCauseName(kind)}});
  }
  auto& nodes = AddFamily("node_step_delay_seconds_total",
                          "Time that attempts waited for this node alone.", families);
  for (const wire::NodeReport& node : report.nodes()) {
    if (topology.GetRole(NodeId(node.node())) == runtime::Role::kGateway) continue;
    AddSeries(nodes, node.delays().total_seconds(),
              {{"node", topology.GetName(NodeId(node.node()))}});
  }
  AppendCompletionMetrics(delays, families);
}

Json DescribeSlowestAttempt(const wire::StepDelayReport& report,
                            const runtime::Topology& topology) {
  if (!report.has_slowest_attempt()) return nullptr;
  const wire::AttemptTrace& trace = report.slowest_attempt();
  Json json = {{"base_version", trace.base_version()},
               {"phase_seconds", Json::object()},
               {"delays", Json::array()}};
  for (int phase = 0; phase < trace.phase_us_size(); ++phase) {
    json["phase_seconds"][GetPhaseName(phase)] = ConvertToSeconds(trace.phase_us(phase));
  }
  for (const wire::Wait& wait : trace.waits()) {
    json["delays"].push_back({{"node", topology.GetName(NodeId(wait.node()))},
                              {"cause", GetCauseName(wait.kind())},
                              {"seconds", ConvertToSeconds(wait.delay_us())}});
  }
  return json;
}

}  // namespace neurocut::api
