// How weighted rows count for the feed limit.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "model/feed_limit.h"

namespace neurocut::model {

// `weights` are the sums, by label, of `row_count` rows. Their share decides whether the rows look
// like a backlog, but a backlog's size is in rows: one fraud with a large amount as its weight is
// none. So this scales weights with a surplus down to `row_count`, and returns others unchanged.
// `max_weight` is FeedBalance::GetKnownMaxWeight. Heavier rows are a sample, and count as several.
inline LabelRowCounts CountFeedRows(const FeedLimit& limit, LabelRowCounts weights,
                                    uint64_t row_count, double max_weight) {
  const uint64_t weight_sum = weights[0] + weights[1];
  if (weight_sum <= row_count || limit.CountSurplusRows(weights) <= 0) return weights;
  if (max_weight > 0) {
    row_count = std::max(row_count, static_cast<uint64_t>(static_cast<double>(weight_sum) /
                                                          std::max(1.0, max_weight)));
  }
  const auto positive_count = static_cast<uint64_t>(
      std::round(static_cast<double>(weights[1]) * row_count / static_cast<double>(weight_sum)));
  return {row_count - positive_count, positive_count};
}

}  // namespace neurocut::model
