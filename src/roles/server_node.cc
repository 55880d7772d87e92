#include "roles/server_node.h"

#include <algorithm>
#include <utility>

namespace neurocut::roles {
namespace {

constexpr Duration kCleanupInterval = 50ms;

}  // namespace

ServerNode::ServerNode(runtime::Environment& environment, const model::Network& network,
                       runtime::Directory& checkpoints, size_t thread_count,
                       std::function<void()> on_loaded, wire::RecordId seen_record)
    : environment_(environment),
      channel_(environment_, std::move(seen_record)),
      threads_(thread_count),
      replica_(environment_, threads_),
      compute_(environment_, network.settings(), threads_, replica_, storage_),
      storage_(environment_, network, checkpoints, replica_, thread_count,
               {.release_replica = [this] { compute_.ReleaseReplica(); },
                .request_status = [this] { channel_.RequestStatus(); },
                .on_loaded = std::move(on_loaded)}) {
  environment_.KeepConnected(compute_.ListPeers());
}

void ServerNode::HandleMessage(NodeId sender, wire::Envelope& message) {
  if (environment_.ConsumeMessage(sender, message)) return;
  compute_.UpdateRoles();
  switch (message.body_case()) {
    case wire::Envelope::kDesiredState:
      return HandleDesiredState(sender, message.desired_state());
    case wire::Envelope::kLossNotice:
      return HandleLossNotice(message.loss_notice());
    case wire::Envelope::kCoordinatorHint:
      channel_.locator().Observe(message.coordinator_hint());
      return;
    case wire::Envelope::kProcessProbe:
      return probes_.HandleProbe(sender, message.process_probe());
    case wire::Envelope::kProcessProbeReply:
      return probes_.HandleReply(sender, message.process_probe_reply());
    case wire::Envelope::kPrepare:
      channel_.locator().Observe(Epoch(message.prepare().attempt().epoch()),
                                 NodeId(message.prepare().coordinator()));
      return compute_.HandleMessage(sender, message);
    default:
      compute_.HandleMessage(sender, message);
      return storage_.HandleMessage(sender, message);
  }
}

void ServerNode::HandleLinkFailure(NodeId peer) {
  environment_.HandleLinkFailure(peer);
  compute_.HandleLinkFailure(peer);
  storage_.HandleLinkFailure(peer);
}

void ServerNode::HandleLossNotice(const wire::LossNotice& notice) {
  if (channel_.PrecedesAcceptedLoss(notice.accepted_loss().epoch())) return;
  channel_.ObserveAcceptedLoss(notice.accepted_loss());
  for (const wire::StateId& state : notice.lost_states()) storage_.DiscardLostState(state);
  channel_.RequestStatus();
}

void ServerNode::HandleDesiredState(NodeId sender, const wire::DesiredState& desired_state) {
  if (channel_.PrecedesAcceptedLoss(desired_state.epoch())) return;
  channel_.locator().Observe(Epoch(desired_state.epoch()), sender);
  // The passes of a large batch do not know of the empty steps that commit during them.
  if (channel_.ObserveHead(desired_state.head()) &&
      desired_state.head().version() > desired_state.state().version()) {
    compute_.ObserveCommit(environment_.GetTime());
  }
  const bool has_state_changed =
      !channel_.desired_state() || channel_.desired_state()->state() != desired_state.state();
  if (!channel_.AcceptDesiredState(desired_state)) return;
  replica_.StartCommit(state::CommittedStateId(desired_state.state()));
  const bool has_state = replica_.FindCommitted(desired_state.state()) != nullptr;
  // The coordinator waits for the answer if it is wrong about the server, or has no view of it.
  const wire::SyncPlan& sync = desired_state.sync();
  if (has_state_changed && (sync.is_in_view() ? !has_state : has_state || sync.sources().empty())) {
    channel_.RequestStatus();
  }
  storage_.HandleDesiredState(desired_state);
}

TimePoint ServerNode::Advance() {
  const TimePoint now = environment_.GetTime();
  compute_.UpdateRoles();
  compute_.AccountWorkerTime(now);
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kCleanupInterval;
    compute_.DiscardExpiredTraces();
    storage_.DiscardExpiredStates();
  }
  const TimePoint detector_time = std::min(environment_.Advance(), probes_.Advance());
  const TimePoint scrub_time = storage_.AdvanceScrub();
  if (compute_.EnforceMemoryBudget()) channel_.RequestStatus();
  if (now >= channel_.next_status_time()) SendStatus();
  const TimePoint transfer_time = storage_.AdvanceTransfers();
  const TimePoint compute_time = compute_.Advance(now);
  return std::min(
      {detector_time, scrub_time, transfer_time, compute_time, channel_.next_status_time()});
}

void ServerNode::SendStatus(bool is_exiting) {
  channel_.ScheduleNextStatus();
  if (!storage_.is_ready_to_report()) return channel_.RequestStatus();
  wire::ServerStatus status;
  if (const std::optional<wire::DesiredState>& desired_state = channel_.desired_state();
      desired_state && !replica_.FindCommitted(desired_state->state()) &&
      !replica_.IsCatchingUpTo(desired_state->state()) &&
      !(replica_.is_open() && !desired_state->sync().is_restoring() &&
        replica_.newest()->id.version() > desired_state->state().version())) {
    *status.mutable_sync()->mutable_missing_state() = desired_state->state();
  }
  status.set_is_exiting(is_exiting);
  storage_.FillStatus(status);
  compute_.FillStatus(status);
  channel_.SendStatus(std::move(status));
}

}  // namespace neurocut::roles
