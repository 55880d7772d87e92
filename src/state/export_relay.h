#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "model/settings.h"
#include "replication/version_reader.h"
#include "runtime/gateway_service.h"

namespace neurocut::state {

// Forwards export requests to controllers and servers, and renews the servers' leases while the
// client is active. Any gateway can continue an export that another has started.
class ExportRelay {
 public:
  // The arguments must outlive this object.
  ExportRelay(runtime::Environment& environment, const model::ModelSettings& settings,
              replication::VersionReader& versions)
      : environment_(environment), settings_(settings), versions_(versions) {}

  void Export(wire::ExportRequest request, runtime::ReplyHandler<wire::ExportReply> on_reply);
  void HandleReply(NodeId sender, wire::ExportReply& reply);
  TimePoint Advance();

 private:
  struct Session {
    wire::ExportLease lease;
    TimePoint renewal_time = kDistantPast;
    TimePoint expiry_time;
  };
  struct Call {
    wire::ExportRequest request;
    runtime::ReplyHandler<wire::ExportReply> on_reply;
    std::optional<replication::ReadId> read_id;  // Of a START whose version read is incomplete.
    std::vector<NodeId> candidates;  // The nodes that have not declined, next receiver first.
    TimePoint send_time = kDistantPast;
    TimePoint deadline;
  };

  Session& ExtendSession(uint64_t export_id);
  void SendLease(const wire::ExportLease& lease);
  // Returns the time at which `call` next needs attention.
  TimePoint SendCallIfDue(Call& call);

  runtime::Environment& environment_;
  const model::ModelSettings& settings_;
  replication::VersionReader& versions_;
  std::map<uint64_t, Session> sessions_;  // By export id.
  std::map<uint64_t, Call> calls_;        // By request id.
  std::set<NodeId> failed_nodes_;         // Silent or declining since the last START; tried last.
};

}  // namespace neurocut::state
