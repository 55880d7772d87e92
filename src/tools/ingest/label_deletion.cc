#include "tools/ingest/label_deletion.h"

#include <algorithm>

namespace neurocut::tools::ingest {
namespace {

// If every message has a longer lag, the messages are a history that was loaded later.
constexpr int64_t kMaxLiveLagSeconds = 86'400;
// That of a local time in the easternmost zone.
constexpr int64_t kMinLagSeconds = int64_t{-14} * 3600;

}  // namespace

int64_t LabelDeletion::AddMessage(EventTime time, int64_t timestamp) {
  if (remaining_count_ == 0) return 0;
  if (remaining_count_-- == kSampleSize) {
    first_timestamp_ = timestamp;
    first_time_ = time.last;
  }
  is_ascending_ &= time.first >= latest_time_;
  latest_time_ = std::max(latest_time_, time.first);
  min_lag_seconds_ = std::clamp(timestamp - time.first, kMinLagSeconds, min_lag_seconds_);
  // The timestamps of a loaded history say nothing of its event times, but its order does.
  if (first_timestamp_ <= 0 || min_lag_seconds_ > kMaxLiveLagSeconds) {
    return is_ascending_ ? first_time_ : std::max(first_time_, latest_time_);
  }
  return std::max(first_time_, first_timestamp_ - min_lag_seconds_);
}

}  // namespace neurocut::tools::ingest
