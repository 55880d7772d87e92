#pragma once

#include <cstdint>
#include <vector>

#include "runtime/environment.h"
#include "tests/simulation/cost_model.h"
#include "tests/simulation/scheduler.h"

namespace neurocut::simulation {

enum class Thread { kEventLoop, kNetwork };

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
  const CpuUsage& usage() const { return usage_; }
  CpuUsage TakeUsage() { return std::exchange(usage_, {}); }

  // These two return the time at which `thread` has done the charged work.
  TimePoint ChargeTime(Thread thread, Duration cost);
  TimePoint ChargeMessage(Thread thread, uint64_t byte_count);
  // Takes `duration` from every core, after the work that it has been charged.
  void AddStall(Duration duration);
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
  std::vector<Core> cores_;  // The event loop runs on the first, the network thread on the last.
  CpuUsage usage_;
};

}  // namespace neurocut::simulation
