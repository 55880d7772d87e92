#include "model/features.h"

#include <array>
#include <bit>

#include "base/bytes.h"

namespace neurocut::model {
namespace {

// A numeric bucket keeps this many leading mantissa bits: 4 buckets for each power of two.
constexpr int kBucketMantissaBits = 2;

}  // namespace

FeatureEncoder::FeatureEncoder(const FeatureSettings& features, uint32_t input_count)
    : input_count_(input_count), has_canonical_categories_(features.has_canonical_categories) {
  const auto add_fields = [this](const std::vector<std::string>& names, bool is_numeric) {
    for (const std::string& name : names) {
      const auto index = static_cast<uint32_t>(fields_.size());
      field_indices_.emplace(name, index);
      fields_.push_back({name, index, is_numeric, HashBytes(name)});
    }
  };
  add_fields(features.categorical, false);
  add_fields(features.numeric, true);
}

const Field* FeatureEncoder::FindField(std::string_view name) const {
  const auto found = field_indices_.find(absl::string_view(name.data(), name.size()));
  return found == field_indices_.end() ? nullptr : &fields_[found->second];
}

Status FeatureEncoder::CanonicalizeAndAppend(const Field& field, std::string_view text,
                                             std::vector<Input>& inputs) const {
  std::string buffer;
  if (has_canonical_categories_) {
    ASSIGN_OR_RETURN(text, CanonicalizeCategory(text, buffer));
  }
  if (!text.empty()) inputs.push_back({EncodeCategorical(field, text), 1});
  return OkStatus();
}

NeuronId FeatureEncoder::EncodeCategorical(const Field& field, std::string_view text) const {
  return HashBytes(text, field.seed) % input_count_;
}

NeuronId FeatureEncoder::EncodeNumeric(const Field& field, double value) const {
  // Adding 0 maps -0 to +0.
  const std::array bucket = {std::bit_cast<uint64_t>(value + 0.0) >> (52 - kBucketMantissaBits)};
  return HashBytes(ViewBytes(bucket), field.seed) % input_count_;
}

}  // namespace neurocut::model
