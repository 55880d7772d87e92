// What the scenarios of an operator's work share.
#pragma once

#include "tests/simulation/admin_client.h"
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {

inline const wire::Record& GetHead(Simulation& run) { return run.cluster.decision().record(); }

// Returns an empty report if gateway-0 gets none.
inline wire::ClusterReport FetchReport(Simulation& run) {
  auto report = std::make_shared<std::optional<wire::ClusterReport>>();
  run.cluster.CallGateway(run.cluster.topology().GetGateway(0),
                          [report](runtime::GatewayService& gateway) {
                            gateway.GetStatus([report](StatusOr<runtime::StatusReply> reply) {
                              *report = reply->report.value_or(wire::ClusterReport());
                            });
                          });
  EXPECT_TRUE(run.scheduler.RunUntil([&] { return report->has_value(); }, 2s));
  return report->value_or(wire::ClusterReport());
}

// Returns the snapshot's record, after training has moved on from it.
inline wire::Record CreateSnapshot(Simulation& run, AdminClient& admin) {
  const Version seen_version = run.history.seen_version();
  EXPECT_GE(admin.Commit(MakeAdminRequest(wire::AdminRequest::CREATE_SNAPSHOT)).snapshot_version(),
            seen_version.value());
  if (admin.state().snapshots().empty()) return {};
  wire::Record record = admin.state().snapshots().rbegin()->record();
  run.scheduler.RunFor(3s);
  EXPECT_NE(GetHead(run).digest(), record.digest());
  return record;
}

inline wire::AdminRequest MakeRollback(uint64_t version, bool allows_downtime = false) {
  wire::AdminRequest request = MakeAdminRequest(wire::AdminRequest::ROLLBACK, version);
  request.set_allows_downtime(allows_downtime);
  return request;
}

// A quarter of a partition's memory is too little for any rollback of a dense model.
inline ClusterOptions MakeOptionsWithoutSpareMemory(uint32_t replica_count) {
  return {.replica_count = replica_count, .tuning = {.storage = {.min_spare_memory_bytes = 0}}};
}
inline std::unique_ptr<model::Network> MakeSmallModel(uint64_t /*seed*/) {
  return MakeDenseModel(3, 6);
}

}  // namespace neurocut::simulation
