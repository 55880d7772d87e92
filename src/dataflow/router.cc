#include "dataflow/router.h"

#include "dataflow/replica_weights.h"
#include "dataflow/routed_pass.h"

namespace neurocut::dataflow {
namespace {

// Enough to move every partition's requests through several failed replicas at once.
constexpr double kHedgeCreditPerPartition = 6;

}  // namespace

Router::Router(FailureDetector& detector, const plan::StageGraph& graph,
               const RoleAssignment& roles)
    : detector_(detector),
      graph_(graph),
      roles_(roles),
      default_routes_(detector.topology().partition_count),
      routes_(default_routes_),
      selector_(detector),
      bulk_selector_(detector),
      hedge_budget_(detector.tuning().passes.max_hedge_share,
                    kHedgeCreditPerPartition * detector.topology().partition_count),
      hedge_policies_(graph.stage_count()),
      backward_hedge_policies_(graph.stage_count()),
      group_latencies_(detector.topology().partition_count),
      next_pass_id_(detector.DrawRandomBits() >> 1) {
  UpdateRoutes();
  selector_.is_live = true;
  for (auto& policies : hedge_policies_) {
    policies[wire::BULK_SCORING].set_live_policy(policies[wire::LIVE_SCORING]);
  }
}

void Router::UpdateRoutes() {
  if (configuration_number_ == roles_.configuration_number()) return;
  configuration_number_ = roles_.configuration_number();
  for (uint32_t partition = 0; partition < routes_.size(); ++partition) {
    routes_[partition] = default_routes_[partition] =
        roles_.GetRoute(detector_.self(), PartitionId(partition));
  }
}

void Router::SetServerWeights(std::string_view weights) {
  UpdateRoutes();
  for (size_t partition = 0; partition < routes_.size(); ++partition) {
    routes_[partition] = PreferWeightedNodes(default_routes_[partition], weights);
  }
}

void Router::SetLateServers(runtime::ServerSet servers) {
  selector_.set_late_servers(std::move(servers));
  for (const auto& [id, pass] : passes_) pass->next_check_time_ = kDistantPast;
}

void Router::HandleReply(NodeId server, const wire::StageReply& reply) {
  for (RecentHop& hop : recent_hops_) {
    if (hop.pass_id != reply.pass_id() || hop.stage != reply.stage_index() || reply.is_declined() || !hop.asked.Contains(server)) continue;
    if (hop.first_reply_time == TimePoint()) hop.first_reply_time = detector_.GetTime();
    selector_.RecordLag(server, detector_.GetTime() - hop.first_reply_time);
  }
  if (const auto found = passes_.find(reply.pass_id()); found != passes_.end()) {
    found->second->HandleReply(server, reply);
  }
}

void Router::HandleLinkFailure(NodeId peer) {
  for (const auto& [id, pass] : passes_) pass->HandleRefusal(peer, "");
}

TimePoint Router::Advance() {
  UpdateRoutes();
  TimePoint next_time = kDistantFuture;
  for (const auto& [id, pass] : passes_) next_time = std::min(next_time, pass->Advance());
  return next_time;
}

}  // namespace neurocut::dataflow
