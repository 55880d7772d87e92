// What a gateway counts about the rows that it receives and the scores that it gives.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "model/added_fields.h"
#include "model/settings.h"
#include "wire/status.pb.h"

namespace neurocut::runtime {

// Inclusive upper bounds. One more bucket has the higher scores.
inline constexpr std::array kScoreBucketBounds = {0.0001, 0.0003, 0.001, 0.003, 0.01, 0.03,
                                                  0.1,    0.3,    0.5,   0.7,   0.9};

// Thread-safe.
class FieldCounters {
 public:
  explicit FieldCounters(const model::ModelSettings& settings);

  // `present_counts` has the number of those transactions that set each field, in the order of
  // model::ListFieldsByAge. It may lack added fields, which then count as absent.
  void AddTransactions(uint32_t transaction_count, std::span<const uint32_t> present_counts);
  // The absent_counts may likewise end early.
  wire::FieldCounts ReadCounts() const;

 private:
  std::atomic<uint64_t> transaction_count_ = 0;
  std::vector<std::atomic<uint64_t>> absent_counts_;  // Of the initial fields.
  std::array<std::atomic<uint64_t>, model::kMaxAddedFieldCount> added_present_counts_{};
};

// Thread-safe.
class TrafficCounters {
 public:
  explicit TrafficCounters(const model::ModelSettings& settings)
      : scored_fields_(settings), trained_fields_(settings) {}

  FieldCounters& scored_fields() { return scored_fields_; }
  FieldCounters& trained_fields() { return trained_fields_; }

  void AddScores(std::span<const float> logits);
  wire::TrafficCounts ReadCounts() const;

 private:
  FieldCounters scored_fields_;
  FieldCounters trained_fields_;
  std::atomic<double> score_sum_ = 0;
  std::array<std::atomic<uint64_t>, kScoreBucketBounds.size() + 1> score_counts_{};
};

// Returns the absent_counts of `field_count` fields.
std::vector<uint64_t> ListAbsentCounts(const wire::FieldCounts& counts, size_t field_count);

// These add `factor` times `counts` to `sum`, and first lengthen its lists where they are shorter.
void AddLabelCounts(const wire::LabelCounts& counts, int factor, wire::LabelCounts& sum);
void AddTrafficCounts(const wire::TrafficCounts& counts, int factor, wire::TrafficCounts& sum);

}  // namespace neurocut::runtime
