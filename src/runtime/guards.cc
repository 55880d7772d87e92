#include "runtime/guards.h"

#include <algorithm>
#include <optional>

#include "model/label_history.h"
#include "runtime/cluster_version.h"

namespace neurocut::runtime {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

// Limits are derived once this many positive rows are learned, at up to this base rate.
constexpr double kMinLearnedPositiveRows = 100;
constexpr double kMaxLearnedBaseRate = 0.1;
// A model that began during an attack has not seen the usual runs.
constexpr double kMinDerivedNegativeRun = 20'000;

// The learned negative rows for each positive one, without the present run.
std::optional<double> FindLearnedRowRatio(const model::ModelSettings& settings,
                                          const wire::Record& record) {
  const double row_count = settings.has_base_rate_bias ? record.output_bias_square_sum()
                                                       : record.feed_balance().counted_rows();
  const double positive_count = settings.has_base_rate_bias
                                    ? model::ComputeScore(record.output_bias()) * row_count
                                    : record.feed_balance().counted_positive_rows();
  if (positive_count < kMinLearnedPositiveRows ||
      positive_count > kMaxLearnedBaseRate * row_count) {
    return std::nullopt;
  }
  const wire::LabelRun& run = record.label_run();
  const double run_row_count = run.label() ? 0 : static_cast<double>(run.row_count());
  return std::max(1.0, (row_count - positive_count - run_row_count) / positive_count);
}

model::LabelRunLimits GetConfiguredRunLimits(const model::GuardSettings& settings,
                                             const wire::Record& record) {
  if (!record.has_guards()) return settings.run_limits;
  return {record.guards().max_negative_run(), record.guards().max_positive_run()};
}

model::FeedLimit GetConfiguredFeedLimit(const model::GuardSettings& settings,
                                        const wire::Record& record) {
  if (!record.guards().has_feed_interval_rows()) return settings.feed_limit;
  return {.label = settings.feed_limit.label,
          .burst_rows = record.guards().feed_burst_rows(),
          .interval_rows = record.guards().feed_interval_rows()};
}

// Release 622ba7d2 stored no flag, so its zeros lift only the limits that the model has.
bool DerivesRunLimit(const model::GuardSettings& settings, const wire::Record& record, bool label) {
  const wire::Guards& guards = record.guards();
  return settings.run_limits[label] == 0 && !settings.lifts_run_limit[label] &&
         GetConfiguredRunLimits(settings, record)[label] == 0 &&
         !(label ? guards.sets_max_positive_run() : guards.sets_max_negative_run());
}

bool DerivesFeedLimit(const model::GuardSettings& settings, const wire::Record& record) {
  return settings.feed_limit.burst_rows == 0 && !settings.lifts_feed_limit &&
         record.guards().feed_burst_rows() == 0 && !record.guards().sets_feed_burst_rows();
}

Status ChangeRunLimits(const wire::AdminRequest& request, model::LabelRunLimits& limits) {
  if (!request.has_max_negative_run() && !request.has_max_positive_run() &&
      !request.has_feed_burst_rows() && !request.has_feed_interval_rows()) {
    return MakeError(kInvalid,
                     "neither max_negative_run nor max_positive_run, feed_burst_rows or "
                     "feed_interval_rows is given");
  }
  if (request.has_max_negative_run()) limits[0] = request.max_negative_run();
  if (request.has_max_positive_run()) limits[1] = request.max_positive_run();
  if (std::ranges::max(limits) <= model::kMaxLabelRunLimit) return OkStatus();
  return MakeError(kInvalid, "a run limit is {}; expected at most {}, or 0 for no limit",
                   std::ranges::max(limits), model::kMaxLabelRunLimit);
}

Status ChangeFeedLimit(const wire::AdminRequest& request, model::FeedLimit& limit) {
  if (request.has_feed_burst_rows()) limit.burst_rows = request.feed_burst_rows();
  if (request.has_feed_interval_rows()) limit.interval_rows = request.feed_interval_rows();
  if (limit.burst_rows > model::kMaxFeedLimitRows) {
    return MakeError(kInvalid, "feed_burst_rows is {}; expected at most {}, or 0 for no limit",
                     limit.burst_rows, model::kMaxFeedLimitRows);
  }
  if (limit.interval_rows == 0 || limit.interval_rows > model::kMaxFeedLimitRows) {
    return MakeError(kInvalid, "feed_interval_rows is {}; expected 1 to {}", limit.interval_rows,
                     model::kMaxFeedLimitRows);
  }
  return OkStatus();
}

}  // namespace

model::LabelRun ReadLabelRun(const wire::LabelRun& message) {
  return {.label = message.label(), .row_count = message.row_count()};
}

wire::LabelRun MakeLabelRunMessage(model::LabelRun run) {
  wire::LabelRun message;
  message.set_label(run.label);
  message.set_row_count(run.row_count);
  return message;
}

model::FeedBalance ReadFeedBalance(const wire::FeedBalance& message) {
  return {.surplus_rows = message.surplus_rows(),
          .credit_rows = message.credit_rows(),
          .recent_rows = message.recent_rows(),
          .longest_run_rows = message.longest_run_rows(),
          .has_backlog = message.has_backlog(),
          .weighed_rows = message.weighed_rows(),
          .mean_weight = message.mean_weight(),
          .max_weight = message.max_weight(),
          .counted_rows = message.counted_rows(),
          .counted_positive_rows = message.counted_positive_rows()};
}

void SetFeedBalance(wire::Record& record, const model::FeedBalance& balance) {
  if (balance == model::FeedBalance()) return record.clear_feed_balance();
  wire::FeedBalance& message = *record.mutable_feed_balance();
  message.set_surplus_rows(balance.surplus_rows);
  message.set_credit_rows(balance.credit_rows);
  message.set_recent_rows(balance.recent_rows);
  message.set_longest_run_rows(balance.longest_run_rows);
  message.set_has_backlog(balance.has_backlog);
  message.set_weighed_rows(balance.weighed_rows);
  message.set_mean_weight(balance.mean_weight);
  message.set_max_weight(balance.max_weight);
  message.set_counted_rows(balance.counted_rows);
  message.set_counted_positive_rows(balance.counted_positive_rows);
}

model::FeedUsage ReadFeedUsage(const wire::FeedUsage& message) {
  return {.excess_error = message.excess_error(),
          .missing_error = message.missing_error(),
          .history_error = message.history_error(),
          .history_rows = message.history_rows(),
          .discounted_rows = message.discounted_rows()};
}

wire::FeedUsage MakeFeedUsageMessage(const model::FeedUsage& usage) {
  wire::FeedUsage message;
  message.set_excess_error(usage.excess_error);
  message.set_missing_error(usage.missing_error);
  message.set_history_error(usage.history_error);
  message.set_history_rows(usage.history_rows);
  message.set_discounted_rows(usage.discounted_rows);
  return message;
}

model::LabelWeights GetLabelWeights(const wire::Record& record) {
  if (!record.has_label_weights()) return model::kFullLabelWeights;
  return {record.label_weights().negative(), record.label_weights().positive()};
}

void SetLabelWeights(wire::Record& record, model::LabelWeights weights) {
  if (weights == model::kFullLabelWeights) return record.clear_label_weights();
  record.mutable_label_weights()->set_negative(weights[0]);
  record.mutable_label_weights()->set_positive(weights[1]);
}

void CopyGuardState(const wire::Record& source, wire::Record& target) {
  target.clear_label_run();
  target.clear_feed_usage();
  if (source.has_label_run()) *target.mutable_label_run() = source.label_run();
  if (source.has_feed_usage()) *target.mutable_feed_usage() = source.feed_usage();
  model::FeedBalance balance = ReadFeedBalance(source.feed_balance());
  // A rollback keeps applied_rows, so GetFeedBalance would take an untrained model's empty balance
  // for an unknown one. A run of one row changes no limit.
  if (source.applied_rows() == 0 && target.applied_rows() != 0) balance.AddCommonRun(1);
  SetFeedBalance(target, balance);
}

model::LabelRunLimits GetRunLimits(const model::ModelSettings& settings,
                                   const wire::Record& record) {
  model::LabelRunLimits limits = GetConfiguredRunLimits(settings.guards, record);
  const std::optional<double> row_ratio = FindLearnedRowRatio(settings, record);
  if (!row_ratio) return limits;
  if (DerivesRunLimit(settings.guards, record, false)) {
    // An attack raises the base rate, but the runs before it still show the usual rate.
    const double max_negative_run =
        std::max({kMinDerivedNegativeRun, model::kRareLabelRunLimit * *row_ratio,
                  model::kLongestRunMargin * record.feed_balance().longest_run_rows()});
    limits[0] = static_cast<uint64_t>(std::min<double>(max_negative_run, model::kMaxLabelRunLimit));
  }
  if (DerivesRunLimit(settings.guards, record, true)) limits[1] = model::kRareLabelRunLimit;
  return limits;
}

model::FeedLimit GetFeedLimit(const model::ModelSettings& settings, const wire::Record& record) {
  model::FeedLimit limit = GetConfiguredFeedLimit(settings.guards, record);
  const std::optional<double> row_ratio = FindLearnedRowRatio(settings, record);
  if (!row_ratio || !limit.label) return limit;
  if (limit.interval_rows == model::FeedLimit().interval_rows) {
    limit.interval_rows = std::min(static_cast<uint64_t>(model::kRowsPerFeedInterval * *row_ratio),
                                   model::kMaxFeedLimitRows);
  }
  if (DerivesFeedLimit(settings.guards, record)) limit.burst_rows = model::kMinFeedBurstRows;
  return limit;
}

bool NeedsLabelCounts(const model::ModelSettings& settings, const wire::Record& record) {
  if (settings.has_base_rate_bias) return false;
  const model::GuardSettings& guards = settings.guards;
  const model::FeedLimit limit = GetConfiguredFeedLimit(guards, record);
  return DerivesRunLimit(guards, record, false) || DerivesRunLimit(guards, record, true) ||
         DerivesFeedLimit(guards, record) ||
         (limit.burst_rows != 0 && limit.interval_rows == model::FeedLimit().interval_rows);
}

model::FeedBalance GetFeedBalance(const model::ModelSettings& settings,
                                  const wire::Record& record) {
  const model::FeedLimit limit = GetFeedLimit(settings, record);
  if (record.has_feed_balance() || record.applied_rows() == 0 || limit.burst_rows == 0) {
    return ReadFeedBalance(record.feed_balance());
  }
  const auto max_run = static_cast<double>(GetRunLimits(settings, record)[!limit.label]);
  return {.longest_run_rows = max_run / model::kLongestRunMargin};
}

model::FeedLimit GetDiscountLimit(const model::GuardSettings& settings,
                                  const wire::Record& record) {
  if (GetClusterVersion(record) >= kClusterVersion5) return {};
  return GetConfiguredFeedLimit(settings, record);
}

bool IsFieldSuspended(const model::GuardSettings& settings, const wire::Record& record,
                      uint32_t required_index) {
  NEUROCUT_CHECK(required_index < settings.required_fields.size());
  if (!record.has_guards()) {
    return std::ranges::count(settings.suspended_fields,
                              settings.required_fields[required_index]) != 0;
  }
  const std::string& bits = record.guards().suspended_fields();
  return required_index / 8 < bits.size() &&
         (static_cast<uint8_t>(bits[required_index / 8]) >> required_index % 8 & 1) != 0;
}

wire::GuardReport MakeGuardReport(const model::ModelSettings& model_settings,
                                  const wire::Record& record) {
  const model::GuardSettings& settings = model_settings.guards;
  wire::GuardReport report;
  *report.mutable_label_run() = record.label_run();
  const model::LabelRunLimits limits = GetRunLimits(model_settings, record);
  report.set_max_negative_run(limits[0]);
  report.set_max_positive_run(limits[1]);
  report.set_model_max_negative_run(settings.run_limits[0]);
  report.set_model_max_positive_run(settings.run_limits[1]);
  const model::FeedLimit feed_limit = GetFeedLimit(model_settings, record);
  report.set_feed_label(feed_limit.label);
  report.set_feed_burst_rows(feed_limit.burst_rows);
  report.set_feed_interval_rows(feed_limit.interval_rows);
  const model::FeedBalance balance = GetFeedBalance(model_settings, record);
  if (feed_limit.burst_rows != 0) {
    report.set_feed_available_rows(static_cast<uint64_t>(balance.CountAvailableRows(feed_limit)));
    report.set_feed_has_backlog(balance.has_backlog);
    report.set_feed_max_weight(balance.GetKnownMaxWeight());
  }
  report.set_feed_max_common_run(
      balance.ComputeMaxCommonRun(feed_limit, limits[!feed_limit.label]));
  report.set_feed_lowers_weights(GetDiscountLimit(settings, record).burst_rows != 0);
  report.set_feed_discounted_rows(static_cast<uint64_t>(record.feed_usage().discounted_rows()));
  report.set_model_feed_burst_rows(settings.feed_limit.burst_rows);
  for (uint32_t index = 0; const std::string& name : settings.required_fields) {
    *(IsFieldSuspended(settings, record, index++) ? report.add_suspended_fields()
                                                  : report.add_required_fields()) = name;
  }
  return report;
}

model::GuardSettings ExportGuardSettings(const model::ModelSettings& model_settings,
                                         const wire::Record& record) {
  const model::GuardSettings& settings = model_settings.guards;
  // A derived limit is not written, so that it stays derived.
  model::GuardSettings exported{.run_limits = GetConfiguredRunLimits(settings, record),
                                .feed_limit = GetConfiguredFeedLimit(settings, record),
                                .required_fields = settings.required_fields};
  for (const bool label : {false, true}) {
    exported.lifts_run_limit[label] =
        exported.run_limits[label] == 0 && !DerivesRunLimit(settings, record, label);
  }
  exported.lifts_feed_limit =
      exported.feed_limit.burst_rows == 0 && !DerivesFeedLimit(settings, record);
  for (uint32_t index = 0; const std::string& name : settings.required_fields) {
    if (IsFieldSuspended(settings, record, index++)) exported.suspended_fields.push_back(name);
  }
  // A release without cluster version 5 cannot read the balance, but ignores its label history.
  const bool uses_balance = GetFeedLimit(model_settings, record).burst_rows != 0 ||
                            record.feed_balance().counted_positive_rows() != 0 ||
                            GetRunLimits(model_settings, record) != exported.run_limits;
  const bool has_balance =
      record.has_feed_balance() && uses_balance && GetClusterVersion(record) >= kClusterVersion5;
  const model::FeedBalance balance = ReadFeedBalance(record.feed_balance());
  exported.initial_feed_balance = has_balance ? balance : model::GetLabelHistory(balance);
  // The export of a model without stated or derived limits gets no [guards] table.
  if (has_balance || GetRunLimits(model_settings, record) != model::LabelRunLimits{}) {
    exported.initial_run = ReadLabelRun(record.label_run());
  }
  return exported;
}

StatusOr<wire::Guards> ChangeGuards(const model::ModelSettings& model_settings,
                                    const wire::Record& record, const wire::AdminRequest& request) {
  const model::GuardSettings& settings = model_settings.guards;
  const std::vector<std::string>& names = settings.required_fields;
  const bool changes_fields = request.kind() != wire::AdminRequest::SET_RUN_LIMITS;
  // A derived limit stays derived unless the request changes it. Cluster version 4 would lower
  // weights by a stored feed limit.
  model::LabelRunLimits limits = GetConfiguredRunLimits(settings, record);
  const bool changes_feed_limit = request.has_feed_burst_rows() || request.has_feed_interval_rows();
  // The weights of cluster version 4 use the stored interval_rows, so they need the derived value.
  const bool stores_interval =
      request.feed_burst_rows() != 0 && GetClusterVersion(record) < kClusterVersion5;
  model::FeedLimit feed_limit = stores_interval ? GetFeedLimit(model_settings, record)
                                                : GetConfiguredFeedLimit(settings, record);
  if (!changes_fields) {
    RETURN_IF_ERROR(ChangeRunLimits(request, limits));
    RETURN_IF_ERROR(ChangeFeedLimit(request, feed_limit));
  } else if (names.empty()) {
    return MakeError(kInvalid, "the model has no guards.required_fields");
  } else if (!request.field().empty() && std::ranges::count(names, request.field()) == 0) {
    return MakeError(kInvalid, "field is not in the model's guards.required_fields");
  }
  wire::Guards guards;
  guards.set_max_negative_run(limits[0]);
  guards.set_max_positive_run(limits[1]);
  const wire::Guards& earlier = record.guards();
  guards.set_sets_max_negative_run(request.has_max_negative_run() ||
                                   earlier.sets_max_negative_run());
  guards.set_sets_max_positive_run(request.has_max_positive_run() ||
                                   earlier.sets_max_positive_run());
  guards.set_sets_feed_burst_rows(request.has_feed_burst_rows() || earlier.sets_feed_burst_rows());
  if (changes_feed_limit || earlier.has_feed_interval_rows()) {
    guards.set_feed_burst_rows(feed_limit.burst_rows);
    guards.set_feed_interval_rows(feed_limit.interval_rows);
  }
  std::string& bits = *guards.mutable_suspended_fields();
  for (uint32_t index = 0; index < names.size(); ++index) {
    const bool is_selected =
        changes_fields && (request.field().empty() || request.field() == names[index]);
    if (is_selected ? request.kind() == wire::AdminRequest::SUSPEND_REQUIRED_FIELDS
                    : IsFieldSuspended(settings, record, index)) {
      bits.resize(index / 8 + 1);
      bits.back() = static_cast<char>(bits.back() | 1 << index % 8);
    }
  }
  return guards;
}

}  // namespace neurocut::runtime
