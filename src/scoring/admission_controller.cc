#include "scoring/admission_controller.h"

#include <algorithm>
#include <cmath>

#include "base/status.h"

namespace neurocut::scoring {
namespace {

// More work in flight is refused in any case.
constexpr double kMaxLimit = 200'000;
// An answer is late from this share of the latency target. The rest is for the part of a request's
// path that the gateway cannot see.
constexpr double kLateLatencyShare = 0.8;
// A queue of this share of the base latency keeps the cluster busy.
constexpr double kQueueToBaseRatio = 0.2;
// An answer has waited in a queue from this share of the allowed latency.
constexpr double kMinQueueDelayShare = 0.1;
// A queue is shared unless one connection has this share of it.
constexpr double kMaxSharedQueueShare = 0.8;
// A gateway joins an overload of the others if they get less than this share of its throughput.
constexpr double kMinFairShare = 0.8;
// The weight of one update in the base latency, and in the sums that show the queue.
constexpr double kBaseLatencyWeight = 0.1;
constexpr double kSampleWeight = 0.25;

}  // namespace

// The throughput of bulk scoring varies too much for its peak to show a failover.
AdmissionController::AdmissionController(const runtime::Tuning& tuning, bool is_live)
    : tuning_(tuning), is_live_(is_live), detector_(/*awaits_failover=*/is_live) {}

double AdmissionController::GetAllowedLatency(double share, Duration timeout) const {
  return std::max(share * ToSeconds(std::min(timeout, tuning_.scoring.score_latency_target)),
                  (1 + kQueueToBaseRatio) * base_latency_);
}

double AdmissionController::GetFairShare() const {
  const double throughput = detector_.throughput();
  return fair_rate_ && *fair_rate_ < throughput ? *fair_rate_ / throughput : 1;
}

std::optional<double> AdmissionController::TakeOverloadRate() {
  if (!std::exchange(has_refused_, false) || link_queue_.is_saturated()) return std::nullopt;
  return detector_.throughput();
}

double AdmissionController::GetLimit(Duration timeout) const {
  if (!is_overloaded()) return kMaxLimit;
  // Without a queue, the drain rate shows only the admitted load.
  const double rate = has_queue_ ? drain_rate_ : std::max(drain_rate_, detector_.GetCarriedRate());
  double limit = rate * GetAllowedLatency(tuning_.scoring.overload_latency_share, timeout);
  // Only the last requests of a burst wait for all that is in flight, and then the queue drains.
  if (is_in_burst_) {
    limit = std::max(limit, detector_.throughput() * GetAllowedLatency(kLateLatencyShare, timeout));
  }
  // Only the allowed queue shrinks, so the servers stay busy whatever the other gateways report.
  const double queue_size = std::max(limit - rate * base_latency_, 0.0);
  limit -= queue_size * (1 - GetFairShare() * GetFairShare());
  // The work in flight varies by its square root. That term also evens out the gateways' shares.
  return std::max(limit + std::sqrt(limit), kMinQueueSize);
}

bool AdmissionController::IsOverLimit(const Ticket& ticket) const {
  const double limit = GetLimit(ticket.timeout);
  // Connections have equal shares of the limit. One that is over its share gets as little as half
  // of the limit, so that a queue which it alone causes leaves the others on time.
  if (ticket.is_probe() || size_ < std::max(kMinQueueSize, limit / 2)) return false;
  const auto connection = connections_.find(ticket.connection_id);
  const double own_size = connection == connections_.end() ? 0 : connection->second.size;
  return own_size + std::min(ticket.size, GetMeanConnectionSize()) >=
         limit / static_cast<double>(connections_.size());
}

bool AdmissionController::IsExcess(const Ticket& ticket) const {
  return !ticket.is_probe() && size_ - ticket.size >= GetLimit(ticket.timeout) &&
         connections_.at(ticket.connection_id).size >= GetMeanConnectionSize() / 2;
}

TimePoint AdmissionController::GetRefusalTime(const Ticket& ticket) const {
  if (!is_overloaded() || ticket.size > tuning_.scoring.max_scoring_pass_size) {
    return kDistantFuture;
  }
  const double seconds = 2 * GetAllowedLatency(kLateLatencyShare, Duration::max());
  return ticket.admission_time + std::chrono::round<Duration>(seconds * 1s);
}

double AdmissionController::GetTimelySize(Priority priority) const {
  const bool is_halved = priority != Priority::kNormal || is_overloaded();
  const double rate =
      is_overloaded() ? drain_rate_ : std::max(drain_rate_, detector_.peak_throughput());
  return rate * GetAllowedLatency(kLateLatencyShare / (is_halved ? 2 : 1), Duration::max());
}

AdmissionController::Priority AdmissionController::ChoosePriority(double connection_size,
                                                                  double window) const {
  if (size_ <= GetTimelySize(Priority::kDominant)) return Priority::kNormal;
  const double excess_size = connection_size - tuning_.scoring.max_scoring_pass_size;
  const auto other_count = static_cast<double>(connections_.size() - 1);
  if (excess_size * other_count > 2 * (size_ - connection_size) && other_count != 0) {
    return Priority::kDominant;
  }
  if (size_ <= window || connection_size <= tuning_.scoring.max_live_request_size) {
    return Priority::kNormal;
  }
  return other_count == 0 ? Priority::kDominant : Priority::kBacklogged;
}

bool AdmissionController::IsQueueShared() const {
  double max_size = 0;
  for (const auto& [id, connection] : connections_) max_size = std::max(max_size, connection.size);
  return max_size < kMaxSharedQueueShare * size_;
}

std::optional<AdmissionController::Ticket> AdmissionController::Admit(TimePoint now,
                                                                      uint64_t connection_id,
                                                                      double size, Duration timeout,
                                                                      double window) {
  if (update_time_ == kDistantPast) update_time_ = now;
  detector_.ObserveArrival(now, size, /*is_idle=*/request_count_ == 0);
  if (request_count_ == 0) {
    interval_.idle_duration += now - std::max(std::exchange(idle_time_, now), update_time_);
  }
  interval_.has_drained |= size_ < kMinQueueSize;
  is_in_burst_ = now < detector_.gap_end_time() + tuning_.scoring.score_latency_target / 5;
  Ticket ticket{connection_id, size, timeout, now, served_size_};
  ++interval_.offered_count;
  interval_.offered_size += size;
  if (IsOverLimit(ticket)) {
    has_refused_ = true;
    return std::nullopt;
  }
  ++request_count_;
  Connection& connection = connections_[connection_id];
  ++connection.request_count;
  connection.size += size;
  size_ += size;
  connection.virtual_finish_time = std::max(connection.virtual_finish_time, virtual_time_) + size;
  ticket.virtual_finish_time = connection.virtual_finish_time;
  ticket.priority = ChoosePriority(connection.size, window);
  return ticket;
}

void AdmissionController::Release(TimePoint now, const Ticket& ticket, Outcome outcome,
                                  const Delays& delays) {
  const auto connection = connections_.find(ticket.connection_id);
  NEUROCUT_CHECK(connection != connections_.end());
  virtual_time_ += ticket.size / static_cast<double>(connections_.size());
  connection->second.size -= ticket.size;
  size_ -= ticket.size;
  if (--connection->second.request_count == 0) connections_.erase(connection);
  // Rounding errors must not accumulate.
  if (--request_count_ == 0) {
    size_ = virtual_time_ = 0;
    idle_time_ = now;
  }
  if (outcome != Outcome::kDropped) AddSample(now, ticket, outcome, delays);
}

void AdmissionController::AddSample(TimePoint now, const Ticket& ticket, Outcome outcome,
                                    const Delays& delays) {
  const double latency = std::max(ToSeconds(now - ticket.admission_time), ToSeconds(1us));
  // No server reports on an expired request, so all but its base latency counts as queue delay.
  double queue_delay = latency - base_latency_;
  if (outcome == Outcome::kServed) {
    const Duration link_delay = link_queue_.AddSample(now, delays.transit, is_overloaded());
    queue_delay = std::min(ToSeconds(delays.queue + link_delay), latency);
    interval_.served_size += ticket.size;
    served_size_ += ticket.size;
    ++samples_.served_count;
    samples_.base_latency_sum += latency - queue_delay;
  } else if (queue_delay <= 0) {
    interval_.offered_size -= ticket.size;  // Not even an idle cluster would have served it.
    return;
  }
  ++samples_.count;
  samples_.latency_sum += latency;
  samples_.drained_size_sum += served_size_ - ticket.served_size;
  if (queue_delay > kMinQueueDelayShare * GetAllowedLatency(kLateLatencyShare, ticket.timeout)) {
    ++samples_.queued_count;
  }
  if (queue_delay > ToSeconds(tuning_.scoring.score_latency_target)) ++samples_.late_count;
}

// While nothing is answered, the cluster is stalled or idle, and the interval goes on.
TimePoint AdmissionController::GetNextUpdateTime() const {
  if (samples_.count == 0) return kDistantFuture;
  return update_time_ + tuning_.scoring.score_latency_target / 5;
}

bool AdmissionController::UpdateEstimates(TimePoint now) {
  if (now < GetNextUpdateTime()) return false;
  interval_.gap = now - GetNextUpdateTime();
  const Samples samples = std::exchange(samples_, {});
  if (samples.served_count != 0) {
    // A geometric mean, which one stall moves little.
    const double sample = std::max(samples.base_latency_sum / samples.served_count, 1e-6);
    if (base_latency_ == 0) base_latency_ = sample;
    base_latency_ *= std::pow(sample / base_latency_, kBaseLatencyWeight);
  }
  for (const auto sum : {&Samples::count, &Samples::queued_count, &Samples::late_count,
                         &Samples::latency_sum, &Samples::drained_size_sum}) {
    recent_samples_.*sum += kSampleWeight * (samples.*sum - recent_samples_.*sum);
  }
  drain_rate_ = recent_samples_.drained_size_sum / recent_samples_.latency_sum;
  if (request_count_ == 0) interval_.idle_duration += now - std::max(idle_time_, update_time_);
  interval_.duration = now - std::exchange(update_time_, now);
  interval_.drain_rate = drain_rate_;
  interval_.max_excess_seconds = GetAllowedLatency(kLateLatencyShare, Duration::max());
  interval_.queue_share = (recent_samples_.latency_sum / recent_samples_.count - base_latency_) /
                          (interval_.max_excess_seconds - base_latency_);
  interval_.has_queue = has_queue_ = recent_samples_.queued_count > recent_samples_.count / 2;
  // Bulk requests delay no live ones by waiting.
  interval_.has_late_queue = is_live_ && recent_samples_.late_count > recent_samples_.count / 2;
  interval_.is_queue_shared = has_queue_ && IsQueueShared();
  interval_.exceeds_fair_rate = GetFairShare() < kMinFairShare;
  const bool was_overloaded = is_overloaded();
  if (was_overloaded && link_queue_.is_saturated() &&
      drain_rate_ < detector_.peak_throughput() / 2) {
    link_queue_.ResetBase();  // The limit has lowered the throughput instead of the delay.
  }
  detector_.Update(now, std::exchange(interval_, {}));
  return is_overloaded() && !was_overloaded;
}

}  // namespace neurocut::scoring
