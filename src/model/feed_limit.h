// The refusal of feeds that consist mostly of one label. See docs/guards.md.
//
// No row's weight depends on these rules. A backlog that is diluted enough has the labels of an
// attack wave, so only gross shares count as evidence. journal/feed-refusals.md has the
// measurements.
#pragma once

#include <array>
#include <cstdint>

namespace neurocut::model {

using LabelRowCounts = std::array<uint64_t, 2>;  // Indexed by label.

inline constexpr uint64_t kMaxFeedLimitRows = 1'000'000'000;  // For burst_rows and interval_rows.
// This many rows of the rarer label usually come with FeedLimit::interval_rows of the common one.
inline constexpr uint64_t kRowsPerFeedInterval = 4;
// A lower FeedLimit::burst_rows counts as this many, because mixed traffic has such bursts.
inline constexpr uint64_t kMinFeedBurstRows = 20;
// The default limit on a run of the rarer label. That of the common label is the row count in
// which this many rows of the rarer one are expected. journal/guards.md has the measurements.
inline constexpr uint64_t kRareLabelRunLimit = 150;
// Of a limit on runs to the longest run that real traffic has had.
inline constexpr uint64_t kLongestRunMargin = 4;

struct FeedLimit {
  bool label = true;           // The rarer label.
  uint64_t burst_rows = 0;     // The largest surplus of its rows. 0 means no limit.
  uint64_t interval_rows = 1;  // See kRowsPerFeedInterval. Never 0.

  // The usual number of rows of the rarer label for one row of the common label.
  double GetUsualOdds() const;
  // The rows of the rarer label beyond the highest share that counts as an attack wave. It is
  // negative for rows with a lower share.
  double CountSurplusRows(LabelRowCounts row_counts) const;
  bool operator==(const FeedLimit&) const = default;
};

// What the feed limit remembers of the applied rows, which count with their sample weights.
struct FeedBalance {
  // The running sum of FeedLimit::CountSurplusRows. It is negative during an attack wave, whose
  // share varies by chance.
  double surplus_rows = 0;
  // The rows of the rarer label that the latest common rows have lacked, and that may come late.
  double credit_rows = 0;
  double recent_rows = 0;  // A decaying count of the rarer label's rows.
  // Of the common label's runs that have ended. It decays with that label's rows, so an attack does
  // not erase it.
  double longest_run_rows = 0;
  // Set once surplus_rows is over half its limit, until it is repaid at the usual odds. Otherwise a
  // few common rows from other producers would let a refused backlog continue.
  bool has_backlog = false;
  // The mean weight of about the last weighed_rows rows of the rarer label.
  double weighed_rows = 0;
  double mean_weight = 0;
  double max_weight = 0;  // Of the rarer label's rows. It decays.
  // Decaying sums of weights. Only a model with fields and without base_rate_bias has them, in
  // place of that rate.
  double counted_rows = 0;
  double counted_positive_rows = 0;

  // The largest surplus that the next batch may have.
  double CountAvailableRows(const FeedLimit& limit) const;
  // Whether a batch with these rows is within the limit on the rarer label.
  bool AdmitsRows(const FeedLimit& limit, LabelRowCounts row_counts) const;
  // The longest run of the common label that batches without a rarer row may make, or 0 for no
  // limit. `max_run` is the limit on all runs of that label, and is never exceeded. It is lower if
  // `row_weight`, the mean of the run's rows, shows that each stands for several.
  uint64_t ComputeMaxCommonRun(const FeedLimit& limit, uint64_t max_run,
                               double row_weight = 0) const;
  // Whether rows with these counts and sums of weights have the share of an attack wave, both by
  // count and by weight, once the usual weight of the rarer label, its class weight, is taken out.
  bool IsClassWeightedWave(bool rare_label, LabelRowCounts row_counts,
                           LabelRowCounts weight_sums) const;
  // Returns max_weight, or 0 if too few rows have been weighed.
  double GetKnownMaxWeight() const;
  // Rows that are known to be complete add no surplus. Without a limit, only longest_run_rows and
  // the counted_ members are kept, for a limit that is derived or set later.
  void AddRows(const FeedLimit& limit, LabelRowCounts row_counts, bool is_complete = false);
  void AddRareWeights(uint64_t row_count, uint64_t weight_sum, double max_row_weight);
  void CountLabels(std::array<double, 2> weight_sums);
  void AddCommonRun(uint64_t row_count);
  bool operator==(const FeedBalance&) const = default;
};

// The balance that admits the most rows.
FeedBalance MakeMaxFeedBalance();

}  // namespace neurocut::model
