#include "scoring/overload_detector.h"

#include <algorithm>
#include <utility>

#include "runtime/gateway_service.h"

namespace neurocut::scoring {
namespace {

// The time constants of the rates and of their maximum.
constexpr Duration kRateWindow = 200ms;
constexpr Duration kPeakWindow = 4s;
// A load that the cluster has lately carried may exceed the throughput for this long.
constexpr Duration kMaxFailoverDuration = 2500ms;
// So many requests may arrive together by chance, whatever their size.
constexpr double kBurstRequestCount = 8;
// An overload ends when less than this share of the peak throughput is offered, or when there has
// been no queue for this long.
constexpr double kMaxCarriedShare = 0.9;
constexpr Duration kMaxQueueGap = 1s;
// Clients that use 80% of their path need this multiple of a stall's duration to catch up.
constexpr int kCatchUpFactor = 4;

double GetWeight(Duration duration, Duration window) {
  return ToSeconds(duration) / ToSeconds(duration + window);
}

}  // namespace

double OverloadDetector::GetCarriedRate() const { return kMaxCarriedShare * peak_throughput_; }

double OverloadDetector::GetMaxExcess(double rate) const {
  const double mean_size = request_rate_ == 0 ? 1 : offered_rate_ / request_rate_;
  return std::max({rate * max_excess_seconds_, kBurstRequestCount * mean_size, kMinQueueSize});
}

void OverloadDetector::ObserveArrival(TimePoint now, bool is_idle) {
  const TimePoint last_time = std::exchange(arrival_time_, now);
  // Only answers cause updates, so the state of an idle gateway still describes its last load.
  if (is_idle && now > last_time + kRateWindow) {
    episode_.reset();
    if (std::exchange(is_overloaded_, false)) return;  // Its missing work would be an overload too.
  }
  if (now > last_time + runtime::kMaxVersionAge) return;  // A new load, and no stall.
  const double missing_size = peak_throughput_ * ToSeconds(now - last_time);
  if (missing_size < GetMaxExcess(peak_throughput_ / 2)) {
    // A longer gap shows no spare capacity, since stalled clients send its requests afterwards.
    if (is_overloaded_) excess_size_ -= GetCarriedRate() * ToSeconds(now - last_time);
    return;
  }
  owed_size_ = std::min((now < owed_until_ ? owed_size_ : 0) + missing_size,
                        peak_throughput_ * ToSeconds(runtime::kMaxVersionAge));
  owed_until_ = std::max(owed_until_, now + kCatchUpFactor * (now - last_time));
}

void OverloadDetector::Update(TimePoint now, const Interval& interval) {
  const double seconds = ToSeconds(interval.duration);
  max_excess_seconds_ = interval.max_excess_seconds;
  const double weight = GetWeight(interval.duration, kRateWindow);
  throughput_ += weight * (interval.served_size / seconds - throughput_);
  offered_rate_ += weight * (interval.offered_size / seconds - offered_rate_);
  request_rate_ += weight * (interval.offered_count / seconds - request_rate_);
  if (!episode_ || interval.queue_share < 1) {
    // A stall says nothing about the rate at which the cluster works.
    const Duration busy_duration = std::min(interval.duration, kRateWindow);
    peak_throughput_ -=
        (peak_throughput_ - throughput_) * ToSeconds(busy_duration) / ToSeconds(kPeakWindow);
  }
  peak_throughput_ = std::max(peak_throughput_, throughput_);
  if (is_overloaded_) {
    UpdateOverload(now, interval);
  } else if (!interval.has_queue) {
    episode_.reset();
    // It follows a rising load sooner than the throughput does.
    peak_throughput_ = std::max(peak_throughput_, interval.drain_rate);
  } else if (episode_) {
    UpdateEpisode(now, interval);
  } else {
    StartEpisode(now, /*is_continued=*/false);
  }
}

void OverloadDetector::StartEpisode(TimePoint now, bool is_continued) {
  episode_ = {.owed_size = now < owed_until_ ? owed_size_ : 0, .is_continued = is_continued};
}

void OverloadDetector::UpdateEpisode(TimePoint now, const Interval& interval) {
  Episode& episode = *episode_;
  episode.duration += interval.duration;
  episode.offered_size += interval.offered_size;
  episode.served_size += interval.served_size;
  episode.max_gap = std::max(episode.max_gap, interval.gap);
  const double seconds = ToSeconds(episode.duration);
  const double served_rate = episode.served_size / seconds;
  // A recent overload has shown what the cluster carries reliably, and is likely to resume.
  const bool follows_overload = now < queue_time_ + 2 * kMaxFailoverDuration;
  double carried_rate = follows_overload ? overload_throughput_ : peak_throughput_;
  if (!awaits_failover_) carried_rate = 0;
  const double stalled_size = episode.offered_size * ToSeconds(episode.max_gap) / seconds;
  const double excess_size = episode.offered_size - episode.owed_size -
                             std::max(episode.served_size + stalled_size, carried_rate * seconds);
  // An expected overload needs only to show that a long queue has grown at all, over some time.
  const bool is_expected = interval.queue_share > 0.5 && episode.duration > kRateWindow / 2 &&
                           (follows_overload || episode.is_continued);
  if (excess_size > GetMaxExcess(is_expected ? 0 : std::max(served_rate, carried_rate))) {
    is_overloaded_ = true;
    queue_time_ = now;
    peak_throughput_ = throughput_ = overload_throughput_ = served_rate;
    excess_size_ = excess_size;
    episode_.reset();
  } else if (interval.queue_share < 1 &&
             episode.offered_size < std::max(episode.served_size, carried_rate * seconds)) {
    // The spare capacity of a passing load must not hide a later excess.
    StartEpisode(now, /*is_continued=*/false);
  } else if (episode.duration > kMaxFailoverDuration) {
    peak_throughput_ = served_rate;
    StartEpisode(now, /*is_continued=*/true);
  }
}

void OverloadDetector::UpdateOverload(TimePoint now, const Interval& interval) {
  if (interval.has_queue) {
    queue_time_ = now;
    overload_throughput_ +=
        GetWeight(interval.duration, kMaxQueueGap) * (throughput_ - overload_throughput_);
  }
  excess_size_ += interval.offered_size;
  excess_size_ = std::min(excess_size_, GetMaxExcess(peak_throughput_));
  is_overloaded_ = excess_size_ > 0 && now < queue_time_ + kMaxQueueGap;
}

}  // namespace neurocut::scoring
