#pragma once

#include <map>
#include <set>

#include "runtime/identifiers.h"
#include "tests/simulation/observer.h"
#include "tests/simulation/scheduler.h"

namespace neurocut::simulation {

// Checks that commits and answers wait until a majority of controllers has reported its writes as
// synced. Few power failures fall into these short windows, so the outcome alone rarely shows a
// bug.
class DurabilityChecker final : public Observer {
 public:
  // The reference arguments must outlive this object.
  DurabilityChecker(Scheduler& scheduler, const runtime::Topology& topology)
      : scheduler_(scheduler), topology_(topology) {}

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override;
  void OnDecision(const wire::Decision& decision, bool is_late) override;

 private:
  bool IsPublished(uint64_t version) const;

  Scheduler& scheduler_;
  const runtime::Topology& topology_;
  std::map<runtime::SegmentKey, std::set<NodeId>> segment_replicas_;
  std::map<NodeId, uint64_t> durable_versions_;  // The highest that each controller has reported.
};

}  // namespace neurocut::simulation
