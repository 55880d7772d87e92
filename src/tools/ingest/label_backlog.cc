#include "tools/ingest/label_backlog.h"

#include <algorithm>

namespace neurocut::tools::ingest {
namespace {

constexpr int64_t kMaxIntervalSeconds = 3600;
// A feed with 25% of spare capacity catches up within this multiple of its pause.
constexpr int64_t kMaxBacklogToPauseRatio = 4;
// A feed counts as one with heartbeats if it has sent this many, and the last one this recently
// before its pause. A single one may be an operator's.
constexpr int64_t kMinHeartbeatCount = 2;
constexpr int64_t kMaxHeartbeatAgeSeconds = 86'400;
// A gap of this multiple of all earlier ones is an outage, unlike a night or a weekend. Its backlog
// has at least this share of the labels that the feed's mean rate predicts, if it has sent enough
// to have one.
constexpr int64_t kMinOutageToGapRatio = 2;
constexpr double kMinBacklogShare = 0.9;
constexpr int64_t kMinRateLabelCount = 100;

}  // namespace

void LabelBacklog::AddHeartbeat(EventTime time, int64_t latest_time) {
  ++heartbeat_count_;
  heartbeat_time_ = std::max(heartbeat_time_, time.first);
  active_seconds_ +=
      latest_time == 0 ? 0 : std::clamp<int64_t>(time.first - latest_time, 0, GetIntervalSeconds());
  // A busy feed has always sent labels that are newer than its heartbeat.
  if (time.last >= resume_time_) deadline_ = 0;
}

void LabelBacklog::AddLabel(EventTime time, int64_t latest_time, int64_t arrival_time) {
  const int64_t interval_seconds = GetIntervalSeconds();
  // Consecutive dates are a day apart even if the feed never pauses.
  const int64_t max_active_seconds = std::max(interval_seconds, time.last - time.first + 1);
  const int64_t gap_seconds = time.first - latest_time;
  ++interval_label_count_;
  if (gap_seconds > interval_seconds) {
    if (!is_pending()) {
      time_before_pause_ = latest_time;
      longest_pause_seconds_ = 0;
      min_label_count_ = 0;
      ordinary_labels_per_second_ = static_cast<double>(label_count_) /
                                    static_cast<double>(active_seconds_ + max_active_seconds);
      awaits_heartbeat_ = heartbeat_count_ >= kMinHeartbeatCount &&
                          heartbeat_time_ >= latest_time - kMaxHeartbeatAgeSeconds;
    }
    if (const int64_t history_seconds = latest_time - first_label_time_;
        label_count_ >= kMinRateLabelCount && history_seconds > interval_seconds &&
        longest_gap_seconds_ > 0 && gap_seconds > kMinOutageToGapRatio * longest_gap_seconds_) {
      const double backlog_count = kMinBacklogShare * static_cast<double>(label_count_) *
                                   static_cast<double>(gap_seconds) /
                                   static_cast<double>(history_seconds);
      min_label_count_ =
          std::max(min_label_count_, label_count_) + static_cast<int64_t>(backlog_count);
    }
    // The pause before a first label is unknown. Waiting for the delay holds back no later row.
    const int64_t pause_seconds =
        latest_time == 0 ? delay_seconds_ / kMaxBacklogToPauseRatio : gap_seconds;
    // Periodic pauses must not postpone the deadline for ever.
    const int64_t wait_seconds =
        pause_seconds > longest_pause_seconds_ ? kMaxBacklogToPauseRatio * pause_seconds : 0;
    longest_pause_seconds_ = std::max(longest_pause_seconds_, pause_seconds);
    deadline_ = std::max(deadline_, arrival_time + std::max(wait_seconds, interval_seconds));
    resume_time_ = time.first;
    interval_start_time_ = arrival_time;
    interval_label_count_ = 0;
  }
  label_arrival_time_ = std::max(label_arrival_time_, arrival_time);
  if (label_count_++ == 0) {
    first_label_time_ = time.first;
  } else {
    longest_gap_seconds_ = std::max(longest_gap_seconds_, gap_seconds);
  }
  active_seconds_ += latest_time == 0 ? 0 : std::clamp<int64_t>(gap_seconds, 0, max_active_seconds);
}

void LabelBacklog::ObserveEnd(int64_t arrival_time) {
  observed_time_ = std::max(observed_time_, arrival_time);
  if (!IsCheckDue(arrival_time)) return;
  // A feed that catches up sends faster than it did before its pause.
  const double ordinary_label_count =
      ordinary_labels_per_second_ * static_cast<double>(arrival_time - interval_start_time_);
  if (arrival_time > deadline_ || arrival_time > label_arrival_time_ + GetIntervalSeconds() ||
      static_cast<double>(interval_label_count_) <= ordinary_label_count) {
    deadline_ = 0;
  }
  interval_start_time_ = arrival_time;
  interval_label_count_ = 0;
}

bool LabelBacklog::IsCheckDue(int64_t arrival_time) const {
  if (!is_pending()) return false;
  const int64_t start_time = std::min(interval_start_time_, label_arrival_time_);
  return arrival_time > deadline_ || (!awaits_heartbeat_ && label_count_ >= min_label_count_ &&
                                      arrival_time > start_time + GetIntervalSeconds());
}

int64_t LabelBacklog::GetIntervalSeconds() const {
  return std::min(delay_seconds_, kMaxIntervalSeconds);
}

}  // namespace neurocut::tools::ingest
