#include "model/features.h"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <utility>

#include "base/bytes.h"
#include "model/feature_settings.h"
#include "model/timestamps.h"

namespace neurocut::model {
namespace {

// A numeric bucket keeps this many leading mantissa bits: 4 buckets for each power of two.
constexpr int kBucketMantissaBits = 2;
// journal/field-encoding.md has the measurements behind these two.
constexpr double kQuantileInputScale = 0.625;
constexpr double kFineBucketsPerPosition = 4;
// For true ids, quantiles are noise. journal/bug-draft-takes-quantity-for-id.md has the
// measurements.
constexpr float kMaxCategoryQuantileWeight = 0.1875;

// Tells apart the inputs of a field that has several. Stored models depend on the values.
enum class Part : uint8_t {
  kDeviation,
  kQuantile,
  kFineBucket,
  kCrossKey,
  kWeekday,
  kHour,
  kAbsent
};

uint64_t HashPart(const Field& field, Part part, uint32_t index) {
  const std::array<uint32_t, 2> key = {std::to_underlying(part), index};
  return HashBytes(ViewBytes(key), field.seed);
}

uint64_t HashBucket(const Field& field, double value) {
  // Adding 0 maps -0 to +0.
  const std::array bucket = {std::bit_cast<uint64_t>(value + 0.0) >> (52 - kBucketMantissaBits)};
  return HashBytes(ViewBytes(bucket), field.seed);
}

uint64_t HashCommonValue(const Field& field, const CommonValue& common) {
  if (field.is_numeric) return HashBucket(field, std::get<float>(common.value));
  std::string buffer;
  return HashBytes(CanonicalizeText(field, std::get<std::string>(common.value), buffer).value(),
                   field.seed);
}

float GetWeight(const Field& field, uint64_t hash) {
  return hash == field.common_hash ? field.common_weight : field.weight;
}

}  // namespace

StatusOr<std::string_view> CanonicalizeText(const Field& field, std::string_view text,
                                            std::string& buffer) {
  if (field.is_timestamp) RETURN_IF_ERROR(CheckTimeDigits(text));
  if (!field.is_canonical) return text;
  return field.is_timestamp ? CanonicalizeTimestamp(text, buffer)
                            : CanonicalizeCategory(text, buffer, field.category_rules);
}

PartialRow PartialRow::CopyWithoutField(uint32_t field_index, size_t input_begin,
                                        size_t input_end) const {
  PartialRow copy = *this;
  copy.inputs_.erase(copy.inputs_.begin() + input_begin, copy.inputs_.begin() + input_end);
  if (!cross_keys_.empty()) copy.cross_keys_[field_index] = 0;
  return copy;
}

FeatureEncoder::FeatureEncoder(const FeatureSettings& features, uint32_t input_count)
    : connected_input_count_(input_count - features.linear_input_count),
      linear_input_count_(features.linear_input_count) {
  const auto add_fields = [&](const std::vector<std::string>& names, bool is_numeric) {
    for (const std::string& name : names) {
      const auto index = static_cast<uint32_t>(fields_.size());
      field_indices_.emplace(name, index);
      fields_.push_back({.name = name,
                         .index = index,
                         .is_numeric = is_numeric,
                         .seed = HashBytes(name),
                         .is_canonical = features.IsCanonical(name),
                         .is_verbatim = features.ListsAsVerbatim(name),
                         .category_rules = GetCategoryRules(features, name)});
    }
  };
  add_fields(features.categorical, false);
  for (Field& field : std::span(fields_).last(features.timestamp_count)) field.is_timestamp = true;
  add_fields(features.numeric, true);
  for (const auto& [name, weight, quantiles, common, absent_weight, hash_count, time_zone,
                    has_local_offsets, hour_weight] : features.encodings) {
    Field& field = fields_[field_indices_.at(name)];
    field.weight = weight;
    field.hash_count = hash_count;
    field.time_zone = time_zone;
    field.has_local_offsets = has_local_offsets;
    field.hour_weight = hour_weight.value_or(weight);
    if (!quantiles.empty()) field.scale.emplace(quantiles);
    if (absent_weight != 0) {
      absent_inputs_.emplace_back(field.index, HashPart(field, Part::kAbsent, 0), absent_weight);
    }
    if (!common) continue;
    field.common_hash = HashCommonValue(field, *common);
    field.common_weight = common->weight;
  }
  for (const auto& [names, weight] : features.crosses) {
    Cross& cross = crosses_.emplace_back(Cross{.weight = weight});
    for (const std::string& name : names) cross.field_indices.push_back(field_indices_.at(name));
  }
}

const Field* FeatureEncoder::FindField(std::string_view name) const {
  const auto found = field_indices_.find(absl::string_view(name.data(), name.size()));
  return found == field_indices_.end() ? nullptr : &fields_[found->second];
}

inline void FeatureEncoder::AddConnectedInput(uint64_t hash, double value, PartialRow& row) const {
  row.inputs_.emplace_back(hash % connected_input_count_, value);
}

inline void FeatureEncoder::AddLinearInput(uint64_t hash, float value, PartialRow& row) const {
  if (linear_input_count_ == 0) return AddConnectedInput(hash, value, row);
  row.inputs_.emplace_back(connected_input_count_ + hash % linear_input_count_, value);
}

inline void FeatureEncoder::SetCrossKey(const Field& field, uint64_t hash, PartialRow& row) const {
  if (crosses_.empty() && absent_inputs_.empty()) return;
  row.cross_keys_.resize(fields_.size());
  row.cross_keys_[field.index] = hash;
}

void FeatureEncoder::AddCanonicalCategory(const Field& field, std::string_view text,
                                          PartialRow& row) const {
  const uint64_t hash = HashBytes(text, field.seed);
  const double value = static_cast<double>(GetWeight(field, hash)) / field.hash_count;
  AddConnectedInput(hash, value, row);
  for (uint32_t index = 1; index < field.hash_count; ++index) {
    AddConnectedInput(MixBits(hash + index), value, row);
  }
  SetCrossKey(field, hash, row);
  if (!field.scale) return;
  int64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error == std::errc() && end == text.end()) {
    AddQuantileInputs(field, static_cast<double>(number), row);
  }
}

Status FeatureEncoder::ParseAndAddText(const Field& field, std::string_view text,
                                       PartialRow& row) const {
  std::string buffer;
  ASSIGN_OR_RETURN(text, CanonicalizeText(field, text, buffer));
  if (text.empty()) return OkStatus();
  if (!field.is_timestamp) {
    AddCanonicalCategory(field, text, row);
    return OkStatus();
  }
  ASSIGN_OR_RETURN(const WrittenTime written_time, ParseWrittenTime(text));
  if (written_time.has_malformed_offset && field.time_zone && !field.has_local_offsets) {
    return absl::InvalidArgumentError(
        "the time has a malformed offset; expected Z, or one such as +05:30");
  }
  const TimeOfWeek time = written_time.ComputeTimeOfWeek(field.time_zone, field.has_local_offsets);
  uint64_t hash = HashPart(field, Part::kWeekday, time.weekday);
  AddConnectedInput(hash, field.weight, row);
  if (time.hour) {
    hash = HashPart(field, Part::kHour, *time.hour);
    AddConnectedInput(hash, field.hour_weight, row);
  }
  SetCrossKey(field, hash, row);
  return OkStatus();
}

void FeatureEncoder::AddNumber(const Field& field, double value, PartialRow& row) const {
  if (!field.scale) {
    const uint64_t hash = HashBucket(field, value);
    AddConnectedInput(hash, GetWeight(field, hash), row);
    return SetCrossKey(field, hash, row);
  }
  const double position = AddQuantileInputs(field, value, row);
  SetCrossKey(
      field,
      HashPart(field, Part::kCrossKey, static_cast<uint32_t>(position / kPositionsPerCrossKey)),
      row);
}

double FeatureEncoder::AddQuantileInputs(const Field& field, double value, PartialRow& row) const {
  const auto [position, tied_share] = field.scale->FindPoint(value);
  const auto hash_part = [&](Part part, double index) {
    return HashPart(field, part, static_cast<uint32_t>(index));
  };
  const float weight =
      field.is_numeric ? field.weight : std::min(field.weight, kMaxCategoryQuantileWeight);
  AddConnectedInput(hash_part(Part::kDeviation, 0),
                    weight * ((position - kMedianPosition) / kPositionsPerDeviation), row);
  // An input that nearly every row has acts like a bias, and many such inputs together overshoot.
  const double magnitude = weight * (1 - tied_share);
  const double fraction = position - std::floor(position);
  AddConnectedInput(hash_part(Part::kQuantile, position),
                    magnitude * kQuantileInputScale * (1 - fraction), row);
  AddConnectedInput(hash_part(Part::kQuantile, std::floor(position) + 1),
                    magnitude * kQuantileInputScale * fraction, row);
  AddLinearInput(hash_part(Part::kFineBucket, position * kFineBucketsPerPosition),
                 static_cast<float>(magnitude), row);
  return position;
}

std::vector<uint32_t> FeatureEncoder::ListAbsentInputFields(const PartialRow& row) const {
  std::vector<uint32_t> field_indices;
  for (const AbsentInput& input : absent_inputs_) {
    if (!row.HasField(input.field_index)) field_indices.push_back(input.field_index);
  }
  return field_indices;
}

void FeatureEncoder::FinishRow(PartialRow& row, RowBatch& rows,
                               std::optional<uint32_t> omitted_field_index) const {
  for (const auto& [field_index, hash, weight] : absent_inputs_) {
    if (!row.HasField(field_index) && field_index != omitted_field_index) {
      AddConnectedInput(hash, weight, row);
    }
  }
  for (const auto& [field_indices, weight] : crosses_) {
    if (row.cross_keys_.empty()) break;
    uint64_t hash = 0;
    bool is_complete = true;
    for (const uint32_t index : field_indices) {
      is_complete &= row.cross_keys_[index] != 0;
      hash = MixBits(hash + row.cross_keys_[index]);
    }
    if (is_complete) AddLinearInput(hash, weight, row);
  }
  // The limits on fields, crosses and weights keep every row within those on inputs.
  NEUROCUT_CHECK(rows.AppendRow(row.inputs_, connected_input_count_ + linear_input_count_).ok());
  row.Clear();
}

NeuronId FeatureEncoder::EncodeCategorical(const Field& field, std::string_view text) const {
  return HashBytes(text, field.seed) % connected_input_count_;
}

NeuronId FeatureEncoder::EncodeNumeric(const Field& field, double value) const {
  return HashBucket(field, value) % connected_input_count_;
}

}  // namespace neurocut::model
