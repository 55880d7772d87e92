#include "model/guard_settings.h"

#include <absl/container/flat_hash_set.h>

#include "model/label_history.h"
#include "model/settings.h"
#include "model/toml_reader.h"
#include "model/toml_string.h"

namespace neurocut::model {
namespace {

// Checks that `names` is a subset of `known_names`, without repeats.
Status ValidateNames(std::string_view key, const std::vector<std::string>& names,
                     const absl::flat_hash_set<std::string>& known_names, std::string_view kind) {
  absl::flat_hash_set<std::string> used_names;
  for (const std::string& name : names) {
    if (!known_names.contains(name)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{} names \"{}\", which is no {}; remove that entry", key, name, kind);
    }
    if (!used_names.insert(name).second) {
      return MakeError(StatusCode::kInvalidArgument, "{} names \"{}\" twice", key, name);
    }
  }
  return OkStatus();
}

FeedBalance ReadFeedBalance(TomlReader& reader) {
  const auto read_rows = [&reader](std::string_view path, double minimum) {
    return reader.ReadNumber(path, minimum, kMaxLabelRunLimit).value_or(0);
  };
  return {.surplus_rows = read_rows("guards.feed_surplus_rows", -double{kMaxFeedLimitRows}),
          .credit_rows = read_rows("guards.feed_credit_rows", 0),
          .recent_rows = read_rows("guards.feed_recent_rows", 0),
          .longest_run_rows = read_rows("guards.feed_longest_run_rows", 0),
          .has_backlog = reader.ReadBoolean("guards.feed_has_backlog").value_or(false),
          .weighed_rows = read_rows("guards.feed_weighed_rows", 0),
          .mean_weight = read_rows("guards.feed_mean_weight", 0),
          .max_weight = read_rows("guards.feed_max_weight", 0),
          .counted_rows = read_rows("guards.feed_counted_rows", 0),
          .counted_positive_rows = read_rows("guards.feed_counted_positive_rows", 0)};
}

}  // namespace

GuardSettings ReadGuardSettings(TomlReader& reader) {
  GuardSettings guards;
  for (const bool label : {false, true}) {
    const auto limit = reader.ReadInteger(fmt::format("guards.max_{}_run", kLabelNames[label]), 0,
                                          kMaxLabelRunLimit);
    guards.run_limits[label] = limit.value_or(0);
    guards.lifts_run_limit[label] = limit == 0;
  }
  const auto burst_rows = reader.ReadInteger("guards.feed_burst_rows", 0, kMaxFeedLimitRows);
  guards.lifts_feed_limit = burst_rows == 0;
  guards.feed_limit = {
      .label = reader.ReadInteger("guards.feed_label", 0, 1).value_or(1) != 0,
      .burst_rows = static_cast<uint64_t>(burst_rows.value_or(0)),
      .interval_rows = static_cast<uint64_t>(
          reader.ReadInteger("guards.feed_interval_rows", 1, kMaxFeedLimitRows).value_or(1))};
  guards.required_fields =
      reader.ReadStrings("guards.required_fields").value_or(std::vector<std::string>());
  guards.suspended_fields =
      reader.ReadStrings("guards.suspended_fields").value_or(std::vector<std::string>());
  guards.initial_run.label = reader.ReadInteger("guards.run_label", 0, 1).value_or(0) != 0;
  guards.initial_run.row_count =
      reader.ReadInteger("guards.run_rows", 0, kMaxLabelRunLimit).value_or(0);
  guards.initial_feed_balance = ReadFeedBalance(reader);
  return guards;
}

Status ValidateGuardSettings(const ModelSettings& settings) {
  const GuardSettings& guards = settings.guards;
  absl::flat_hash_set<std::string> field_names;
  if (const auto& features = settings.features) {
    field_names.insert(features->categorical.begin(), features->categorical.end());
    field_names.insert(features->numeric.begin(), features->numeric.end());
  }
  RETURN_IF_ERROR(
      ValidateNames("guards.required_fields", guards.required_fields, field_names, "field"));
  return ValidateNames("guards.suspended_fields", guards.suspended_fields,
                       {guards.required_fields.begin(), guards.required_fields.end()},
                       "required field");
}

std::string FormatGuardSettings(const GuardSettings& guards) {
  std::string text;
  for (const bool label : {false, true}) {
    if (guards.run_limits[label] == 0 && !guards.lifts_run_limit[label]) continue;
    text += fmt::format("max_{}_run = {}\n", kLabelNames[label], guards.run_limits[label]);
  }
  if (const FeedLimit& limit = guards.feed_limit; limit != FeedLimit() || guards.lifts_feed_limit) {
    text += fmt::format("feed_label = {:d}\n", limit.label);
    if (limit.burst_rows != 0 || guards.lifts_feed_limit) {
      text += fmt::format("feed_burst_rows = {}\n", limit.burst_rows);
    }
    text += fmt::format("feed_interval_rows = {}\n", limit.interval_rows);
  }
  text += FormatTomlNameList("required_fields", guards.required_fields);
  text += FormatTomlNameList("suspended_fields", guards.suspended_fields);
  if (guards.initial_run.row_count != 0) {
    text += fmt::format("run_label = {:d}\nrun_rows = {}\n", guards.initial_run.label,
                        guards.initial_run.row_count);
  }
  const FeedBalance& balance = guards.initial_feed_balance;
  if (balance != FeedBalance() && !IsLabelHistory(balance)) {
    text += fmt::format(
        "feed_surplus_rows = {}\nfeed_credit_rows = {}\nfeed_recent_rows = {}\n"
        "feed_longest_run_rows = {}\nfeed_has_backlog = {}\n"
        "feed_weighed_rows = {}\nfeed_mean_weight = {}\nfeed_max_weight = {}\n"
        "feed_counted_rows = {}\nfeed_counted_positive_rows = {}\n",
        balance.surplus_rows, balance.credit_rows, balance.recent_rows, balance.longest_run_rows,
        balance.has_backlog, balance.weighed_rows, balance.mean_weight, balance.max_weight,
        balance.counted_rows, balance.counted_positive_rows);
  }
  if (!text.empty()) text.insert(0, "\n[guards]\n");
  return IsLabelHistory(balance) ? text + FormatLabelHistory(balance) : text;
}

std::string FormatGuardFingerprint(GuardSettings guards) {
  guards.lifts_run_limit = {};
  if (IsLabelHistory(guards.initial_feed_balance)) guards.initial_feed_balance = {};
  guards.lifts_feed_limit = guards.feed_limit != FeedLimit();
  return FormatGuardSettings(guards);
}

}  // namespace neurocut::model
