// Synthetic transactions for a model's fields; docs/benchmark.md describes the distribution.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "model/features.h"
#include "model/rows.h"
#include "model/settings.h"

namespace neurocut::tools {

// Changes whenever any generated row or label changes. Histories record it.
inline constexpr uint32_t kTrafficVersion = 1;

// An unbounded sequence of rows. Streams with different ids are independent samples.
struct TrafficStream {
  uint64_t id = 0;
  // Each large field gets a new most frequent value once in this many rows. Must be above 0.
  uint64_t drift_period = 400'000;
};

// A row and its label are a pure function of (features, seed, stream, row_index), identical on
// every CPU. The labelling rule depends on the features and the seed only.
// Immutable, and so thread-safe. Construction calibrates the rule and takes about 10 ms.
class TrafficGenerator {
 public:
  // `features` must have at least one field, and `input_count` is the input layer's size.
  TrafficGenerator(const model::FeatureSettings& features, uint32_t input_count, uint64_t seed);

  // Appends the row as a JSON object with named fields.
  void AppendJson(TrafficStream stream, uint64_t row_index, std::string& json) const;
  // As AppendJson, and returns the row's label.
  bool AppendLabelledJson(TrafficStream stream, uint64_t row_index, std::string& json) const;

  // Append the rows [first_row, first_row + row_count) as a gateway encodes their JSON.
  void AppendRows(TrafficStream stream, uint64_t first_row, uint64_t row_count,
                  model::RowBatch& rows) const;
  void AppendLabelledRows(TrafficStream stream, uint64_t first_row, uint64_t row_count,
                          model::LabelledRows& rows) const;

 private:
  struct FieldDistribution {
    std::string json_prefix;      // The separator, the quoted name, the colon and padding.
    size_t json_prefix_size = 0;  // Without the padding.
    uint32_t value_count = 0;
    bool is_numeric = false;
    bool is_timestamp = false;
    bool has_drift = false;
    uint64_t seed = 0;
  };

  uint64_t HashRow(TrafficStream stream, uint64_t row_index) const;
  void DrawValues(TrafficStream stream, uint64_t row_index, std::span<uint32_t> values) const;
  double SumEffects(std::span<const uint32_t> values) const;
  double CalibrateOddsScale() const;
  bool DrawLabel(TrafficStream stream, uint64_t row_index, std::span<const uint32_t> values) const;
  void FormatValues(std::span<const uint32_t> values, std::string& json) const;
  void EncodeValues(std::span<const uint32_t> values, model::RowBatch& rows) const;

  model::FeatureEncoder encoder_;
  uint64_t seed_;
  std::vector<FieldDistribution> fields_;  // Parallel to encoder_.fields().
  size_t max_json_size_ = 0;
  double odds_scale_ = 1;  // The odds of a positive label when all effects are 0.
};

}  // namespace neurocut::tools
