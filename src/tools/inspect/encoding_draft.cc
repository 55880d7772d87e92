#include "tools/inspect/encoding_draft.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "model/features.h"
#include "tools/inspect/column_type.h"
#include "tools/inspect/field_effects.h"

namespace neurocut::tools {
namespace {

// The quantiles of fewer values would cover too little of the range of later rows.
constexpr size_t kMinQuantileValueCount = 100;
// Keeps a draft within the size limit of a model file.
constexpr size_t kMaxQuantileFieldCount = 1000;
constexpr size_t kMaxCommonValueBytes = 100;
constexpr size_t kMaxThreadCount = 8;
// Multiplies the part of an hour's weight that its daily effect on the label adds.
// journal/bug-night-fraud-underscored.md has the measurements.
constexpr double kHourEffectFactor = 4;

float RoundWeight(double weight) {
  return static_cast<float>(std::max(std::round(weight * 100), 1.0) / 100);
}

// Returns no quantiles if the column's sample does not support any.
std::vector<float> DraftQuantiles(const ColumnProfile& column) {
  std::vector<double> numbers;
  for (const CellKeys& cell : column.sample) {
    if (cell.bucketed != kAbsentKey) numbers.push_back(cell.number);
  }
  if (numbers.size() < kMinQuantileValueCount) return {};
  std::vector<float> quantiles = model::ComputeQuantiles(std::move(numbers));
  if (quantiles.front() == quantiles.back()) quantiles.clear();
  return quantiles;
}

// Returns nullptr unless the cell has a marker that is a value of `field`.
const AbsenceMarker* FindMarkerValue(const DraftedField& field, const CellKeys& cell) {
  if (cell.marker_index == kAbsentKey) return nullptr;
  const AbsenceMarker& marker = field.column->markers[cell.marker_index];
  return field.IsValue(marker) ? &marker : nullptr;
}

// Groups the rows as a cross of the field does.
KeyColumn AssignCrossKeys(const DraftedField& field, std::span<const float> quantiles) {
  std::optional<model::QuantileScale> scale;
  if (field.kind == FieldKind::kNumeric && !quantiles.empty()) scale.emplace(quantiles);
  std::vector<uint64_t> values;
  values.reserve(field.column->sample.size());
  for (const CellKeys& cell : field.column->sample) {
    uint32_t key = field.kind == FieldKind::kNumeric ? cell.bucketed : cell.exact;
    if (field.kind == FieldKind::kTimestamp) {
      key = cell.weekday ? cell.hour.value_or(24 + *cell.weekday) : kAbsentKey;
    }
    if (const AbsenceMarker* marker = FindMarkerValue(field, cell)) key = marker->key;
    if (scale && key != kAbsentKey) {
      key = static_cast<uint32_t>(scale->FindPoint(cell.number).position /
                                  model::kPositionsPerCrossKey);
    }
    values.push_back(key == kAbsentKey ? 0 : key + 1);
  }
  return AssignKeys(values);
}

// Returns nullopt if a model file cannot name the value of the rows with `common_key`.
std::optional<model::CommonValue> FindCommonValue(const DraftedField& field, const KeyColumn& keys,
                                                  uint32_t common_key) {
  if (common_key == 0 || field.kind == FieldKind::kTimestamp) return std::nullopt;
  const CellKeys& cell =
      field.column->sample[std::ranges::find(keys.keys, common_key) - keys.keys.begin()];
  if (field.kind == FieldKind::kNumeric) {
    const auto number = static_cast<float>(cell.number);
    return std::isfinite(number) ? std::optional(model::CommonValue{number}) : std::nullopt;
  }
  if (const AbsenceMarker* marker = FindMarkerValue(field, cell)) {
    return model::CommonValue{marker->text};
  }
  const ValueStatistics& values = field.column->values;
  std::string buffer;
  if (values.majority_key != cell.exact || values.majority_text.size() > kMaxCommonValueBytes ||
      !model::CanonicalizeCategory(values.majority_text, buffer).ok()) {
    return std::nullopt;
  }
  return model::CommonValue{values.majority_text};
}

// In time order, all rows of a step share their hour. Every input that most rows have then competes
// with the hour's for a daily change of the label rate, and would relearn it each day. The weekday
// is one of them, so it loses the weight that the daily effect adds, but keeps that of its own
// effect.
void SplitTimestampWeight(const ColumnProfile& column, const KeyColumn& hours,
                          std::span<const uint8_t> labels, ThreadPool& threads,
                          model::FieldEncoding& encoding) {
  if (std::ranges::none_of(column.sample,
                           [](const CellKeys& cell) { return cell.hour.has_value(); })) {
    return;
  }
  std::vector<uint64_t> weekday_values;
  weekday_values.reserve(column.sample.size());
  for (const CellKeys& cell : column.sample)
    weekday_values.push_back(cell.weekday ? *cell.weekday + 1 : 0);
  const KeyColumn weekdays = AssignKeys(weekday_values);
  // One attack also raises the label rate of its hours, but not on other weekdays.
  const double daily_gain = EstimateRecurringWeightGain(hours, weekdays, labels);
  encoding.hour_weight = RoundWeight(encoding.weight + (kHourEffectFactor - 1) * daily_gain);
  const FieldEffects::Field effect =
      EstimateFieldEffects(std::array{weekdays}, labels, threads).fields.front();
  encoding.weight = RoundWeight(
      std::max(encoding.weight - daily_gain, effect.weight * (1 - effect.match_probability)));
}

}  // namespace

model::FeatureSettings DraftEncodings(std::span<const DraftedField> fields,
                                      std::span<const uint8_t> labels) {
  std::vector<size_t> numeric_indices;
  for (size_t index = 0; index < fields.size(); ++index) {
    const auto [column, kind, is_verbatim] = fields[index];
    // With both encodings, the model learns single values and a trend, whichever the rows have.
    if (kind == FieldKind::kNumeric ||
        (kind == FieldKind::kCategorical && !is_verbatim && MayBeQuantity(*column))) {
      numeric_indices.push_back(index);
    }
  }
  numeric_indices.resize(std::min(numeric_indices.size(), kMaxQuantileFieldCount));

  ThreadPool threads(std::min<size_t>(kMaxThreadCount, CountAvailableCores()));
  model::FeatureSettings features;
  features.encodings.resize(fields.size());
  std::vector<KeyColumn> columns(fields.size());
  threads.RunTasks(fields.size(), [&](size_t index, size_t /*thread_index*/) {
    model::FieldEncoding& encoding = features.encodings[index];
    encoding.field = fields[index].column->name;
    if (std::ranges::binary_search(numeric_indices, index)) {
      encoding.quantiles = DraftQuantiles(*fields[index].column);
    }
    if (fields[index].kind == FieldKind::kTimestamp) {
      fields[index].column->times.zones.DraftTimeZone(encoding);
    }
    columns[index] = AssignCrossKeys(fields[index], encoding.quantiles);
  });

  const FieldEffects effects = EstimateFieldEffects(columns, labels, threads);
  for (size_t index = 0; index < fields.size(); ++index) {
    model::FieldEncoding& encoding = features.encodings[index];
    const auto [weight, match_probability, common_key, rare_weight, absent_weight] =
        effects.fields[index];
    if (absent_weight > 0) encoding.absent_weight = RoundWeight(absent_weight);
    // With quantiles, the encoder discounts frequent values itself.
    if (fields[index].kind == FieldKind::kNumeric && !encoding.quantiles.empty()) {
      encoding.weight = RoundWeight(weight);
      continue;
    }
    encoding.weight = RoundWeight(weight * (1 - match_probability));
    if (fields[index].kind == FieldKind::kTimestamp) {
      SplitTimestampWeight(*fields[index].column, columns[index], labels, threads, encoding);
    }
    encoding.common = FindCommonValue(fields[index], columns[index], common_key);
    if (!encoding.common) continue;
    encoding.common->weight = std::exchange(encoding.weight, RoundWeight(rare_weight));
    encoding.quantiles.clear();  // A model allows only one of them.
  }
  for (const auto& [first_index, second_index, weight] : effects.pairs) {
    features.crosses.push_back(
        {{fields[first_index].column->name, fields[second_index].column->name},
         RoundWeight(weight)});
  }
  return features;
}

}  // namespace neurocut::tools
