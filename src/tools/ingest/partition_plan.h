// Reconciles the cluster's record of a partition with the brokers and the operator's options.
#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "tools/ingest/ingest_context.h"

namespace neurocut::tools::ingest {

// Returns the segments of `plan`, with is_skipped set as `options` say.
std::deque<Segment> MarkSkippedSegments(const PartitionPlan& plan, int32_t partition_index,
                                        const IngestOptions& options);

struct CheckedPlan {
  std::deque<Segment> segments;  // The brokers retain all that are not skipped.
  uint64_t no_rollback_after = 0;
  OffsetRange retained_offsets;
  std::string metadata;  // Of generation 0.
  // From this offset on, each batch of generation 0 replaces that metadata.
  int64_t unmarked_offset = 0;
};

// Fails for good after a rollback without a decision, for deleted offsets that are not skipped, for
// a partition that ends before the applied offsets, and for offsets that another client has
// claimed.
StatusOr<CheckedPlan> FetchCheckedPlan(IngestContext& context, int32_t partition_index);

// Returns the error that names the undone offsets of all partitions, and the operator's choices.
// It is transient if a query fails, or if no offsets are undone any longer.
Status MakeRollbackError(IngestContext& context);

}  // namespace neurocut::tools::ingest
