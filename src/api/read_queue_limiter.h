#pragma once

#include <cstdint>

#include "base/time.h"

namespace neurocut::api {

// Refuses a share of the scores before their bodies are parsed, when so many connections are
// readable that each waits long for its turn on the serving thread (journal/
// bug-many-connections-saturate-gateway.md). ParseLimiter cannot shorten that queue, because a
// connection without pipelining has one score in each read.
class ReadQueueLimiter {
 public:
  // Scores are late if each read waits for `max_delay`.
  explicit ReadQueueLimiter(Duration max_delay) : max_delay_(max_delay) {}

  // `delay` is how long an event has waited for the thread. The next sample must start after this
  // one has ended. The queue that follows a stall starts no limit.
  void AddSample(TimePoint now, Duration delay, bool follows_stall);
  bool AdmitScore(TimePoint now, uint64_t connection_id);

 private:
  const Duration max_delay_;
  uint64_t connection_id_ = 0;  // Of the last score.
  int read_count_ = 0;  // Of reads with scores since the last sample.
  int late_count_ = 0;  // Of consecutive samples.
  TimePoint sample_time_ = kDistantPast;
  double admitted_share_ = 1;
  double credit_ = 0;  // A score is admitted for each whole unit.
};

}  // namespace neurocut::api
