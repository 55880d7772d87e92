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
// A thread that is 80% busy needs this multiple of a stall's duration to catch up. It gets that
// much from half of its capacity on, and less in proportion below.
constexpr double kMaxGraceFactor = 4;
constexpr Duration kBusyWindow = 200ms;
// Parsing this much takes about half a millisecond.
constexpr size_t kMaxInlineTrainingBytes = 128 << 10;
constexpr Duration kMaxStallDuration = runtime::kMaxVersionAge;
constexpr auto kMaxGraceDuration =
    std::chrono::round<Duration>(kMaxGraceFactor * kMaxStallDuration);

}  // namespace

ParseLimiter::Iteration& ParseLimiter::GetIteration() {
  if (!iteration_) {
    iteration_ = Iteration();
    schedule_finish_();
  }
  return *iteration_;
}

bool ParseLimiter::AdmitInlineTraining(size_t body_bytes) {
  size_t& training_bytes = GetIteration().training_bytes;
  if (training_bytes != 0 && training_bytes + body_bytes > kMaxInlineTrainingBytes) return false;
  training_bytes += body_bytes;
  return true;
}

bool ParseLimiter::AdmitScore(TimePoint now, uint64_t connection_id, size_t body_bytes) {
  Iteration& iteration = GetIteration();
  const std::optional<TimePoint> parse_start_time = std::exchange(iteration.parse_start_time, {});
  if (std::exchange(iteration.connection_id, connection_id) == connection_id) {
    iteration.parse_duration += now - parse_start_time.value_or(now);
  } else {
    iteration.read_bytes = 0;
  }
  const bool starts_limit =
      !IsInGracePeriod(now) &&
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
  // After a longer gap, the requests are a new load.
  const Duration duration =
      now - std::max(std::exchange(finish_time_, now), now - kMaxStallDuration);
  const Duration busy_duration = cpu_time - std::exchange(finish_cpu_time_, cpu_time);
  if (duration < kMaxStallDuration && duration - busy_duration > latency_target_ * kMaxParseShare) {
    const double grace_factor = kMaxGraceFactor * std::min(1.0, 2 * busy_share_);
    const auto grace = std::chrono::round<Duration>(grace_factor * (duration - busy_duration));
    grace_end_time_ = std::min(std::max(grace_end_time_, now) + grace, now + kMaxGraceDuration);
  }
  busy_share_ =
      (busy_share_ * ToSeconds(kBusyWindow) + ToSeconds(std::min(busy_duration, duration))) /
      ToSeconds(kBusyWindow + duration);
  const double share = ToSeconds(iteration.parse_duration) / ToSeconds(latency_target_);
  last_parse_duration_ = iteration.parse_duration;
  if (iteration.max_read_bytes == 0) return;  // It had no score.
  const double factor = kTargetParseShare / std::max(share, kTargetParseShare / 2);
  read_limit_bytes_ = static_cast<size_t>(static_cast<double>(iteration.max_read_bytes) * factor);
}

}  // namespace neurocut::api
