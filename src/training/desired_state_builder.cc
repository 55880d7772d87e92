#include "training/desired_state_builder.h"

#include <algorithm>

#include "replication/lineage.h"
#include "training/large_cluster.h"

namespace neurocut::training {

wire::Envelope DesiredStateBuilder::BuildDesiredState(NodeId server,
                                                      const wire::Timestamp& timestamp,
                                                      const wire::Record* head) {
  wire::Envelope message;
  wire::DesiredState& desired_state = *message.mutable_desired_state();
  *desired_state.mutable_timestamp() = timestamp;
  desired_state.set_epoch(epoch_.value());
  *desired_state.mutable_state() = replicas_.state();
  desired_state.mutable_sync()->set_is_in_view(replicas_.view().Contains(server));
  desired_state.mutable_sync()->set_keeps_old_states(!replicas_.is_every_partition_covered());
  for (const NodeId source : ChooseSources(server))
    desired_state.mutable_sync()->add_sources(source.value());
  if (head != nullptr) {
    if (!head_id_.has_hash() || head_id_.version() != head->version()) {
      head_id_ = replication::MakeRecordId(*head);
    }
    *desired_state.mutable_head() = head_id_;
    checkpoints_.FillRetention(*head, desired_state);
  }
  admin_.FillDesiredState(server, desired_state);
  recovery_.FillDesiredState(server, desired_state);
  checkpoints_.FillDesiredState(server, recovery_.is_active(), desired_state);
  return message;
}

// A restore reaches a large cluster's servers over a status interval. After a takeover, those that
// have begun it would copy the head's state back from the others, only to start again.
bool DesiredStateBuilder::MayBeRestoring(NodeId server) const {
  if (!IsLargeCluster(topology_) || replicas_.IsInSync(server)) return false;
  const auto has_state = [this](PartitionId partition) {
    return std::ranges::any_of(topology_.ListGroupMembers(partition),
                               [this](NodeId member) { return replicas_.IsInSync(member); });
  };
  // Its group may depend on a source outside the view.
  if (replicas_.view().ListGroupMembers(topology_, topology_.GetPartition(server)).empty()) {
    return false;
  }
  for (PartitionId partition; partition.value() < topology_.partition_count;
       partition = partition.GetNext()) {
    if (!has_state(partition)) return true;
  }
  return false;
}

// Serving a copy delays passes, so scorers are spared while two trainers can do it.
std::vector<NodeId> DesiredStateBuilder::ChooseSources(NodeId server) const {
  std::vector<NodeId> members = replicas_.ListSources(server);
  if (recovery_.is_active()) return members;
  if (MayBeRestoring(server)) return {};
  std::vector<NodeId> trainers = members;
  std::erase_if(trainers, [this](NodeId member) { return !roles_.IsTrainer(member); });
  return trainers.size() < 2 ? members : trainers;
}

}  // namespace neurocut::training
