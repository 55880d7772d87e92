#include "model/feed_limit.h"

#include <algorithm>

namespace neurocut::model {
namespace {

// Adding one row of the other label to a batch must not exempt it from the limit.
constexpr uint64_t kMinRowsPerOtherLabelRow = 19;

}  // namespace

bool IsSingleLabel(LabelRowCounts row_counts, bool label) {
  return row_counts[label] != 0 &&
         row_counts[label] >= kMinRowsPerOtherLabelRow * row_counts[!label];
}

bool FeedUsage::AddBatch(const FeedLimit& limit, uint64_t batch_producer_hash,
                         LabelRowCounts row_counts) {
  if (limit.burst_rows == 0) {
    *this = {};
    return true;
  }
  const uint64_t max_deficit_rows = limit.burst_rows * limit.interval_rows;
  deficit_rows = std::min(deficit_rows, max_deficit_rows);  // An admin may have lowered the limit.
  deficit_rows -= std::min(deficit_rows, row_counts[!limit.label]);
  if (!IsSingleLabel(row_counts, limit.label)) {
    if (batch_producer_hash == producer_hash && row_counts[!limit.label] != 0) {
      producer_hash = producer_run_rows = 0;
    }
    return true;
  }
  if (batch_producer_hash != producer_hash) producer_run_rows = 0;
  producer_hash = batch_producer_hash;
  producer_run_rows += row_counts[limit.label];
  if (producer_run_rows < kMinFeedRunRows) return true;
  const uint64_t new_deficit_rows = deficit_rows + row_counts[limit.label] * limit.interval_rows;
  deficit_rows = std::min(new_deficit_rows, max_deficit_rows);
  return new_deficit_rows <= max_deficit_rows;
}

uint64_t FeedUsage::CountAvailableRows(const FeedLimit& limit) const {
  const uint64_t max_deficit_rows = limit.burst_rows * limit.interval_rows;
  return (max_deficit_rows - std::min(deficit_rows, max_deficit_rows)) / limit.interval_rows;
}

}  // namespace neurocut::model
