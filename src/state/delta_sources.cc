#include "state/delta_sources.h"

namespace neurocut::state {

std::optional<NodeId> DeltaSources::ChooseSource(const wire::SyncPlan& plan) const {
  for (int offset = 0; offset < plan.sources_size(); ++offset) {
    const NodeId source(plan.sources(static_cast<int>((rotation_ + offset) % plan.sources_size())));
    if (!refusing_sources_.contains(source)) return source;
  }
  return std::nullopt;
}

TimePoint DeltaSources::GetDeadline() const {
  const runtime::Topology& topology = environment_.topology();
  const uint32_t peer_count =
      topology.GetReplicaCount(topology.GetPartition(environment_.self())) - 1;
  if (refusing_sources_.size() >= peer_count) return kDistantPast;
  return first_refusal_time_ + environment_.tuning().link_timeout;
}

void DeltaSources::HandleRefusal(NodeId source) {
  if (refusing_sources_.empty()) first_refusal_time_ = environment_.GetTime();
  refusing_sources_.insert(source);
}

void DeltaSources::HandleTimeout(NodeId source) {
  ++rotation_;
  if (!refusing_sources_.empty()) HandleRefusal(source);
}

}  // namespace neurocut::state
