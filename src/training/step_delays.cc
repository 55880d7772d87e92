#include "training/step_delays.h"

#include <algorithm>
#include <utility>

namespace neurocut::training {
namespace {

constexpr Duration kSlowestAttemptWindow = 10s;
constexpr size_t kMaxSlowestAttemptCount = 64;
// The samples of one attempt are added within this time.
constexpr Duration kMaxTraceDuration = 1ms;

}  // namespace

StepDelays::StepDelays() {
  totals_.mutable_phase_seconds()->Resize(wire::AttemptTrace::Phase_ARRAYSIZE, 0);
  totals_.mutable_delay_seconds()->Resize(wire::Wait::Kind_ARRAYSIZE, 0);
}

void StepDelays::AddSample(NodeId node, Delay delay, TimePoint now) {
  Node& entry = nodes_[node];
  const Duration interval = now - std::exchange(entry.last_sample_time, now);
  const Duration previous_delay =
      interval > kMaxTraceDuration ? std::exchange(entry.last_delay, {}) : Duration();
  entry.last_delay = std::max(entry.last_delay, delay.duration);
  if (interval <= delay.duration + kMaxTraceDuration) delay.duration += previous_delay;
  entry.history.AddSample(delay, now);
}

void StepDelays::AddAttempt(wire::AttemptTrace trace, bool is_prepared, TimePoint now) {
  if (is_prepared) {
    totals_.set_prepared_attempt_count(totals_.prepared_attempt_count() + 1);
  } else {
    totals_.set_discarded_attempt_count(totals_.discarded_attempt_count() + 1);
  }
  Duration duration{};
  for (int phase = 0; phase < totals_.phase_seconds_size(); ++phase) {
    const Duration phase_duration = std::chrono::microseconds(trace.phase_us(phase));
    totals_.mutable_phase_seconds()->at(phase) += ToSeconds(phase_duration);
    duration += phase_duration;
  }
  for (const wire::Wait& wait : trace.waits()) {
    const Duration delay = std::chrono::microseconds(wait.delay_us());
    totals_.mutable_delay_seconds()->at(wait.kind()) += ToSeconds(delay);
    nodes_[NodeId(wait.node())].critical_delay += delay;
  }
  std::erase_if(slowest_attempts_, [&](const TimedTrace& earlier) {
    return earlier.duration <= duration || earlier.end_time <= now - kSlowestAttemptWindow;
  });
  if (slowest_attempts_.size() == kMaxSlowestAttemptCount) slowest_attempts_.pop_back();
  slowest_attempts_.push_back({now, duration, std::move(trace)});
}

void StepDelays::FillReport(TimePoint now, wire::ClusterReport& report) const {
  *report.mutable_step_delays() = totals_;
  completions_.FillReport(*report.mutable_step_delays());
  const auto slowest = std::ranges::upper_bound(slowest_attempts_, now - kSlowestAttemptWindow, {},
                                                &TimedTrace::end_time);
  if (slowest != slowest_attempts_.end()) {
    *report.mutable_step_delays()->mutable_slowest_attempt() = slowest->trace;
  }
  for (wire::NodeReport& entry : *report.mutable_nodes()) {
    wire::NodeDelayReport& delays = *entry.mutable_delays();
    delays.set_total_seconds(ToSeconds(nodes_[NodeId(entry.node())].critical_delay));
    const Delay tail = GetTailDelay(NodeId(entry.node()), now).value_or(Delay());
    delays.set_tail_seconds(static_cast<float>(ToSeconds(tail.duration)));
    delays.set_tail_kind(tail.kind);
  }
}

}  // namespace neurocut::training
