#include "dataflow/router.h"

#include "dataflow/routed_pass.h"

namespace neurocut::dataflow {
namespace {

// Enough to move every partition's requests through several failed replicas at once.
constexpr double kHedgeCreditPerPartition = 6;

}  // namespace

Router::Router(FailureDetector& detector, const plan::StageGraph& graph,
               const RoleAssignment& roles, bool is_scoring)
    : detector_(detector),
      graph_(graph),
      selector_(detector),
      bulk_selector_(detector),
      hedge_budget_(detector.tuning().max_hedge_share,
                    kHedgeCreditPerPartition * detector.topology().partition_count),
      hedge_policies_(graph.stage_count()),
      next_pass_id_(detector.DrawRandomBits() >> 1) {
  for (uint32_t partition = 0; partition < detector.topology().partition_count; ++partition) {
    routes_.push_back(roles.GetRoute(detector.self(), PartitionId(partition), is_scoring));
  }
  if (detector.topology().GetRole(detector.self()) != runtime::Role::kGateway) return;
  for (const bool is_dedicated : {false, true}) {
    std::vector<NodeId> nodes = roles.ListScoringRouters(is_dedicated);
    const size_t count = nodes.size();
    std::ranges::rotate(
        nodes, nodes.begin() + count * detector.topology().GetGatewayIndex(detector.self()) /
                                   detector.topology().gateway_count);
    delegation_routes_[is_dedicated] = {nodes, uint32_t(count),
                                        uint32_t(count / detector.topology().gateway_count + 1)};
  }
}

void Router::HandleScoringReply(NodeId server, const wire::ScoringReply& reply) {
  const auto found = passes_.find(reply.pass_id());
  if (found == passes_.end() || !found->second->delegation_) return;
  RoutedPass& pass = *found->second;
  pass.delegation_->HandleReply(server);
  pass.delegation_.reset();
  pass.delegated_result_ = {reply.is_over_budget(), reply.work()};
  for (int row = 0; row < reply.logits_size(); ++row)
    pass.delegated_result_->rows.push_back({reply.logits(row), reply.is_over_work_limit(row)});
}

void Router::HandleReply(NodeId server, const wire::StageReply& reply) {
  if (const auto found = passes_.find(reply.pass_id()); found != passes_.end()) {
    found->second->HandleReply(server, reply);
  }
}

void Router::HandleLinkFailure(NodeId peer) {
  for (const auto& [id, pass] : passes_) pass->HandleRefusal(peer, "");
}

TimePoint Router::Advance() {
  TimePoint next_time = kDistantFuture;
  for (const auto& [id, pass] : passes_) next_time = std::min(next_time, pass->Advance());
  return next_time;
}

}  // namespace neurocut::dataflow
