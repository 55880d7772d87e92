#include "replication/query_runner.h"

#include <algorithm>

#include "replication/lineage.h"

namespace neurocut::replication {
namespace {

// Controllers answer on the thread that commits steps.
constexpr ptrdiff_t kMaxProducerQueriesInFlight = 8;

}  // namespace

void QueryRunner::GetStatus(runtime::ReplyHandler<runtime::StatusReply> on_reply) {
  const uint64_t request_id = environment_.DrawRandomBits();
  Query& query = queries_[request_id];
  query.message.mutable_report_query()->set_request_id(request_id);
  query.read_id = versions_.StartRead();
  query.deadline = environment_.GetTime() + environment_.tuning().GetReplyTimeout();
  query.on_done = [on_reply = std::move(on_reply)](std::optional<VersionSnapshot> version,
                                                   std::optional<wire::QueryReply> answer) mutable {
    runtime::StatusReply reply;
    if (version) {
      reply.current = version->current;
      reply.digest = version->record->digest();
      reply.applied_rows = version->record->applied_rows();
      reply.added_fields = version->record->added_fields();
    }
    if (answer) reply.report = std::move(*answer->mutable_report());
    on_reply(std::move(reply));
  };
}

void QueryRunner::ReadAddedFields(runtime::ReplyHandler<wire::AddedFields> on_reply) {
  Query& query = queries_[environment_.DrawRandomBits()];
  query.reply.emplace();  // Only the version is awaited.
  query.read_id = versions_.StartRead();
  query.deadline = environment_.GetTime() + environment_.tuning().GetReplyTimeout();
  query.on_done = [on_reply = std::move(on_reply)](const std::optional<VersionSnapshot>& version,
                                                   const std::optional<wire::QueryReply>&) mutable {
    if (version) return on_reply(version->record->added_fields());
    on_reply(
        absl::UnavailableError("no majority of controllers confirmed the model's fields in time"));
  };
}

void QueryRunner::GetProducer(std::string producer_id,
                              runtime::ReplyHandler<runtime::ProducerReply> on_reply) {
  wire::ProducerQuery request;
  request.set_producer_id(std::move(producer_id));
  EnqueueProducerQuery(std::move(request), std::move(on_reply));
}

void QueryRunner::QueryLearnedRows(wire::LearnedRowsQuery query,
                                   runtime::ReplyHandler<runtime::ProducerReply> on_reply) {
  wire::ProducerQuery request;
  *request.mutable_learned_rows() = std::move(query);
  EnqueueProducerQuery(std::move(request), std::move(on_reply));
}

void QueryRunner::GetFullLineage(runtime::ReplyHandler<runtime::ProducerReply> on_reply) {
  wire::ProducerQuery request;
  request.set_returns_lineage(true);
  EnqueueProducerQuery(std::move(request), std::move(on_reply));
}

void QueryRunner::EnqueueProducerQuery(wire::ProducerQuery request,
                                       runtime::ReplyHandler<runtime::ProducerReply> on_reply) {
  Query& query = queued_producer_queries_.emplace_back();
  request.set_request_id(environment_.DrawRandomBits());
  *query.message.mutable_producer_query() = std::move(request);
  query.deadline = environment_.GetTime() + environment_.tuning().GetPropagationTimeout();
  query.on_done = [on_reply = std::move(on_reply)](const std::optional<VersionSnapshot>& version,
                                                   std::optional<wire::QueryReply> answer) mutable {
    if (!answer || !version) {
      return on_reply(absl::UnavailableError("no majority of controllers answered in time"));
    }
    const wire::ProducerState& producer = answer->producer();
    const auto copy = [](const auto& field) { return std::vector(field.begin(), field.end()); };
    on_reply(runtime::ProducerReply{
        Version(answer->applied_batch_table_version()), copy(producer.ranges()),
        producer.metadata(), producer.rolled_back(), std::move(*answer->mutable_learned_rows()),
        copy(answer->lineage()), copy(producer.rolled_back_ranges()),
        copy(producer.possibly_rolled_back_ranges())});
  };
  StartQueuedQueries();
}

bool QueryRunner::StartQueuedQueries() {
  if (queued_producer_queries_.empty()) return false;
  const ptrdiff_t in_flight_count = std::ranges::count_if(
      queries_, [](const auto& entry) { return entry.second.message.has_producer_query(); });
  const ptrdiff_t start_count =
      std::min(kMaxProducerQueriesInFlight - in_flight_count, std::ssize(queued_producer_queries_));
  for (ptrdiff_t index = 0; index < start_count; ++index) {
    Query& query = queued_producer_queries_.front();
    query.read_id = versions_.StartRead();
    const uint64_t request_id = query.message.producer_query().request_id();
    queries_.emplace(request_id, std::move(query));
    queued_producer_queries_.pop_front();
  }
  return start_count > 0;
}

void QueryRunner::HandleReply(wire::QueryReply& reply) {
  const auto found = queries_.find(reply.request_id());
  if (found != queries_.end()) found->second.reply = std::move(reply);
}

TimePoint QueryRunner::Advance() {
  const TimePoint now = environment_.GetTime();
  TimePoint deadline = kDistantFuture;
  for (auto entry = queries_.begin(); entry != queries_.end();) {
    Query& query = entry->second;
    if (!query.version && versions_.IsComplete(query.read_id)) query.version = versions_.snapshot();
    if (query.version && query.reply &&
        query.version->record->version() < query.reply->applied_batch_table_version()) {
      // A client may see a version only once a majority of controllers holds it.
      query.version.reset();
      query.read_id = versions_.StartRead();
    }
    if ((query.version && query.reply) || now >= query.deadline) {
      query.on_done(std::move(query.version), std::move(query.reply));
      entry = queries_.erase(entry);
      continue;
    }
    ++entry;
    deadline = std::min(deadline, query.deadline);
    if (query.reply || (query.message.has_producer_query() && !query.version)) continue;
    if (now >= query.send_time + environment_.tuning().GetPollInterval()) {
      if (query.message.has_producer_query()) {
        wire::ProducerQuery& request = *query.message.mutable_producer_query();
        request.set_min_version(query.version->record->version());
        *request.mutable_seen_version() = MakeVersionId(versions_.seen_record_id());
      }
      // Only a controller that can answer does.
      environment_.Multicast(environment_.topology().ListControllers(), query.message);
      query.send_time = now;
    }
    deadline = std::min(deadline, query.send_time + environment_.tuning().GetPollInterval());
  }
  return StartQueuedQueries() ? now : deadline;
}

}  // namespace neurocut::replication
