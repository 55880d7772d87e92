// The order in which the partitions' rows of one event time are learned.
#pragma once

#include <cstdint>
#include <map>

#include "tools/ingest/partition_feed.h"

namespace neurocut::tools::ingest {

// The partitions take turns in proportion to their rows of that time. Otherwise a busy topic would
// be learned grouped by its key, and so perhaps by label. Not thread-safe.
class TurnSchedule {
 public:
  // Of the partitions whose next rows have `time`, that with the least progress goes first.
  double GetProgress(int32_t partition_index, int64_t time) const;
  // Call it before a row is taken, which is row `row_index` of a step with at most `step_rows`.
  // Returns whether the progress of other partitions has changed too.
  bool AddRow(std::map<int32_t, PartitionFeed>& feeds, int32_t partition_index, int64_t time,
              uint64_t row_index, uint64_t step_rows);

 private:
  struct Share {
    double row_count = 0;  // Of time_, when they were counted.
    double progress = 0;   // The fraction of those in its finished turns, after an initial offset.
    uint64_t turn_size = 1;
    uint64_t taken_row_count = 0;
  };
  enum class Basis : uint8_t { kNone, kLags, kFinal };

  // Returns whether it has replaced shares_.
  bool CountRows(std::map<int32_t, PartitionFeed>& feeds, uint64_t step_rows);

  int64_t time_ = 0;
  uint64_t taken_row_count_ = 0;  // Of time_.
  Basis basis_ = Basis::kNone;
  std::map<int32_t, Share> shares_;  // By partition.
};

}  // namespace neurocut::tools::ingest
