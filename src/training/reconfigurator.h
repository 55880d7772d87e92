#pragma once

#include <map>
#include <optional>
#include <string>

#include "replication/report_table.h"
#include "training/checkpoint_inventory.h"
#include "training/configuration_change.h"
#include "training/repair_policy.h"

namespace neurocut::training {

// Completes the changes of the configuration that have begun, and begins repairs. The node states
// in the committed configuration are its only lasting input, so the next coordinator resumes.
class Reconfigurator {
 public:
  // The reference arguments must outlive this object. A `repair_delay` of 0 turns repairs off.
  Reconfigurator(runtime::Environment& environment, const ReplicaTracker& replicas,
                 const replication::ReportTable& reports, Duration repair_delay);

  // The outcome of an operator's request; see PlanChange.
  StatusOr<wire::Configuration> PlanRequestedChange(const wire::ConfigurationChange& change) const;
  // Call it between steps, once the servers have reported. Returns whether
  // automatic_configuration() must be committed now. `state` is that at `head`.
  bool DecideAutomaticChange(const wire::AdminState& state, const wire::Record& head);
  const wire::Configuration& automatic_configuration() const { return automatic_.value(); }

  void FillDesiredState(NodeId server, wire::DesiredState& desired_state) const;
  void FillReport(wire::ClusterReport& report) const;

 private:
  // Of a node that is not active, as this coordinator has observed it.
  struct Progress {
    uint64_t change_number = 0;
    TimePoint start_time;
    uint64_t start_state_version = 0;     // An outgoing server has trained up to this one.
    std::optional<TimePoint> ready_time;  // Since then it has waited for nothing.
    std::string awaited;                  // Empty once the change may complete.
  };

  ServerHealth AssessServers() const;
  // Each returns what the node waits for, or an empty string.
  std::string DescribeJoin(NodeId node) const;
  std::string DescribeDrain(NodeId node, const Progress& progress, const ServerHealth& health,
                            const std::string& missing_copies) const;
  std::string DescribeMissingCopies(const wire::AdminState& state, const wire::Record& head) const;
  // A stalled disk still lists its copies, but may never deliver them.
  bool HoldsNeededCopy(NodeId node, const wire::AdminState& state, const wire::Record& head) const;
  std::string_view DescribeMissingSnapshotCopies(const wire::StateId& state) const;
  void UpdateProgress(const wire::AdminState& state, const wire::Record& head,
                      const ServerHealth& health);
  // Ready servers wait for half of the running joiners, for a time that grows with the cluster.
  void DelayEarlyActivations();
  std::vector<ServerMove> PlanRepairs(const ServerHealth& health);
  std::optional<wire::Configuration> PlanAutomaticChange(const ServerHealth& health);

  runtime::Environment& environment_;
  const runtime::Topology& topology_;
  const ReplicaTracker& replicas_;
  const replication::ReportTable& reports_;
  const CheckpointInventory inventory_{topology_, replicas_};
  const Duration repair_delay_;
  std::map<NodeId, Progress> progress_;
  std::optional<wire::Configuration> automatic_;
  TimePoint next_check_time_ = kDistantPast;
  TimePoint last_widespread_silence_time_ = kDistantPast;
  std::string repair_detail_;
};

}  // namespace neurocut::training
