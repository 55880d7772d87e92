#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "runtime/environment.h"
#include "training/attempt.h"
#include "training/cut.h"

namespace neurocut::training {

// The passes of a step, on the coordinator: it hands their executions to the routers, and chooses
// one finished execution of each pass. The executions leave gradients on the servers.
//
// A pass is executed again if each of its executions depends on an avoided server: on its router
// while it runs, and afterwards on the servers that hold its gradients
// (journal/retained-passes.md).
class PassPhase {
 public:
  // The arguments must outlive this object.
  PassPhase(runtime::Environment& environment, const model::ModelSettings& settings,
            const AttemptPlan& plan);

  // Whether each pass has a finished execution whose gradients are on no avoided server.
  bool is_complete() const { return unfinished_count_ == 0; }
  // Whether some rows have cost many times their estimate.
  bool has_exceeded_budget() const { return has_exceeded_budget_; }
  // Once it is false, it stays so, and no server is avoided.
  bool may_repeat() const { return may_repeat_; }
  // Whether `server` has gradients of a finished execution.
  bool HoldsGradients(NodeId server) const { return gradient_holders_.Contains(server); }
  // Those that run an execution of an unfinished pass, and are not avoided.
  std::vector<NodeId> ListBusyRouters() const;
  // Absent unless the execution is running, and its pass is unfinished.
  std::optional<TimePoint> FindDispatchTime(uint32_t execution_number) const;
  // Requires is_complete(). Sets the logits of the batches.
  Cut MakeCut() const;

  // Replaces the servers of the last call. Some router must remain.
  void AvoidServers(const runtime::ServerSet& servers);
  void StopRepeating();
  void DispatchPasses();
  std::optional<AttemptFailure> HandleReport(NodeId router, const wire::PassReport& report);

 private:
  struct Pass {
    PassPlan slices;  // Empty once the pass has been split, or its batches are rejected.
    float position = 0;
    bool is_retained = false;
    bool is_waiting = false;  // It is in waiting_.
    bool is_finished = false;
    bool has_counted_work = false;
    std::vector<uint32_t> execution_numbers;
  };
  struct Execution {
    size_t pass_index = 0;
    size_t router_index = 0;
    TimePoint dispatch_time;
    bool is_running = true;
    std::optional<wire::PassReport> report;  // Only a COMPLETED one.
  };
  struct BatchProgress {
    uint64_t visit_count = 0;
    uint64_t work = 0;  // Its rows' share of the work of their passes.
    bool has_gradients = false;
  };

  // The new passes run before the waiting ones.
  void AddPasses(std::vector<PassPlan> plans);
  const Execution* FindUsableExecution(const Pass& pass) const;
  bool IsAwaited(const Execution& execution) const;
  // Updates is_finished, and queues the pass if no execution will finish it.
  void UpdatePass(size_t pass_index);
  std::optional<size_t> ChooseRouter() const;
  wire::Envelope MakeRequest() const;
  std::optional<AttemptFailure> HandleOutcome(NodeId router, const wire::PassReport& report);
  bool IsWellFormed(const PassPlan& slices, const wire::PassReport& report) const;
  void RejectCostlyBatches(Pass& pass, const wire::PassReport& report);

  runtime::Environment& environment_;
  const model::ModelSettings& settings_;
  const AttemptPlan& plan_;

  std::deque<Pass> passes_;
  std::deque<Execution> executions_;      // By number.
  std::deque<size_t> waiting_;            // Indices of passes.
  size_t unfinished_count_ = 0;           // Of passes_.
  std::vector<float> positions_;          // Of the first passes. Those of a split repeat them.
  std::vector<uint32_t> running_counts_;  // For each of plan_.routers.
  runtime::ServerSet avoided_servers_;
  runtime::ServerSet gradient_holders_;
  bool may_repeat_;

  std::vector<BatchProgress> batch_progress_;
  bool has_exceeded_budget_ = false;
};

}  // namespace neurocut::training
