// The evidence in a training request that tells an attack on one key, such as a terminal, from a
// backlog. See docs/guards.md.
#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

#include "model/features.h"
#include "runtime/value_frequencies.h"

namespace neurocut::api {

// Bit i of a mask stands for the model's i-th oldest categorical field, so an added field changes
// no other field's bit. Only the first 63 have one. Not thread-safe.
class KeyFieldTracker {
 public:
  // `common_values` is shared by a gateway's parsers, and must outlive this object. If it is null,
  // no field is shared.
  KeyFieldTracker(const model::FeatureEncoder& encoder, const model::ModelSettings& settings,
                  runtime::ValueFrequencies* common_values);

  void Reset();
  // `hash` identifies the value of `field` in the present row.
  void SetValue(const model::Field& field, uint64_t hash) {
    if (const uint32_t bit_index = bit_indices_[field.index]; bit_index < bit_count_) {
      values_[values_.size() - bit_count_ + bit_index] = static_cast<uint32_t>(hash) | 1U << 31;
    }
  }
  void FinishRow() { values_.resize(values_.size() + bit_count_); }

  // `labels` has one byte, 0 or 1, for each finished row.
  // The fields in which the rows of the common label have many values, of which none is frequent.
  uint64_t FindDiverseFields(std::string_view labels) const;
  // The fields in which nearly all rows of the rarer label have one value, which is rare among the
  // common label's rows. It is 0 unless the former are most of the rows or of their `weights`,
  // which may be empty. A slow stream has too few in one batch, so the last ones of earlier such
  // batches count too. A resend is no further evidence. A backlog that is grouped by key has one
  // value in each batch too, so only the first few values of a field count, until ordinary batches
  // have followed.
  uint64_t FindSharedFields(std::string_view labels, std::span<const float> weights,
                            std::string_view producer_id, uint64_t sequence);

 private:
  // The values that have counted as shared.
  class KeyHistory {
   public:
    // Whether `value` is in the history, or its field has fewer than `max_key_count` values.
    bool AdmitsKey(uint32_t bit_index, uint32_t value, size_t max_key_count) const;
    void AddKey(uint32_t bit_index, uint32_t value);
    // Clears the history once enough rows have followed its newest value.
    void AddOrdinaryRows(size_t row_count);

   private:
    std::vector<std::pair<uint32_t, uint32_t>> keys_;  // Bit indices and values.
    size_t ordinary_row_count_ = 0;
  };

  struct RecentRow {
    uint64_t batch_id = 0;
    std::vector<uint32_t> values;
  };

  // Returns the values of the first `max_row_count` rows with `label`.
  std::vector<std::span<const uint32_t>> ListRows(std::string_view labels, bool label,
                                                  size_t max_row_count) const;

  const bool rare_label_;
  runtime::ValueFrequencies* const common_values_;
  std::vector<uint32_t> bit_indices_;  // By Field::index. UINT32_MAX for a field without a bit.
  uint32_t bit_count_ = 0;
  // bit_count_ for each finished row, and for the present one. 0 stands for an absent value.
  std::vector<uint32_t> values_;
  // Newest first. Reset keeps them. Their loss only adds a few rows to the feed limit's surplus.
  std::deque<RecentRow> recent_rows_;
  // Reset keeps both. Their loss exempts the frauds of a few more keys.
  KeyHistory total_history_;
  std::unordered_map<uint64_t, KeyHistory> producer_histories_;  // By the hash of the producer id.
};

}  // namespace neurocut::api
