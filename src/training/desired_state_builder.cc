#include "training/desired_state_builder.h"

#include "replication/lineage.h"

namespace neurocut::training {

wire::Envelope DesiredStateBuilder::BuildDesiredState(NodeId server,
                                                      const wire::Timestamp& timestamp,
                                                      const wire::Record* head) const {
  wire::Envelope message;
  wire::DesiredState& desired_state = *message.mutable_desired_state();
  *desired_state.mutable_timestamp() = timestamp;
  desired_state.set_epoch(epoch_.value());
  *desired_state.mutable_state() = replicas_.state();
  desired_state.mutable_sync()->set_is_in_view(replicas_.view().Contains(server));
  for (const NodeId source : ChooseSources(server))
    desired_state.mutable_sync()->add_sources(source.value());
  if (head != nullptr) {
    *desired_state.mutable_head() = replication::MakeRecordId(*head);
    checkpoints_.FillRetention(*head, desired_state);
  }
  admin_.FillDesiredState(server, desired_state);
  recovery_.FillDesiredState(server, desired_state);
  checkpoints_.FillDesiredState(server, recovery_.is_active(), desired_state);
  return message;
}

// Serving a copy delays passes, so scorers are spared while two trainers can do it.
std::vector<NodeId> DesiredStateBuilder::ChooseSources(NodeId server) const {
  std::vector<NodeId> members = replicas_.ListSources(server);
  if (recovery_.is_active()) return members;
  std::vector<NodeId> trainers = members;
  std::erase_if(trainers, [this](NodeId member) { return !roles_.IsTrainer(member); });
  return trainers.size() < 2 ? members : trainers;
}

}  // namespace neurocut::training
