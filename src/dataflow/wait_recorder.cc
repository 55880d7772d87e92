#include "dataflow/wait_recorder.h"

#include <algorithm>
#include <utility>

#include "runtime/quantiles.h"

namespace neurocut::dataflow {
namespace {

// A timer may fire this late on a node that runs normally.
constexpr Duration kTimerTolerance = 10ms;

}  // namespace

WaitRecorder::WaitRecorder(const runtime::Tuning& tuning, TimePoint now)
    : max_wakeup_interval_(std::max(tuning.ping_delay, tuning.pause_timeout / 2) + kTimerTolerance),
      start_time_(now),
      last_time_(now) {}

void WaitRecorder::ObserveTime(TimePoint now) {
  if (now - last_time_ > max_wakeup_interval_) stall_duration_ += now - last_time_;
  last_time_ = std::max(last_time_, now);
}

void WaitRecorder::ObserveMessage(wire::Wait::Kind kind, NodeId sender, TimePoint now) {
  ObserveTime(now);
  OpenWait& wait = open_waits_[kind];
  const Duration running_time = last_time_ - start_time_ - stall_duration_;
  if (wait.message_count++ != 0) wait.delay = running_time - wait.last_running_time;
  wait.last_sender = sender;
  wait.last_running_time = running_time;
  if (kind == wire::Wait::FORWARD_REPLY || kind == wire::Wait::BACKWARD_REPLY) {
    wait.reply_times.push_back(last_time_);
  }
}

void WaitRecorder::FinishWait(wire::Wait::Kind kind, TimePoint now) {
  ObserveTime(now);
  const OpenWait open_wait = std::exchange(open_waits_[kind], {});
  if (open_wait.message_count == 0) return;  // They all came before the start.
  wire::Wait& wait = *trace_.add_waits();
  wait.set_kind(kind);
  wait.set_node(open_wait.last_sender.value());
  wait.set_delay_us(open_wait.delay / 1us);
  wait.set_end_us((last_time_ - start_time_) / 1us);
  const std::vector<TimePoint>& times = open_wait.reply_times;
  if (times.empty()) return;
  const auto get_lead_us = [&](const runtime::Quantile& quantile) {
    return (last_time_ - times[quantile.GetRank(times.size()) - 1]) / 1us;
  };
  wait.set_half_lead_us(get_lead_us(runtime::kQuantiles[0]));
  wait.set_p90_lead_us(get_lead_us(runtime::kQuantiles[1]));
}

void WaitRecorder::FinishInitialWait(wire::Wait::Kind kind, NodeId sender, TimePoint now) {
  open_waits_[kind] = {.message_count = 1};
  ObserveMessage(kind, sender, now);
  FinishWait(kind, now);
}

wire::WaitTrace WaitRecorder::MakeTrace(TimePoint now) {
  ObserveTime(now);
  trace_.set_duration_us((last_time_ - start_time_) / 1us);
  trace_.set_stall_us(stall_duration_ / 1us);
  return trace_;
}

}  // namespace neurocut::dataflow
