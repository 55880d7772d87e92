#pragma once

#include <map>
#include <optional>

#include "bench/simulation/run_summary.h"
#include "tests/simulation/simulated_cluster.h"

namespace neurocut::simulation {

// Polls the status like a monitoring system, and sums the growth of its wire::StepDelayReport over
// all coordinators. What a coordinator traces after its last report is missed.
class TraceCollector {
 public:
  // The arguments must outlive this object, and it must outlive every run of `scheduler`. It polls
  // from now until `end_time`.
  TraceCollector(Scheduler& scheduler, SimulatedCluster& cluster, TimePoint end_time);

  // Requires summary.applied_rows_per_second.
  void FillSummary(RunSummary& summary) const;

 private:
  void PollStatus();

  Scheduler& scheduler_;
  SimulatedCluster& cluster_;
  const TimePoint end_time_;
  std::optional<wire::StepDelayReport> first_report_;
  std::map<uint64_t, wire::StepDelayReport> last_reports_;  // By epoch.
  TimePoint first_report_time_;
  TimePoint last_report_time_;
};

}  // namespace neurocut::simulation
