#include "runtime/traffic_counters.h"

#include <algorithm>
#include <cmath>

#include "base/status.h"

namespace neurocut::runtime {
namespace {

using CountList = google::protobuf::RepeatedField<uint64_t>;

void AddCountList(const CountList& counts, int factor, CountList& sum) {
  sum.Resize(std::max(sum.size(), counts.size()), 0);
  for (int index = 0; index < counts.size(); ++index) sum[index] += factor * counts[index];
}

void AddFieldCounts(const wire::FieldCounts& counts, int factor, wire::FieldCounts& sum) {
  CountList& sums = *sum.mutable_absent_counts();
  sums.Resize(std::max(sums.size(), counts.absent_counts_size()), sum.transaction_count());
  for (int index = 0; const uint64_t count : ListAbsentCounts(counts, sums.size())) {
    sums[index++] += factor * count;
  }
  sum.set_transaction_count(sum.transaction_count() + factor * counts.transaction_count());
}

size_t CountFields(const model::ModelSettings& settings) {
  if (!settings.features) return 0;
  return settings.features->categorical.size() + settings.features->numeric.size();
}

}  // namespace

FieldCounters::FieldCounters(const model::ModelSettings& settings)
    : absent_counts_(CountFields(settings)) {}

void FieldCounters::AddTransactions(uint32_t transaction_count,
                                    std::span<const uint32_t> present_counts) {
  NEUROCUT_CHECK(present_counts.size() >= absent_counts_.size() &&
                 present_counts.size() <= absent_counts_.size() + added_present_counts_.size());
  transaction_count_ += transaction_count;
  for (size_t index = 0; const uint32_t count : present_counts.subspan(absent_counts_.size())) {
    added_present_counts_[index++] += count;
  }
  for (size_t index = 0; index < absent_counts_.size(); ++index) {
    if (present_counts[index] == transaction_count) continue;
    absent_counts_[index] += transaction_count - present_counts[index];
  }
}

wire::FieldCounts FieldCounters::ReadCounts() const {
  wire::FieldCounts counts;
  // In this order, no absent count exceeds the transaction count.
  for (const auto& count : absent_counts_) counts.add_absent_counts(count);
  std::vector<uint64_t> present_counts(added_present_counts_.begin(), added_present_counts_.end());
  while (!present_counts.empty() && present_counts.back() == 0) present_counts.pop_back();
  counts.set_transaction_count(transaction_count_);
  for (const uint64_t count : present_counts) {
    counts.add_absent_counts(counts.transaction_count() - count);
  }
  return counts;
}

std::vector<uint64_t> ListAbsentCounts(const wire::FieldCounts& counts, size_t field_count) {
  std::vector<uint64_t> list(counts.absent_counts().begin(), counts.absent_counts().end());
  list.resize(field_count, counts.transaction_count());
  return list;
}

void TrafficCounters::AddScores(std::span<const float> logits) {
  std::array<uint32_t, kScoreBucketBounds.size() + 1> counts{};
  double sum = 0;
  for (const float logit : logits) {
    const double score = 1 / (1 + std::exp(-logit));  // For reports only, so it may use libm.
    sum += score;
    ++counts[std::ranges::count_if(kScoreBucketBounds,
                                   [score](double bound) { return bound < score; })];
  }
  score_sum_ += sum;
  for (size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] != 0) score_counts_[index] += counts[index];
  }
}

wire::TrafficCounts TrafficCounters::ReadCounts() const {
  wire::TrafficCounts counts;
  for (const auto& count : score_counts_) counts.add_score_counts(count);
  counts.set_score_sum(score_sum_);
  *counts.mutable_scored_fields() = scored_fields_.ReadCounts();
  *counts.mutable_trained_fields() = trained_fields_.ReadCounts();
  return counts;
}

void AddLabelCounts(const wire::LabelCounts& counts, int factor, wire::LabelCounts& sum) {
  sum.set_row_count(sum.row_count() + factor * counts.row_count());
  sum.set_positive_count(sum.positive_count() + factor * counts.positive_count());
  sum.set_log_loss_sum(sum.log_loss_sum() + factor * counts.log_loss_sum());
}

void AddTrafficCounts(const wire::TrafficCounts& counts, int factor, wire::TrafficCounts& sum) {
  AddCountList(counts.score_counts(), factor, *sum.mutable_score_counts());
  sum.set_score_sum(sum.score_sum() + factor * counts.score_sum());
  AddFieldCounts(counts.scored_fields(), factor, *sum.mutable_scored_fields());
  AddFieldCounts(counts.trained_fields(), factor, *sum.mutable_trained_fields());
}

}  // namespace neurocut::runtime
