#include "api/key_field_tracker.h"

#include <algorithm>
#include <array>
#include <span>

#include "base/bytes.h"
#include "model/added_fields.h"
#include "model/sample_weights.h"

namespace neurocut::api {
namespace {

constexpr uint32_t kMaxBitCount = 63;  // An export writes a mask as a signed TOML integer.

// A field is diverse if its values in this many rows fall into enough hash buckets, and no bucket
// is large. A value of 60% of all rows passes that in one of 10^9 batches.
constexpr size_t kSampleRowCount = 48;
constexpr size_t kBucketCount = 256;
constexpr size_t kMinUsedBucketCount = 20;
constexpr uint8_t kMaxBucketRowCount = 8;

// Fewer rows of a backlog have one value by chance.
constexpr size_t kMinSharedRowCount = 4;
constexpr double kMinSharedShare = 0.9;
// If the batch has mostly ordinary rows, their usual frauds are a larger share of all.
constexpr double kMinWeightedSharedShare = 0.75;
// Fewer rows may be the chargebacks of one dispute, so another batch must have had their value.
constexpr size_t kMinUnconfirmedRowCount = 10;
constexpr size_t kMaxRecentRowCount = 64;

// The number of shared values of one field, for one producer and for all producers together.
constexpr size_t kMaxProducerKeyCount = 2;
constexpr size_t kMaxTotalKeyCount = 8;
// After this many rows in batches that are not mostly of the rarer label, a new attack may begin.
constexpr size_t kKeyExpiryRowCount = 1000;
constexpr size_t kMaxProducerCount = 4096;  // Bounds the memory of the histories.

bool SharesValue(std::span<const std::span<const uint32_t>> rows, uint32_t bit_index,
                 uint32_t value, double min_share) {
  const auto count = std::ranges::count(rows, value, [&](auto row) { return row[bit_index]; });
  return rows.size() >= kMinSharedRowCount &&
         static_cast<double>(count) >= min_share * static_cast<double>(rows.size());
}

}  // namespace

bool KeyFieldTracker::KeyHistory::AdmitsKey(uint32_t bit_index, uint32_t value,
                                            size_t max_key_count) const {
  const size_t key_count =
      std::ranges::count(keys_, bit_index, &std::pair<uint32_t, uint32_t>::first);
  return key_count < max_key_count || std::ranges::count(keys_, std::pair(bit_index, value)) != 0;
}

void KeyFieldTracker::KeyHistory::AddKey(uint32_t bit_index, uint32_t value) {
  if (std::ranges::count(keys_, std::pair(bit_index, value)) != 0) return;
  keys_.emplace_back(bit_index, value);
  ordinary_row_count_ = 0;
}

void KeyFieldTracker::KeyHistory::AddOrdinaryRows(size_t row_count) {
  ordinary_row_count_ += row_count;
  if (ordinary_row_count_ >= kKeyExpiryRowCount) keys_.clear();
}

KeyFieldTracker::KeyFieldTracker(const model::FeatureEncoder& encoder,
                                 const model::ModelSettings& settings,
                                 runtime::ValueFrequencies* common_values)
    : rare_label_(settings.guards.feed_limit.label),
      common_values_(common_values),
      bit_indices_(encoder.fields().size(), UINT32_MAX) {
  if (!settings.features) return;
  for (const std::string& name : model::ListFieldsByAge(*settings.features)) {
    const model::Field& field = *encoder.FindField(name);
    if (!field.is_numeric && !field.is_timestamp && bit_count_ < kMaxBitCount) {
      bit_indices_[field.index] = bit_count_++;
    }
  }
  Reset();
}

void KeyFieldTracker::Reset() { values_.assign(bit_count_, 0); }

std::vector<std::span<const uint32_t>> KeyFieldTracker::ListRows(std::string_view labels,
                                                                 bool label,
                                                                 size_t max_row_count) const {
  std::vector<std::span<const uint32_t>> rows;
  for (size_t index = 0; index < labels.size() && rows.size() < max_row_count; ++index) {
    if ((labels[index] != 0) == label) {
      rows.push_back(std::span(values_).subspan(index * bit_count_, bit_count_));
    }
  }
  return rows;
}

uint64_t KeyFieldTracker::FindDiverseFields(std::string_view labels) const {
  const auto rows = ListRows(labels, !rare_label_, kSampleRowCount);
  if (rows.size() < kSampleRowCount) return 0;
  uint64_t mask = 0;
  for (uint32_t bit_index = 0; bit_index < bit_count_; ++bit_index) {
    std::array<uint8_t, kBucketCount> bucket_row_counts{};
    size_t used_count = 0;
    uint8_t max_row_count = 0;
    for (const auto row : rows) {
      const uint8_t count = ++bucket_row_counts[row[bit_index] % kBucketCount];
      used_count += count == 1 ? 1 : 0;
      max_row_count = std::max(max_row_count, count);
    }
    if (used_count >= kMinUsedBucketCount && max_row_count <= kMaxBucketRowCount) {
      mask |= uint64_t{1} << bit_index;
    }
  }
  return mask;
}

uint64_t KeyFieldTracker::FindSharedFields(std::string_view labels, std::span<const float> weights,
                                           std::string_view producer_id, uint64_t sequence) {
  if (common_values_ == nullptr) return 0;
  const uint64_t producer_hash = HashBytes(producer_id);
  auto rows = ListRows(labels, rare_label_, labels.size());
  const auto common_rows = ListRows(labels, !rare_label_, kSampleRowCount);
  const bool has_most_rows = 2 * rows.size() > labels.size();
  common_values_->AddRows(common_rows, /*are_ordinary=*/!has_most_rows);
  // The feed limit judges by weight, and an attack's amounts may be the weights.
  const model::LabelRowCounts weight_sums = model::CountWeightedRows(labels, weights);
  if (!has_most_rows && weight_sums[rare_label_] <= weight_sums[!rare_label_]) {
    total_history_.AddOrdinaryRows(labels.size());
    if (const auto entry = producer_histories_.find(producer_hash);
        entry != producer_histories_.end()) {
      entry->second.AddOrdinaryRows(labels.size());
    }
    return 0;
  }
  const uint64_t batch_id = HashBytes(producer_id, sequence);
  if (std::ranges::count(recent_rows_, batch_id, &RecentRow::batch_id) == 0) {
    for (const auto row : std::span(rows).last(std::min(rows.size(), kMinSharedRowCount))) {
      recent_rows_.push_front({batch_id, {row.begin(), row.end()}});
    }
    recent_rows_.resize(std::min(recent_rows_.size(), kMaxRecentRowCount));
  }
  for (const RecentRow& row : recent_rows_) {
    if (rows.size() < kMinSharedRowCount && row.batch_id != batch_id) rows.emplace_back(row.values);
  }
  if (rows.size() < kMinSharedRowCount) return 0;
  if (producer_histories_.size() >= kMaxProducerCount) producer_histories_.clear();
  KeyHistory& producer_history = producer_histories_[producer_hash];
  uint64_t mask = 0;
  const double min_share = has_most_rows ? kMinSharedShare : kMinWeightedSharedShare;
  std::vector<uint32_t> values;
  for (uint32_t bit_index = 0; bit_index < bit_count_; ++bit_index) {
    values.clear();
    for (const auto row : rows) values.push_back(row[bit_index]);
    // A value of most rows is their median.
    const auto median = values.begin() + std::ssize(values) / 2;
    std::ranges::nth_element(values, median);
    // A value that the batch's other rows share too does not tell the labels apart.
    const bool is_shared = *median != 0 && SharesValue(rows, bit_index, *median, min_share) &&
                           !SharesValue(common_rows, bit_index, *median, kMinSharedShare) &&
                           common_values_->IsRare(bit_index, *median);
    const auto confirms_value = [&](const RecentRow& row) {
      return row.batch_id != batch_id && row.values[bit_index] == *median;
    };
    if (is_shared &&
        (rows.size() >= kMinUnconfirmedRowCount ||
         std::ranges::any_of(recent_rows_, confirms_value)) &&
        producer_history.AdmitsKey(bit_index, *median, kMaxProducerKeyCount) &&
        total_history_.AdmitsKey(bit_index, *median, kMaxTotalKeyCount)) {
      producer_history.AddKey(bit_index, *median);
      total_history_.AddKey(bit_index, *median);
      mask |= uint64_t{1} << bit_index;
    }
  }
  return mask;
}

}  // namespace neurocut::api
