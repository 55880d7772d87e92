#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "runtime/identifiers.h"
#include "tests/simulation/observer.h"
#include "tests/simulation/scheduler.h"

namespace neurocut::simulation {

// Checks, from the messages and the register, that each row of a committed batch is in exactly one
// execution of the cut and no other row is, that all groups use the same cut, that an attempt's cut
// never changes, and that no gradient is used on another base state than it was computed on.
class CutChecker final : public Observer {
 public:
  // `scheduler` must outlive this object.
  explicit CutChecker(Scheduler& scheduler) : scheduler_(scheduler) {}

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override;
  void OnDecision(const wire::Decision& decision, bool is_late) override;

 private:
  // A batch keeps it when a long step copies its segment.
  struct BatchIdentity {
    std::string producer_id;
    uint64_t sequence = 0;
    size_t row_count = 0;

    auto operator<=>(const BatchIdentity&) const = default;
  };
  struct Execution {
    wire::TrainingRequest::Pass plan;
    std::vector<uint32_t> gradient_servers;  // Empty until it has completed.
  };
  // What one attempt has planned.
  struct Passes {
    wire::StateId base;
    std::map<uint32_t, Execution> executions;  // By number.
  };
  struct Cut {
    wire::AttemptId first_attempt;
    std::map<uint32_t, std::multiset<uint64_t>> task_ids;  // By contributor.
  };

  void CheckBase(const wire::AttemptId& first_attempt, const wire::StateId& base);
  void AddPrepare(const wire::Prepare& prepare);
  // Also checks that `cut` has each backward request of those executions once, and no other.
  std::vector<const Execution*> ListExecutions(const Passes& passes, const Cut& cut);
  void CheckRows(const Passes& passes, const Cut& cut, const wire::Record& record);

  Scheduler& scheduler_;
  std::map<runtime::SegmentKey, std::vector<BatchIdentity>> segments_;
  std::map<wire::AttemptId, Passes> passes_;
  std::map<wire::AttemptId, Cut> cuts_;  // Until they are committed.
};

}  // namespace neurocut::simulation
