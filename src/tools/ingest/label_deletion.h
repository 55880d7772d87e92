// Bounds the event times of the labels that retention has deleted from a partition.
// See journal/label-feed-completeness.md.
#pragma once

#include <cstdint>

#include "tools/file_training/event_time.h"

namespace neurocut::tools::ingest {

// Event times need not ascend, but every deleted label was sent before the first retained message.
// So the bound is that message's timestamp, less the feed's shortest lag from an event time to its
// timestamp. It is trivially copyable, because the label table stores it.
class LabelDeletion {
 public:
  // Call it at a deletion, and then AddMessage for each valid message that follows.
  void StartSample() {
    *this = {};
    remaining_count_ = kSampleSize;
  }
  // `timestamp` is Kafka's, in seconds, or 0. Returns a time up to which labels may be missing. It
  // is 0 after the sample's end.
  int64_t AddMessage(EventTime time, int64_t timestamp);

 private:
  static constexpr int64_t kSampleSize = 100;

  int64_t remaining_count_ = 0;
  int64_t first_timestamp_ = 0;
  int64_t first_time_ = 0;
  int64_t latest_time_ = 0;
  int64_t min_lag_seconds_ = INT64_MAX;
  bool is_ascending_ = true;
};

}  // namespace neurocut::tools::ingest
