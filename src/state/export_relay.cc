#include "state/export_relay.h"

#include <algorithm>

#include "model/directory/model_file.h"
#include "replication/lineage.h"
#include "runtime/server_set.h"

namespace neurocut::state {
namespace {

constexpr size_t kMaxSessionCount = 16;

Status MakeTimeoutError(const wire::ExportRequest& request) {
  if (request.action() == wire::ExportRequest::READ) {
    return MakeError(StatusCode::kUnavailable,
                     "no server of partition {} sent the exported version in time",
                     request.partition());
  }
  if (request.action() == wire::ExportRequest::READ_LOG) {
    return MakeError(StatusCode::kUnavailable, "controller {} did not send its log in time",
                     request.log_read().controller_index());
  }
  if (request.action() == wire::ExportRequest::CHECK_SCRUB) {
    return absl::UnavailableError("no coordinator said whether the exported version is scrubbed");
  }
  return absl::UnavailableError("no majority of controllers answered in time");
}

}  // namespace

void ExportRelay::Export(wire::ExportRequest request,
                         runtime::ReplyHandler<wire::ExportReply> on_reply) {
  const runtime::Topology& topology = environment_.topology();
  if (request.action() == wire::ExportRequest::RELEASE) {
    sessions_.erase(request.export_id());
    wire::ExportLease lease;
    lease.set_export_id(request.export_id());
    lease.set_is_released(true);
    SendLease(lease);
    return on_reply(wire::ExportReply());
  }
  if (!wire::ExportRequest::Action_IsValid(request.action()) ||
      request.partition() >= topology.partition_count ||
      request.log_read().controller_index() >= topology.controller_count) {
    return on_reply(
        absl::InvalidArgumentError("the export's action, partition or controller is out of range"));
  }
  const bool reads_log = request.action() == wire::ExportRequest::READ_LOG;
  const bool checks_scrub = request.action() == wire::ExportRequest::CHECK_SCRUB;
  if (!reads_log && sessions_.size() >= kMaxSessionCount &&
      !sessions_.contains(request.export_id())) {
    return on_reply(MakeError(StatusCode::kResourceExhausted,
                              "the gateway is at its limit of {} exports", kMaxSessionCount));
  }
  request.set_request_id(environment_.DrawRandomBits());
  Call& call = calls_[request.request_id()];
  if (request.action() == wire::ExportRequest::START) {
    call.read_id = versions_.StartRead();
    call.candidates = topology.ListControllers();
  } else if (reads_log) {
    call.candidates = {topology.GetController(request.log_read().controller_index())};
  } else if (request.action() == wire::ExportRequest::READ_LEDGER_PAGE || checks_scrub) {
    ExtendSession(request.export_id());
    call.candidates = topology.ListControllers();
  } else {
    ExtendSession(request.export_id());
    call.candidates = topology.ListGroupMembers(PartitionId(request.partition()));
    std::ranges::rotate(call.candidates,
                        call.candidates.begin() + request.chunk_index() % call.candidates.size());
  }
  std::ranges::stable_partition(call.candidates,
                                [this](NodeId node) { return !failed_nodes_.contains(node); });
  // Servers outside the view may be silent, and so many that asking them outlasts the deadline.
  if (const auto& record = versions_.snapshot().record) {
    const runtime::ServerSet view(record->view());
    std::ranges::stable_partition(call.candidates, [&](NodeId node) {
      return checks_scrub ? node == NodeId(record->coordinator()) : view.Contains(node);
    });
  }
  call.request = std::move(request);
  call.on_reply = std::move(on_reply);
  // The reader of a log has other controllers to try.
  const runtime::Tuning& tuning = environment_.tuning();
  call.deadline = environment_.GetTime() +
                  (reads_log ? tuning.storage.transfer_reply_timeout : tuning.request_timeout);
}

ExportRelay::Session& ExportRelay::ExtendSession(uint64_t export_id) {
  Session& session = sessions_[export_id];
  session.lease.set_export_id(export_id);
  session.expiry_time = environment_.GetTime() + environment_.tuning().session_timeout;
  return session;
}

void ExportRelay::HandleReply(NodeId sender, wire::ExportReply& reply) {
  const auto found = calls_.find(reply.request_id());
  if (found == calls_.end()) return;
  Call& call = found->second;
  if (reply.is_declined()) {
    failed_nodes_.insert(sender);
    std::erase(call.candidates, sender);
    call.send_time = kDistantPast;
    if (!call.candidates.empty()) return;
    call.on_reply(MakeError(StatusCode::kNotFound,
                            "no server of partition {} holds the exported version: they restarted, "
                            "or the lease expired or exceeded its memory limit; export again",
                            call.request.partition()));
  } else {
    failed_nodes_.erase(sender);
    if (call.request.action() == wire::ExportRequest::START) {
      failed_nodes_.clear();
      reply.set_export_id(reply.request_id());
      reply.set_model_text(model::FormatModelFile({.settings = settings_}));
      reply.set_partition_count(environment_.topology().partition_count);
      *ExtendSession(reply.export_id()).lease.mutable_state() = reply.record().state();
    }
    call.on_reply(std::move(reply));
  }
  calls_.erase(found);
}

void ExportRelay::SendLease(const wire::ExportLease& lease) {
  wire::Envelope message;
  *message.mutable_export_lease() = lease;
  environment_.Multicast(environment_.topology().servers(), message);
}

TimePoint ExportRelay::SendCallIfDue(Call& call) {
  if (call.read_id) {
    if (!versions_.IsComplete(*call.read_id)) return call.deadline;
    call.request.set_min_version(versions_.snapshot().record->version());
    call.read_id.reset();
  }
  if (const TimePoint now = environment_.GetTime(); now >= call.send_time) {
    if (call.send_time != kDistantPast) failed_nodes_.insert(call.candidates.back());
    *call.request.mutable_seen_version() = replication::MakeVersionId(versions_.seen_record_id());
    wire::Envelope message;
    const bool checks_scrub = call.request.action() == wire::ExportRequest::CHECK_SCRUB;
    *(checks_scrub ? message.mutable_scrub_query() : message.mutable_export_request()) =
        call.request;
    environment_.Send(call.candidates.front(), message);
    std::ranges::rotate(call.candidates, call.candidates.begin() + 1);
    call.send_time = now + environment_.tuning().ping_timeout;
  }
  return std::min(call.send_time, call.deadline);
}

TimePoint ExportRelay::Advance() {
  if (sessions_.empty() && calls_.empty()) return kDistantFuture;
  const TimePoint now = environment_.GetTime();
  TimePoint next_time = kDistantFuture;
  std::erase_if(sessions_, [now](const auto& entry) { return entry.second.expiry_time < now; });
  for (auto& [export_id, session] : sessions_) {
    if (now >= session.renewal_time) {
      SendLease(session.lease);
      session.renewal_time = now + environment_.tuning().ping_timeout;
    }
    next_time = std::min(next_time, session.renewal_time);
  }
  for (auto entry = calls_.begin(); entry != calls_.end();) {
    Call& call = entry->second;
    if (now < call.deadline) {
      next_time = std::min(next_time, SendCallIfDue(call));
      ++entry;
      continue;
    }
    call.on_reply(MakeTimeoutError(call.request));
    entry = calls_.erase(entry);
  }
  return next_time;
}

}  // namespace neurocut::state
