#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "runtime/environment.h"

namespace neurocut::state {

// Chooses the peer to ask for the steps after one state, until each has refused. Their delta logs
// reach back to different versions, and the alternative is a transfer of the whole state.
class DeltaSources {
 public:
  // `environment` must outlive this object.
  explicit DeltaSources(runtime::Environment& environment)
      : environment_(environment), rotation_(environment.DrawRandomBits()) {}

  // One of the sources of `plan` that has not refused. It stays the same until that one fails.
  std::optional<NodeId> ChooseSource(const wire::SyncPlan& plan) const;
  // Until when to wait for further sources, once ChooseSource finds none. Just after an absence,
  // the plan omits the peers that still report their links to this server as silent.
  TimePoint GetDeadline() const;

  void HandleRefusal(NodeId source);
  // After a refusal by another source, it counts as one too.
  void HandleTimeout(NodeId source);
  void ForgetRefusals() { refusing_sources_.clear(); }

 private:
  runtime::Environment& environment_;
  uint64_t rotation_;
  std::set<NodeId> refusing_sources_;
  TimePoint first_refusal_time_;
};

}  // namespace neurocut::state
