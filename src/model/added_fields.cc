#include "model/added_fields.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "model/settings_checks.h"
#include "model/unicode.h"

namespace neurocut::model {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

// Returns an empty text if `name` is no field.
std::string_view GetFieldType(const FeatureSettings& features, const std::string& name) {
  if (std::ranges::count(features.numeric, name) != 0) return "numeric";
  const auto found = std::ranges::find(features.categorical, name);
  if (found == features.categorical.end()) return "";
  return features.categorical.end() - found <= features.timestamp_count ? "a timestamp"
                                                                        : "categorical";
}

// The form in which a file's columns are matched with fields.
std::string NormalizeName(std::string name) {
  absl::StripAsciiWhitespace(&name);
  return FoldUnicodeCase(name);
}

}  // namespace

StatusOr<bool> CheckNewField(const FeatureSettings& features, const std::string& name,
                             bool is_numeric) {
  if (const std::string_view type = GetFieldType(features, name); !type.empty()) {
    if (type == (is_numeric ? "numeric" : "categorical")) return false;
    return MakeError(kInvalid, "the field is {}, and its type cannot change; use a new name", type);
  }
  if (name.empty() || name.size() > kMaxAddedFieldNameBytes || name.starts_with(' ') ||
      name.ends_with(' ') || std::ranges::any_of(name, absl::ascii_iscntrl)) {
    return MakeError(kInvalid,
                     "the name must have 1 to {} bytes, no control character, and no space at "
                     "either end",
                     kMaxAddedFieldNameBytes);
  }
  if (name == "indices" || name == "values") {
    return MakeError(kInvalid, "the Open Inference Protocol uses this name for raw inputs");
  }
  const std::vector<std::string> names = ListFieldsByAge(features);
  if (std::ranges::count(names, NormalizeName(name), NormalizeName) != 0) {
    return MakeError(kInvalid, "the name differs from a field's only in letter case or spaces");
  }
  if (names.size() < kMaxFieldCount) return true;
  return MakeError(StatusCode::kOutOfRange, "the model has {} fields, which is the limit",
                   names.size());
}

void AddField(const std::string& name, bool is_numeric, FeatureSettings& features) {
  if (!GetFieldType(features, name).empty()) return;
  features.added.push_back(name);
  if (is_numeric) return features.numeric.push_back(name);
  features.categorical.insert(features.categorical.end() - features.timestamp_count, name);
}

void RemoveAddedField(const std::string& name, FeatureSettings& features) {
  const auto found = std::ranges::find(features.added, NormalizeName(name), NormalizeName);
  if (found == features.added.end()) return;
  if (GetFieldType(features, *found) == "a timestamp") --features.timestamp_count;
  std::erase(features.categorical, *found);
  std::erase(features.numeric, *found);
  features.added.erase(found);
}

std::vector<std::string> ListFieldsByAge(const FeatureSettings& features) {
  std::vector<std::string> names = features.categorical;
  names.insert(names.end(), features.numeric.begin(), features.numeric.end());
  std::erase_if(names, [&](const std::string& name) { return features.IsAdded(name); });
  names.insert(names.end(), features.added.begin(), features.added.end());
  return names;
}

}  // namespace neurocut::model
