#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "replication/version_reader.h"
#include "runtime/gateway_service.h"

namespace neurocut::replication {

// Answers status and producer requests, each from a version read and one controller's reply.
class QueryRunner {
 public:
  // The arguments must outlive this object.
  QueryRunner(runtime::Environment& environment, VersionReader& versions)
      : environment_(environment), versions_(versions) {}

  void GetStatus(runtime::ReplyHandler<runtime::StatusReply> on_reply);
  void ReadAddedFields(runtime::ReplyHandler<wire::AddedFields> on_reply);
  void GetProducer(std::string producer_id, runtime::ReplyHandler<runtime::ProducerReply> on_reply);
  void QueryLearnedRows(wire::LearnedRowsQuery query,
                        runtime::ReplyHandler<runtime::ProducerReply> on_reply);
  void GetFullLineage(runtime::ReplyHandler<runtime::ProducerReply> on_reply);
  void HandleReply(wire::QueryReply& reply);
  TimePoint Advance();

 private:
  struct Query {
    wire::Envelope message;
    ReadId read_id;
    std::optional<VersionSnapshot> version;
    std::optional<wire::QueryReply> reply;
    TimePoint send_time = kDistantPast;
    TimePoint deadline;
    // Called once, with whatever has arrived by the deadline.
    std::move_only_function<void(std::optional<VersionSnapshot>, std::optional<wire::QueryReply>)>
        on_done;
  };

  void EnqueueProducerQuery(wire::ProducerQuery request,
                            runtime::ReplyHandler<runtime::ProducerReply> on_reply);
  // Returns whether it has started any.
  bool StartQueuedQueries();

  runtime::Environment& environment_;
  VersionReader& versions_;
  std::map<uint64_t, Query> queries_;          // By request id.
  std::deque<Query> queued_producer_queries_;  // Bounded by the limits of the client connections.
};

}  // namespace neurocut::replication
