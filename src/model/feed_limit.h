// The rate limit on rows of the rarer label that arrive without the other label. It is a token
// bucket whose clock is the count of learned rows with the other label. See docs/guards.md.
#pragma once

#include <array>
#include <cstdint>

namespace neurocut::model {

// Indexed by label.
using LabelRowCounts = std::array<uint64_t, 2>;

// For burst_rows and interval_rows, so that their products fit in 64 bits.
inline constexpr uint64_t kMaxFeedLimitRows = 1'000'000'000;
// Chance explains a shorter run of one producer, also during an attack wave.
inline constexpr uint64_t kMinFeedRunRows = 8;

struct FeedLimit {
  bool label = true;           // The limited label.
  uint64_t burst_rows = 0;     // The capacity of the bucket. 0 means no limit.
  uint64_t interval_rows = 1;  // This many rows of the other label refill it by one row. Never 0.

  bool operator==(const FeedLimit&) const = default;
};

// Whether at least 95% of the rows have `label`, and there is such a row.
bool IsSingleLabel(LabelRowCounts row_counts, bool label);

// The state of the bucket after a sequence of batches. The default is a full bucket.
struct FeedUsage {
  // The rows of the other label that would fill the bucket.
  uint64_t deficit_rows = 0;
  // The producer of the latest single-label batch, and its rows in consecutive such batches. They
  // distinguish a feed with tiny batches from a producer that sends each event as it occurs.
  uint64_t producer_hash = 0;
  uint64_t producer_run_rows = 0;

  // Returns false if the batch takes more rows than the bucket has. The bucket is then empty.
  [[nodiscard]] bool AddBatch(const FeedLimit& limit, uint64_t batch_producer_hash,
                              LabelRowCounts row_counts);
  // The rows in the bucket.
  uint64_t CountAvailableRows(const FeedLimit& limit) const;
  bool operator==(const FeedUsage&) const = default;
};

}  // namespace neurocut::model
