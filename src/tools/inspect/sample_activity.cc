#include "tools/inspect/sample_activity.h"

#include <algorithm>

#include "api/json_request_parser.h"
#include "reference/reference.h"

namespace neurocut::tools {
namespace {

// Encodes rows as a gateway does. Each is a batch, so that the work limit rejects it alone.
StatusOr<std::vector<model::LabelledRows>> ReadBatches(const model::ModelSettings& settings,
                                                       const SampleOptions& options) {
  ASSIGN_OR_RETURN(
      RequestRowReader reader,
      RequestRowReader::Open(options.path,
                             {.features = settings.features, .input_count = settings.input_count()},
                             options.table));
  const auto parser = api::JsonRequestParser::Create(settings);
  std::vector<model::LabelledRows> batches;
  for (RequestRow row; batches.size() < options.max_row_count;) {
    ASSIGN_OR_RETURN(const bool has_row, reader.ReadRow(row));
    if (!has_row) break;
    std::string body = fmt::format(R"({{"{}":[{}]}})", reader.request_key(), row.json);
    const StatusOr<runtime::ScoreRequest> request = parser->ParseScoreRequest(body);
    if (!request.ok()) return AddContext(request.status(), fmt::format("line {}", row.line_number));
    batches.push_back({.labels = {0}});
    RETURN_IF_ERROR(batches.back().rows.AppendEncoded(request->rows, settings.input_count()));
  }
  if (batches.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "{} has no rows", options.path);
  }
  RETURN_IF_ERROR(reader.ReportOmissions(options.on_note));
  return batches;
}

}  // namespace

StatusOr<std::vector<float>> MeasureNeuronActivity(const model::Network& network,
                                                   const SampleOptions& options) {
  ASSIGN_OR_RETURN(const auto batches, ReadBatches(network.settings(), options));
  ThreadPool threads(options.thread_count);
  constexpr uint64_t kCacheLimitBytes = 1 << 30;
  return reference::Reference(network, threads, kCacheLimitBytes).MeasureNeuronActivity(batches);
}

StatusOr<SampleActivity> MeasureActivity(const model::Network& network,
                                         const SampleOptions& options) {
  ASSIGN_OR_RETURN(const auto batches, ReadBatches(network.settings(), options));
  ThreadPool threads(options.thread_count);
  // Only a step reports activity. It evaluates its rows before it learns, so labels have no effect.
  reference::ReferenceStepResult step = reference::Reference(network, threads).ApplyStep(batches);

  SampleActivity activity{.row_count = batches.size()};
  uint64_t input_count = 0;
  for (size_t index = 0; index < batches.size(); ++index) {
    if (step.batches[index].is_rejected) {
      ++activity.over_limit_row_count;
      continue;
    }
    input_count += batches[index].rows.input_count();
    activity.visit_counts.push_back(step.batches[index].rows.front().visit_count);
  }
  if (activity.visit_counts.empty()) {
    return MakeError(StatusCode::kOutOfRange, "every row exceeds max_visits_per_row ({})",
                     network.settings().max_visits_per_row);
  }
  std::ranges::sort(activity.visit_counts);
  const auto row_count = static_cast<double>(activity.visit_counts.size());
  activity.mean_visit_count = step.totals.visit_count / row_count;
  step.totals.active_counts.front() = input_count;
  for (const uint64_t active_count : step.totals.active_counts) {
    activity.mean_active_neurons.push_back(active_count / row_count);
  }
  return activity;
}

}  // namespace neurocut::tools
