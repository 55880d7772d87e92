#pragma once

#include <string>
#include <vector>

#include "training/membership.h"
#include "training/recovery.h"

namespace neurocut::training {

// Brings the servers to where one attempt without batches can commit a snapshot's parameters as the
// next version. It commits nothing, so the coordinator may discard it at any time.
//
// Every server in the view prepares the snapshot beside its newest state. If they lack the memory
// and downtime is allowed, they restore the snapshot instead, as they would a checkpoint.
class RollbackDriver {
 public:
  enum class Phase { kPreparing, kReady, kFailed };

  // The reference arguments must outlive this object. No attempt before `id` may commit.
  RollbackDriver(const runtime::Topology& topology, Membership& membership,
                 const replication::ReportTable& reports, Recovery& recovery,
                 wire::AdminRequest request, wire::Record snapshot, wire::AttemptId id);

  Phase phase() const { return phase_; }
  const wire::AdminRequest& request() const { return request_; }
  const wire::Record& snapshot() const { return snapshot_; }
  const wire::AttemptId& id() const { return id_; }
  const std::string& pending_reason() const { return pending_reason_; }
  // Requires the phase kFailed.
  const Status& error() const { return error_; }

  void Supervise();
  void FillDesiredState(NodeId server, wire::DesiredState& desired_state) const;

 private:
  // Returns whether every server in the view has prepared the rollback. It removes those that have
  // failed from the view, unless a group would be left empty.
  bool CollectResults();
  void HandleGroupFailure(NodeId server, const wire::RollbackResult& result);

  const runtime::Topology& topology_;
  Membership& membership_;
  const replication::ReportTable& reports_;
  Recovery& recovery_;
  const wire::AdminRequest request_;
  const wire::Record snapshot_;
  const wire::AttemptId id_;
  Phase phase_ = Phase::kPreparing;
  std::vector<std::vector<NodeId>> sources_;  // By partition.
  std::string pending_reason_;
  Status error_;
};

}  // namespace neurocut::training
