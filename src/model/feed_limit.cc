#include "model/feed_limit.h"

#include <algorithm>

namespace neurocut::model {
namespace {

// The odds of the rarer label in an attack wave: a share of 60%, or this multiple of the usual
// odds.
constexpr double kMaxWaveOdds = 1.5;
constexpr double kMaxWaveOddsRatio = 10;
// Of FeedBalance::recent_rows. surplus_rows may be that far below 0.
constexpr double kWaveAllowanceShare = 0.25;
// A batch with this many common rows halves recent_rows.
constexpr double kRecentHalvingRows = 200;

// The credit accrues a little faster than the usual odds, because those are an estimate.
constexpr double kCreditMargin = 1.25;
// Ordinary traffic has this much credit by chance, so it does not count.
constexpr double kChanceCreditRows = 10;
// A batch with this many rarer rows halves the credit that it leaves. Many small steps raise the
// scores further than one large step with the same rows.
constexpr double kCreditHalvingRows = 20;
constexpr double kMaxCreditRows = kRareLabelRunLimit;

// During a backlog, a batch with so few rarer rows may be the live traffic of another producer.
constexpr uint64_t kMaxLiveBatchRows = 2;

// A batch with this many times longest_run_rows halves it.
constexpr double kRunHalvingRuns = 200;
// The number of rarer rows that mean_weight and max_weight remember.
constexpr double kMaxWeighedRows = 2000;
// With fewer rarer rows, neither their mean weight nor the longest run between them is known.
constexpr double kMinWeighedRows = 50;
constexpr double kMaxCountedPositiveRows = 10'000;  // Like the window of the base rate.

double GetBurstRows(const FeedLimit& limit) {
  return static_cast<double>(std::max(limit.burst_rows, kMinFeedBurstRows));
}

double GetUsableCredit(const FeedBalance& balance) {
  return std::max(0.0, balance.credit_rows - kChanceCreditRows);
}

}  // namespace

double FeedLimit::GetUsualOdds() const {
  return kRowsPerFeedInterval / static_cast<double>(interval_rows);
}

double FeedLimit::CountSurplusRows(LabelRowCounts row_counts) const {
  const double max_odds = std::max(kMaxWaveOdds, kMaxWaveOddsRatio * GetUsualOdds());
  return static_cast<double>(row_counts[label]) -
         max_odds * static_cast<double>(row_counts[!label]);
}

double FeedBalance::CountAvailableRows(const FeedLimit& limit) const {
  if (has_backlog) return 0;
  return std::max(0.0, GetBurstRows(limit) - surplus_rows) + GetUsableCredit(*this);
}

bool FeedBalance::AdmitsRows(const FeedLimit& limit, LabelRowCounts row_counts) const {
  const double added_rows = limit.CountSurplusRows(row_counts);
  return limit.burst_rows == 0 || added_rows <= CountAvailableRows(limit) ||
         (row_counts[limit.label] <= kMaxLiveBatchRows &&
          surplus_rows + added_rows <= GetBurstRows(limit));
}

uint64_t FeedBalance::ComputeMaxCommonRun(const FeedLimit& limit, uint64_t max_run,
                                          double row_weight) const {
  if (limit.burst_rows == 0) return max_run;
  // Downsampling raises the weight of one label, whereas amounts raise that of both.
  const double sampling_factor = weighed_rows >= kMinWeighedRows && mean_weight > 0
                                     ? std::max(1.0, row_weight / mean_weight)
                                     : 1;
  const double row_count =
      std::max(static_cast<double>(max_run) / kLongestRunMargin / sampling_factor + 1,
               kLongestRunMargin * longest_run_rows);
  return static_cast<uint64_t>(std::min(row_count, static_cast<double>(max_run)));
}

bool FeedBalance::IsClassWeightedWave(bool rare_label, LabelRowCounts row_counts,
                                      LabelRowCounts weight_sums) const {
  const double max_rare_rows = kMaxWaveOdds * static_cast<double>(row_counts[!rare_label]);
  return weighed_rows >= kMinWeighedRows &&
         static_cast<double>(row_counts[rare_label]) <= max_rare_rows &&
         static_cast<double>(weight_sums[rare_label]) <= max_rare_rows * mean_weight;
}

double FeedBalance::GetKnownMaxWeight() const {
  return weighed_rows >= kMinWeighedRows ? max_weight : 0;
}

void FeedBalance::AddRows(const FeedLimit& limit, LabelRowCounts row_counts, bool is_complete) {
  const auto rare_rows = static_cast<double>(row_counts[limit.label]);
  const auto common_rows = static_cast<double>(row_counts[!limit.label]);
  if (longest_run_rows > 0) {
    longest_run_rows /= 1 + common_rows / (kRunHalvingRuns * longest_run_rows);
  }
  if (limit.burst_rows == 0) {
    *this = {.longest_run_rows = longest_run_rows,
             .counted_rows = counted_rows,
             .counted_positive_rows = counted_positive_rows};
    return;
  }
  const double usual_rows = limit.GetUsualOdds() * common_rows;
  const double added_rows = limit.CountSurplusRows(row_counts);
  if (added_rows > 0) {
    if (!is_complete) surplus_rows += std::max(0.0, added_rows - GetUsableCredit(*this));
  } else {
    // Rarer rows among enough common ones are evidence of a wave, so they repay a backlog too.
    surplus_rows += has_backlog ? -(usual_rows + rare_rows) : added_rows;
  }
  recent_rows = std::min((recent_rows + rare_rows) / (1 + common_rows / kRecentHalvingRows),
                         kMaxCreditRows / kWaveAllowanceShare);
  surplus_rows = std::max(surplus_rows, -kWaveAllowanceShare * recent_rows);
  has_backlog = surplus_rows > (has_backlog ? 0 : GetBurstRows(limit) / 2);
  credit_rows = has_backlog ? 0
                            : std::clamp(credit_rows + kCreditMargin * usual_rows - rare_rows, 0.0,
                                         kMaxCreditRows) /
                                  (1 + rare_rows / kCreditHalvingRows);
}

void FeedBalance::AddRareWeights(uint64_t row_count, uint64_t weight_sum, double max_row_weight) {
  if (row_count == 0) return;
  const double total_rows = weighed_rows + static_cast<double>(row_count);
  mean_weight = (mean_weight * weighed_rows + static_cast<double>(weight_sum)) / total_rows;
  weighed_rows = std::min(total_rows, kMaxWeighedRows);
  max_weight = std::max({max_weight / (1 + static_cast<double>(row_count) / kMaxWeighedRows),
                         mean_weight, max_row_weight});
}

void FeedBalance::CountLabels(std::array<double, 2> weight_sums) {
  counted_rows += weight_sums[0] + weight_sums[1];
  counted_positive_rows += weight_sums[1];
  const double divisor = std::max(
      {1.0, counted_positive_rows / kMaxCountedPositiveRows, counted_rows / kMaxFeedLimitRows});
  counted_rows /= divisor;
  counted_positive_rows /= divisor;
}

void FeedBalance::AddCommonRun(uint64_t row_count) {
  longest_run_rows = std::max(longest_run_rows, static_cast<double>(row_count));
}

FeedBalance MakeMaxFeedBalance() {
  return {.surplus_rows = -kMaxCreditRows,
          .credit_rows = kMaxCreditRows,
          .longest_run_rows = static_cast<double>(UINT64_MAX)};
}

}  // namespace neurocut::model
