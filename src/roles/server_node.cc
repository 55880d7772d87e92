#include "roles/server_node.h"

#include <algorithm>

#include "runtime/timing.h"

namespace neurocut::roles {
namespace {

constexpr Duration kMinStatusInterval = 20ms;
constexpr Duration kCleanupInterval = 50ms;
constexpr Duration kLoadSampleInterval = 1s;
// A desired state that answers an older status may describe a cluster that has since moved on.
constexpr Duration kMaxDesiredStateAge = 2s;

}  // namespace

ServerNode::ServerNode(runtime::Environment& environment, const model::Network& network,
                       runtime::Directory& checkpoints, size_t thread_count,
                       std::function<void()> on_loaded)
    : environment_(environment),
      clock_(environment_),
      threads_(thread_count),
      replica_(environment_),
      attempts_(environment_, replica_, threads_),
      passes_(environment_, network.settings(), replica_, threads_),
      state_source_(environment_, replica_),
      export_source_(environment_, replica_),
      synchronizer_(
          environment_, network, replica_, thread_count, [this] { ReleaseReplica(); },
          [this] { RequestStatus(); }, std::move(on_loaded)),
      checkpoint_store_(environment_, checkpoints, [this] { RequestStatus(); }),
      checkpoint_writer_(environment_, replica_, checkpoint_store_),
      scrubber_(environment, replica_, checkpoint_store_,
                [this] { synchronizer_.LoadInitialNetwork(); }),
      peer_checker_(environment_),
      locator_(environment_.topology()),
      load_{environment_.GetTime()} {
  environment_.KeepConnected(environment_.topology().ListControllers());
}

void ServerNode::HandleMessage(NodeId sender, wire::Envelope& message) {
  if (environment_.ConsumeMessage(sender, message)) return;
  switch (message.body_case()) {
    case wire::Envelope::kPassStart:
      return HandlePassStart(sender, message);
    case wire::Envelope::kPassFrame:
      return passes_.HandleFrame(sender, std::move(*message.mutable_pass_frame()));
    case wire::Envelope::kRoundRequest:
      return passes_.HandleRoundRequest(sender, *message.mutable_round_request());
    case wire::Envelope::kPrepare:
      locator_.Observe(Epoch(message.prepare().attempt().epoch()),
                       NodeId(message.prepare().coordinator()));
      slice_scheduler_.set_last_commit_time(environment_.GetTime() -
                                            message.prepare().version_age_ms() * 1ms);
      return attempts_.HandlePrepare(message);
    case wire::Envelope::kShardGradients:
      return attempts_.HandleGradients(*message.mutable_shard_gradients());
    case wire::Envelope::kShardDelta:
      return attempts_.HandleDelta(*message.mutable_shard_delta());
    case wire::Envelope::kPrepared:
      return attempts_.HandlePrepared(message.prepared());
    case wire::Envelope::kProbe:
      return message.probe().has_route() ? peer_checker_.HandleIndirectProbe(sender, message)
                                         : HandleProbe(sender, message.probe());
    case wire::Envelope::kProbeReply:
      return peer_checker_.HandleReply(sender, message);
    case wire::Envelope::kDesiredState:
      return HandleDesiredState(sender, message.desired_state());
    case wire::Envelope::kCoordinatorHint:
      locator_.Observe(message.coordinator_hint());
      return;
    case wire::Envelope::kDeltaRequest:
      return state_source_.HandleDeltaRequest(sender, message.delta_request());
    case wire::Envelope::kDeltaReply:
      return synchronizer_.HandleDeltaReply(message.delta_reply());
    case wire::Envelope::kSnapshotRequest:
      return message.snapshot_request().reads_checkpoint()
                 ? checkpoint_store_.HandleSnapshotRequest(sender, message.snapshot_request())
                 : state_source_.HandleSnapshotRequest(sender, message.snapshot_request());
    case wire::Envelope::kSnapshotReply:
      return synchronizer_.HandleSnapshotReply(message.snapshot_reply());
    case wire::Envelope::kScrubRequest:
      return scrubber_.HandleRequest(message.scrub_request());
    case wire::Envelope::kExportLease:
      return export_source_.HandleLease(message.export_lease());
    case wire::Envelope::kExportRequest:
      return export_source_.HandleRead(sender, message.export_request());
    case wire::Envelope::kCheckpointWrite:
      return checkpoint_store_.HandleWrite(sender, *message.mutable_checkpoint_write());
    case wire::Envelope::kCheckpointAck:
      return checkpoint_writer_.HandleAck(sender, message.checkpoint_ack());
    default:
      return;
  }
}

// Lost frames are the concern of the node that started the pass or the attempt.
void ServerNode::HandleLinkFailure(NodeId peer) { checkpoint_writer_.DropCheckpointReplica(peer); }

void ServerNode::HandlePassStart(NodeId sender, const wire::Envelope& message) {
  const wire::PassStart& start = message.pass_start();
  if (!start.has_attempt()) return passes_.StartPass(sender, message, nullptr);
  if (attempts_.IsObsolete(start.attempt())) return;
  slice_scheduler_.set_last_commit_time(environment_.GetTime() - start.version_age_ms() * 1ms);
  passes_.StartPass(sender, message, attempts_.JoinPass(start));
}

void ServerNode::HandleProbe(NodeId sender, const wire::Probe& probe) {
  wire::Envelope message;
  wire::ProbeReply& reply = *message.mutable_probe_reply();
  reply.set_id(probe.id());
  reply.set_has_state(replica_.is_open());
  reply.set_has_training_work(attempts_.HasWork() ||
                              passes_.HasRunnablePass(training::PassKind::kTraining));
  reply.set_training_event_count(attempts_.event_count() + passes_.training_event_count());
  if (probe.requests_report()) attempts_.ReportDirectly();
  if (probe.checks_peers()) {
    for (const NodeId peer : peer_checker_.CheckPeers(attempts_.ListContactedPeers())) {
      reply.add_silent_peers(peer.value());
    }
  }
  environment_.Send(sender, message);
}

void ServerNode::HandleDesiredState(NodeId sender, const wire::DesiredState& desired_state) {
  locator_.Observe(Epoch(desired_state.epoch()), sender);
  if (!seen_record_.has_hash() || desired_state.head().version() > seen_record_.version()) {
    seen_record_ = desired_state.head();
  }
  const TimePoint status_time = clock_.GetTimestampTime(desired_state.timestamp());
  if (Epoch(desired_state.epoch()) < locator_.epoch() ||
      environment_.GetTime() - status_time > kMaxDesiredStateAge ||
      (desired_state_ && status_time < clock_.GetTimestampTime(desired_state_->timestamp()))) {
    return;
  }
  const bool has_state = replica_.Acquire(desired_state.state()) != nullptr;
  // The coordinator waits for the answer if it is wrong about the server, or has no view of it.
  const bool is_news = !desired_state_ || desired_state_->state() != desired_state.state();
  if (is_news &&
      (desired_state.is_in_view() ? !has_state : has_state || desired_state.sources().empty())) {
    RequestStatus();
  }
  if (!desired_state_ || !std::ranges::equal(desired_state_->peers(), desired_state.peers())) {
    ConnectToPeers(desired_state);
  }
  desired_state_ = desired_state;
  synchronizer_.HandleDesiredState(desired_state);
  checkpoint_store_.RemoveBefore(Version(desired_state.newest_complete_version()),
                                 {Version(desired_state.oldest_needed_version()),
                                  Version(desired_state.fallback_candidate_version())});
  checkpoint_store_.ScrubNextChunkIfDue();
  checkpoint_writer_.HandleDesiredState(desired_state);
}

void ServerNode::ConnectToPeers(const wire::DesiredState& desired_state) {
  std::vector<NodeId> peers = environment_.topology().ListControllers();
  for (const uint32_t peer : desired_state.peers()) {
    if (peer < environment_.topology().node_count()) peers.emplace_back(peer);
  }
  environment_.KeepConnected(peers);
}

TimePoint ServerNode::Advance() {
  const TimePoint now = environment_.GetTime();
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kCleanupInterval;
    passes_.DiscardObsoletePasses();
    export_source_.DiscardExpiredLeases();
    replica_.TrimHistory();
  }
  const TimePoint detector_time = environment_.Advance();
  const TimePoint scrub_time = scrubber_.Advance();
  if (now >= next_status_time_) SendStatus();
  state_source_.Advance();
  const TimePoint synchronizer_time = synchronizer_.Advance();
  const TimePoint checkpoint_time = checkpoint_writer_.Advance();
  if (export_source_.ComputeSlice(/*is_idle=*/false) || ComputeSlice() ||
      export_source_.ComputeSlice(/*is_idle=*/true)) {
    compute_time_ += environment_.GetTime() - now;
    return now;
  }
  return std::min(
      {next_status_time_, detector_time, synchronizer_time, checkpoint_time, scrub_time});
}

bool ServerNode::ComputeSlice() {
  return slice_scheduler_.ComputeSlice(
      slice_scheduler_.IsStepOverdue(environment_.GetTime(), passes_.GetScoringDelay()),
      [this] { return passes_.ComputeSlice(training::PassKind::kScoring); },
      [this] {
        return attempts_.ComputeSlice() || passes_.ComputeSlice(training::PassKind::kTraining);
      });
}

void ServerNode::ReleaseReplica() {
  passes_.DiscardAllPasses();
  attempts_.Abandon();
  state_source_.DiscardLeases();
  export_source_.DiscardLeases();
  checkpoint_writer_.Reset();
  scrubber_.Reset();
}

void ServerNode::RequestStatus() {
  next_status_time_ = std::min(next_status_time_, last_status_time_ + kMinStatusInterval);
}

void ServerNode::SampleLoad() {
  const TimePoint now = environment_.GetTime();
  if (now - load_.time < kLoadSampleInterval) return;
  const double seconds = ToSeconds(now - load_.time);
  load_ = {now, compute_time_, passes_.scored_row_count(),
           static_cast<float>(ToSeconds(compute_time_ - load_.compute_time) / seconds),
           static_cast<float>((passes_.scored_row_count() - load_.scored_row_count) / seconds)};
}

void ServerNode::SendStatus() {
  const runtime::Topology& topology = environment_.topology();
  last_status_time_ = environment_.GetTime();
  // The jitter keeps the servers of a large cluster from reporting in bursts.
  const Duration interval = runtime::GetStatusInterval(topology);
  next_status_time_ = last_status_time_ + interval -
                      Duration(ScaleToRange(environment_.DrawRandomBits(), interval.count() / 4));
  if (!checkpoint_store_.is_scanned()) return RequestStatus();
  SampleLoad();

  wire::Envelope message;
  wire::ServerStatus& status = *message.mutable_server_status();
  *status.mutable_timestamp() = clock_.TakeTimestamp();
  *status.mutable_seen_record() = seen_record_;
  if (desired_state_ && !replica_.Acquire(desired_state_->state()) &&
      !(replica_.is_open() && !desired_state_->is_restoring() &&
        replica_.newest()->id.version() > desired_state_->state().version())) {
    *status.mutable_missing_state() = desired_state_->state();
  }
  wire::NodeReport& report = *status.mutable_report();
  if (replica_.is_open()) {
    *status.mutable_state() = replica_.newest()->id;
    status.set_digest(replica_.newest()->digest);
    report.set_connection_count(replica_.partition().connection_count());
    report.set_parameter_bytes(replica_.partition().GetMemoryBytes() +
                               export_source_.GetMemoryBytes());
  }
  status.set_is_following(synchronizer_.is_following());
  checkpoint_store_.ListCheckpoints(*status.mutable_checkpoints());
  status.set_is_writing_checkpoint(checkpoint_writer_.is_writing());
  status.set_scrubbed_checkpoint_version(scrubber_.GetScrubbedCheckpointVersion().value());
  report.set_corruption_count(scrubber_.corruption_count());
  status.set_has_disk_error(checkpoint_store_.has_disk_error());
  status.set_scored_rows_per_second(load_.scored_rows_per_second);
  passes_.delays().FillStatus(status);
  report.set_busy_fraction(load_.busy_fraction);
  report.set_visit_count(passes_.visit_count());
  report.set_sent_bytes(environment_.GetSentByteCount());
  *status.mutable_failures() = environment_.MakeReport();

  // Any controller that is not the coordinator answers with a hint.
  environment_.Multicast(topology.ListControllers(), message);
}

}  // namespace neurocut::roles
