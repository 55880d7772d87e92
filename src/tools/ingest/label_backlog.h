// Decides whether a labels feed that has resumed is still sending its backlog. The feed may stamp
// all of it with the present time, so the times of those labels prove nothing about earlier ones.
// See journal/label-feed-completeness.md.
#pragma once

#include <cstdint>

#include "tools/file_training/event_time.h"

namespace neurocut::tools::ingest {

// The state of one partition. It is trivially copyable, because the label table stores it. Arrival
// times are Unix times, and are never compared with event times.
class LabelBacklog {
 public:
  LabelBacklog() = default;
  explicit LabelBacklog(int64_t label_delay_seconds) : delay_seconds_(label_delay_seconds) {}

  // `latest_time` is the latest event time of the earlier messages, or 0 if there is none.
  void AddHeartbeat(EventTime time, int64_t latest_time);
  void AddLabel(EventTime time, int64_t latest_time, int64_t arrival_time);
  // Call it if every message that arrived before `arrival_time` has been added.
  void ObserveEnd(int64_t arrival_time);

  bool is_pending() const { return deadline_ != 0; }
  // Whether ObserveEnd(`arrival_time`) could end the backlog.
  bool IsCheckDue(int64_t arrival_time) const;
  // While it is pending: the event time up to which the partition is complete, and the arrival time
  // at which it ends at the latest.
  int64_t time_before_pause() const { return time_before_pause_; }
  int64_t deadline() const { return deadline_; }
  // The highest argument of ObserveEnd. No further message has arrived before it.
  int64_t observed_time() const { return observed_time_; }

 private:
  // A longer gap between event times is a pause. Rates are measured over this time too.
  int64_t GetIntervalSeconds() const;

  int64_t delay_seconds_ = 0;
  int64_t observed_time_ = 0;
  // The feed's history, in event time.
  int64_t label_count_ = 0;
  int64_t active_seconds_ = 0;  // Each pause counts as one interval.
  int64_t first_label_time_ = 0;
  int64_t longest_gap_seconds_ = 0;
  int64_t heartbeat_count_ = 0;
  int64_t heartbeat_time_ = 0;
  // The pending backlog.
  int64_t deadline_ = 0;
  int64_t time_before_pause_ = 0;
  int64_t resume_time_ = 0;  // The event time of the first label after the last pause.
  int64_t longest_pause_seconds_ = 0;
  int64_t label_arrival_time_ = 0;  // Of the last label.
  int64_t interval_start_time_ = 0;
  int64_t interval_label_count_ = 0;
  // Until label_count_ has reached it, a slow or silent feed has stalled again, and not finished.
  int64_t min_label_count_ = 0;
  double ordinary_labels_per_second_ = 0;
  bool awaits_heartbeat_ = false;
};

}  // namespace neurocut::tools::ingest
