#include "replication/admin_relay.h"

#include <algorithm>

namespace neurocut::replication {
namespace {

Status MakePendingError(const wire::AdminRequest& request, std::string_view reason) {
  if (request.kind() == wire::AdminRequest::READ_STATE) {
    return MakeError(StatusCode::kUnavailable, "the admin state is unknown: {}", reason);
  }
  return MakeError(
      StatusCode::kDeadlineExceeded,
      "the action is not confirmed, because {}; send it again with the same request_id", reason);
}

StatusOr<wire::AdminReply> ConvertReply(wire::AdminRequest request, wire::AdminReply reply) {
  if (!reply.pending_reason().empty()) return MakePendingError(request, reply.pending_reason());
  const wire::AdminAction& action = reply.action();
  request.clear_change();  // An action keeps only its hash.
  if (request.kind() != wire::AdminRequest::READ_STATE &&
      action.request().SerializeAsString() != request.SerializeAsString()) {
    return MakeError(StatusCode::kAlreadyExists,
                     "this request_id was used for another action, at version {}",
                     action.version());
  }
  if (action.error_code() == 0) return reply;
  return Status(static_cast<StatusCode>(action.error_code()), action.error());
}

}  // namespace

void AdminRelay::Administer(runtime::AdminCall call,
                            runtime::ReplyHandler<wire::AdminReply> on_reply) {
  const TimePoint now = environment_.GetTime();
  queries_[environment_.DrawRandomBits()] = {std::move(call), std::move(on_reply),
                                             versions_.StartRead(), now, now};
}

void AdminRelay::HandleReply(wire::QueryReply& reply) {
  const auto found = queries_.find(reply.request_id());
  if (found == queries_.end()) return;
  Query& query = found->second;
  query.reply = std::move(*reply.mutable_admin());
  if (query.reply->version() > versions_.seen_record_id().version()) versions_.StartRead();
}

std::optional<StatusOr<wire::AdminReply>> AdminRelay::FindOutcome(Query& query) const {
  const TimePoint now = environment_.GetTime();
  const wire::AdminRequest& request = query.call.request;
  if (query.call.cancellation.stop_requested()) {
    return absl::CancelledError("the connection has ended");
  }
  // The response's commit token must cover the reply's version.
  if (query.reply && query.reply->version() <= versions_.seen_record_id().version()) {
    return ConvertReply(request, *std::move(query.reply));
  }
  if (now >= query.arrival_time + environment_.tuning().request_timeout) {
    return MakePendingError(request, "no coordinator answered in time");
  }
  if (!versions_.IsComplete(query.read_id) &&
      now >= query.arrival_time + environment_.tuning().GetReplyTimeout()) {
    return absl::UnavailableError("no majority of controllers answered this gateway in time");
  }
  return std::nullopt;
}

void AdminRelay::SendQuery(uint64_t request_id, Query& query) {
  query.send_time = environment_.GetTime() + environment_.tuning().GetPollInterval();
  wire::Envelope message;
  wire::AdminQuery& admin_query = *message.mutable_admin_query();
  admin_query.set_request_id(request_id);
  *admin_query.mutable_request() = query.call.request;
  if (query.call.seen_version) admin_query.set_seen_version(query.call.seen_version->value());
  // Only the coordinator answers.
  environment_.Multicast(environment_.topology().ListControllers(), message);
}

TimePoint AdminRelay::Advance() {
  const TimePoint now = environment_.GetTime();
  TimePoint next_time = kDistantFuture;
  for (auto entry = queries_.begin(); entry != queries_.end();) {
    Query& query = entry->second;
    if (std::optional<StatusOr<wire::AdminReply>> outcome = FindOutcome(query)) {
      query.on_reply(*std::move(outcome));
      entry = queries_.erase(entry);
      continue;
    }
    if (versions_.IsComplete(query.read_id)) {
      if (now >= query.send_time) SendQuery(entry->first, query);
      next_time = std::min(next_time, query.send_time);
    }
    ++entry;
  }
  return next_time;
}

}  // namespace neurocut::replication
