#include "api/guard_status.h"

#include <nlohmann/json.hpp>

#include "model/label_run.h"

namespace neurocut::api {

namespace {

// The limits that a batch of one label meets first.
model::LabelRunLimits GetEffectiveRunLimits(const wire::GuardReport& report) {
  model::LabelRunLimits limits = {report.max_negative_run(), report.max_positive_run()};
  if (report.feed_max_common_run() != 0) {
    limits[!report.feed_label()] = report.feed_max_common_run();
  }
  return limits;
}

}  // namespace

nlohmann::ordered_json DescribeGuards(const wire::GuardReport& report) {
  const auto list_names = [](const auto& names) {
    return std::vector<std::string>(names.begin(), names.end());
  };
  return {{"run_label", report.label_run().label() ? 1 : 0},
          {"run_rows", report.label_run().row_count()},
          {"max_negative_run", report.max_negative_run()},
          {"max_positive_run", report.max_positive_run()},
          {"model_max_negative_run", report.model_max_negative_run()},
          {"model_max_positive_run", report.model_max_positive_run()},
          {"feed_label", report.feed_label() ? 1 : 0},
          {"feed_burst_rows", report.feed_burst_rows()},
          {"feed_interval_rows", report.feed_interval_rows()},
          {"feed_available_rows", report.feed_available_rows()},
          {"feed_max_common_run", report.feed_max_common_run()},
          {"feed_max_weight", report.feed_max_weight()},
          {"feed_has_backlog", report.feed_has_backlog()},
          {"feed_lowers_weights", report.feed_lowers_weights()},
          {"feed_discounted_rows", report.feed_discounted_rows()},
          {"model_feed_burst_rows", report.model_feed_burst_rows()},
          {"required_fields", list_names(report.required_fields())},
          {"suspended_fields", list_names(report.suspended_fields())}};
}

std::vector<std::string> ListGuardWarnings(const wire::GuardReport& report) {
  const model::LabelRunLimits limits = GetEffectiveRunLimits(report);
  const model::LabelRunLimits model_limits = {report.model_max_negative_run(),
                                              report.model_max_positive_run()};
  std::vector<std::string> warnings;
  if (const wire::LabelRun& run = report.label_run();
      limits[run.label()] != 0 && run.row_count() > limits[run.label()] / 2) {
    warnings.push_back(fmt::format("the last {} rows were {}; the limit is {}", run.row_count(),
                                   model::kLabelNames[run.label()], limits[run.label()]));
  }
  for (const bool label : {false, true}) {
    if (limits[label] != 0 || model_limits[label] == 0) continue;
    warnings.push_back(
        fmt::format("the limit on consecutive {} rows is lifted", model::kLabelNames[label]));
  }
  if (report.feed_burst_rows() == 0 && report.model_feed_burst_rows() != 0) {
    warnings.push_back(fmt::format("the limit on feeds of {} rows is lifted",
                                   model::kLabelNames[report.feed_label()]));
  }
  if (report.feed_has_backlog()) {
    warnings.push_back(
        fmt::format("the feed limit is reached, so batches of mostly {} rows are refused",
                    model::kLabelNames[report.feed_label()]));
  }
  if (report.feed_lowers_weights()) {
    warnings.emplace_back(
        "the feed limit of cluster version 4 can lower the weight of correct rows, such as those "
        "of an attack wave; `neurocut cluster finalize-upgrade` ends that");
  }
  for (const std::string& name : report.suspended_fields()) {
    warnings.push_back(fmt::format("the requirement of field {:?} is suspended", name));
  }
  return warnings;
}

void AppendGuardMetrics(const wire::GuardReport& report, Families& families) {
  const auto make_labels = [](bool label) {
    return Labels{{"label", std::string(model::kLabelNames[label])}};
  };
  const wire::LabelRun& run = report.label_run();
  auto& runs =
      AddFamily("label_run_rows", "The latest applied rows that have this label.", families);
  for (const bool label : {false, true}) {
    AddSeries(runs, run.label() == label ? run.row_count() : 0, make_labels(label));
  }
  auto& limits = AddFamily("label_run_limit", "The limit on that run, or 0 for none.", families);
  for (const bool label : {false, true}) {
    AddSeries(limits, GetEffectiveRunLimits(report)[label], make_labels(label));
  }
  AddValue("feed_backlog", "1 while the applied rows have a backlog of the rarer label.",
           report.feed_has_backlog() ? 1 : 0, families);
  AddValue("feed_discounted_rows", "The weight that cluster version 4 has taken from learned rows.",
           report.feed_discounted_rows(), families);
  AddValue("suspended_fields", "Required fields that a score may lack.",
           report.suspended_fields_size(), families);
}

}  // namespace neurocut::api
