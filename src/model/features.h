// Encoding of a transaction's fields as input neurons. docs/features.md defines it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "model/arithmetic.h"
#include "model/categories.h"
#include "model/quantile_scale.h"
#include "model/rows.h"
#include "model/settings.h"

namespace neurocut::model {

// A cross takes a field with quantiles in intervals of this many positions.
inline constexpr double kPositionsPerCrossKey = 2;

struct Field {
  std::string name;
  uint32_t index = 0;  // Position in FeatureEncoder::fields().
  bool is_numeric = false;
  bool is_timestamp = false;
  uint64_t seed = 0;  // XXH3_64 of the name.
  float weight = 1;
  std::optional<QuantileScale> scale;
  // The category or bucket with this hash has common_weight instead of weight.
  std::optional<uint64_t> common_hash;
  float common_weight = 1;
  bool is_canonical = false;  // See FeatureSettings::IsCanonical.
  bool is_verbatim = false;
  CategoryRules category_rules;
  // See FieldEncoding.
  uint32_t hash_count = 1;
  std::optional<TimeZone> time_zone;
  bool has_local_offsets = false;
  float hour_weight = 1;
};

// Returns the form in which a category or timestamp is encoded. It is empty for a missing value,
// and may refer to `text` or `buffer`. Fails like CanonicalizeCategory and CheckTimeDigits.
StatusOr<std::string_view> CanonicalizeText(const Field& field, std::string_view text,
                                            std::string& buffer);

// The fields of one row that have been encoded so far.
class PartialRow {
 public:
  size_t input_count() const { return inputs_.size(); }
  void Clear() {
    inputs_.clear();
    cross_keys_.clear();
  }
  // That field must have added the inputs from `input_begin` to `input_end`.
  PartialRow CopyWithoutField(uint32_t field_index, size_t input_begin, size_t input_end) const;

 private:
  friend class FeatureEncoder;

  // Valid only for an encoder with crosses or absent inputs.
  bool HasField(uint32_t field_index) const {
    return !cross_keys_.empty() && cross_keys_[field_index] != 0;
  }

  std::vector<Input> inputs_;
  std::vector<uint64_t> cross_keys_;  // Empty, or one for each field. 0 stands for an absent one.
};

// Immutable, and so thread-safe. A row may get each field at most once.
class FeatureEncoder {
 public:
  // `features` must be empty, or pass ValidateFeatureSettings.
  FeatureEncoder(const FeatureSettings& features, uint32_t input_count);

  // The categorical fields, then the numeric fields, each in the order of the settings.
  const std::vector<Field>& fields() const { return fields_; }
  size_t cross_count() const { return crosses_.size(); }
  // Returns nullptr for an unknown name.
  const Field* FindField(std::string_view name) const;

  // Adds a client's spelling of a category or a timestamp, or nothing for a missing value. Fails
  // like CanonicalizeText and ParseTimeOfWeek.
  Status AddText(const Field& field, std::string_view text, PartialRow& row) const {
    if (field.is_timestamp || !IsTriviallyCanonical(text)) return ParseAndAddText(field, text, row);
    AddCanonicalCategory(field, text, row);
    return OkStatus();
  }
  // `value` must be finite.
  void AddNumber(const Field& field, double value, PartialRow& row) const;
  // Adds the inputs of crosses and absent fields, appends the row to `rows` and clears it.
  // The field `omitted_field_index` gets no input for its absence.
  void FinishRow(PartialRow& row, RowBatch& rows,
                 std::optional<uint32_t> omitted_field_index = std::nullopt) const;
  // Returns the indices of the fields for whose absence FinishRow adds an input to `row`.
  std::vector<uint32_t> ListAbsentInputFields(const PartialRow& row) const;

  // `text` is hashed as it is. It must be canonical, like an integer, and must not be empty.
  // Returns the first of the category's inputs.
  NeuronId EncodeCategorical(const Field& field, std::string_view text) const;
  // For a field without quantiles. `value` must be finite.
  NeuronId EncodeNumeric(const Field& field, double value) const;

 private:
  struct Cross {
    std::vector<uint32_t> field_indices;
    float weight = 1;
  };

  struct AbsentInput {
    uint32_t field_index = 0;
    uint64_t hash = 0;
    float weight = 1;
  };

  Status ParseAndAddText(const Field& field, std::string_view text, PartialRow& row) const;
  void AddCanonicalCategory(const Field& field, std::string_view text, PartialRow& row) const;
  // Returns the position of `value` on the field's scale.
  double AddQuantileInputs(const Field& field, double value, PartialRow& row) const;
  void AddConnectedInput(uint64_t hash, double value, PartialRow& row) const;
  void AddLinearInput(uint64_t hash, float value, PartialRow& row) const;
  void SetCrossKey(const Field& field, uint64_t hash, PartialRow& row) const;

  std::vector<Field> fields_;
  absl::flat_hash_map<std::string, uint32_t> field_indices_;
  std::vector<Cross> crosses_;
  std::vector<AbsentInput> absent_inputs_;
  uint32_t connected_input_count_;
  uint32_t linear_input_count_;
};

}  // namespace neurocut::model
