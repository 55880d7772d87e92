#include "training/delay_history.h"

#include <algorithm>
#include <functional>
#include <vector>

namespace neurocut::training {
namespace {

constexpr Duration kIntervalDuration = 1s;
constexpr size_t kTailRank = 3;
// Hosts stay noisy for tens of seconds, so an older sample predicts little.
constexpr Duration kMaxSampleAge = 30s;

}  // namespace

void DelayHistory::AddSample(Delay delay, TimePoint now) {
  if (now >= intervals_[newest_index_].start_time + kIntervalDuration) {
    newest_index_ = (newest_index_ + 1) % intervals_.size();
    intervals_[newest_index_] = {now, delay};
  }
  Delay& max_delay = intervals_[newest_index_].max_delay;
  if (delay.duration > max_delay.duration) max_delay = delay;
}

std::optional<Delay> DelayHistory::GetTailDelay(TimePoint now) const {
  std::vector<Delay> delays;
  for (const Interval& interval : intervals_) {
    if (interval.start_time > now - kMaxSampleAge) delays.push_back(interval.max_delay);
  }
  if (delays.size() < kTailRank) return std::nullopt;
  std::ranges::stable_sort(delays, std::greater(), &Delay::duration);
  return delays[kTailRank - 1];
}

}  // namespace neurocut::training
