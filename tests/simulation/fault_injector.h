#pragma once

#include <map>
#include <optional>
#include <vector>

#include "tests/simulation/simulation.h"

namespace neurocut::simulation {

// Independent fault workloads. Each seed enables a random subset, so that no kind of fault hides
// the bugs that only another one shows.
//
// The faults stay within what the design tolerates: disks are damaged one at a time, each after
// every node has been HEALTHY, and never one that holds the only copy.
class FaultInjector final : public Observer {
 public:
  static constexpr Duration kMaxFaultDuration = 8s;

  // `simulation` must outlive this object, and this object every run of its scheduler.
  FaultInjector(Simulation& simulation, Duration duration);

  bool has_latent_damage() const { return !roles_with_latent_damage_.empty(); }
  // When the last full disk of a controller gets free space again.
  TimePoint controller_disk_release_time() const { return controller_disk_release_time_; }

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override;
  void OnDecision(const wire::Decision& decision, bool is_late) override;

 private:
  using Fault = void (FaultInjector::*)();

  // Injects `fault` repeatedly, with random gaps of up to `max_gap`.
  void Repeat(Fault fault, Duration max_gap);
  Duration DrawFaultDuration();
  // The coordinator and the other controllers get a fair share, however many servers there are.
  NodeId DrawNode();
  std::vector<NodeId> DrawSubset(double probability);
  void KillOrPause(NodeId node);
  void Kill(NodeId node);
  void Isolate(const std::vector<NodeId>& nodes);

  void KillNode();
  void PauseNode();
  void SlowNode();
  void CutNetwork();
  void DegradeLinks();
  void DegradeRegister();
  void ArmMessageTrigger();
  void ArmCommitTrigger();
  void LoseAllPower();
  void KillGroup();
  void FillDisk();
  void DamageDisk();
  void CorruptFile(NodeId node);
  void FireTrigger(NodeId node);

  Simulation& simulation_;
  Scheduler& scheduler_;
  Random& random_;
  SimulatedCluster& cluster_;
  const runtime::Topology& topology_;
  const TimePoint end_time_;

  std::vector<wire::Envelope::BodyCase> message_triggers_;
  bool has_commit_trigger_ = false;

  std::map<NodeId, SimulatedDisk::Image> old_images_;
  TimePoint controller_disk_release_time_ = kDistantPast;
  TimePoint damage_visible_time_ = kDistantPast;  // When reports show the last damage.
  // Damage that no node may have noticed yet rules out more damage to disks of that role.
  std::vector<runtime::Role> roles_with_latent_damage_;
};

}  // namespace neurocut::simulation
