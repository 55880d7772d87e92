#pragma once

#include <map>
#include <set>
#include <string>

#include "tests/simulation/admin_client.h"

namespace neurocut::simulation {

wire::AdminRequest MakeChangeRequest(wire::ConfigurationChange change);

// Adds, drains and removes nodes, and checks every committed configuration and every attempt. The
// cluster needs ClusterOptions::max_added_node_count.
class NodeChanges final : public Observer {
 public:
  // The arguments must outlive this object.
  NodeChanges(Simulation& run, AdminClient& admin);
  ~NodeChanges() override { run_.cluster.RemoveObserver(*this); }

  // The states that committed configurations have given to any node.
  const std::set<runtime::NodeState>& reached_states() const { return reached_states_; }
  uint64_t move_count() const { return move_count_; }

  // Each new server is in the zone after that of the last one.
  wire::ConfigurationChange MakeAddition(uint32_t server_count, uint32_t gateway_count = 0);
  // Starts random changes, also concurrent and unsafe ones, until `end_time`.
  void StartRandomChanges(Duration max_gap, TimePoint end_time);
  // Until `end_time`, servers lose their power for long enough to start and often end a repair.
  void StartRandomLosses(TimePoint end_time);
  // Runs until no node is joining, leaving or moving. Records a failure if that takes a minute.
  void ExpectCompletion();

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override;
  void OnDecision(const wire::Decision& decision, bool is_late) override;

 private:
  wire::ConfigurationChange DrawChange();
  void CheckSuccessor(const wire::Record& record, const runtime::Topology& next);

  Simulation& run_;
  AdminClient& admin_;
  runtime::Topology committed_;
  uint64_t state_version_;  // Of the last record.
  uint32_t added_count_ = 0;
  uint64_t move_count_ = 0;
  std::set<runtime::NodeState> reached_states_;
  // The configuration of the coordinator when it sent an attempt's first message.
  std::map<wire::AttemptId, uint64_t> attempt_configurations_;
};

}  // namespace neurocut::simulation
