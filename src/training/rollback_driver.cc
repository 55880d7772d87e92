#include "training/rollback_driver.h"

#include <utility>

namespace neurocut::training {

RollbackDriver::RollbackDriver(const runtime::Topology& topology, Membership& membership,
                               const replication::ReportTable& reports, Recovery& recovery,
                               wire::AdminRequest request, wire::Record snapshot,
                               wire::AttemptId id)
    : topology_(topology),
      membership_(membership),
      reports_(reports),
      recovery_(recovery),
      request_(std::move(request)),
      snapshot_(std::move(snapshot)),
      id_(std::move(id)) {
  NEUROCUT_CHECK(!recovery.is_active());
  Supervise();
}

void RollbackDriver::Supervise() {
  if (phase_ == Phase::kFailed) return;
  phase_ = Phase::kPreparing;
  sources_ = reports_.ListCheckpointReplicas(snapshot_.state());
  if (recovery_.is_rolling_back() ? !recovery_.is_restoring() : CollectResults()) {
    phase_ = Phase::kReady;
  }
}

bool RollbackDriver::CollectResults() {
  std::vector<NodeId> pending_servers;
  std::vector<NodeId> failed_servers;
  for (uint32_t index = 0; index < topology_.partition_count; ++index) {
    const std::vector<NodeId> members =
        membership_.view().ListGroupMembers(topology_, PartitionId(index));
    size_t failed_count = 0;
    for (const NodeId server : members) {
      const wire::ServerStatus* status = membership_.FindStatus(server);
      if (status == nullptr || status->rollback().id() != id_) {
        pending_servers.push_back(server);
      } else if (status->rollback().error_code() != 0) {
        failed_servers.push_back(server);
        if (++failed_count < members.size()) continue;
        HandleGroupFailure(server, status->rollback());
        return false;
      }
    }
  }
  if (!pending_servers.empty()) {
    pending_reason_ =
        "the rollback is being prepared on " + runtime::DescribeNodes(topology_, pending_servers);
    return false;
  }
  membership_.Exclude(failed_servers, "it cannot prepare the rollback");
  return true;
}

void RollbackDriver::HandleGroupFailure(NodeId server, const wire::RollbackResult& result) {
  const bool lacks_memory = static_cast<StatusCode>(result.error_code()) == StatusCode::kOutOfRange;
  if (lacks_memory && request_.allows_downtime() && snapshot_.state() != membership_.state()) {
    pending_reason_ = "the servers are restoring the snapshot, and refuse scores meanwhile";
    return recovery_.StartRollback(snapshot_);
  }
  phase_ = Phase::kFailed;
  error_ =
      MakeError(lacks_memory ? StatusCode::kOutOfRange : StatusCode::kInternal,
                "{} cannot prepare the rollback: {}{}", topology_.GetName(server), result.error(),
                lacks_memory ? "; choose a later snapshot, or allow downtime" : "");
}

void RollbackDriver::FillDesiredState(NodeId server, wire::DesiredState& desired_state) const {
  if (phase_ == Phase::kFailed || recovery_.is_active() || !desired_state.is_in_view()) return;
  *desired_state.mutable_rollback()->mutable_id() = id_;
  wire::CheckpointLocation& location = *desired_state.mutable_rollback()->mutable_snapshot();
  location.set_partition(topology_.GetPartition(server).value());
  *location.mutable_state() = snapshot_.state();
  for (const NodeId source :
       reports_.links().SelectConnected(server, sources_[location.partition()])) {
    location.add_sources(source.value());
  }
}

}  // namespace neurocut::training
