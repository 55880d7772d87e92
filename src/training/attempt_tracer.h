#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "dataflow/wait_recorder.h"
#include "runtime/environment.h"
#include "training/step_delays.h"

namespace neurocut::training {

// Joins the servers' traces of one attempt into its critical path, which it follows backward from
// the last report:
//
//   router <- rows, replies      contributor -> owner -> member -> leader -> coordinator
//
// Each node measures durations on its own clock. Traces come from other nodes, so invalid waits are
// ignored.
class AttemptTracer {
 public:
  // The reference arguments must outlive this object.
  AttemptTracer(const runtime::Environment& environment, StepDelays& delays, uint64_t base_version);
  AttemptTracer(const AttemptTracer&) = delete;
  AttemptTracer& operator=(const AttemptTracer&) = delete;
  // Adds the attempt to `delays`, however it has ended. The commit phase lasts until now.
  ~AttemptTracer();

  // Call it whenever the coordinator runs.
  void ObserveTime() { own_waits_.ObserveTime(environment_.GetTime()); }
  void ObservePass(NodeId router, TimePoint dispatch_time, const wire::WaitTrace& trace);
  void ObservePrepareStart();
  void ObservePrepared(NodeId leader, const wire::Prepared& report);
  // The attempt has waited for the preparation of `server` until now, and goes on without it.
  void ObserveDroppedServer(NodeId server);
  void ObservePrepareEnd() { prepare_end_time_ = environment_.GetTime(); }
  // The attempt will be discarded because of `servers`.
  void ObserveFailure(std::span<const NodeId> servers);

 private:
  // A report to the coordinator.
  struct Report {
    NodeId sender;
    Duration round_trip{};
    wire::WaitTrace trace;
    Duration request_delay{};  // From the attempt's start to the request.
  };

  wire::WaitTrace RemoveInvalidWaits(wire::WaitTrace trace) const;
  void AddSample(const wire::Wait& wait);
  void AddCriticalWait(wire::Wait wait);
  // Samples the delays of the senders themselves. Returns those of the last report.
  std::vector<wire::Wait> TraceSenders(std::span<const Report> reports, wire::Wait::Kind kind);
  void TracePasses();
  // Returns nullptr if `server` has reported no such wait of its preparation.
  const wire::Wait* FindWait(NodeId server, wire::Wait::Kind kind) const;
  // `wait` without the part of its delay for which its sender had itself waited for others.
  wire::Wait SubtractUpstreamDelay(wire::Wait wait) const;
  void TracePreparation();
  // The arguments count from the attempt's start. A server's times lack the transit of its request.
  void TraceCompletions(Duration prepare_delay, Duration commit_delay);

  const runtime::Environment& environment_;
  StepDelays& delays_;
  const TimePoint start_time_;
  dataflow::WaitRecorder own_waits_;  // Only for the coordinator's stalls.
  std::optional<TimePoint> prepare_start_time_;
  std::optional<TimePoint> prepare_end_time_;
  std::vector<Report> pass_reports_;   // In the order of arrival.
  std::vector<Report> group_reports_;  // Likewise, and only the last one of each leader.
  std::map<NodeId, wire::WaitTrace> member_traces_;
  std::vector<wire::Wait> final_waits_;  // For the last dropped server, or for the failure.
  wire::AttemptTrace trace_;
};

}  // namespace neurocut::training
