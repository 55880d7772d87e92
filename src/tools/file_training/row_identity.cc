#include "tools/file_training/row_identity.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>

#include "api/http/json_text.h"
#include "base/bytes.h"
#include "model/feature_settings.h"
#include "tools/tables/cell_text.h"

namespace neurocut::tools {
namespace {

// Up to this many added values, a row has a hash for each of their subsets.
constexpr size_t kMaxBackfilledFieldCount = 4;

bool IsDigits(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, absl::ascii_isdigit);
}

// Removes the ".0" that pandas gives an integer column with a missing value. No writer uses it to
// distinguish ids.
std::string_view RemoveZeroFraction(std::string_view id) {
  if (id.ends_with(".0") && IsDigits(id.substr(0, id.size() - 2))) id.remove_suffix(2);
  return id;
}

// Exporters write ="007" or '007, so that a spreadsheet keeps the id as text.
std::string_view RemoveTextMarker(std::string_view id) {
  if (id.size() > 2 && id.starts_with("=\"") && id.ends_with('"'))
    return id.substr(2, id.size() - 3);
  return id.starts_with('\'') ? id.substr(1) : id;
}

// Returns "1234567" for "1,234,567", and any other text unchanged. `text` is a canonical category,
// so its no-break spaces are spaces.
std::string RemoveThousandsSeparators(std::string_view text) {
  const size_t offset = text.find_first_of(",.' ");
  if (offset > 3) return std::string(text);
  const std::vector<std::string> groups = absl::StrSplit(std::string(text), text[offset]);
  const auto is_full_group = [](const std::string& group) {
    return group.size() == 3 && IsDigits(group);
  };
  const bool is_grouped =
      IsDigits(groups.front()) && std::ranges::all_of(std::span(groups).subspan(1), is_full_group);
  return is_grouped ? absl::StrJoin(groups, "") : std::string(text);
}

// pandas writes JSON with 10 decimal digits, and CSV with all.
double RoundDecimals(double value) {
  constexpr double kScale = 1e10;
  const double whole = std::trunc(value);
  return whole + std::nearbyint((value - whole) * kScale) / kScale + 0.0;
}

// Removes what some programs change and others treat as significant. Fails for a float that may
// have lost digits.
StatusOr<std::string> NormalizeId(std::string_view id, std::string& buffer) {
  constexpr size_t kUuidDigitCount = 32;
  ASSIGN_OR_RETURN(const std::string_view canonical,
                   model::CanonicalizeCategory(RemoveTextMarker(id), buffer));
  std::string text = NormalizeText(RemoveThousandsSeparators(canonical));
  if (text.empty()) return absl::InvalidArgumentError("the id is empty");
  // pandas writes the id 1711930000.101 to JSON as 1711930000.1010000706.
  if (const auto number = text.contains('.') ? api::ParseFiniteNumber(text) : std::nullopt) {
    text = fmt::to_string(RoundDecimals(*number));
  }
  if (IsDigits(text)) text.erase(0, text.find_first_not_of('0'));
  if (text.size() > kUuidDigitCount) {
    std::erase_if(text, [](char byte) { return byte == '-' || byte == '{' || byte == '}'; });
  }
  return text;
}

}  // namespace

RowKeyHasher::RowKeyHasher(const TableOptions& options, std::span<const std::string> added_names)
    : categorical_count_(options.features.categorical.size()),
      first_timestamp_slot_(categorical_count_ - options.features.timestamp_count),
      has_array_values_(options.has_array_values) {
  for (const std::string& name : options.features.categorical) {
    category_rules_.push_back(options.features.ListsAsVerbatim(name)
                                  ? std::nullopt
                                  : std::optional(model::GetCategoryRules(options.features, name)));
  }
  added_slots_.resize(added_names.size());
  size_t slot = 0;
  for (const auto* names : {&options.features.categorical, &options.features.numeric}) {
    for (const std::string& name : *names) {
      const auto found = std::ranges::find(added_names, name);
      if (found == added_names.end()) {
        original_slots_.push_back(slot++);
      } else {
        added_slots_[found - added_names.begin()] = slot++;
      }
    }
  }
}

void RowKeyHasher::AppendText(std::string_view text) {
  for (std::string& bytes : readings_) {
    AppendVarint(bytes, text.size() + 1);
    bytes += text;
  }
}

// The shortest text of a float32 may have been written from a float32 or from a float64, and the
// two can round to different decimals.
void RowKeyHasher::AppendNumber(std::string_view text) {
  constexpr double kMaxFloat = std::numeric_limits<float>::max();
  const std::optional<double> number = api::ParseFiniteNumber(text);
  if (!number) return AppendText(text);
  const double value = std::clamp(*number, -kMaxFloat, kMaxFloat);
  const auto narrowed = static_cast<float>(value);
  const bool may_be_float32 =
      RoundDecimals(value) != value && api::ParseFiniteNumber(fmt::to_string(narrowed)) == value;
  for (std::string& bytes : readings_) AppendVarint(bytes, 0);
  AppendValue(readings_[0], static_cast<float>(RoundDecimals(value)));
  AppendValue(readings_[1], static_cast<float>(RoundDecimals(may_be_float32 ? narrowed : value)));
}

bool RowKeyHasher::HasValue(size_t slot, const std::string& text) {
  if (slot >= first_timestamp_slot_ || !category_rules_[slot]) return !text.empty();
  return !model::CanonicalizeCategory(text, buffer_, *category_rules_[slot]).value_or(text).empty();
}

void RowKeyHasher::AppendField(size_t slot, const std::string& text) {
  if (has_array_values_) {
    for (const auto token : absl::StrSplit(text, absl::ByAnyChar("[,]"))) {
      AppendNumber({token.data(), token.size()});
    }
  } else if (slot >= categorical_count_) {
    AppendNumber(text);
  } else if (text.empty() || !category_rules_[slot]) {
    AppendText(text);
  } else if (slot < first_timestamp_slot_) {
    AppendText(model::CanonicalizeCategory(text, buffer_, *category_rules_[slot]).value_or(text));
  } else {
    const StatusOr<EventTime> time = ParseEventTime(text);
    AppendText(time.ok() ? fmt::to_string(time->first) : text);
  }
}

StatusOr<RowIdentity> RowKeyHasher::HashRow(std::string_view id, const TableRow& row,
                                            const std::optional<EventTime>& time) {
  const absl::string_view stripped = absl::StripAsciiWhitespace({id.data(), id.size()});
  id = {stripped.data(), stripped.size()};
  ASSIGN_OR_RETURN(std::string normalized_id, NormalizeId(id, buffer_));
  id = RemoveZeroFraction(id);
  RowIdentity identity{.normalized_id = std::move(normalized_id)};
  AppendValues(row, time);
  identity.value_hashes.push_back(HashReadings());
  absl::InlinedVector<size_t, kMaxBackfilledFieldCount> indices;
  for (size_t index = 0; index < added_slots_.size(); ++index) {
    const std::optional<size_t> slot = added_slots_[index];
    if (slot && HasValue(*slot, row.values[*slot])) indices.push_back(index);
  }
  AppendSubsetHashes(row, indices, /*allows_gaps=*/indices.size() <= kMaxBackfilledFieldCount,
                     identity);
  identity.key = {HashBytes(identity.normalized_id),
                  HashBytes(id) << 32 | identity.value_hashes.back().readings[0]};
  return identity;
}

void RowKeyHasher::AppendSubsetHashes(const TableRow& row, std::span<const size_t> added_indices,
                                      bool allows_gaps, RowIdentity& identity) {
  if (added_indices.empty()) return;
  const size_t index = added_indices.front();
  const std::span<const size_t> newer_indices = added_indices.subspan(1);
  const std::array sizes = {readings_[0].size(), readings_[1].size()};
  if (allows_gaps) AppendSubsetHashes(row, newer_indices, allows_gaps, identity);
  for (size_t reading = 0; reading < readings_.size(); ++reading) {
    readings_[reading].resize(sizes[reading]);
    AppendVarint(readings_[reading], index);
  }
  AppendField(*added_slots_[index], row.values[*added_slots_[index]]);
  identity.value_hashes.push_back(HashReadings());
  AppendSubsetHashes(row, newer_indices, allows_gaps, identity);
}

std::array<uint64_t, 2> RowKeyHasher::HashValues(const TableRow& row,
                                                 const std::optional<EventTime>& time) {
  AppendValues(row, time);
  return {HashBytes(readings_[0]), HashBytes(readings_[1])};
}

void RowKeyHasher::AppendValues(const TableRow& row, const std::optional<EventTime>& time) {
  readings_.fill(row.label ? "1" : "0");
  if (row.weight != 1) {
    readings_.fill(row.label ? "w1" : "w0");
    AppendNumber(fmt::to_string(row.weight));
  }
  for (const size_t slot : original_slots_) AppendField(slot, row.values[slot]);
  if (time) AppendText(fmt::to_string(time->first));
}

ValueHashes RowKeyHasher::HashReadings() {
  const auto hash_reading = [this](size_t index) {
    return static_cast<uint32_t>(HashBytes(readings_[index]));
  };
  ValueHashes hashes{.readings = {hash_reading(0), hash_reading(1)}};
  char& label = readings_[0][readings_[0].starts_with('w') ? 1 : 0];
  label ^= '0' ^ '1';
  hashes.opposite_label = hash_reading(0);
  label ^= '0' ^ '1';
  return hashes;
}

}  // namespace neurocut::tools
