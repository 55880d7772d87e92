#include "training/rollback_driver.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

namespace neurocut::training {
namespace {

// A server is too slow if it takes this many times as long as half of its group.
constexpr int kSlowMemberFactor = 4;

}  // namespace

RollbackDriver::RollbackDriver(runtime::Environment& environment, ReplicaTracker& replicas,
                               const replication::ReportTable& reports, Recovery& recovery,
                               wire::AdminRequest request, wire::Record snapshot,
                               wire::AttemptId id)
    : environment_(environment),
      topology_(environment.topology()),
      replicas_(replicas),
      reports_(reports),
      recovery_(recovery),
      request_(std::move(request)),
      snapshot_(std::move(snapshot)),
      id_(std::move(id)),
      sources_(reports.ListCheckpointReplicas(snapshot_.state())) {
  NEUROCUT_CHECK(!recovery.is_active());
}

bool RollbackDriver::Supervise(bool is_awaited) {
  is_ready_ = false;
  if (phase_ == Phase::kViewReplaced ? !recovery_.is_rolling_back() : recovery_.is_active())
    return false;
  // The restoring servers must report that they lack the state, or no recovery would start.
  if (phase_ == Phase::kRestoringHalf && !replicas_.is_every_partition_covered()) return false;
  if (phase_ == Phase::kFailed) return true;
  sources_ = reports_.ListCheckpointReplicas(snapshot_.state());
  // The snapshot becomes the only checkpoint, so it needs the copies of a complete one.
  if (!inventory_.ListUnderReplicated(snapshot_.state()).empty()) {
    // No copy can be replaced, so training must not stay paused.
    if (inventory_.FindUnavailable(snapshot_.state())) return false;
    pending_reason_ = kTooFewCopiesReason;
    // No empty step commits while the view is replaced.
    return phase_ != Phase::kViewReplaced || restoring_servers_.ListServers().empty();
  }
  if (phase_ == Phase::kPreparing) {
    is_ready_ = SupervisePreparation() && is_awaited;
  } else if (phase_ == Phase::kRestoringHalf) {
    is_ready_ = SuperviseRestore(is_awaited);
  } else {
    // Once half of the servers have replaced the view, any delay would make the scores stale.
    is_ready_ =
        !recovery_.is_restoring() && (is_awaited || !restoring_servers_.ListServers().empty());
  }
  return true;
}

bool RollbackDriver::HasWaitedForSlowMembers(PartitionId partition, size_t finished_count,
                                             size_t pending_count) {
  if (pending_count == 0 || finished_count < pending_count) return false;
  const TimePoint now = environment_.GetTime();
  const TimePoint deadline =
      std::max(now + environment_.tuning().replica_wait_timeout,
               phase_start_time_ + kSlowMemberFactor * (now - phase_start_time_));
  return now >= slow_member_deadlines_.try_emplace(partition, deadline).first->second;
}

// Removes the servers that have failed or stalled from the view, if their groups have others that
// are prepared and that the gateways reach.
bool RollbackDriver::SupervisePreparation() {
  std::vector<NodeId> pending_servers;
  std::vector<NodeId> failed_servers;
  std::string stall_reason;
  for (uint32_t index = 0; index < topology_.partition_count; ++index) {
    const size_t earlier_pending_count = pending_servers.size();
    std::optional<NodeId> failed_member;
    std::optional<NodeId> stalled_member;
    bool has_substitute = false;
    size_t finished_count = 0;  // Substitutes, and members that lack the memory.
    for (const NodeId server : replicas_.view().ListGroupMembers(topology_, PartitionId(index))) {
      const wire::ServerStatus* status = replicas_.FindStatus(server);
      if (status == nullptr || status->rollback().id() != id_) {
        pending_servers.push_back(server);
      } else if (const auto code = static_cast<StatusCode>(status->rollback().error_code());
                 code == StatusCode::kOk) {
        if (reports_.IsCutOffFromGateway(server)) continue;
        has_substitute = true;
        ++finished_count;
      } else {
        if (code == StatusCode::kOutOfRange) ++finished_count;
        failed_servers.push_back(server);
        (code == StatusCode::kDeadlineExceeded ? stalled_member : failed_member) = server;
      }
    }
    if (HasWaitedForSlowMembers(PartitionId(index), finished_count,
                                pending_servers.size() - earlier_pending_count)) {
      for (; pending_servers.size() != earlier_pending_count; pending_servers.pop_back()) {
        failed_servers.push_back(pending_servers.back());
      }
    }
    if (has_substitute || pending_servers.size() != earlier_pending_count) continue;
    if (failed_member) {
      HandleGroupFailure(*failed_member, replicas_.FindStatus(*failed_member)->rollback());
      return false;
    }
    if (!stalled_member) continue;
    pending_servers.push_back(*stalled_member);
    stall_reason = fmt::format(" ({}: {})", topology_.GetName(*stalled_member),
                               replicas_.FindStatus(*stalled_member)->rollback().error());
  }
  if (!pending_servers.empty()) {
    pending_reason_ = "the rollback is being prepared on " +
                      runtime::DescribeNodes(topology_, pending_servers) + stall_reason;
    return false;
  }
  replicas_.Exclude(failed_servers, "it cannot prepare the rollback");
  return true;
}

void RollbackDriver::HandleGroupFailure(NodeId server, const wire::RollbackResult& result) {
  if (static_cast<StatusCode>(result.error_code()) != StatusCode::kOutOfRange) {
    return Fail(MakeError(StatusCode::kInternal, "{} cannot prepare the rollback: {}",
                          topology_.GetName(server), result.error()));
  }
  memory_error_ = result.error();
  phase_ = Phase::kRestoringHalf;
  phase_start_time_ = environment_.GetTime();
  slow_member_deadlines_.clear();
}

bool RollbackDriver::HasRestartedRepeatedly(NodeId server) const {
  const wire::ServerStatus* status = replicas_.FindStatus(server);
  const auto found = chosen_incarnations_.find(server);
  return status != nullptr && found != chosen_incarnations_.end() && found->second.size() > 1 &&
         !found->second.contains(status->timestamp().incarnation());
}

bool RollbackDriver::HasRestored(NodeId server) const {
  const wire::ServerStatus* status = replicas_.FindStatus(server);
  return status != nullptr && status->has_state() && status->state() == snapshot_.state();
}

std::vector<NodeId> RollbackDriver::ChooseRestoringServers(PartitionId partition) {
  // Each half serves all scores for a while.
  const auto is_unusable = [this](NodeId server) {
    return !replicas_.IsConnected(server) || reports_.IsCutOffFromGateway(server) ||
           HasRestartedRepeatedly(server);
  };
  std::vector<NodeId> servers = restoring_servers_.ListGroupMembers(topology_, partition);
  std::erase_if(servers, is_unusable);
  if (!servers.empty()) return servers;
  servers = topology_.ListGroupMembers(partition);
  std::erase_if(servers, is_unusable);
  // The others may be stopped at any time, so each half needs an active server if there are two.
  const auto is_active = [this](NodeId server) { return topology_.IsActive(server); };
  if (std::ranges::count_if(servers, is_active) >= 2)
    std::erase_if(servers, std::not_fn(is_active));
  // The first half stays, and with it any server whose disk is stalled. The last members are the
  // trainers, which are idle now.
  std::ranges::stable_partition(servers, [this](NodeId server) {
    return replicas_.FindStatus(server)->failures().is_disk_stalled();
  });
  std::ranges::stable_partition(
      servers, [this](NodeId server) { return replicas_.view().Contains(server); });
  if (servers.size() < 2) return {};
  return {servers.begin() + std::ssize(servers) / 2, servers.end()};
}

bool RollbackDriver::SuperviseRestore(bool is_awaited) {
  for (const NodeId server : topology_.servers()) {
    // It may be only paused, which its next reports show.
    if (replicas_.FindStatus(server) != nullptr && !reports_.IsReportingSteadily(server) &&
        (!replicas_.IsConnected(server) || reports_.IsCutOffFromGateway(server))) {
      pending_reason_ = "a gateway or a server cannot reach " + topology_.GetName(server);
      return false;
    }
  }
  std::vector<NodeId> servers;
  for (PartitionId partition; partition.value() < topology_.partition_count;
       partition = partition.GetNext()) {
    const std::vector<NodeId> members = ChooseRestoringServers(partition);
    if (members.empty()) {
      HandleGroupWithoutSpare(partition, is_awaited);
      return false;
    }
    servers.insert(servers.end(), members.begin(), members.end());
  }
  restoring_servers_ = {};
  for (const NodeId server : servers) {
    restoring_servers_.Insert(server);
    chosen_incarnations_[server].insert(replicas_.FindStatus(server)->timestamp().incarnation());
  }
  replicas_.Exclude(servers, "it restores the snapshot of a rollback");
  std::erase_if(servers, [this](NodeId server) { return HasRestored(server); });
  bool is_waiting = false;
  for (PartitionId partition; partition.value() < topology_.partition_count;
       partition = partition.GetNext()) {
    std::vector<NodeId> members = restoring_servers_.ListGroupMembers(topology_, partition);
    const size_t restored_count =
        std::erase_if(members, [this](NodeId server) { return HasRestored(server); });
    is_waiting |=
        !members.empty() && !HasWaitedForSlowMembers(partition, restored_count, members.size());
  }
  if (is_waiting) {
    pending_reason_ =
        "the snapshot is being restored on " + runtime::DescribeNodes(topology_, servers);
    return false;
  }
  if (!is_awaited) return false;
  for (const NodeId server : servers) restoring_servers_.Erase(server);
  phase_ = Phase::kViewReplaced;
  recovery_.StartRollback(snapshot_, restoring_servers_);
  return true;
}

void RollbackDriver::HandleGroupWithoutSpare(PartitionId partition, bool is_awaited) {
  if (!request_.allows_downtime()) {
    return Fail(MakeError(StatusCode::kOutOfRange,
                          "{}, and partition {} has no second running server that the gateways and "
                          "the other groups reach; choose a later snapshot, or allow downtime",
                          memory_error_, partition.value()));
  }
  if (!is_awaited) return;
  pending_reason_ = "all servers restore the snapshot, and refuse scores meanwhile";
  environment_.Log(runtime::Severity::kWarning, pending_reason_);
  phase_ = Phase::kViewReplaced;
  restoring_servers_ = {};
  recovery_.StartRollback(snapshot_, {});
}

void RollbackDriver::Fail(Status error) {
  phase_ = Phase::kFailed;
  error_ = std::move(error);
}

void RollbackDriver::FillDesiredState(NodeId server, wire::DesiredState& desired_state) const {
  const PartitionId partition = topology_.GetPartition(server);
  const auto add_sources = [&](google::protobuf::RepeatedField<uint32_t>& sources) {
    for (const NodeId source :
         reports_.links().SelectConnected(server, sources_[partition.value()])) {
      sources.Add(source.value());
    }
  };
  if (phase_ == Phase::kPreparing && desired_state.sync().is_in_view()) {
    *desired_state.mutable_rollback()->mutable_id() = id_;
    wire::CheckpointLocation& location = *desired_state.mutable_rollback()->mutable_snapshot();
    location.set_partition(partition.value());
    *location.mutable_state() = snapshot_.state();
    add_sources(*location.mutable_sources());
  } else if (phase_ == Phase::kRestoringHalf && restoring_servers_.Contains(server)) {
    *desired_state.mutable_state() = snapshot_.state();
    desired_state.mutable_sync()->set_is_restoring(true);
    // A late message then cannot make the server restore again after the commit.
    desired_state.mutable_sync()->set_is_in_view(HasRestored(server));
    desired_state.mutable_sync()->clear_sources();
    add_sources(*desired_state.mutable_sync()->mutable_checkpoint_replicas());
  }
}

}  // namespace neurocut::training
