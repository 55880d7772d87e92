#include "api/parse_limiter.h"

#include <algorithm>
#include <utility>

#include "runtime/gateway_service.h"

namespace neurocut::api {
namespace {

// A score waits for about three iterations, which also write responses. The limit starts when the
// scores of two in a row take the first share of the latency target, and holds them at the second.
constexpr double kMaxParseShare = 0.2;
constexpr double kTargetParseShare = 0.07;
// A thread that is 80% busy needs this multiple of a stall's duration to catch up.
constexpr int kGraceFactor = 4;
constexpr Duration kMaxStallDuration = runtime::kMaxVersionAge;

}  // namespace

bool ParseLimiter::AdmitScore(TimePoint now, uint64_t connection_id, size_t body_bytes) {
  if (!iteration_) {
    iteration_ = Iteration();
    schedule_finish_();
  }
  Iteration& iteration = *iteration_;
  const std::optional<TimePoint> parse_start_time = std::exchange(iteration.parse_start_time, {});
  if (std::exchange(iteration.connection_id, connection_id) == connection_id) {
    iteration.parse_duration += now - parse_start_time.value_or(now);
  } else {
    iteration.read_bytes = 0;
  }
  const bool starts_limit =
      now > grace_end_time_ &&
      std::min(iteration.parse_duration, last_parse_duration_) > latency_target_ * kMaxParseShare;
  if ((starts_limit || now < limit_end_time_) && iteration.read_bytes > read_limit_bytes_) {
    limit_end_time_ = now + latency_target_;
    return false;
  }
  iteration.parse_start_time = now;
  iteration.read_bytes += body_bytes;
  iteration.max_read_bytes = std::max(iteration.max_read_bytes, iteration.read_bytes);
  return true;
}

void ParseLimiter::FinishIteration(TimePoint now, Duration cpu_time) {
  NEUROCUT_CHECK(iteration_.has_value());
  const Iteration iteration = *std::exchange(iteration_, std::nullopt);
  // The queue behind a stall of this thread, the network or the clients drains without refusals.
  const Duration stall_duration =
      now - std::max(std::exchange(finish_time_, now), now - kMaxStallDuration) -
      (cpu_time - std::exchange(finish_cpu_time_, cpu_time));
  if (stall_duration > latency_target_ * kMaxParseShare) {
    grace_end_time_ = std::min(std::max(grace_end_time_, now) + kGraceFactor * stall_duration,
                               now + kGraceFactor * kMaxStallDuration);
  }
  const double share = ToSeconds(iteration.parse_duration) / ToSeconds(latency_target_);
  last_parse_duration_ = iteration.parse_duration;
  const double factor = kTargetParseShare / std::max(share, kTargetParseShare / 2);
  read_limit_bytes_ = static_cast<size_t>(static_cast<double>(iteration.max_read_bytes) * factor);
}

}  // namespace neurocut::api
