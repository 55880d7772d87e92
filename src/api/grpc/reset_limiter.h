// The defense against HTTP/2 rapid reset (CVE-2023-44487). See journal/grpc-deadlines.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <set>

#include "base/time.h"

namespace neurocut::api {

// A token bucket for the RST_STREAM frames of one connection. The reset of a call that has reached
// its deadline takes no token: the gateway ends that call anyway, so the reset frees no stream
// early. Not thread-safe.
class ResetLimiter {
 public:
  // nghttp2's defaults.
  static constexpr int kBurstResetCount = 1000;
  static constexpr int kResetsPerSecond = 33;
  static constexpr size_t kMaxExpiredStreamCount = 4096;

  // While the thread runs, the caller calls DetectStall at least every `poll_interval`.
  ResetLimiter(TimePoint now, Duration poll_interval)
      : poll_interval_(poll_interval), poll_time_(now), refill_time_(now) {}

  // Also call it before input is processed.
  void DetectStall(TimePoint now);
  // Call it when a call with `timeout` ends, and before AdmitReset if a reset ends it.
  void RecordCallEnd(int32_t stream_id, TimePoint start_time, Duration timeout, TimePoint now);
  // Returns false if the reset exceeds the limit.
  [[nodiscard]] bool AdmitReset(int32_t stream_id, TimePoint now);

 private:
  const Duration poll_interval_;
  TimePoint poll_time_;
  // The last period in which this thread read no input, although some may have arrived.
  TimePoint stall_start_time_ = kDistantPast;
  TimePoint stall_end_time_ = kDistantPast;
  TimePoint refill_time_;
  double token_count_ = kBurstResetCount;
  // Kept after the stream has closed, because the client's reset may cross the call's status.
  std::set<int32_t> expired_stream_ids_;
};

}  // namespace neurocut::api
