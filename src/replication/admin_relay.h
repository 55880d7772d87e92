#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "replication/version_reader.h"
#include "runtime/gateway_service.h"

namespace neurocut::replication {

// Repeats a gateway's admin requests until the coordinator answers, and only while their
// connections are open. An action needs a recent version that its sender has seen
// (training/admin_queue.h).
class AdminRelay {
 public:
  // The arguments must outlive this object.
  AdminRelay(runtime::Environment& environment, VersionReader& versions)
      : environment_(environment), versions_(versions) {}

  void Administer(runtime::AdminCall call, runtime::ReplyHandler<wire::AdminReply> on_reply);
  // Ignores the replies to other queries.
  void HandleReply(wire::QueryReply& reply);
  TimePoint Advance();

 private:
  struct Query {
    runtime::AdminCall call;
    runtime::ReplyHandler<wire::AdminReply> on_reply;
    ReadId read_id;  // Nothing is sent before this read is complete.
    TimePoint arrival_time;
    TimePoint send_time;  // Of the next message.
    std::optional<wire::AdminReply> reply;
  };

  // Returns nothing while the query goes on.
  std::optional<StatusOr<wire::AdminReply>> FindOutcome(Query& query) const;
  void SendQuery(uint64_t request_id, Query& query);

  runtime::Environment& environment_;
  VersionReader& versions_;
  std::map<uint64_t, Query> queries_;  // By request id.
};

}  // namespace neurocut::replication
