#include "tools/inspect/encoding_draft.h"

#include <algorithm>
#include <cmath>

#include "model/features.h"
#include "tools/inspect/field_effects.h"

namespace neurocut::tools {
namespace {

// The quantiles of fewer values would cover too little of the range of later rows.
constexpr size_t kMinQuantileValueCount = 100;
// Keeps a draft within the size limit of a model file.
constexpr size_t kMaxQuantileFieldCount = 1000;
constexpr size_t kMaxThreadCount = 8;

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

// Groups the rows as a cross of the field does.
KeyColumn AssignCrossKeys(const DraftedField& field, std::span<const float> quantiles) {
  std::optional<model::QuantileScale> scale;
  if (!quantiles.empty()) scale.emplace(quantiles);
  std::vector<uint64_t> values;
  values.reserve(field.column->sample.size());
  for (const CellKeys& cell : field.column->sample) {
    uint32_t key = field.kind == FieldKind::kNumeric ? cell.bucketed : cell.exact;
    if (field.kind == FieldKind::kTimestamp) key = cell.time;
    if (scale && key != kAbsentKey) {
      key = static_cast<uint32_t>(scale->FindPoint(cell.number).position /
                                  model::kPositionsPerCrossKey);
    }
    values.push_back(key == kAbsentKey ? 0 : key + 1);
  }
  return AssignKeys(values);
}

}  // namespace

model::FeatureSettings DraftEncodings(std::span<const DraftedField> fields,
                                      std::span<const uint8_t> labels) {
  std::vector<size_t> numeric_indices;
  for (size_t index = 0; index < fields.size(); ++index) {
    if (fields[index].kind == FieldKind::kNumeric) numeric_indices.push_back(index);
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
    columns[index] = AssignCrossKeys(fields[index], encoding.quantiles);
  });

  const FieldEffects effects = EstimateFieldEffects(columns, labels, threads);
  for (size_t index = 0; model::FieldEncoding & encoding : features.encodings) {
    const auto [weight, match_probability] = effects.fields[index++];
    // With quantiles, the encoder discounts frequent values itself.
    encoding.weight =
        RoundWeight(encoding.quantiles.empty() ? weight * (1 - match_probability) : weight);
  }
  for (const auto& [first_index, second_index, weight] : effects.pairs) {
    features.crosses.push_back(
        {{fields[first_index].column->name, fields[second_index].column->name},
         RoundWeight(weight)});
  }
  return features;
}

}  // namespace neurocut::tools
