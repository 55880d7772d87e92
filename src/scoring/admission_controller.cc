#include "scoring/admission_controller.h"

#include <algorithm>
#include <cmath>

#include "base/status.h"
#include "runtime/gateway_service.h"

namespace neurocut::scoring {
namespace {

// Less work in flight is not a queue, and more is refused in any case.
constexpr double kMinQueueSize = 32;
constexpr double kMaxQueueSize = 200'000;
// So many requests may arrive together by chance, whatever their size.
constexpr double kBurstRequestCount = 16;
// The rest of the latency target is for the part of a request's path that the gateway cannot see.
constexpr double kLateLatencyShare = 0.9;
constexpr double kToleratedLateShare = 0.005;
// A queue must add this much to the base latency to keep the cluster busy.
constexpr double kMinLatencyToBaseRatio = 1.375;
// The capacity is taken to be this multiple of the throughput, without and with saturation.
constexpr double kHeadroomFactor = 1.3;
constexpr double kSaturationFactor = 0.95;
// Refusing a larger share of the work shows saturation, although the answers are then on time. It
// is remembered for as long as it has lasted, so that brief spare capacity does not end an
// overload.
constexpr double kSaturatedRefusalShare = 0.03;
constexpr Duration kMaxSaturationMemory = 5s;
// Answers that stay late for longer show the capacity, and not a brief loss of it.
constexpr Duration kMaxFailoverDuration = 2500ms;
// The time constants of the moving averages.
constexpr Duration kThroughputWindow = 200ms;
constexpr Duration kCapacityWindow = 4s;

double GetSampleWeight(Duration duration, Duration window) {
  return ToSeconds(duration) / ToSeconds(duration + window);
}

}  // namespace

double AdmissionController::GetAllowedLatency(double share, Duration timeout) const {
  return std::max(share * ToSeconds(std::min(timeout, tuning_.score_latency_target)),
                  kMinLatencyToBaseRatio * base_latency_);
}

double AdmissionController::GetLimit(Duration timeout) const {
  if (!is_overloaded_) return request_count_ < kBurstRequestCount ? INFINITY : kMaxQueueSize;
  const double limit = drain_rate_ * GetAllowedLatency(latency_share_, timeout);
  return limit + std::sqrt(limit);  // The work in flight varies this much by chance.
}

bool AdmissionController::IsOverLimit(const Ticket& ticket) const {
  if (size_ < kMinQueueSize) return false;
  double limit = GetLimit(ticket.timeout);
  if (const double timeout = ToSeconds(ticket.timeout); is_serving_ && latency_ > timeout) {
    limit = std::min(limit, drain_rate_ * timeout);
  }
  // Connections with less work than the mean may exceed the limit. Those with more get as little as
  // half of it, so that a queue which they alone cause leaves the others on time.
  if (size_ < limit / 2) return false;
  const auto connection = connections_.find(ticket.connection_id);
  const double own_size = connection == connections_.end() ? 0 : connection->second.size;
  const double mean_size = GetMeanConnectionSize();
  return size_ >= limit * (2 - (own_size + std::min(ticket.size, mean_size)) / mean_size);
}

bool AdmissionController::IsExcess(const Ticket& ticket) const {
  return size_ - ticket.size >= std::max(kMinQueueSize, GetLimit(ticket.timeout)) &&
         connections_.at(ticket.connection_id).size >= GetMeanConnectionSize() / 2;
}

double AdmissionController::GetTimelySize() const {
  return drain_rate_ * GetAllowedLatency(kLateLatencyShare, Duration::max());
}

std::optional<AdmissionController::Ticket> AdmissionController::Admit(TimePoint now,
                                                                      uint64_t connection_id,
                                                                      double size,
                                                                      Duration timeout) {
  Ticket ticket{connection_id, size, timeout, now, size_};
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
  return ticket;
}

void AdmissionController::Release(TimePoint now, const Ticket& ticket, Outcome outcome) {
  const auto connection = connections_.find(ticket.connection_id);
  NEUROCUT_CHECK(connection != connections_.end());
  virtual_time_ += ticket.size / static_cast<double>(connections_.size());
  connection->second.size -= ticket.size;
  size_ -= ticket.size;
  if (--connection->second.request_count == 0) connections_.erase(connection);
  // Rounding errors must not accumulate.
  if (--request_count_ == 0) size_ = virtual_time_ = 0;
  if (outcome == Outcome::kDropped) return;

  double latency = ToSeconds(now - ticket.admission_time);
  if (outcome == Outcome::kServed) {
    interval_.served_size += ticket.size;
  } else if (latency <= std::max(base_latency_, latency_ / 2)) {
    return;  // Its timeout was too short to tell anything new.
  } else {
    latency *= 2;  // Only a lower bound is known.
  }
  ++interval_.sample_count;
  interval_.latency_sum += latency;
  interval_.queue_size_sum += ticket.preceding_size + ticket.size;
  if (ticket.preceding_size >= kMinQueueSize) {
    if (latency > GetAllowedLatency(kLateLatencyShare, ticket.timeout)) ++interval_.late_count;
  } else if (outcome == Outcome::kServed) {
    ++interval_.unqueued_count;
    interval_.unqueued_latency_sum += latency;
  }
}

// While nothing is answered, the cluster is stalled or idle, and the interval goes on.
TimePoint AdmissionController::GetNextUpdateTime() const {
  if (interval_.sample_count == 0) return kDistantFuture;
  return interval_.start_time + std::min(tuning_.score_latency_target, kThroughputWindow) / 5;
}

bool AdmissionController::UpdateEstimates(TimePoint now) {
  if (now < GetNextUpdateTime()) return false;
  const bool is_late = interval_.late_count > interval_.sample_count / 4;
  const bool stays_late = is_late && late_duration_ != Duration();
  late_duration_ =
      is_late ? late_duration_ + std::min(now - interval_.start_time, tuning_.pause_timeout)
              : Duration();
  UpdateLatencies(now - interval_.start_time);
  UpdateCapacity(now - interval_.start_time, is_late);
  const double burst_size = std::max(kBurstRequestCount, 3 * std::sqrt(request_count_)) * size_ /
                            std::max(1.0, request_count_);
  const double recent_capacity = capacity_ * ToSeconds(kThroughputWindow);
  unused_capacity_ = std::max(unused_capacity_, -2 * burst_size - recent_capacity);
  const bool starts_overload = !is_overloaded_ && stays_late && unused_capacity_ < -burst_size &&
                               request_count_ > kBurstRequestCount &&
                               interval_.offered_size > interval_.served_size;
  if (starts_overload) {
    latency_share_ = tuning_.overload_latency_share;
    saturation_memory_ = std::max(saturation_memory_, kThroughputWindow);
    // A higher value may be left from a stall. If it is right, the queue empties and confirms it.
    base_latency_ = std::min(
        base_latency_, tuning_.overload_latency_share * ToSeconds(tuning_.score_latency_target));
  }
  is_overloaded_ = (is_overloaded_ || starts_overload) && unused_capacity_ < recent_capacity / 10;
  is_serving_ = interval_.served_size != 0;
  interval_ = {.start_time = now};
  return starts_overload;
}

void AdmissionController::UpdateLatencies(Duration duration) {
  latency_ = std::max(interval_.latency_sum / interval_.sample_count, ToSeconds(1us));
  const double weight = GetSampleWeight(duration, tuning_.score_latency_target);
  drain_rate_ +=
      weight * (interval_.queue_size_sum / interval_.sample_count / latency_ - drain_rate_);
  if (interval_.unqueued_count != 0) {
    base_latency_ = interval_.unqueued_latency_sum / interval_.unqueued_count;
  }
  base_latency_ = std::min(base_latency_, latency_);
  // So the limit grows out of any load that the cluster can serve on time.
  const double late_share = interval_.late_count / interval_.sample_count;
  latency_share_ = std::clamp(latency_share_ + weight * (kToleratedLateShare - late_share),
                              tuning_.overload_latency_share * (1 - late_share), kLateLatencyShare);
}

void AdmissionController::UpdateCapacity(Duration duration, bool is_late) {
  // A stall says nothing about the rate at which the cluster works.
  const Duration busy_duration = std::min(duration, tuning_.pause_timeout);
  const double fast_weight = GetSampleWeight(busy_duration, kThroughputWindow);
  const double slow_weight = GetSampleWeight(busy_duration, kCapacityWindow);
  const double served_rate = interval_.served_size / ToSeconds(busy_duration);
  throughput_ += fast_weight * (served_rate - throughput_);
  refusal_rate_ += fast_weight * (interval_.refused_size / ToSeconds(duration) - refusal_rate_);
  saturation_memory_ = std::clamp(
      saturation_memory_ +
          (refusal_rate_ > kSaturatedRefusalShare * throughput_ ? busy_duration : -duration),
      Duration(), kMaxSaturationMemory);
  if (is_late || saturation_memory_ != Duration()) {
    const double weight = late_duration_ > kMaxFailoverDuration ? fast_weight : slow_weight;
    capacity_ += weight * ((is_late ? kSaturationFactor : 1) * served_rate - capacity_);
  } else {
    const double min_capacity = kHeadroomFactor * throughput_;
    capacity_ = std::max(min_capacity, capacity_ + slow_weight * (min_capacity - capacity_));
  }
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
