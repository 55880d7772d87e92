#include "model/feature_settings.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <bit>
#include <regex>
#include <span>

#include "base/bytes.h"
#include "model/quantile_scale.h"
#include "model/rows.h"
#include "model/settings_checks.h"
#include "model/toml_string.h"

namespace neurocut::model {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
constexpr double kMaxFieldWeight = 16;
constexpr size_t kMaxCrossCount = 4096;
constexpr size_t kMaxFieldsPerCross = 4;
constexpr uint32_t kMaxHashCount = 8;
constexpr uint32_t kQuantileInputCount = 4;
static_assert(kMaxFieldCount * (kMaxHashCount + kQuantileInputCount) + kMaxCrossCount <=
              kMaxInputsPerRow);
// The shortest decimal text of the largest float32 is slightly above it.
constexpr double kMaxFloat = 3.4028235e38;

float ReadWeight(TomlReader& reader, const std::string& table) {
  return reader.ReadNumber(table + ".weight", 0, kMaxFieldWeight).value_or(1);
}

CommonValue ReadCommonValue(TomlReader& reader, const std::string& table, bool is_numeric) {
  const std::string key = table + ".value";
  reader.RequireKey(key);
  CommonValue common{.weight = ReadWeight(reader, table)};
  if (is_numeric) {
    common.value = static_cast<float>(reader.ReadNumber(key, -kMaxFloat, kMaxFloat).value_or(0));
  } else {
    common.value = reader.ReadString(key).value_or("");
  }
  return common;
}

FieldEncoding ReadFieldEncoding(TomlReader& reader, const std::string& table,
                                const FeatureSettings& features) {
  reader.RequireKey(table + ".field");
  FieldEncoding encoding{reader.ReadString(table + ".field").value_or(""),
                         ReadWeight(reader, table)};
  if (const auto numbers = reader.ReadNumbers(table + ".quantiles", -kMaxFloat, kMaxFloat)) {
    encoding.quantiles.assign(numbers->begin(), numbers->end());
  }
  if (reader.HasKey(table + ".common")) {
    const bool is_numeric =
        std::ranges::find(features.numeric, encoding.field) != features.numeric.end();
    encoding.common = ReadCommonValue(reader, table + ".common", is_numeric);
  }
  encoding.absent_weight =
      reader.ReadNumber(table + ".absent_weight", 0, kMaxFieldWeight).value_or(0);
  encoding.hash_count = reader.ReadInteger(table + ".hashes", 1, kMaxHashCount).value_or(1);
  if (const std::optional<std::string> text = reader.ReadString(table + ".time_zone")) {
    encoding.time_zone = ParseTimeZone(*text);
    if (!encoding.time_zone) {
      reader.RejectValue(table + ".time_zone",
                         R"(a time zone such as "UTC", "+09:00" or "+01:00 EU")");
    }
  }
  encoding.has_local_offsets = reader.ReadBoolean(table + ".local_offsets").value_or(false);
  encoding.hour_weight = reader.ReadNumber(table + ".hour_weight", 0, kMaxFieldWeight);
  return encoding;
}

bool IsTimestampField(const FeatureSettings& features, const std::string& name) {
  const auto timestamps = std::span(features.categorical).last(features.timestamp_count);
  return std::ranges::find(timestamps, name) != timestamps.end();
}

Status ValidateTextKeys(const FieldEncoding& encoding, bool is_numeric, bool is_timestamp) {
  if (encoding.hash_count > 1 && (is_numeric || is_timestamp)) {
    return MakeError(kInvalid, "it is not categorical; remove its key hashes");
  }
  if ((encoding.time_zone || encoding.hour_weight) && !is_timestamp) {
    return MakeError(kInvalid, "it is not a timestamp; remove time_zone and hour_weight");
  }
  if (encoding.has_local_offsets && !encoding.time_zone) {
    return MakeError(kInvalid, "local_offsets requires a time_zone");
  }
  return OkStatus();
}

Status ValidateQuantiles(const std::vector<float>& quantiles, bool is_timestamp) {
  if (quantiles.empty()) return OkStatus();
  if (is_timestamp) return MakeError(kInvalid, "it is a timestamp; remove its quantiles");
  if (quantiles.size() != kQuantileCount || !std::ranges::is_sorted(quantiles)) {
    return MakeError(kInvalid, "quantiles must be {} numbers in ascending order", kQuantileCount);
  }
  if (quantiles.front() == quantiles.back()) return MakeError(kInvalid, "all quantiles are equal");
  return OkStatus();
}

Status ValidateCommonValue(const FeatureSettings& features, const FieldEncoding& encoding) {
  if (!encoding.common) return OkStatus();
  if (!encoding.quantiles.empty() || IsTimestampField(features, encoding.field)) {
    return MakeError(kInvalid,
                     "a timestamp or a field with quantiles has no common value; remove it");
  }
  const std::string* const text = std::get_if<std::string>(&encoding.common->value);
  if (text == nullptr) return OkStatus();
  std::string buffer;
  std::string_view category = *text;
  if (features.IsCanonical(encoding.field)) {
    ASSIGN_OR_RETURN(
        category, CanonicalizeCategory(*text, buffer, GetCategoryRules(features, encoding.field)));
  }
  return category.empty() ? MakeError(kInvalid, "common.value is a missing value") : OkStatus();
}

// Returns the key with a leading comma, or an empty text.
std::string FormatCommonValue(const std::optional<CommonValue>& common) {
  if (!common) return "";
  const std::string* const text = std::get_if<std::string>(&common->value);
  return fmt::format(
      ", common = {{value = {}, weight = {}}}",
      text != nullptr ? QuoteTomlString(*text) : FormatTomlFloat(std::get<float>(common->value)),
      FormatTomlFloat(common->weight));
}

// Returns each key with a leading comma. It omits defaults, and is a part of the fingerprint.
std::string FormatTextKeys(const FieldEncoding& encoding) {
  std::string text;
  if (encoding.hash_count > 1) text += fmt::format(", hashes = {}", encoding.hash_count);
  if (encoding.hour_weight) text += ", hour_weight = " + FormatTomlFloat(*encoding.hour_weight);
  if (encoding.time_zone) {
    text += ", time_zone = " + QuoteTomlString(FormatTimeZone(*encoding.time_zone));
  }
  if (encoding.has_local_offsets) text += ", local_offsets = true";
  return text;
}

}  // namespace

std::optional<FeatureSettings> ReadFeatureSettings(TomlReader& reader, uint32_t defaults_version) {
  if (!reader.HasKey("features")) return std::nullopt;
  const auto read_names = [&](const std::string& path) {
    return reader.ReadStrings(path).value_or(std::vector<std::string>());
  };
  FeatureSettings features{
      .categorical = read_names("features.categorical"),
      .numeric = read_names("features.numeric"),
      .has_canonical_categories =
          reader.ReadBoolean("features.canonical_categories").value_or(defaults_version >= 2)};
  const std::vector<std::string> timestamps = read_names("features.timestamps");
  features.categorical.insert(features.categorical.end(), timestamps.begin(), timestamps.end());
  features.timestamp_count = timestamps.size();
  features.verbatim = read_names("features.verbatim");
  features.has_strict_categories =
      reader.ReadBoolean("features.strict_categories").value_or(defaults_version >= 5);
  features.decimal = read_names("features.decimal");
  features.versions = read_names("features.versions");
  features.added = read_names("features.added");
  features.linear_input_count =
      reader.ReadInteger("features.linear_inputs", 0, kMaxNeuronCount).value_or(0);
  features.encodings.resize(reader.CountTables("features.encodings"));
  for (size_t index = 0; FieldEncoding & encoding : features.encodings) {
    encoding = ReadFieldEncoding(reader, fmt::format("features.encodings[{}]", index++), features);
  }
  features.crosses.resize(reader.CountTables("features.crosses"));
  for (size_t index = 0; FieldCross & cross : features.crosses) {
    const std::string table = fmt::format("features.crosses[{}]", index++);
    cross = {read_names(table + ".fields"), ReadWeight(reader, table)};
  }
  return features;
}

Status ValidateFeatureSettings(const FeatureSettings& features, uint32_t input_count) {
  RETURN_IF_ERROR(CheckRange("the number of fields",
                             features.categorical.size() + features.numeric.size(), 1,
                             kMaxFieldCount));
  absl::flat_hash_map<std::string, bool> is_numeric_by_name;
  for (const auto* list : {&features.categorical, &features.numeric}) {
    for (const std::string& name : *list) {
      if (name.empty()) return MakeError(kInvalid, "a field name is empty");
      if (!is_numeric_by_name.emplace(name, list == &features.numeric).second) {
        return MakeError(kInvalid, "field \"{}\" is listed twice", name);
      }
    }
  }
  if (features.linear_input_count > 0 && features.linear_input_count >= input_count) {
    return MakeError(
        kInvalid, "features.linear_inputs is {}; expected less than the input layer's {} neurons",
        features.linear_input_count, input_count);
  }
  absl::flat_hash_set<std::string> used_names;
  const auto use_name = [&](std::string_view key, const std::string& name) -> Status {
    if (!is_numeric_by_name.contains(name)) {
      return MakeError(kInvalid, "{} names \"{}\", which is no field; remove that entry", key,
                       name);
    }
    if (used_names.insert(name).second) return OkStatus();
    return MakeError(kInvalid, "{} names \"{}\" twice", key, name);
  };
  for (const FieldEncoding& encoding : features.encodings) {
    const std::string& name = encoding.field;
    const std::string context = fmt::format("features.encodings, field \"{}\"", name);
    RETURN_IF_ERROR(use_name("features.encodings", name));
    RETURN_IF_ERROR(AddContext(
        ValidateQuantiles(encoding.quantiles, IsTimestampField(features, name)), context));
    RETURN_IF_ERROR(AddContext(ValidateCommonValue(features, encoding), context));
    RETURN_IF_ERROR(AddContext(
        ValidateTextKeys(encoding, is_numeric_by_name[name], IsTimestampField(features, name)),
        context));
  }
  used_names.clear();
  for (const std::string& name : features.added) RETURN_IF_ERROR(use_name("features.added", name));
  used_names.clear();
  const auto categories =
      std::span(features.categorical).first(features.categorical.size() - features.timestamp_count);
  for (const auto& [key, names] : {std::pair("features.verbatim", &features.verbatim),
                                   std::pair("features.decimal", &features.decimal),
                                   std::pair("features.versions", &features.versions)}) {
    for (const std::string& name : *names) {
      if (names == &features.decimal && features.ListsAsVerbatim(name)) {
        return MakeError(kInvalid, "field \"{}\" is both verbatim and decimal", name);
      }
      if (names == &features.versions && used_names.contains(name)) {
        return MakeError(kInvalid,
                         "field \"{}\" is listed twice under verbatim, decimal or versions", name);
      }
      RETURN_IF_ERROR(use_name(key, name));
      if (std::ranges::find(categories, name) != categories.end()) continue;
      return MakeError(kInvalid, "{} names \"{}\", which is not categorical", key, name);
    }
  }
  RETURN_IF_ERROR(CheckRange("the number of crosses", features.crosses.size(), 0, kMaxCrossCount));
  for (size_t index = 0; const FieldCross& cross : features.crosses) {
    const std::string key = fmt::format("features.crosses[{}].fields", index++);
    RETURN_IF_ERROR(CheckRange("the length of " + key, cross.fields.size(), 2, kMaxFieldsPerCross));
    used_names.clear();
    for (const std::string& name : cross.fields) RETURN_IF_ERROR(use_name(key, name));
  }
  return OkStatus();
}

bool IsVersionName(std::string_view name) {
  static const std::regex kVersionWord(
      "(^|[^A-Za-z])(ver|version|VER|VERSION)($|[^A-Za-z])|Ver(sion)?($|[^a-z])|^version[A-Z]");
  return std::regex_search(name.begin(), name.end(), kVersionWord);
}

CategoryRules GetCategoryRules(const FeatureSettings& features, const std::string& name) {
  const bool is_strict = features.has_strict_categories &&
                         std::ranges::find(features.decimal, name) == features.decimal.end();
  // No model file lists an added field. This changes only values that would otherwise be refused.
  const bool is_added_version = is_strict && features.IsAdded(name) && IsVersionName(name);
  return {
      .maps_boolean_letters = features.has_strict_categories,
      .refuses_trailing_zeros = is_strict,
      .keeps_trailing_zeros = is_added_version || std::ranges::count(features.versions, name) != 0};
}

double SumFieldWeights(const FeatureSettings& features) {
  double sum = features.categorical.size() + features.numeric.size();
  for (const FieldEncoding& encoding : features.encodings) {
    sum += (encoding.common ? encoding.common->weight : encoding.weight) - 1.0;
  }
  return sum;
}

std::string FormatEncodingKeys(const FeatureSettings& features) {
  std::string text;
  if (features.linear_input_count > 0) {
    text += fmt::format("linear_inputs = {}\n", features.linear_input_count);
  }
  text += FormatTomlNameList("verbatim", features.verbatim);
  text += FormatTomlNameList("decimal", features.decimal);
  text += FormatTomlNameList("versions", features.versions);
  text += FormatTomlNameList("added", features.added);
  if (!features.encodings.empty()) {
    text += "encodings = [\n";
    for (const FieldEncoding& encoding : features.encodings) {
      text += fmt::format(
          "  {{field = {}, weight = {}{}{}{}{}}},\n", QuoteTomlString(encoding.field),
          FormatTomlFloat(encoding.weight), FormatTextKeys(encoding),
          encoding.absent_weight == 0
              ? ""
              : ", absent_weight = " + FormatTomlFloat(encoding.absent_weight),
          FormatCommonValue(encoding.common),
          encoding.quantiles.empty()
              ? ""
              : ", quantiles = " + FormatTomlArray(encoding.quantiles, FormatTomlFloat, SIZE_MAX));
    }
    text += "]\n";
  }
  if (!features.crosses.empty()) {
    text += "crosses = [\n";
    for (const auto& [names, weight] : features.crosses) {
      text +=
          fmt::format("  {{fields = {}, weight = {}}},\n",
                      FormatTomlArray(names, QuoteTomlString, SIZE_MAX), FormatTomlFloat(weight));
    }
    text += "]\n";
  }
  return text;
}

std::string FormatFeatureSettings(const FeatureSettings& features) {
  const std::span names(features.categorical);
  std::string text = fmt::format(
      "[features]\ncategorical = {}\nnumeric = {}\ncanonical_categories = {}\n",
      FormatTomlArray(names.first(names.size() - features.timestamp_count), QuoteTomlString),
      FormatTomlArray(features.numeric, QuoteTomlString), features.has_canonical_categories);
  text += fmt::format("strict_categories = {}\n", features.has_strict_categories);
  if (features.timestamp_count > 0) {
    text += fmt::format("timestamps = {}\n",
                        FormatTomlArray(names.last(features.timestamp_count), QuoteTomlString));
  }
  return text + FormatEncodingKeys(features);
}

void AppendEncodingFingerprint(const FeatureSettings& features, std::string& bytes) {
  for (const std::string& name : features.verbatim) {
    bytes += "verbatim";
    AppendValue(bytes, HashBytes(name));
  }
  for (const std::string& name : features.versions) {
    bytes += "versions";
    AppendValue(bytes, HashBytes(name));
  }
  for (const std::string& name : features.added) {
    bytes += "added";
    AppendValue(bytes, HashBytes(name));
  }
  if (features.has_canonical_categories && features.has_strict_categories) {
    bytes += "strict_categories";
    for (const std::string& name : features.decimal) AppendValue(bytes, HashBytes(name));
  }
  const std::array<uint64_t, 4> counts = {features.timestamp_count, features.linear_input_count,
                                          features.encodings.size(), features.crosses.size()};
  if (std::ranges::max(counts) == 0) return;
  bytes += "encodings";
  AppendValue(bytes, counts);
  for (const FieldEncoding& encoding : features.encodings) {
    AppendValue(bytes, HashBytes(ViewBytes(encoding.quantiles), HashBytes(encoding.field)));
    AppendValue(bytes, encoding.weight);
    bytes += FormatTextKeys(encoding);
    if (encoding.absent_weight != 0) {
      bytes += "absent_weight";
      AppendValue(bytes, encoding.absent_weight);
    }
    const std::optional<CommonValue>& common = encoding.common;
    if (!common) continue;
    const std::string* const text = std::get_if<std::string>(&common->value);
    bytes += "common";
    AppendValue(bytes, text != nullptr ? HashBytes(*text)
                                       : std::bit_cast<uint32_t>(std::get<float>(common->value)));
    AppendValue(bytes, common->weight);
  }
  for (const auto& [names, weight] : features.crosses) {
    uint64_t hash = 0;
    for (const std::string& name : names) hash = HashBytes(name, hash);
    AppendValue(bytes, hash);
    AppendValue(bytes, weight);
  }
}

}  // namespace neurocut::model
