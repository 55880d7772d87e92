#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "runtime/environment.h"
#include "training/attempt.h"
#include "training/pass_plan.h"

namespace neurocut::training {

// The first phase of an attempt, on the coordinator: it hands the passes to the routers and adds up
// their reports. The passes leave gradients on the servers.
class PassPhase {
 public:
  // The arguments must outlive this object.
  PassPhase(runtime::Environment& environment, const model::ModelSettings& settings,
            const AttemptPlan& plan);

  bool is_complete() const { return waiting_.empty() && running_.empty(); }
  // Whether some rows have cost many times their estimate.
  bool has_exceeded_budget() const { return has_exceeded_budget_; }
  const StepSummary& summary() const { return summary_; }
  uint64_t work() const { return work_; }
  // For each server, the backward requests that it has answered.
  const std::vector<uint32_t>& backward_counts() const { return backward_counts_; }
  std::vector<NodeId> ListBusyRouters() const;
  // Absent unless the pass is running.
  std::optional<TimePoint> FindDispatchTime(uint32_t pass_number) const;

  void DispatchPasses();
  std::optional<AttemptFailure> HandleReport(NodeId router, const wire::PassReport& report);

 private:
  struct RunningPass {
    size_t router_index = 0;
    PassPlan slices;
    TimePoint dispatch_time;
  };
  struct BatchProgress {
    uint64_t visit_count = 0;
    uint64_t work = 0;  // Its rows' share of the work of their passes.
    bool has_gradients = false;
  };

  wire::Envelope MakeRequest() const;
  bool IsWellFormed(const PassPlan& slices, const wire::PassReport& report) const;
  void AddResults(const PassPlan& slices, const wire::PassReport& report);

  runtime::Environment& environment_;
  const model::ModelSettings& settings_;
  const AttemptPlan& plan_;

  std::deque<PassPlan> waiting_;
  std::map<uint32_t, RunningPass> running_;  // By number.
  uint32_t next_pass_number_ = 0;
  std::vector<float> positions_;          // By pass number. The passes of a split repeat them.
  std::vector<uint32_t> running_counts_;  // For each of plan_.routers.

  std::vector<BatchProgress> batch_progress_;
  std::vector<uint32_t> backward_counts_;
  StepSummary summary_;
  uint64_t work_ = 0;
  bool has_exceeded_budget_ = false;
};

}  // namespace neurocut::training
