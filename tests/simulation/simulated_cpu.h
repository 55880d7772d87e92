#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "runtime/environment.h"
#include "tests/simulation/cost_model.h"
#include "tests/simulation/scheduler.h"

namespace neurocut::simulation {

enum class Thread { kEventLoop, kNetwork };
enum class Direction { kIn, kOut };

// Stalls are not included.
struct CpuUsage {
  Duration event_loop_time{};
  Duration network_time{};
  runtime::WorkCounters work;
};

// The cores of one machine under a CostModel. A core runs its charges in the order of the calls.
class SimulatedCpu {
 public:
  // The reference arguments must outlive this object. Unless `has_network_core`, both threads share
  // one core. Draws the machine's speed and the seed of its stalls.
  SimulatedCpu(Scheduler& scheduler, const CostModel& costs, bool has_network_core);

  // The factor by which this machine multiplies every cost.
  double slowdown() const { return slowdown_; }
  void set_slowdown(double slowdown) { slowdown_ = slowdown; }
  const CpuUsage& usage() const { return usage_; }
  CpuUsage TakeUsage() { return std::exchange(usage_, {}); }
  // On a busy host, an idle core or host thread that gets work first waits for a log-normal time
  // with this mean (journal/wakeup-delays.md).
  void set_mean_wakeup_delay(Duration delay) { mean_wakeup_delay_ = delay; }

  // When a thread that gets work at `time` starts it, if it has earlier work until `idle_time`.
  TimePoint DrawStartTime(TimePoint time, TimePoint idle_time);
  // When the host's network thread has passed on a packet that it gets at `time`.
  TimePoint DrawHostExitTime(Direction direction, TimePoint time);
  // Returns the end of the event loop's wakeup delay, or the present time if it has none.
  TimePoint WakeEventLoop();
  // These two return the time at which `thread` has done the charged work.
  TimePoint ChargeTime(Thread thread, Duration cost);
  TimePoint ChargeMessage(Thread thread, uint64_t byte_count);
  // Takes `duration` from every core, after the work that it has been charged.
  void AddStall(Duration duration);
  // Ends the cost model's own stalls.
  void StopStalls() {
    for (Core& core : cores_) core.stall_start_time = core.stall_end_time = kDistantFuture;
  }
  // Charges the event loop.
  void ChargeWork(const runtime::WorkCounters& work);
  // The time at which the event loop has done its charges and, without stalls, `uncharged_work`.
  TimePoint GetEventLoopTime(const runtime::WorkCounters& uncharged_work) const;

 private:
  struct Core {
    Random stall_random;  // Equally seeded in all cores, so that they stall together.
    TimePoint stall_start_time;
    TimePoint stall_end_time;
    TimePoint idle_time = kDistantPast;
  };

  Duration GetWorkCost(const runtime::WorkCounters& work) const;
  void DrawNextStall(Core& core) const;

  Scheduler& scheduler_;
  const CostModel& costs_;
  double slowdown_;
  double network_slowdown_ = 1;
  std::vector<Core> cores_;  // The event loop runs on the first, the network thread on the last.
  CpuUsage usage_;
  Duration mean_wakeup_delay_{};
  Random wakeup_random_{0};
  std::array<TimePoint, 2> host_idle_times_ = {kDistantPast, kDistantPast};  // By Direction.
};

}  // namespace neurocut::simulation
