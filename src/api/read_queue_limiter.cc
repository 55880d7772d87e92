#include "api/read_queue_limiter.h"

#include <algorithm>
#include <utility>

namespace neurocut::api {
namespace {

// A delay with fewer reads is the work of a few clients, for which the others must not be refused.
constexpr int kMinReadCount = 128;
// One burst delays two samples, by its requests and by its responses.
constexpr int kMinLateCount = 3;
// The limit holds the delay at this share of its maximum.
constexpr double kTargetDelayShare = 0.4;
// A refusal still costs a read and a write, which is almost half of a score. Below this share,
// clients that resend at once would leave the thread little time for scores.
constexpr double kMinAdmittedShare = 0.25;
// Without a queue, the share grows by 1 in this time. A limit also ends this long after a sample.
constexpr Duration kRecoveryDuration = 500ms;

}  // namespace

void ReadQueueLimiter::AddSample(TimePoint now, Duration delay, bool follows_stall) {
  if (std::exchange(read_count_, 0) < kMinReadCount) delay = 0s;
  if (now - delay >= sample_time_ + kRecoveryDuration) {
    admitted_share_ = 1;
    late_count_ = 0;
  }
  const Duration interval = now - std::max(sample_time_, now - kRecoveryDuration);
  sample_time_ = now;
  late_count_ = delay > max_delay_ && !follows_stall ? late_count_ + 1 : 0;
  if (admitted_share_ == 1 && late_count_ < kMinLateCount) return;
  const double delay_ratio = ToSeconds(delay) / (kTargetDelayShare * ToSeconds(max_delay_));
  const double change = (1 - delay_ratio) * ToSeconds(interval) / ToSeconds(kRecoveryDuration);
  admitted_share_ = std::clamp(admitted_share_ + change, kMinAdmittedShare, 1.0);
}

bool ReadQueueLimiter::AdmitScore(TimePoint now, uint64_t connection_id) {
  if (std::exchange(connection_id_, connection_id) != connection_id) {
    read_count_ = std::min(read_count_ + 1, kMinReadCount);
  }
  static const bool is_off = getenv("NOLIMIT") != nullptr;
  if (is_off || admitted_share_ == 1 || now >= sample_time_ + kRecoveryDuration) return true;
  credit_ += admitted_share_;
  if (credit_ < 1) return false;
  --credit_;
  return true;
}

}  // namespace neurocut::api
