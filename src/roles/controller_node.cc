#include "roles/controller_node.h"

#include <algorithm>

#include "replication/lineage.h"
#include "replication/open_segments.h"
#include "runtime/process_probe.h"
#include "state/checkpoint_relay.h"
#include "training/large_cluster.h"
#include "training/segment_writer.h"

namespace neurocut::roles {

ControllerNode::ControllerNode(
    runtime::Environment& environment, const model::ModelSettings& settings,
    runtime::Directory& log, runtime::ConsensusRegister& consensus, ControllerOptions options,
    std::optional<replication::AppliedBatchTable> initial_applied_batch_table)
    : environment_(environment),
      settings_(settings),
      options_(std::move(options)),
      clock_(environment_),
      log_(environment_, log,
           std::move(initial_applied_batch_table)
               .value_or(replication::AppliedBatchTable(settings.initial_version))),
      lineage_(environment_.topology(), log_),
      log_space_(environment_, log, options_.max_log_memory_bytes),
      peers_(environment_),
      reports_(environment_),
      connectivity_(environment_, peers_, reports_),
      repairer_(environment_, log_, peers_),
      retained_log_repairer_(environment_, log_, peers_,
                             training::kMaxSegmentLifetimeScale *
                                 environment_.tuning().steps.segment_lifetime_versions),
      row_reader_(environment_, log_, settings.input_count()),
      election_(environment_, consensus, log_, lineage_, peers_, connectivity_,
                clock_.incarnation()),
      history_(environment_, consensus, log_, lineage_, log, options_.history) {}

void ControllerNode::HandleMessage(NodeId sender, wire::Envelope& message) {
  const auto event_time = environment_.FixEventTime();
  if (!log_.is_open() || environment_.ConsumeMessage(sender, message)) return;
  UpdateRole();
  if (message.has_server_status()) reports_.ObserveServerStatus(sender, message.server_status());
  if (message.has_version_read()) reports_.ObserveVersionRead(sender, message.version_read());
  const bool is_in_history = CheckHistory(sender, message);
  if (is_in_history) {
    election_.ObserveNodeEpoch(Epoch(
        std::max(message.server_status().known_epoch(), message.version_read().known_epoch())));
  }
  // During a stop, heartbeats may still bring the missing commits.
  if (history_.is_stopped() && !message.has_heartbeat()) return SendHistoryError(sender, message);
  switch (message.body_case()) {
    case wire::Envelope::kHeartbeat:
      if (environment_.topology().GetRole(sender) != runtime::Role::kController) return;
      if (!is_in_history) return;
      peers_.ObserveHeartbeat(sender, message.heartbeat());
      election_.ObserveHeartbeat(message.heartbeat());
      if (message.heartbeat().has_head()) log_.AddRecord(message.heartbeat().head());
      return;
    case wire::Envelope::kSegment:
      return log_.AddSegment(std::move(*message.mutable_segment()), sender);
    case wire::Envelope::kFetchNotice:
      return reports_.ObserveFetchNotice(sender);
    case wire::Envelope::kRowRead:
      return row_reader_.HandleRead(sender, std::move(*message.mutable_row_read()),
                                    environment_.IsDiskStalled(runtime::JobQueue::kDiskRead));
    case wire::Envelope::kLogRequest:
      return repairer_.HandleRequest(sender, message.log_request());
    case wire::Envelope::kLogReply:
      return repairer_.HandleReply(std::move(*message.mutable_log_reply()));
    case wire::Envelope::kVersionRead:
      return HandleVersionRead(sender, message.version_read());
    case wire::Envelope::kExportRequest:
      if (message.export_request().action() == wire::ExportRequest::READ_LEDGER_PAGE) {
        return HandleAppliedBatchTablePageRead(sender, message.export_request());
      }
      if (message.export_request().action() == wire::ExportRequest::READ_LOG) {
        return HandleLogRead(sender, *message.mutable_export_request());
      }
      return HandleExportStart(sender, message.export_request());
    case wire::Envelope::kExportReply:
      return retained_log_repairer_.HandleReply(sender, message.export_reply());
    case wire::Envelope::kProcessProbe:
      return runtime::AnswerProcessProbe(environment_, sender, message.process_probe(),
                                         clock_.incarnation());
    case wire::Envelope::kProducerQuery:
      return HandleProducerQuery(sender, message.producer_query());
    case wire::Envelope::kCheckpointWrite:
      return state::RelayCheckpointMessage(environment_, sender,
                                           *message.mutable_checkpoint_write(), message);
    case wire::Envelope::kCheckpointAck:
      return state::RelayCheckpointMessage(environment_, sender, *message.mutable_checkpoint_ack(),
                                           message);
    case wire::Envelope::kOutcomes:
      return RelayOutcomes(message);
    case wire::Envelope::kSubmissions:
      if (is_in_history && RelaySubmissions(sender, message)) return;
      [[fallthrough]];
    default:
      return coordinator_ && is_in_history ? coordinator_->HandleMessage(sender, message)
                                           : Redirect(sender, message);
  }
}

void ControllerNode::HandleLinkFailure(NodeId peer) {
  const auto event_time = environment_.FixEventTime();
  environment_.HandleLinkFailure(peer);
  if (coordinator_ && !coordinator_->FollowTopology()) AbandonCoordinator();
  if (coordinator_) coordinator_->HandleLinkFailure(peer);
}

wire::RecordId ControllerNode::GetHeadId() const {
  return log_.is_open() && log_.head() != nullptr ? replication::MakeRecordId(*log_.head())
                                                  : wire::RecordId();
}

// Returns false if the message shows that its sender has seen a commit that the log lacks.
bool ControllerNode::CheckHistory(NodeId sender, const wire::Envelope& message) {
  ObserveAcceptedLoss();
  switch (message.body_case()) {
    case wire::Envelope::kServerStatus:
      return history_.CheckServer(sender, message.server_status(), coordinator_.has_value());
    case wire::Envelope::kVersionRead:
      return history_.CheckGateway(sender, message.version_read().seen_record());
    case wire::Envelope::kSubmissions:
      return history_.CheckGateway(sender, message.submissions().seen_record());
    case wire::Envelope::kHeartbeat:
      return history_.CheckController(sender, message.heartbeat());
    default:
      return true;
  }
}

void ControllerNode::ObserveAcceptedLoss() {
  history_.ObserveAcceptedLoss(election_.accepted_loss());
  if (log_.head() != nullptr) history_.ObserveAcceptedLoss(log_.head()->accepted_loss());
}

void ControllerNode::AcceptLossIfRequested() {
  if (!history_.is_acceptance_requested() || std::exchange(has_requested_acceptance_, true)) return;
  election_.RequestLossAcceptance(history_.accepted_loss(), history_.reported_epoch(),
                                  history_.MakeNextLoss());
}

// The process keeps running, so that clients and operators get the error instead of a timeout.
void ControllerNode::SendHistoryError(NodeId sender, const wire::Envelope& request) {
  const std::string error = history_.DescribeStop();
  wire::Envelope message;
  if (request.has_version_read()) {
    *message.mutable_version_reply()->mutable_timestamp() = request.version_read().timestamp();
    message.mutable_version_reply()->set_history_error(error);
    return environment_.Send(sender, message);
  }
  if (!request.has_report_query()) return;
  message.mutable_query_reply()->set_request_id(request.report_query().request_id());
  wire::ClusterReport& report = *message.mutable_query_reply()->mutable_report();
  report.set_coordinator(election_.locator().coordinator().value());
  report.set_epoch(election_.locator().epoch().value());
  report.set_phase("blocked");
  report.set_detail(error);
  report.set_has_user_batches(log_.applied_batch_table().has_user_batches());
  for (const NodeId node : environment_.topology().ListNodes()) {
    wire::NodeReport& entry = *report.add_nodes();
    entry.set_node(node.value());
    if (node == environment_.self() || history_.IsReporting(node)) {
      entry.set_health(wire::NodeReport::LOADING);
    }
  }
  environment_.Send(sender, message);
}

// Returns kDistantPast unless the head is known to have been committed after this process started.
TimePoint ControllerNode::UpdateHeadCommitTime() {
  if (const wire::Record* head = log_.head()) {
    for (const wire::Timestamp& timestamp : head->timestamps()) {
      head_committed_after_ = std::max(head_committed_after_, clock_.GetTimestampTime(timestamp));
    }
  }
  return head_committed_after_;
}

void ControllerNode::HandleVersionRead(NodeId gateway, const wire::VersionRead& read) {
  if (environment_.topology().GetRole(gateway) != runtime::Role::kGateway) return;
  peers_.ObserveGateway(gateway);
  // A lost record must not enter the log, which lacks its segments. The successor of a head from
  // before this process's start may be one.
  if (read.has_write_back() && UpdateHeadCommitTime() != kDistantPast &&
      lineage_.CompareRecord(read.write_back()) == replication::HistoryRelation::kSame) {
    log_.AddRecord(read.write_back());
  }
  // Until then, this controller may know less than it told gateways before its restart.
  if (!history_.is_confirmed()) return;
  // A reply would replace the gateway's record, which may be the only evidence of a loss.
  if (!lineage_.CanCompare(read.seen_record())) return;
  wire::Envelope message;
  wire::VersionReply& reply = *message.mutable_version_reply();
  *reply.mutable_timestamp() = read.timestamp();
  reply.set_sequence(read.sequence());
  *reply.mutable_hint() = election_.locator().MakeHint();
  if (const wire::Record* head = log_.head()) {
    if (read.seen_record().has_hash() && !read.lacks_seen_record() &&
        read.seen_record().version() == head->version() &&
        read.seen_record().hash() == log_.FindHash(Version(head->version()))) {
      reply.set_seen_version(head->version());
    } else {
      *reply.mutable_head() = *head;
    }
    if (const TimePoint commit_time = UpdateHeadCommitTime(); commit_time != kDistantPast) {
      reply.set_age_ns((environment_.GetTime() - commit_time).count());
    }
  }
  environment_.Send(gateway, message);
}

bool ControllerNode::IsTableCurrent(uint64_t min_version,
                                    const wire::VersionId& seen_version) const {
  return history_.is_confirmed() && lineage_.IsInHistory(seen_version) &&
         log_.applied_batch_table().version() >= Version(min_version);
}

void ControllerNode::HandleProducerQuery(NodeId gateway, const wire::ProducerQuery& query) {
  if (!IsTableCurrent(query.min_version(), query.seen_version())) return;
  wire::Envelope message;
  message.mutable_query_reply()->set_request_id(query.request_id());
  message.mutable_query_reply()->set_applied_batch_table_version(
      log_.applied_batch_table().version().value());
  *message.mutable_query_reply()->mutable_producer() =
      log_.applied_batch_table().GetProducer(query.producer_id());
  if (query.has_learned_rows()) {
    *message.mutable_query_reply()->mutable_learned_rows() =
        log_.applied_batch_table().QueryLearnedRows(query.learned_rows());
  }
  if (query.returns_lineage()) {
    *message.mutable_query_reply()->mutable_lineage() = log_.applied_batch_table().lineage();
  }
  environment_.Send(gateway, message);
}

// The applied batch table selects the exported version, because it cannot be read at an earlier
// one.
void ControllerNode::HandleExportStart(NodeId gateway, const wire::ExportRequest& request) {
  const wire::Record* record = log_.FindRecord(log_.applied_batch_table().version());
  if (record == nullptr || !IsTableCurrent(request.min_version(), request.seen_version())) return;
  if (!BeginRead(request.request_id())) return;
  wire::Envelope message;
  message.mutable_export_reply()->set_request_id(request.request_id());
  *message.mutable_export_reply()->mutable_record() = *record;
  log_.SerializeAppliedBatchTable(
      [this, gateway, message = std::move(message)](std::string snapshot) mutable {
        log_read_ids_.erase(message.export_reply().request_id());
        message.mutable_export_reply()->set_applied_batch_table(std::move(snapshot));
        environment_.SendBulk(gateway, std::move(message));
      });
}

void ControllerNode::HandleAppliedBatchTablePageRead(NodeId gateway,
                                                     const wire::ExportRequest& request) {
  const auto page = log_.FindAppliedBatchTablePage(request.page_hash());
  if (!page) return;
  wire::Envelope message;
  message.mutable_export_reply()->set_request_id(request.request_id());
  message.mutable_export_reply()->mutable_applied_batch_table_page()->assign(*page);
  environment_.SendBulk(gateway, std::move(message));
}

// A gateway repeats a read until it is answered.
bool ControllerNode::BeginRead(uint64_t request_id) {
  constexpr size_t kMaxLogReadCount = 8;
  return log_read_ids_.size() < kMaxLogReadCount && log_read_ids_.insert(request_id).second;
}

void ControllerNode::HandleLogRead(NodeId gateway, wire::ExportRequest& request) {
  const uint64_t request_id = request.request_id();
  if (!lineage_.IsInHistory(request.seen_version()) || !BeginRead(request_id)) return;
  wire::LogCursor& cursor = *request.mutable_log_read()->mutable_cursor();
  // A process may have started with another disk, whose files have the same numbers.
  if (cursor.incarnation() != clock_.incarnation()) cursor.Clear();
  cursor.set_incarnation(clock_.incarnation());
  log_.ReadBlocks(request.log_read(), [this, gateway, request_id](wire::LogReadReply reply) {
    log_read_ids_.erase(request_id);
    wire::Envelope message;
    message.mutable_export_reply()->set_request_id(request_id);
    *message.mutable_export_reply()->mutable_log() = std::move(reply);
    environment_.SendBulk(gateway, std::move(message));
  });
}

// The coordinator answers this controller as it would a gateway.
bool ControllerNode::RelaySubmissions(NodeId gateway, const wire::Envelope& message) {
  const NodeId coordinator = election_.locator().coordinator();
  if (environment_.topology().GetRole(gateway) != runtime::Role::kGateway ||
      coordinator == environment_.self() || !peers_.IsAlive(coordinator) ||
      reports_.links().AreConnected(gateway, coordinator)) {
    return false;
  }
  relayed_gateways_.insert(gateway);
  environment_.Send(coordinator, message);
  return true;
}

// A gateway ignores the request ids of the others. It needs the commit for its commit token.
void ControllerNode::RelayOutcomes(const wire::Envelope& message) {
  const std::vector<NodeId> gateways(relayed_gateways_.begin(), relayed_gateways_.end());
  if (const wire::Record* head = log_.head()) {
    wire::Envelope notice;
    *notice.mutable_commit_notice() = *head;
    environment_.Multicast(gateways, notice);
  }
  environment_.Multicast(gateways, message);
}

void ControllerNode::Redirect(NodeId sender, const wire::Envelope& message) {
  const bool is_server_behind =
      message.has_server_status() &&
      Epoch(message.server_status().known_epoch()) < election_.locator().epoch();
  if (!is_server_behind && !message.has_submissions()) return;
  wire::Envelope reply;
  *reply.mutable_coordinator_hint() = election_.locator().MakeHint();
  environment_.Send(sender, reply);
  if (!message.has_submissions()) return;
  for (const wire::Submission& submission : message.submissions().submissions()) {
    wire::Outcome& outcome = *reply.mutable_outcomes()->add_outcomes();
    outcome.set_request_id(submission.request_id());
    outcome.set_kind(wire::Outcome::NOT_COORDINATOR);
  }
  environment_.Send(sender, reply);
}

void ControllerNode::AbandonCoordinator() {
  environment_.Log(runtime::Severity::kWarning, "another coordinator has changed the nodes");
  if (election_.is_coordinator()) election_.Resign();
  coordinator_.reset();
}

// Peers usually bring a configuration sooner, but after a cold start only the log may have it.
void ControllerNode::AdoptLoggedConfiguration() {
  for (const wire::AdminState* state :
       {&log_.applied_batch_table().admin_state(),
        log_.head() == nullptr ? nullptr : &log_.head()->admin_state()}) {
    if (state != nullptr &&
        state->configuration().number() > environment_.topology().configuration_number) {
      environment_.AdoptConfiguration(state->configuration());
    }
  }
}

void ControllerNode::UpdateRole() {
  AdoptLoggedConfiguration();
  if (coordinator_ && !coordinator_->FollowTopology()) AbandonCoordinator();
  if (history_.lost_commit() && election_.is_coordinator()) election_.Resign();
  if (coordinator_ &&
      (!election_.is_coordinator() || coordinator_->epoch() != election_.locator().epoch())) {
    environment_.Log(runtime::Severity::kWarning,
                     fmt::format("no longer coordinating epoch {}", coordinator_->epoch().value()));
    coordinator_.reset();
  }
  if (coordinator_ || !election_.is_coordinator()) return;
  // The head's view may name servers that are not known yet.
  if (log_.head() != nullptr &&
      log_.head()->configuration_number() > environment_.topology().configuration_number) {
    return;
  }
  coordinator_.emplace(environment_, settings_, log_, election_, peers_, connectivity_,
                       options_.checkpoint_interval, options_.snapshots,
                       options_.accepted_omission_version, options_.lost_fallback_version,
                       options_.repair_delay, options_.max_first_cluster_version);
  const runtime::Topology& topology = environment_.topology();
  std::vector<NodeId> nodes;
  for (const NodeId node : topology.ListNodes()) {
    // Hundreds of hints would delay the first step, whose messages name the coordinator anyway.
    const bool is_informed = topology.IsServer(node)
                                 ? !training::IsLargeCluster(topology)
                                 : topology.GetRole(node) == runtime::Role::kGateway;
    if (is_informed) nodes.push_back(node);
  }
  // Gateways come last by id, and their news is the most urgent.
  std::ranges::reverse(nodes);
  wire::Envelope message;
  *message.mutable_coordinator_hint() = election_.locator().MakeHint();
  environment_.Multicast(nodes, message);
}

std::vector<runtime::SegmentKey> ControllerNode::ListOpenSegments() const {
  if (coordinator_) return coordinator_->ListOpenSegments();
  const NodeId coordinator = election_.locator().coordinator();
  if (!peers_.IsAlive(coordinator)) return {};
  return replication::ListOpenSegments(peers_.GetHeartbeat(coordinator));
}

// A heartbeat also publishes a new record and acknowledges a synced one, so news is sent at once.
void ControllerNode::SendHeartbeatIfDue(std::span<const runtime::SegmentKey> open_segments) {
  wire::Heartbeat& heartbeat = *heartbeat_.mutable_heartbeat();
  const wire::Record* head = log_.head();
  // Elections need a majority's pre-votes, and commits and acknowledgements its durable versions.
  // An unconfirmed controller withholds both.
  const std::optional<Version> durable_version =
      history_.is_confirmed() ? log_.durable_version() : std::nullopt;
  // A coordinator that hears no majority, or does not reach etcd, cannot commit. So it must not
  // keep the others from trying.
  const bool is_coordinator =
      election_.is_coordinator() && peers_.IsMajorityAlive() && !election_.IsCommitOverdue();
  // A large step has hundreds of segments, so they are not looked up again after each event.
  const bool has_new_confirmation =
      replication::HashSegments(open_segments) != heartbeat.stored_segments_hash() &&
      replication::HashSegmentsIfStored(log_, open_segments) != 0;
  const bool has_new_segments = coordinator_ && !open_segments.empty() &&
                                !std::ranges::equal(open_segments, heartbeat.open_segments(), {},
                                                    {}, runtime::GetSegmentKey<wire::SegmentId>);
  const bool has_news =
      has_new_segments || has_new_confirmation || heartbeat.is_coordinator() != is_coordinator ||
      (coordinator_ && head != nullptr &&
       (!heartbeat.has_head() || heartbeat.head().version() != head->version())) ||
      (durable_version && durable_version->value() != heartbeat.durable_version());
  if (!has_news && environment_.GetTime() < next_heartbeat_time_) return;
  next_heartbeat_time_ = environment_.GetTime() + environment_.tuning().heartbeat_interval;

  heartbeat.Clear();
  *heartbeat.mutable_timestamp() = clock_.TakeTimestamp();
  *heartbeat.mutable_hint() = election_.locator().MakeHint();
  heartbeat.set_is_coordinator(is_coordinator);
  // Operators replace the next disk once this controller is healthy, so its own must count by then.
  heartbeat.set_is_caught_up(election_.is_caught_up() && election_.IsMemberVoting() &&
                             !(options_.origin_file && options_.origin_file->is_pending()));
  heartbeat.set_directory_origin(options_.history.directory_origin);
  if (head == nullptr) {
    heartbeat.set_first_start_error(options_.history.first_start_error);
    *heartbeat.mutable_recorded_loss() = options_.history.recorded_loss;
  }
  heartbeat.set_lacks_retained_log(retained_log_repairer_.is_incomplete());
  heartbeat.set_log_space(log_space_.space());
  heartbeat.set_is_log_large(log_space_.is_log_large());
  election_.FillHeartbeat(heartbeat);
  lineage_.FillHeartbeat(heartbeat);
  *heartbeat.mutable_failures() = environment_.MakeReport();
  if (!history_.is_confirmed()) heartbeat.set_has_lost_coordinator(false);
  if (history_.lost_commit()) *heartbeat.mutable_lost_commit() = *history_.lost_commit();
  if (history_.accepted_loss().epoch() != 0) {
    *heartbeat.mutable_accepted_loss() = history_.accepted_loss();
  }
  if (head != nullptr) *heartbeat.mutable_head() = *head;
  if (durable_version) heartbeat.set_durable_version(durable_version->value());
  heartbeat.set_stored_segments_hash(replication::HashSegmentsIfStored(log_, open_segments));
  if (coordinator_) {
    for (const runtime::SegmentKey& key : open_segments) {
      runtime::SetSegmentKey(*heartbeat.add_open_segments(), key);
    }
  }
  peers_.ObserveHeartbeat(environment_.self(), heartbeat);
  std::vector<NodeId> others = environment_.topology().ListControllers();
  std::erase(others, environment_.self());
  environment_.Multicast(others, heartbeat_);
}

TimePoint ControllerNode::AdvanceConnectivity() {
  const wire::Record& head =
      log_.head() == nullptr ? wire::Record::default_instance() : *log_.head();
  if (!coordinator_)
    return connectivity_.Advance(head, head.state(), runtime::ServerSet(head.view()));
  const training::ReplicaTracker& replicas = coordinator_->replicas();
  return connectivity_.Advance(head, replicas.state(), replicas.view());
}

TimePoint ControllerNode::Advance() {
  const auto event_time = environment_.FixEventTime();
  if (!log_.is_open()) return kDistantFuture;
  ObserveAcceptedLoss();
  history_.ObserveIncomparableRegister(election_.incomparable_decision());
  if (election_.is_caught_up()) history_.Advance(UpdateHeadCommitTime() != kDistantPast);
  AcceptLossIfRequested();
  if (options_.origin_file && history_.is_confirmed())
    options_.origin_file->WriteIfDue(environment_,
                                     log_.head() == nullptr ? 0 : log_.head()->version());
  if (options_.start_record && log_.head() != nullptr)
    options_.start_record->WriteIfAbsent(environment_, log_.head()->accepted_loss());
  UpdateRole();
  log_.Advance();
  log_space_.Advance(log_.GetRetentionLimit(), log_.memory_bytes());
  const TimePoint connectivity_time = AdvanceConnectivity();
  const std::vector<runtime::SegmentKey> open_segments = ListOpenSegments();
  SendHeartbeatIfDue(open_segments);
  // A coordinator whose log is behind another node awaits its own write, has been replaced, or has
  // lost commits.
  const TimePoint coordinator_time =
      coordinator_ && !history_.has_pending_claims() ? coordinator_->Advance() : kDistantFuture;
  log_.Advance();
  return std::min({coordinator_time, election_.Advance(), repairer_.Advance(open_segments),
                   retained_log_repairer_.Advance(election_.is_caught_up()), environment_.Advance(),
                   connectivity_time, next_heartbeat_time_});
}

void ControllerNode::CheckInvariants() const {
  log_.CheckInvariants();
  election_.CheckInvariants();
  if (coordinator_) coordinator_->CheckInvariants();
}

}  // namespace neurocut::roles
