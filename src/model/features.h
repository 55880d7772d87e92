// Encoding of a transaction's fields as input neurons.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "model/arithmetic.h"
#include "model/categories.h"
#include "model/rows.h"
#include "model/settings.h"

namespace neurocut::model {

struct Field {
  std::string name;
  uint32_t index = 0;  // Position in FeatureEncoder::fields().
  bool is_numeric = false;
  uint64_t seed = 0;  // XXH3_64 of the name.
};

// Immutable, and so thread-safe.
class FeatureEncoder {
 public:
  FeatureEncoder(const FeatureSettings& features, uint32_t input_count);

  // The categorical fields, then the numeric fields, each in the order of the settings.
  const std::vector<Field>& fields() const { return fields_; }
  // Returns nullptr for an unknown name.
  const Field* FindField(std::string_view name) const;

  bool has_canonical_categories() const { return has_canonical_categories_; }

  // Appends the input for a client's spelling of a category, or none for a missing value. Fails
  // like CanonicalizeCategory.
  Status AppendCategory(const Field& field, std::string_view text,
                        std::vector<Input>& inputs) const {
    if (!IsTriviallyCanonical(text)) return CanonicalizeAndAppend(field, text, inputs);
    inputs.push_back({EncodeCategorical(field, text), 1});
    return OkStatus();
  }
  // `text` is hashed as it is. It must be canonical, like an integer, and must not be empty.
  NeuronId EncodeCategorical(const Field& field, std::string_view text) const;
  // `value` must be finite.
  NeuronId EncodeNumeric(const Field& field, double value) const;

 private:
  Status CanonicalizeAndAppend(const Field& field, std::string_view text,
                               std::vector<Input>& inputs) const;

  std::vector<Field> fields_;
  absl::flat_hash_map<std::string, uint32_t> field_indices_;
  uint32_t input_count_;
  bool has_canonical_categories_;
};

}  // namespace neurocut::model
