#include "scoring/admission_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/status.h"
#include "runtime/gateway_service.h"

namespace neurocut::scoring {
namespace {

// Less work in flight is not a queue, and more is refused in any case.
constexpr double kMinQueueSize = 32;
constexpr double kMaxQueueSize = 200'000;
// Nor is work a queue if the capacity drains it within this share of the latency target.
constexpr double kMinQueueLatencyShare = 0.4;
// So many requests may arrive together by chance, whatever their size.
constexpr double kBurstRequestCount = 16;
// The rest of the latency target is for the part of a request's path that the gateway cannot see.
constexpr double kLateLatencyShare = 0.9;
// In an overload, no client waits for longer than twice this share of the latency target.
constexpr double kRefusalLatencyShare = 0.8;
// A queue must add this much to the base latency to keep the cluster busy.
constexpr double kMinLatencyToBaseRatio = 1.375;
// An answer that takes less shows the network's jitter, and no queue.
constexpr double kLateLatencyToBaseRatio = 2;
// Without recent saturation, the capacity is taken to be this multiple of the throughput.
constexpr double kHeadroomFactor = 1.3;
// An overload ends when this share of the capacity is unused.
constexpr double kMinSpareShare = 0.2;
// Refusals of this share of the capacity show saturation, unless twice that share is unused. It is
// remembered for half as long as it has lasted, so that brief spare capacity ends no overload.
constexpr double kMinExcessShare = 0.02;
constexpr Duration kMaxSaturationMemory = 10s;
// A queue makes nearly all answers late, whereas stalls of single passes make only some late.
constexpr double kMinLateShare = 0.75;
// A queue that has doubled steadily, at no lower throughput, shows the capacity.
constexpr Duration kMinGrowthDuration = 100ms;
// A longer growth is a slight overload, which has too few refusals to show saturation by itself.
constexpr Duration kMinSlowGrowthDuration = 300ms;
// The following are shares of the queue's rise. A linear growth ends above its mean by half of the
// rise, and a step by none of it. A burst adds far more than is served meanwhile. After a stall or
// a rise of the latency, the whole rise is missing from the served work.
constexpr double kMinRiseShareAboveMean = 0.35;
constexpr double kMinRiseShareServed = 0.75;
constexpr double kMaxRiseShareMissing = 0.25;
// With more of the capacity unused, a growth is the backlog of a stalled client.
constexpr double kMaxSpareShareInGrowth = 0.5;
// In a lasting overload, the limit keeps at least this share of the capacity in use.
constexpr double kMinUtilization = 0.9;
// Answers that stay late for longer show the capacity, and not a brief loss of it. Bulk scoring
// gets no such time, because its throughput varies too much for a maximum to be reliable.
constexpr Duration kMaxFailoverDuration = 2500ms;
// One gateway cannot tell the others' queue from the base latency. So in a lasting overload they
// measure that only in a probe, during which all of them admit too little to form a queue.
constexpr Duration kProbeInterval = 2s;
constexpr Duration kProbeDuration = 200ms;
// The time constants of the moving averages.
constexpr Duration kBaseLatencyWindow = 100ms;
constexpr Duration kThroughputWindow = 200ms;
constexpr Duration kUsualThroughputWindow = 2s;
constexpr Duration kCapacityWindow = 4s;
// For this long without a request in flight, more capacity is unused than an overload can lack.
constexpr Duration kMinIdleDuration = 2 * kThroughputWindow;

double GetSampleWeight(Duration duration, Duration window) {
  return ToSeconds(duration) / ToSeconds(duration + window);
}

}  // namespace

double AdmissionController::GetAllowedLatency(double share, Duration timeout) const {
  double busy_latency = kMinLatencyToBaseRatio * base_latency_;
  if (uses_probes_) {
    // Near the target, a shorter queue costs less throughput than late answers would.
    const double target = ToSeconds(tuning_.scoring.score_latency_target);
    const double base = std::min(base_latency_, max_base_latency_);
    busy_latency =
        std::min(kMinLatencyToBaseRatio * base,
                 std::max(kMinLatencyToBaseRatio * tuning_.scoring.overload_latency_share * target,
                          2 * base - target / 2));
  }
  return std::max(share * ToSeconds(std::min(timeout, tuning_.scoring.score_latency_target)),
                  busy_latency);
}

double AdmissionController::GetLimit(Duration timeout) const {
  if (!is_overloaded_) return request_count_ < kBurstRequestCount ? INFINITY : kMaxQueueSize;
  // With spare capacity, the drain rate shows only the offered load.
  const double spare_rate = std::max(0.0, unused_capacity_) / ToSeconds(kThroughputWindow);
  double limit = (drain_rate_ + spare_rate) *
                 GetAllowedLatency(tuning_.scoring.overload_latency_share, timeout);
  if (uses_probes_) {
    limit =
        std::max(limit, kMinUtilization * capacity_ * std::min(base_latency_, max_base_latency_));
  }
  // The work in flight varies by its square root.
  return std::max(limit + std::sqrt(limit), GetMinQueueSize());
}

// A limit that follows the latency would shrink without end if no queue causes that latency. This
// bound stops it, and the answers below it correct the base latency.
double AdmissionController::GetMinQueueSize() const {
  return std::max(kMinQueueSize, capacity_ * kMinQueueLatencyShare *
                                     ToSeconds(tuning_.scoring.score_latency_target));
}

bool AdmissionController::IsOverLimit(const Ticket& ticket) const {
  if (size_ < kMinQueueSize) return false;
  const double limit =
      IsProbing(ticket.admission_time) ? GetMinQueueSize() : GetLimit(ticket.timeout);
  // Connections have equal shares of the limit. One that is over its share gets as little as half
  // of the limit, so that a queue which it alone causes leaves the others on time.
  if (size_ < limit / 2) return false;
  const auto connection = connections_.find(ticket.connection_id);
  const double own_size = connection == connections_.end() ? 0 : connection->second.size;
  return own_size + std::min(ticket.size, GetMeanConnectionSize()) >=
         limit / static_cast<double>(connections_.size());
}

bool AdmissionController::IsExcess(const Ticket& ticket) const {
  return size_ - ticket.size >= GetLimit(ticket.timeout) &&
         connections_.at(ticket.connection_id).size >= GetMeanConnectionSize() / 2;
}

TimePoint AdmissionController::GetRefusalTime(const Ticket& ticket) const {
  if (!is_overloaded_ || ticket.size > GetMinQueueSize()) return kDistantFuture;
  const double seconds = 2 * GetAllowedLatency(kRefusalLatencyShare, Duration::max());
  return ticket.admission_time + std::chrono::round<Duration>(seconds * 1s);
}

double AdmissionController::GetTimelySize(bool is_dominant) const {
  return drain_rate_ *
         GetAllowedLatency(kLateLatencyShare / (is_dominant || is_overloaded_ ? 2 : 1),
                           Duration::max());
}

// Only answers update the estimates, so those of an idle gateway still describe its last load.
void AdmissionController::EndOverloadIfIdle(TimePoint now) {
  if (request_count_ != 0 || now < release_time_ + kMinIdleDuration) return;
  is_overloaded_ = uses_probes_ = false;
  late_duration_ = Duration();
}

std::optional<AdmissionController::Ticket> AdmissionController::Admit(TimePoint now,
                                                                      uint64_t connection_id,
                                                                      double size,
                                                                      Duration timeout) {
  EndOverloadIfIdle(now);
  Ticket ticket{connection_id, size, timeout, now, size_, served_size_};
  interval_.offered_size += size;
  if (IsOverLimit(ticket)) {
    interval_.refused_size += size;
    return std::nullopt;
  }
  ++request_count_;
  Connection& connection = connections_[connection_id];
  ++connection.request_count;
  connection.size += size;
  size_ += size;
  connection.virtual_finish_time = std::max(connection.virtual_finish_time, virtual_time_) + size;
  ticket.virtual_finish_time = connection.virtual_finish_time;
  const auto other_count = static_cast<double>(connections_.size() - 1);
  ticket.is_dominant = size_ > GetTimelySize(/*is_dominant=*/true) &&
                       (connection.size - tuning_.scoring.max_scoring_pass_size) * other_count >
                           2 * (size_ - connection.size);
  ticket.measures_base_latency = !uses_probes_ || IsProbing(now);
  return ticket;
}

void AdmissionController::Release(TimePoint now, const Ticket& ticket, Outcome outcome) {
  const auto connection = connections_.find(ticket.connection_id);
  NEUROCUT_CHECK(connection != connections_.end());
  virtual_time_ += ticket.size / static_cast<double>(connections_.size());
  connection->second.size -= ticket.size;
  size_ -= ticket.size;
  if (--connection->second.request_count == 0) connections_.erase(connection);
  release_time_ = now;
  // Rounding errors must not accumulate.
  if (--request_count_ == 0) size_ = virtual_time_ = 0;
  if (outcome == Outcome::kDropped) return;

  double latency = ToSeconds(now - ticket.admission_time);
  if (outcome == Outcome::kServed) {
    interval_.served_size += ticket.size;
    served_size_ += ticket.size;
  } else if (latency <= std::max(base_latency_, latency_ / 2)) {
    return;  // Its timeout was too short to tell anything new.
  } else {
    latency *= 2;  // Only a lower bound is known.
  }
  ++interval_.sample_count;
  interval_.latency_sum += latency;
  interval_.drained_size_sum += served_size_ - ticket.served_size;
  if (ticket.preceding_size >= std::max(kMinQueueSize, GetMinQueueSize() - ticket.size)) {
    if (latency > std::max(GetAllowedLatency(kLateLatencyShare, ticket.timeout),
                           kLateLatencyToBaseRatio * base_latency_)) {
      ++interval_.late_count;
    }
  } else if (outcome == Outcome::kServed && ticket.measures_base_latency) {
    ++interval_.unqueued_count;
    interval_.unqueued_latency_sum += latency;
  }
}

void AdmissionController::ObserveClusterTime(TimePoint now, Duration cluster_time) {
  const int64_t number = cluster_time / kProbeInterval;
  if (std::exchange(probe_number_, number) == number) return;
  probe_end_time_ = now + kProbeDuration;
  max_base_latency_ = std::max(base_latency_, tuning_.scoring.overload_latency_share *
                                                  ToSeconds(tuning_.scoring.score_latency_target));
}

// While nothing is answered, the cluster is stalled or idle, and the interval goes on.
TimePoint AdmissionController::GetNextUpdateTime() const {
  if (interval_.sample_count == 0) return kDistantFuture;
  return interval_.start_time +
         std::min(tuning_.scoring.score_latency_target, kThroughputWindow) / 5;
}

bool AdmissionController::UpdateEstimates(TimePoint now) {
  if (now < GetNextUpdateTime()) return false;
  const bool has_late_answers = interval_.late_count > kMinLateShare * interval_.sample_count;
  const bool was_late = late_duration_ != Duration();
  const bool stays_late = has_late_answers && was_late;
  // Answers that overtake a long queue do not show that it is gone.
  const bool is_late =
      has_late_answers || (was_late && size_ > 2 * GetTimelySize(/*is_dominant=*/false));
  late_duration_ =
      is_late ? late_duration_ + std::min(now - interval_.start_time, tuning_.pause_timeout)
              : Duration();
  UpdateLatencies(now - interval_.start_time);
  UpdateCapacity(now - interval_.start_time, is_late);
  // Two standard deviations of the work in flight.
  const double burst_size =
      std::max(kMinQueueSize, 2 * size_ / std::sqrt(std::max(1.0, request_count_)));
  const double recent_capacity = capacity_ * ToSeconds(kThroughputWindow);
  unused_capacity_ = std::max(unused_capacity_, -2 * burst_size - recent_capacity);
  if (UpdateGrowth(now - interval_.start_time) && is_late && !is_overloaded_ &&
      unused_capacity_ < kMaxSpareShareInGrowth * recent_capacity) {
    capacity_ = throughput_;
    if (growth_.duration > kMinSlowGrowthDuration) {
      saturation_memory_ = std::max(saturation_memory_, kMaxSaturationMemory / 2);
    }
    unused_capacity_ = -2 * burst_size;
  }
  const bool starts_overload = !is_overloaded_ && stays_late && unused_capacity_ < -burst_size &&
                               request_count_ > kBurstRequestCount &&
                               interval_.offered_size > interval_.served_size;
  if (starts_overload) {
    saturation_memory_ = std::max(saturation_memory_, kThroughputWindow);
    // A higher value may be left from a stall. If it is right, the limit shrinks and confirms it.
    base_latency_ = std::min(base_latency_, tuning_.scoring.overload_latency_share *
                                                ToSeconds(tuning_.scoring.score_latency_target));
  }
  is_overloaded_ =
      (is_overloaded_ || starts_overload) && unused_capacity_ < kMinSpareShare * recent_capacity;
  interval_ = {.start_time = now};
  return starts_overload;
}

bool AdmissionController::UpdateGrowth(Duration duration) {
  const bool is_stall = duration > tuning_.scoring.score_latency_target;
  if (is_stall || size_ <= growth_.mean_size) {
    growth_ = {.start_size = size_,
               .preceding_throughput = std::max(usual_throughput_, throughput_)};
  }
  if (is_stall) return false;
  growth_.mean_size += GetSampleWeight(duration, growth_.duration) * (size_ - growth_.mean_size);
  growth_.duration += duration;
  growth_.max_size = std::max(growth_.max_size, size_);
  growth_.served_size += interval_.served_size;
  const double rise = size_ - growth_.start_size;
  const double missing_size =
      growth_.preceding_throughput * ToSeconds(growth_.duration) - growth_.served_size;
  return growth_.duration > kMinGrowthDuration && size_ == growth_.max_size &&
         rise > growth_.start_size && request_count_ > kBurstRequestCount &&
         size_ - growth_.mean_size > kMinRiseShareAboveMean * rise &&
         growth_.served_size > kMinRiseShareServed * rise &&
         missing_size < kMaxRiseShareMissing * rise;
}

void AdmissionController::UpdateLatencies(Duration duration) {
  latency_ = std::max(interval_.latency_sum / interval_.sample_count, ToSeconds(1us));
  const double weight = GetSampleWeight(duration, tuning_.scoring.score_latency_target);
  recent_drained_size_ = (1 - weight) * recent_drained_size_ + interval_.drained_size_sum;
  recent_latency_sum_ = (1 - weight) * recent_latency_sum_ + latency_ * interval_.sample_count;
  drain_rate_ = recent_drained_size_ / recent_latency_sum_;
  recent_sample_count_ =
      (1 - GetSampleWeight(duration, kBaseLatencyWindow)) * recent_sample_count_ +
      interval_.sample_count;
  base_latency_ += (interval_.unqueued_latency_sum - interval_.unqueued_count * base_latency_) /
                   recent_sample_count_;
  // Answers from behind a queue can only show that it is too high.
  base_latency_ -=
      GetSampleWeight(duration, kCapacityWindow) * std::max(0.0, base_latency_ - latency_);
  base_latency_ = std::min(base_latency_, kLateLatencyToBaseRatio * latency_);
}

void AdmissionController::UpdateCapacity(Duration duration, bool is_late) {
  // A stall says nothing about the rate at which the cluster works.
  const Duration busy_duration = std::min(duration, tuning_.pause_timeout);
  const double fast_weight = GetSampleWeight(busy_duration, kThroughputWindow);
  throughput_ += fast_weight * (interval_.served_size / ToSeconds(busy_duration) - throughput_);
  usual_throughput_ +=
      GetSampleWeight(busy_duration, kUsualThroughputWindow) * (throughput_ - usual_throughput_);
  refusal_rate_ += fast_weight * (interval_.refused_size / ToSeconds(duration) - refusal_rate_);
  const double min_excess_rate = kMinExcessShare * capacity_;
  const bool is_saturated = is_overloaded_ && refusal_rate_ > min_excess_rate &&
                            unused_capacity_ < 2 * min_excess_rate * ToSeconds(kThroughputWindow);
  const Duration memory_change =
      is_saturated ? busy_duration : -2 * std::min(duration, kMaxSaturationMemory);
  saturation_memory_ =
      std::clamp(saturation_memory_ + memory_change, Duration(), kMaxSaturationMemory);
  uses_probes_ = is_saturated && saturation_memory_ >= kProbeInterval;
  // The drain rate follows a rising load sooner than the throughput does.
  const double headroom_factor = is_late || saturation_memory_ != Duration() ? 1 : kHeadroomFactor;
  const double min_capacity = std::max(headroom_factor * throughput_, drain_rate_);
  const double weight = late_duration_ > (is_live_ ? kMaxFailoverDuration : Duration())
                            ? fast_weight
                            : GetSampleWeight(busy_duration, kCapacityWindow);
  capacity_ = std::max(min_capacity, capacity_ + weight * (min_capacity - capacity_));
  // A small deficit must add up for as long as answers are late.
  const double decay = is_late && unused_capacity_ < 0 ? 0 : fast_weight;
  // What a stall of the gateway or its clients leaves unused pays for the burst after it. A longer
  // interval was an idle period or an outage.
  unused_capacity_ = duration > runtime::kMaxVersionAge
                         ? 0
                         : (1 - decay) * unused_capacity_ + capacity_ * ToSeconds(duration) -
                               interval_.offered_size;
}

}  // namespace neurocut::scoring
