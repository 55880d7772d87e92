#include "api/grpc/reset_limiter.h"

#include <algorithm>

namespace neurocut::api {
namespace {

// The shortest timeout_ms, so that a tiny grpc-timeout exempts no immediate reset.
constexpr Duration kMinExpiredAge = 1ms;

}  // namespace

void ResetLimiter::DetectStall(TimePoint now) {
  if (now > poll_time_ + 2 * poll_interval_) {
    stall_start_time_ = poll_time_;
    stall_end_time_ = now;
  }
  poll_time_ = now;
}

void ResetLimiter::RecordCallEnd(int32_t stream_id, TimePoint start_time, Duration timeout,
                                 TimePoint now) {
  // The input that follows a stall may have been in the socket's buffer since the stall began.
  if (start_time < stall_end_time_ + poll_interval_) {
    start_time = std::min(start_time, stall_start_time_);
  }
  // Half of the timeout, because the request may have been delayed more than its reset.
  if (now - start_time < std::max(timeout / 2, kMinExpiredAge)) return;
  expired_stream_ids_.insert(stream_id);
  if (expired_stream_ids_.size() > kMaxExpiredStreamCount) {
    expired_stream_ids_.erase(expired_stream_ids_.begin());
  }
}

bool ResetLimiter::AdmitReset(int32_t stream_id, TimePoint now) {
  if (expired_stream_ids_.erase(stream_id) != 0) return true;
  token_count_ = std::min<double>(token_count_ + kResetsPerSecond * ToSeconds(now - refill_time_),
                                  kBurstResetCount);
  refill_time_ = now;
  if (token_count_ < 1) return false;
  --token_count_;
  return true;
}

}  // namespace neurocut::api
