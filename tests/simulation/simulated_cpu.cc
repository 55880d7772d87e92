#include "tests/simulation/simulated_cpu.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace neurocut::simulation {
namespace {

// Fitted to the delays between two threads of a gateway with 150% steal time.
constexpr double kWakeupDelaySigma = 1.1;
constexpr double kSlowNetworkShare = 0.15;

double DrawStandardNormal(Random& random) {
  const double radius = std::sqrt(-2 * std::log1p(-random.DrawFraction()));
  return radius * std::cos(2 * std::numbers::pi * random.DrawFraction());
}

Duration ScaleDuration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

SimulatedCpu::SimulatedCpu(Scheduler& scheduler, const CostModel& costs, bool has_network_core)
    : scheduler_(scheduler),
      costs_(costs),
      slowdown_(std::pow(costs.max_speed_ratio, scheduler.random().DrawFraction() - 0.5)) {
  Core core{Random(scheduler.random().DrawBits()), kDistantFuture, kDistantFuture};
  if (costs.mean_stall_interval > 0ns) {
    core.stall_end_time = scheduler.now();
    DrawNextStall(core);
  }
  cores_.assign(has_network_core ? 2 : 1, core);
  wakeup_random_ = Random(core.stall_random.DrawBits());
  if (const double quantile = core.stall_random.DrawFraction();
      !has_network_core && quantile < kSlowNetworkShare) {
    network_slowdown_ = std::lerp(costs.max_network_slowdown, 1, quantile / kSlowNetworkShare);
  }
}

TimePoint SimulatedCpu::DrawStartTime(TimePoint time, TimePoint idle_time) {
  if (idle_time >= time || mean_wakeup_delay_ == 0ns) return std::max(time, idle_time);
  const double exponent = DrawStandardNormal(wakeup_random_) - kWakeupDelaySigma / 2;
  return time + ScaleDuration(mean_wakeup_delay_, std::exp(kWakeupDelaySigma * exponent));
}

TimePoint SimulatedCpu::DrawHostExitTime(Direction direction, TimePoint time) {
  if (mean_wakeup_delay_ == 0ns) return time;
  TimePoint& idle_time = host_idle_times_.at(std::to_underlying(direction));
  return idle_time = DrawStartTime(time, idle_time);
}

TimePoint SimulatedCpu::WakeEventLoop() {
  const bool is_delayed = mean_wakeup_delay_ != 0ns && cores_.front().idle_time < scheduler_.now();
  return is_delayed ? ChargeTime(Thread::kEventLoop, 0ns) : scheduler_.now();
}

void SimulatedCpu::DrawNextStall(Core& core) const {
  const double exponential = -std::log1p(-core.stall_random.DrawFraction());
  const double ratio =
      std::pow(ToSeconds(costs_.max_stall_duration) / ToSeconds(costs_.min_stall_duration),
               core.stall_random.DrawFraction());
  core.stall_start_time =
      core.stall_end_time + ScaleDuration(costs_.mean_stall_interval, exponential);
  core.stall_end_time = core.stall_start_time + ScaleDuration(costs_.min_stall_duration, ratio);
}

TimePoint SimulatedCpu::ChargeTime(Thread thread, Duration cost) {
  const bool is_event_loop = thread == Thread::kEventLoop;
  Core& core = is_event_loop ? cores_.front() : cores_.back();
  if (core.idle_time < scheduler_.now()) {
    core.idle_time = DrawStartTime(scheduler_.now(), core.idle_time);
    cost += costs_.wakeup_cost;
  }
  Duration remaining_time =
      ScaleDuration(cost, slowdown_ * (is_event_loop ? 1 : network_slowdown_));
  (is_event_loop ? usage_.event_loop_time : usage_.network_time) += remaining_time;
  while (core.idle_time + remaining_time > core.stall_start_time) {
    remaining_time -= std::max(core.stall_start_time - core.idle_time, 0ns);
    core.idle_time = std::max(core.idle_time, core.stall_end_time);
    DrawNextStall(core);
  }
  return core.idle_time += remaining_time;
}

TimePoint SimulatedCpu::ChargeMessage(Thread thread, uint64_t byte_count) {
  const MessageCost& cost = thread == Thread::kEventLoop ? costs_.event_loop : costs_.network;
  return ChargeTime(
      thread, cost.per_message + ScaleDuration(Duration(byte_count), cost.nanoseconds_per_byte));
}

void SimulatedCpu::AddStall(Duration duration) {
  for (Core& core : cores_) core.idle_time = std::max(core.idle_time, scheduler_.now()) + duration;
}

Duration SimulatedCpu::GetWorkCost(const runtime::WorkCounters& work) const {
  return ScaleDuration(Duration(work.visit_count), costs_.nanoseconds_per_visit) +
         ScaleDuration(Duration(work.gradient_count), costs_.nanoseconds_per_gradient) +
         ScaleDuration(Duration(work.change_count), costs_.nanoseconds_per_change);
}

void SimulatedCpu::ChargeWork(const runtime::WorkCounters& work) {
  usage_.work += work;
  ChargeTime(Thread::kEventLoop, GetWorkCost(work));
}

TimePoint SimulatedCpu::GetEventLoopTime(const runtime::WorkCounters& uncharged_work) const {
  return std::max(scheduler_.now(), cores_.front().idle_time) +
         ScaleDuration(GetWorkCost(uncharged_work), slowdown_);
}

}  // namespace neurocut::simulation
