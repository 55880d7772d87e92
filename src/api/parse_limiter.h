#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>

#include "base/time.h"

namespace neurocut::api {

// Refuses scores before their bodies are parsed, when one serving thread cannot keep up. Its queue
// is then in the socket buffers, where admission control cannot see it (journal/overload.md).
//
// An iteration of the thread's event loop reads each connection once, so iterations grow with that
// queue. The limiter then bounds the body bytes that are parsed from one read, equally for all
// connections. The first score of a read is always parsed.
//
// Training gets a fixed part of each iteration, and its other bodies go to the background parser.
class ParseLimiter {
 public:
  // `schedule_finish` must cause a call of FinishIteration after the reads that are ready now.
  ParseLimiter(Duration latency_target, std::move_only_function<void()> schedule_finish)
      : latency_target_(latency_target), schedule_finish_(std::move(schedule_finish)) {}

  bool AdmitScore(TimePoint now, uint64_t connection_id, size_t body_bytes);
  // Returns false if the body must be parsed on another thread.
  bool AdmitInlineTraining(size_t body_bytes);
  // `cpu_time` is the total of the calling thread.
  void FinishIteration(TimePoint now, Duration cpu_time);

  // The share of its recent time for which the thread has run.
  double busy_share() const { return busy_share_; }
  // Whether the thread may still be catching up after a stall.
  bool IsInGracePeriod(TimePoint now) const { return now <= grace_end_time_; }

 private:
  struct Iteration {
    std::optional<TimePoint> parse_start_time;  // Of the last score, if it was admitted.
    uint64_t connection_id = 0;                 // Of the present read.
    size_t read_bytes = 0;                      // Of its admitted bodies.
    size_t max_read_bytes = 0;
    Duration parse_duration{};  // Without the last score of each read.
    size_t training_bytes = 0;
  };

  Iteration& GetIteration();

  const Duration latency_target_;
  std::move_only_function<void()> schedule_finish_;
  std::optional<Iteration> iteration_;
  size_t read_limit_bytes_ = 0;
  TimePoint limit_end_time_ = kDistantPast;  // Each refusal postpones it.
  Duration last_parse_duration_{};
  TimePoint finish_time_ = kDistantPast;  // Of the last iteration.
  Duration finish_cpu_time_{};
  double busy_share_ = 0;                    // Of the thread's recent time.
  TimePoint grace_end_time_ = kDistantPast;  // No limit starts before it.
};

}  // namespace neurocut::api
