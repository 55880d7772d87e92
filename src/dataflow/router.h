#pragma once
#include <deque>

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "dataflow/hedged_call.h"
#include "dataflow/input_destination_cache.h"
#include "plan/stage_graph.h"

namespace neurocut::dataflow {

class RoutedPass;

// What the passes of one node share: routes, latency estimates and the hedge budget. It hands each
// reply to its RoutedPass. Gateways route scoring passes, and some servers training passes.
class Router {
 public:
  // The arguments must outlive this object, which must outlive its passes.
  Router(FailureDetector& detector, const plan::StageGraph& graph, const RoleAssignment& roles);
  ~Router() { NEUROCUT_CHECK(passes_.empty()); }

  const plan::StageGraph& graph() const { return graph_; }
  ReplicaSelector& selector() { return selector_; }
  void SetView(const runtime::ServerSet& view) {
    selector_.set_view(view);
    bulk_selector_.set_view(view);
  }
  // For training passes; see PreferWeightedNodes. Running passes use the new routes too.
  void SetServerWeights(std::string_view weights);
  // See ReplicaSelector. The running passes hedge their requests to `servers` at once.
  void SetLateServers(runtime::ServerSet servers);
  HedgeBudget& hedge_budget() { return hedge_budget_; }

  void HandleReply(NodeId server, const wire::StageReply& reply);
  void HandleLinkFailure(NodeId peer);
  TimePoint Advance();

 private:
  struct RecentHop { RecentHop(uint64_t id, uint32_t index) : pass_id(id), stage(index) {} uint64_t pass_id; uint32_t stage; TimePoint first_reply_time{}; runtime::ServerSet asked; };
  std::deque<RecentHop> recent_hops_;
  friend class RoutedPass;

  // Follows a change of the roles. Running passes use the new routes too.
  void UpdateRoutes();

  FailureDetector& detector_;
  const plan::StageGraph& graph_;
  const RoleAssignment& roles_;
  std::optional<uint64_t> configuration_number_;  // Of the routes.
  InputDestinationCache input_cache_{graph_};
  std::vector<Route> default_routes_;  // By partition.
  std::vector<Route> routes_;          // Those in use.
  ReplicaSelector selector_;
  ReplicaSelector bulk_selector_;  // Bulk requests wait for others, and delay those little.
  HedgeBudget hedge_budget_;
  std::vector<std::array<HedgePolicy, wire::PassClass_ARRAYSIZE>> hedge_policies_;  // By stage.
  std::vector<HedgePolicy> backward_hedge_policies_;                                // By stage.
  // By partition: a moving average of the replier's latency for retained forward requests.
  std::vector<Duration> group_latencies_;
  uint64_t next_pass_id_;
  std::map<uint64_t, RoutedPass*> passes_;  // Each registers itself for its lifetime.
};

}  // namespace neurocut::dataflow
