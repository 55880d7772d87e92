#include "training/attempt_participant.h"

#include <algorithm>

#include "training/participants.h"

namespace neurocut::training {

AttemptParticipant::Attempt* AttemptParticipant::EnterAttempt(const wire::AttemptId& id) {
  if (id > newest_id_) {
    Abandon();
    newest_id_ = id;
    attempt_ = Attempt();
  }
  if (id != newest_id_ || !attempt_) return nullptr;
  ++event_count_;
  return &*attempt_;
}

uint64_t AttemptParticipant::GetGradientCount() const {
  return past_gradient_count_ +
         (attempt_ && attempt_->work ? attempt_->work->gradients.GetTableSize() : 0);
}

void AttemptParticipant::Abandon() {
  past_gradient_count_ = GetGradientCount();
  if (attempt_ && attempt_->work) attempt_->work->is_abandoned = true;
  attempt_.reset();
}

void AttemptParticipant::AbandonIfOvertaken() {
  if (attempt_ && attempt_->base && attempt_->base != replica_.newest()) Abandon();
}

bool AttemptParticipant::AcquireBase(const wire::StateId& base) {
  state::StateHandle state = replica_.Acquire(base);
  if (!state || state != replica_.newest()) return false;
  if (!attempt_->base) {
    attempt_->base = std::move(state);
    attempt_->work = std::make_shared<AttemptWork>(replica_.partition(), gradient_table_size_);
  }
  return true;
}

std::shared_ptr<AttemptWork> AttemptParticipant::JoinPass(const wire::PassStart& start) {
  const Attempt* attempt = EnterAttempt(start.attempt());
  if (attempt == nullptr || attempt->phase != Phase::kRunningPasses) return nullptr;
  return AcquireBase(start.state()) ? attempt->work : nullptr;
}

bool AttemptParticipant::IsOwner() const {
  return std::ranges::count(attempt_->owners, environment_.self()) != 0;
}

void AttemptParticipant::HandlePrepare(const wire::Envelope& message) {
  const wire::Prepare& prepare = message.prepare();
  const NodeId self = environment_.self();
  const auto position = std::ranges::find(prepare.subtree(), self.value());
  if (position == prepare.subtree().end() || prepare.pass_counts_size() != prepare.subtree_size()) {
    return;
  }
  Attempt* attempt = EnterAttempt(prepare.attempt());
  if (attempt == nullptr || attempt->phase != Phase::kRunningPasses) return;
  if (position == prepare.subtree().begin()) {
    environment_.Multicast(std::vector<NodeId>(position + 1, prepare.subtree().end()), message);
  }

  const runtime::Topology& topology = environment_.topology();
  const PartitionId partition = topology.GetPartition(self);
  attempt->prepare = prepare;
  const Participants participants{runtime::ServerSet(prepare.owners()),
                                  runtime::ServerSet(prepare.followers())};
  attempt->owners = participants.owners.ListGroupMembers(topology, partition);
  attempt->members = participants.ListGroupMembers(topology, partition);
  if (!IsOwner()) {
    attempt->phase = Phase::kWaitingForBase;
    return;
  }
  // The pass count exposes a server that restarted after it had answered a pass.
  const uint32_t pass_count = prepare.pass_counts(position - prepare.subtree().begin());
  if (!AcquireBase(prepare.base()) || attempt->work->completed_pass_count != pass_count) {
    return Decline();
  }
  attempt->outgoing_gradients.resize(attempt->owners.size());
  attempt->phase = Phase::kSendingGradients;
}

void AttemptParticipant::HandleGradients(wire::ShardGradients& gradients) {
  if (Attempt* attempt = EnterAttempt(gradients.attempt())) {
    attempt->incoming_gradients.push_back(std::move(*gradients.mutable_gradients()));
  }
}

void AttemptParticipant::HandleDelta(wire::ShardDelta& delta) {
  Attempt* attempt = EnterAttempt(delta.attempt());
  if (attempt == nullptr) return;
  attempt->deltas.push_back(std::move(*delta.mutable_changes()));
  attempt->digest_change += delta.digest_change();
  state::AddRangeChanges(delta.range_changes(), attempt->range_changes);
}

void AttemptParticipant::HandlePrepared(const wire::Prepared& prepared) {
  Attempt* attempt = EnterAttempt(prepared.attempt());
  if (attempt == nullptr) return;
  attempt->report.mutable_prepared()->mutable_entries()->MergeFrom(prepared.entries());
  ReportIfComplete();
}

void AttemptParticipant::ReportDirectly() {
  if (!attempt_ || attempt_->phase == Phase::kRunningPasses) return;
  attempt_->reports_directly = true;
  if (attempt_->phase == Phase::kPrepared) {
    environment_.Send(NodeId(attempt_->prepare.coordinator()), attempt_->report);
  }
}

bool AttemptParticipant::HasWork() const {
  if (!attempt_) return false;
  switch (attempt_->phase) {
    case Phase::kSendingGradients:
    case Phase::kPreparation:
      return true;
    case Phase::kUpdatingShard:
      return attempt_->updater || attempt_->incoming_gradients.size() == attempt_->owners.size();
    case Phase::kCollectingDeltas:
      return attempt_->deltas.size() == attempt_->owners.size();
    default:
      return false;
  }
}

bool AttemptParticipant::ComputeSlice() {
  AbandonIfOvertaken();
  if (attempt_ && attempt_->phase == Phase::kWaitingForBase &&
      AcquireBase(attempt_->prepare.base())) {
    attempt_->phase = Phase::kCollectingDeltas;
  }
  if (!HasWork()) return false;
  ++event_count_;
  if (attempt_->phase == Phase::kSendingGradients) {
    SendGradients();
  } else if (attempt_->phase == Phase::kUpdatingShard) {
    UpdateShard();
  } else {
    PrepareDeltas();
  }
  return true;
}

void AttemptParticipant::SendGradients() {
  if (!attempt_->work->gradients.EncodeShards(attempt_->outgoing_gradients, threads_)) return;
  gradient_table_size_ = attempt_->work->gradients.GetTableSize();
  for (size_t shard = 0; shard < attempt_->owners.size(); ++shard) {
    wire::Envelope message;
    wire::ShardGradients& gradients = *message.mutable_shard_gradients();
    *gradients.mutable_attempt() = newest_id_;
    gradients.set_gradients(std::move(attempt_->outgoing_gradients[shard]));
    environment_.Send(attempt_->owners[shard], message);
  }
  attempt_->phase = Phase::kUpdatingShard;
}

void AttemptParticipant::UpdateShard() {
  if (!attempt_->updater) {
    attempt_->updater.emplace(replica_.partition());
    for (std::string& gradients : attempt_->incoming_gradients) {
      attempt_->updater->AddGradients(std::move(gradients));
    }
  }
  if (!CheckSliceResult(attempt_->updater->ComputeSlice(threads_))) return;
  wire::Envelope message;
  wire::ShardDelta& delta = *message.mutable_shard_delta();
  *delta.mutable_attempt() = newest_id_;
  delta.set_changes(attempt_->updater->TakeDelta());
  delta.set_digest_change(attempt_->updater->digest_change());
  const std::vector<model::Digest> digest_changes = attempt_->updater->SumDigestChanges();
  const std::vector<uint64_t>& hashes = attempt_->updater->overwritten_hashes();
  wire::RangeChanges& changes = *delta.mutable_range_changes();
  changes.mutable_digest_changes()->Assign(digest_changes.begin(), digest_changes.end());
  changes.mutable_overwritten_hashes()->Assign(hashes.begin(), hashes.end());
  environment_.Multicast(attempt_->members, message);
  attempt_->phase = Phase::kCollectingDeltas;
}

void AttemptParticipant::PrepareDeltas() {
  const model::Digest digest = attempt_->base->digest + attempt_->digest_change;
  if (attempt_->phase == Phase::kCollectingDeltas) {
    replica_.Prepare({attempt_->prepare.result(), digest, std::move(attempt_->range_changes)},
                     std::move(attempt_->deltas));
    attempt_->phase = Phase::kPreparation;
  }
  const StatusOr<bool> is_prepared = replica_.ComputePreparationSlice(threads_);
  if (absl::IsAborted(is_prepared.status())) {
    wire::Envelope message;
    message.mutable_scrub_request()->set_range_index(replica_.mismatched_range());
    environment_.Multicast(attempt_->members, message);
    // Declining would blame this server. The scrub shows which one is corrupt.
    return Abandon();
  }
  if (!CheckSliceResult(is_prepared)) return;
  wire::Prepared::Entry& entry = *attempt_->report.mutable_prepared()->add_entries();
  entry.set_server(environment_.self().value());
  entry.set_base_digest(attempt_->base->digest);
  entry.set_digest(digest);
  attempt_->phase = Phase::kPrepared;
  ReportIfComplete();
}

bool AttemptParticipant::CheckSliceResult(const StatusOr<bool>& slice_result) {
  if (slice_result.ok()) return *slice_result;
  environment_.Log(runtime::Severity::kWarning, GetMessage(slice_result.status()));
  Decline(slice_result.status());
  return false;
}

void AttemptParticipant::ReportIfComplete() {
  if (attempt_->phase != Phase::kPrepared) return;
  const wire::Prepare& prepare = attempt_->prepare;
  wire::Prepared& report = *attempt_->report.mutable_prepared();
  *report.mutable_attempt() = newest_id_;
  const NodeId leader(prepare.subtree(0));
  if (leader != environment_.self()) environment_.Send(leader, attempt_->report);
  if (attempt_->reports_directly || report.entries_size() == prepare.subtree_size()) {
    environment_.Send(NodeId(prepare.coordinator()), attempt_->report);
  }
}

void AttemptParticipant::Decline(const Status& error) {
  wire::Envelope message;
  message.mutable_prepared()->mutable_error()->assign(GetMessage(error));
  *message.mutable_prepared()->mutable_attempt() = newest_id_;
  message.mutable_prepared()->set_is_declined(true);
  environment_.Send(NodeId(attempt_->prepare.coordinator()), message);
  Abandon();
}

std::vector<NodeId> AttemptParticipant::ListContactedPeers() const {
  if (!attempt_) return {};
  runtime::ServerSet peers =
      attempt_->work ? attempt_->work->contacted_peers : runtime::ServerSet();
  for (const NodeId member : IsOwner() ? attempt_->members : attempt_->owners) peers.Insert(member);
  if (!attempt_->prepare.subtree().empty()) peers.Insert(NodeId(attempt_->prepare.subtree(0)));
  if (attempt_->prepare.subtree_size() > 0 &&
      attempt_->prepare.subtree(0) == environment_.self().value()) {
    for (const uint32_t server : attempt_->prepare.subtree()) peers.Insert(NodeId(server));
  }
  peers.Erase(environment_.self());
  return peers.ListServers();
}

}  // namespace neurocut::training
