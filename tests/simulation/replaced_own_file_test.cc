#include "tests/simulation/admin_client.h"
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

// The messages stand for a snapshot's copy that was started before its server's disk hung.
TEST(ReplacedOwnFileTest, UnscrubbedCopyInPlaceOfAnOwnFileIsReplaced) {
  RunScenario({.partition_count = 1}, [](Simulation& run) {
    constexpr NodeId kServer(0);
    constexpr uint64_t kStreamId = 1;
    std::map<uint64_t, std::vector<wire::Envelope>> writes_by_stream;
    std::map<uint64_t, wire::HeldCheckpoint> copies;  // By state version.
    run.cluster.set_interceptor([&](NodeId sender, NodeId receiver, wire::Envelope& message) {
      if (receiver == kServer && message.has_checkpoint_write()) {
        writes_by_stream[message.checkpoint_write().stream_id()].push_back(message);
      }
      for (const wire::HeldCheckpoint& copy : message.server_status().storage().checkpoints()) {
        if (sender == kServer) copies[copy.state().version()] = copy;
      }
      return true;
    });
    AdminClient admin(run);
    admin.Commit(MakeAdminRequest(wire::AdminRequest::CREATE_SNAPSHOT));
    run.scheduler.RunFor(5s);
    const wire::HeldCheckpoint& copy =
        copies[admin.state().snapshots(0).record().state().version()];
    for (wire::Envelope message : std::vector(writes_by_stream[copy.stream_id()])) {
      message.mutable_checkpoint_write()->set_stream_id(kStreamId);
      run.cluster.Deliver(kServer, kServer, std::move(message));
      run.scheduler.RunFor(20ms);
    }
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return copy.stream_id() == kStreamId; }, 2s));
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return !copy.is_unscrubbed(); }, 20s));
    run.cluster.set_interceptor({});
  });
}

}  // namespace
}  // namespace neurocut::simulation
