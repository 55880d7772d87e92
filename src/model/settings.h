// The settings of a model: everything about it that training does not change.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "model/arithmetic.h"
#include "model/defaults_version.h"
#include "model/guard_settings.h"
#include "model/time_zone.h"

namespace neurocut::model {

// A value that nearly all rows have. Its input acts like a bias, so it gets a weight of its own.
struct CommonValue {
  std::variant<std::string, float> value;  // A category, or a number that stands for its bucket.
  float weight = 1;
};

struct FieldEncoding {
  std::string field;
  float weight = 1;                   // Multiplies the values of the field's inputs.
  std::vector<float> quantiles;       // Empty, or see model/quantile_scale.h.
  std::optional<CommonValue> common;  // Not for a timestamp, nor with quantiles.
  float absent_weight = 0;            // The value of the input for an absent field. 0 sets none.
  uint32_t hash_count = 1;  // The number of inputs among which a category's weight is split.
  std::optional<TimeZone> time_zone;  // Without one, a timestamp is read as it is written.
  bool has_local_offsets = false;     // A time with a numeric offset is not converted to time_zone.
  std::optional<float> hour_weight;   // Replaces `weight` for a timestamp's hour.
};

struct FieldCross {
  std::vector<std::string> fields;
  float weight = 1;  // The value of its input.
};

struct FeatureSettings {
  // The fields that clients send as text. The last timestamp_count of them are timestamps.
  std::vector<std::string> categorical;
  std::vector<std::string> numeric;
  // Whether a category is hashed in its canonical form (model/categories.h), or as it is spelled.
  bool has_canonical_categories = true;
  uint32_t timestamp_count = 0;
  // The last inputs, to which crosses and fine buckets hash. The generator gives them no
  // connections.
  uint32_t linear_input_count = 0;
  std::vector<FieldEncoding> encodings;
  std::vector<FieldCross> crosses;
  // The categories that are hashed as they are spelled, despite has_canonical_categories.
  std::vector<std::string> verbatim;
  // Whether the canonical form maps t and f to booleans, and refuses a fraction such as 1.10.
  bool has_strict_categories = true;
  // The categories in which 1.10 is declared to equal 1.1, despite has_strict_categories.
  std::vector<std::string> decimal;
  // The fields that a running cluster has added, oldest first. See model/added_fields.h.
  std::vector<std::string> added;
  // The categories in which 1.10 differs from 1.1, but that are otherwise canonical: 1.0 equals 1.
  std::vector<std::string> versions;

  bool IsAdded(const std::string& name) const {
    return std::ranges::find(added, name) != added.end();
  }
  bool ListsAsVerbatim(const std::string& name) const {
    return std::ranges::find(verbatim, name) != verbatim.end();
  }
  bool IsCanonical(const std::string& name) const {
    return has_canonical_categories && !ListsAsVerbatim(name);
  }
};

// Rates and clips apply to the layer's own neurons and their incoming connections.
struct LayerSettings {
  NeuronId begin = 0;  // The layer is the id range [begin, end).
  NeuronId end = 0;
  float initial_threshold = 0;
  float target_active = 0;  // 0 means that the layer is not regulated.
  // Only a row's `max_active` largest activations count; of equal ones, those of the lowest ids.
  // 0 means no limit.
  uint32_t max_active = 0;
  float connection_rate = 0;
  float bias_rate = 0;
  float clip = 0;
  float output_rate = 0;
  // Each Adagrad update first removes this share of the square sum. Equal in all layers.
  float square_sum_decay = 0;
  // Whether incoming connections use ApplyPackedAdagrad. Model files set it for the last layer
  // only.
  bool has_packed_adagrad = false;
  // False only if no connection starts in this layer. Its activations are then not sent on.
  bool has_outgoing_connections = true;
  // Includes each layer in which an incoming connection starts, ascending. Absent if not known.
  // Like has_outgoing_connections, it follows from the connections and is no part of the
  // fingerprint.
  std::optional<std::vector<uint32_t>> source_layers;

  uint32_t size() const { return end - begin; }
  bool is_regulated() const { return target_active > 0; }
};

struct ModelSettings {
  // Absent for a network that takes raw inputs only.
  std::optional<FeatureSettings> features;
  // Contiguous from id 0. Layer 0 is the input, and it may be the only layer.
  std::vector<LayerSettings> layers;
  float activation_cap = 1;
  float output_bias_rate = 0.05F;
  uint64_t max_visits_per_row = 10'000'000;
  AdagradParameter initial_output_bias;
  Version initial_version;
  // An export sets these two: the rows applied up to initial_version, and see
  // applied_batch_table_file.h.
  uint64_t initial_applied_rows = 0;
  std::optional<uint64_t> initial_applied_batch_table_hash;
  // The sum of the input magnitudes of a typical row.
  uint32_t inputs_per_row = 1;
  // Whether stored steps before kAlwaysWeightedArithmeticVersion weighed a row by its inputs
  // (model/regulation.h), or counted each row as 1.
  bool has_weighted_regulation = true;
  // Whether a small threshold moves in proportion to its value, or as far as a large one.
  bool has_relative_regulation = false;
  // Whether output_bias follows the share of positive labels (model/update_rules.h).
  bool has_base_rate_bias = false;
  // Selected the defaults of the settings above, and is itself no part of the fingerprint.
  uint32_t defaults_version = kLatestDefaultsVersion;
  GuardSettings guards;

  uint32_t input_count() const { return layers.front().end; }
  uint32_t connected_input_count() const {
    return input_count() - (features ? features->linear_input_count : 0);
  }
  uint32_t neuron_count() const { return layers.back().end; }
};

}  // namespace neurocut::model
