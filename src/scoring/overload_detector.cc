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
// See Interval::queue_share.
constexpr double kLongQueueShare = 0.5;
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

double OverloadDetector::GetOwedSize(TimePoint now) const {
  if (now >= stall_.catch_up_time) return 0;
  const double rate = std::max(peak_throughput_, stall_.peak_throughput);
  return std::clamp(rate * ToSeconds(now - stall_.start_time) - stall_.arrived_size, 0.0,
                    rate * ToSeconds(stall_.gap_sum));
}

void OverloadDetector::ObserveArrival(TimePoint now, double size, bool is_idle) {
  const TimePoint last_time = std::exchange(arrival_time_, now);
  bool is_new_load = now > last_time + runtime::kMaxVersionAge;
  // Only answers cause updates, so the state of an idle gateway still describes its last load.
  if (is_idle && now > last_time + kRateWindow) {
    episode_.reset();
    // The work that an overload's clients owe would be an overload too.
    is_new_load |= std::exchange(is_overloaded_, false);
  }
  if (is_new_load) {
    stall_ = {};
    return;
  }
  const double seconds = ToSeconds(now - last_time);
  if (is_overloaded_) excess_size_ -= GetCarriedRate() * seconds;
  if (peak_throughput_ * seconds >= GetMaxExcess(peak_throughput_ / 2)) AddGap(last_time, now);
  stall_.arrived_size += size;
}

void OverloadDetector::AddGap(TimePoint start_time, TimePoint now) {
  const Duration gap = now - start_time;
  // Clients on a timer owe nothing for earlier gaps, because a burst has followed each of those.
  const bool is_same_stall =
      now < stall_.catch_up_time &&
      now < stall_.start_time + kCatchUpFactor * runtime::kMaxVersionAge &&
      stall_.arrived_size <
          stall_.offered_rate * ToSeconds(start_time - stall_.start_time - gap / 2);
  if (!is_same_stall) stall_ = {start_time, offered_rate_, peak_throughput_};
  gap_end_time_ = now;
  stall_.gap_sum = std::min<Duration>(stall_.gap_sum + gap, runtime::kMaxVersionAge);
  stall_.catch_up_time = std::max(stall_.catch_up_time, now + kCatchUpFactor * gap);
  if (episode_ && episode_->start_time > start_time) {
    episode_->owed_size += peak_throughput_ * ToSeconds(episode_->start_time - start_time);
  }
}

void OverloadDetector::Update(TimePoint now, const Interval& interval) {
  const double seconds = ToSeconds(interval.duration);
  max_excess_seconds_ = interval.max_excess_seconds;
  const double weight = GetWeight(interval.duration, kRateWindow);
  // In an overload, the cluster is idle only because a burst has been refused.
  const Duration serving_duration =
      interval.duration - (is_overloaded_ ? interval.idle_duration : 0s);
  throughput_ += (interval.served_size - throughput_ * ToSeconds(serving_duration)) /
                 ToSeconds(serving_duration + kRateWindow);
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
  } else if (interval.exceeds_fair_rate && interval.queue_share > kLongQueueShare) {
    StartOverload(now, throughput_);
  } else if (episode_ && !interval.has_drained) {
    UpdateEpisode(now, interval);
  } else {
    queue_start_time_ = now;
    StartEpisode(now, Origin::kNew);
  }
}

void OverloadDetector::StartEpisode(TimePoint now, Origin origin) {
  episode_ = {.start_time = now, .origin = origin, .owed_size = GetOwedSize(now)};
}

void OverloadDetector::UpdateEpisode(TimePoint now, const Interval& interval) {
  Episode& episode = *episode_;
  episode.offered_size += interval.offered_size;
  episode.served_size += interval.served_size;
  episode.max_gap = std::max(episode.max_gap, interval.gap);
  episode.has_late_queue &= interval.has_late_queue && interval.is_queue_shared;
  const Duration duration = now - episode.start_time;
  const double seconds = ToSeconds(duration);
  const double served_rate = episode.served_size / seconds;
  // A recent overload has shown what the cluster carries reliably, and is likely to resume.
  const bool follows_overload = now < queue_time_ + 2 * kMaxFailoverDuration;
  double carried_rate = follows_overload ? overload_throughput_ : peak_throughput_;
  if (!awaits_failover_) carried_rate = 0;
  const double stalled_size = episode.offered_size * ToSeconds(episode.max_gap) / seconds;
  const double due_size = episode.offered_size - episode.owed_size;
  const double growth = due_size - episode.served_size - stalled_size;
  const double excess_size = std::min(growth, due_size - carried_rate * seconds);
  // An expected overload needs only to show that a long queue has grown at all, over some time.
  const bool is_expected = interval.queue_share > kLongQueueShare && duration > kRateWindow / 2 &&
                           (follows_overload || episode.origin == Origin::kGrowingQueue);
  const bool has_excess =
      excess_size > GetMaxExcess(is_expected ? 0 : std::max(served_rate, carried_rate));
  // Clients with a bounded number of requests in flight keep a queue from growing or shrinking.
  const bool is_standing = episode.origin >= Origin::kLastingQueue && episode.has_late_queue &&
                           duration > kMaxQueueGap && growth > -GetMaxExcess(served_rate);
  // The burst of one connection takes a while to arrive, and delays no other connection.
  const bool may_be_burst =
      !interval.is_queue_shared && ToSeconds(now - queue_start_time_) < max_excess_seconds_;
  if (may_be_burst && (has_excess || episode.origin == Origin::kBurst)) {
    StartEpisode(now, Origin::kBurst);
  } else if (has_excess || is_standing) {
    StartOverload(now, served_rate);
  } else if (interval.queue_share < 1 &&
             episode.offered_size < std::max(episode.served_size, carried_rate * seconds)) {
    // The spare capacity of a passing load must not hide a later excess.
    StartEpisode(now, Origin::kNew);
  } else if (duration > kMaxFailoverDuration) {
    peak_throughput_ = served_rate;
    const bool has_grown = episode.offered_size - episode.served_size > GetMaxExcess(served_rate);
    StartEpisode(now, has_grown ? Origin::kGrowingQueue : Origin::kLastingQueue);
  }
}

void OverloadDetector::StartOverload(TimePoint now, double served_rate) {
  is_overloaded_ = true;
  queue_time_ = now;
  peak_throughput_ = throughput_ = overload_throughput_ = served_rate;
  excess_size_ = GetMaxExcess(served_rate);
  episode_.reset();
}

void OverloadDetector::UpdateOverload(TimePoint now, const Interval& interval) {
  if (interval.has_queue) {
    queue_time_ = now;
    overload_throughput_ +=
        GetWeight(interval.duration, kMaxQueueGap) * (throughput_ - overload_throughput_);
  }
  excess_size_ += interval.offered_size;
  excess_size_ = std::min(excess_size_, GetMaxExcess(peak_throughput_));
  // A long gap shows no spare capacity until the requests of stalled clients have followed it.
  const Duration gap_sum = now < stall_.catch_up_time ? std::min(stall_.gap_sum, kRateWindow) : 0s;
  is_overloaded_ =
      excess_size_ + GetCarriedRate() * ToSeconds(gap_sum) > 0 && now < queue_time_ + kMaxQueueGap;
  if (!is_overloaded_) stall_ = {};
}

}  // namespace neurocut::scoring
