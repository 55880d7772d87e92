#include "protocol/controller/directive_builder.h"

#include "protocol/lineage.h"

namespace neurocut {

wire::Envelope DirectiveBuilder::BuildDirective(NodeId server, const wire::Stamp& stamp,
                                                const wire::Record* head) const {
  wire::Envelope message;
  wire::Directive& directive = *message.mutable_directive();
  *directive.mutable_stamp() = stamp;
  directive.set_epoch(epoch_.value());
  *directive.mutable_state() = membership_.state();
  directive.set_is_in_view(membership_.view().Contains(server));
  for (const NodeId peer : roster_planner_.ListPeers(server)) directive.add_peers(peer.value());
  for (const NodeId source : ChooseSources(server)) directive.add_sources(source.value());
  if (head != nullptr) {
    *directive.mutable_head() = MakeRecordId(*head);
    checkpoints_.FillRetention(*head, directive);
  }
  recovery_.FillDirective(server, directive);
  if (!recovery_.is_active()) checkpoints_.FillDirective(server, directive);
  return message;
}

// Serving a copy delays passes, so scorers are spared while two trainers can do it.
std::vector<NodeId> DirectiveBuilder::ChooseSources(NodeId server) const {
  std::vector<NodeId> members = membership_.ListSources(server);
  if (recovery_.is_active()) return members;
  std::vector<NodeId> trainers = members;
  std::erase_if(trainers,
                [this](NodeId member) { return !roster_planner_.roster().IsTrainer(member); });
  return trainers.size() < 2 ? members : trainers;
}

}  // namespace neurocut
