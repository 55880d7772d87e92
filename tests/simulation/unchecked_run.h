// A simulated cluster whose servers' memory a test corrupts.
#pragma once

#include "roles/server_node.h"
#include "tests/simulation/admin_client.h"
#include "tests/simulation/scenario.h"
#include "tests/support/random_network.h"

namespace neurocut::simulation {

inline constexpr std::string_view kDetectionMessage = "found a memory error";
inline constexpr std::string_view kRepairMessage = "repaired version";
inline constexpr std::string_view kSuspicionMessage = "has trained with corrupt memory";
inline constexpr std::string_view kRecoveryMessage = "recovering version";
inline constexpr std::string_view kDivergenceMessage = "recomputing the later versions";

class LogRecorder final : public Observer {
 public:
  explicit LogRecorder(SimulatedCluster& cluster) : cluster_(cluster) {
    cluster.AddObserver(*this);
  }
  ~LogRecorder() override { cluster_.RemoveObserver(*this); }

  void OnLog(NodeId /*node*/, std::string_view message) override { lines_.emplace_back(message); }
  size_t CountLines(std::string_view text) const {
    return std::ranges::count_if(lines_, [=](const auto& line) { return line.contains(text); });
  }

 private:
  SimulatedCluster& cluster_;
  std::vector<std::string> lines_;
};

inline state::Replica& GetReplica(SimulatedCluster& cluster, NodeId server) {
  return static_cast<roles::ServerNode&>(cluster.GetNode(server)).replica();
}

inline engine::CellStore& GetStore(SimulatedCluster& cluster, NodeId server) {
  state::Replica& replica = GetReplica(cluster, server);
  NEUROCUT_CHECK(replica.is_open());
  return const_cast<engine::CellStore&>(replica.partition().store());
}

// Adds `change` to the value of `field` of every neuron. The line checksums still match, so that
// only the digests expose it.
inline void CorruptNeurons(engine::CellStore& store, engine::NeuronField field, float change) {
  for (engine::LocalIndex neuron = 0; neuron < store.layer_offsets.back(); ++neuron) {
    const engine::ParameterIndex index = store.GetNeuronCell(neuron, field);
    store.SetValue(index, store.GetValue(index) + change);
  }
}

inline std::unique_ptr<model::Network> MakeSmallDenseModel(uint64_t /*seed*/) {
  return MakeDenseModel(3, 6);
}

// A cluster that may commit wrong versions, and so has no HistoryChecker. Each batch is one step.
struct UncheckedRun {
  UncheckedRun(uint64_t seed, std::unique_ptr<model::Network> network,
               const ClusterOptions& options)
      : model(std::move(network)), scheduler(seed, nullptr), cluster(scheduler, *model, options) {}

  // Resends each batch until it is acknowledged or rejected.
  void TrainBatches(size_t batch_count) {
    for (size_t index = 0; index < batch_count; ++index) {
      const model::LabelledRows rows = MakeRandomRows(model->settings(), 3, scheduler.random());
      const runtime::TrainRequest request{"producer", next_sequence++, rows.rows.Encode(),
                                          std::string(rows.labels.begin(), rows.labels.end())};
      const auto status = std::make_shared<Status>(absl::UnknownError("no reply"));
      const auto is_final = [&] { return status->ok() || absl::IsOutOfRange(*status); };
      for (int count = 0; !is_final(); ++count) {
        ASSERT_LT(count, 60) << *status;
        cluster.CallGateway(
            cluster.topology().GetGateway(0), [=](runtime::GatewayService& gateway) {
              gateway.Train(request, [=](const StatusOr<runtime::TrainReply>& reply) {
                *status = reply.status();
              });
            });
        scheduler.RunUntil(is_final, 1s);
      }
      if (status->ok()) reference.ApplyStep({&rows, 1});
    }
  }

  void WaitForLine(std::string_view text) {
    ASSERT_TRUE(scheduler.RunUntil([&] { return log.CountLines(text) != 0; }, 60s)) << text;
  }

  void KillAllNodes() {
    for (const NodeId node : cluster.ListNodes()) cluster.Kill(node, Crash::kPower, 100ms);
  }

  bool HasReferenceDigest() {
    return cluster.decision().record().digest() == reference.GetDigest();
  }

  std::unique_ptr<model::Network> model;
  Scheduler scheduler;
  SimulatedCluster cluster;
  LogRecorder log{cluster};
  ThreadPool threads{1};
  reference::Reference reference{*model, threads};
  uint64_t next_sequence = 0;
};

// The server's passes then activate no hidden neuron, so its steps overwrite none of the corrupt
// cells. The line checksums still match, as if the values had changed before their checksums.
inline void CorruptUntilAWrongStepCommits(UncheckedRun& run, NodeId server) {
  engine::CellStore& store = GetStore(run.cluster, server);
  for (engine::LocalIndex neuron = store.layer_offsets[1]; neuron < store.layer_offsets.back();
       ++neuron) {
    store.SetValue(store.GetNeuronCell(neuron), -100);
  }
  for (int count = 0; count < 20 && run.HasReferenceDigest(); ++count) run.TrainBatches(1);
}

// Returns a server of the only group that has computed a wrong step and has not yet scanned since.
inline NodeId CommitWrongStep(UncheckedRun& run) {
  run.scheduler.RunFor(3s);
  for (uint32_t index = 0; index < 30; ++index) {
    const NodeId server(index % 3);
    run.TrainBatches(10);
    const size_t detection_count = run.log.CountLines(kDetectionMessage);
    CorruptUntilAWrongStepCommits(run, server);
    if (!run.HasReferenceDigest() && run.log.CountLines(kDetectionMessage) == detection_count) {
      return server;
    }
    run.scheduler.RunFor(5s);
    run.cluster.Kill(server, Crash::kProcess, 100ms);  // Resets its corruption_count.
    run.scheduler.RunFor(15s);
  }
  ADD_FAILURE() << "no wrong step has committed";
  return NodeId(0);
}

inline void TrainDuringPause(UncheckedRun& run, NodeId server, Duration duration) {
  run.cluster.Pause(server, duration);
  for (Duration elapsed{}; elapsed < duration; elapsed += 200ms) {
    run.TrainBatches(1);
    run.scheduler.RunFor(200ms);
  }
  run.scheduler.RunFor(15s);
}

inline StatusOr<wire::AdminReply> CallAdmin(UncheckedRun& run, wire::AdminRequest request) {
  request.set_request_id(fmt::format("request-{}", run.cluster.decision().record().version()));
  const auto result = std::make_shared<std::optional<StatusOr<wire::AdminReply>>>();
  const runtime::AdminCall call{request, Version(run.cluster.decision().record().version())};
  run.cluster.CallGateway(
      run.cluster.topology().GetGateway(0), [=](runtime::GatewayService& gateway) {
        gateway.Administer(call, [=](const StatusOr<wire::AdminReply>& reply) { *result = reply; });
      });
  run.scheduler.RunUntil([&] { return result->has_value(); }, 60s);
  return result->value_or(absl::UnknownError("no reply"));
}

inline uint64_t CreateSnapshot(UncheckedRun& run) {
  const auto reply = CallAdmin(run, MakeAdminRequest(wire::AdminRequest::CREATE_SNAPSHOT));
  EXPECT_TRUE(reply.ok()) << reply.status();
  return reply.ok() ? reply->action().snapshot_version() : 0;
}

inline Status RollBack(UncheckedRun& run, uint64_t version) {
  return CallAdmin(run, MakeAdminRequest(wire::AdminRequest::ROLLBACK, version)).status();
}

// Afterward every server has scanned since its last training pass, and no checkpoint has the state.
inline void TrainAndWaitForScan(UncheckedRun& run) {
  run.scheduler.RunFor(3s);
  run.TrainBatches(10);
  run.scheduler.RunFor(2500ms);
  ASSERT_NE(run.cluster.decision().record().checkpoint().state(),
            run.cluster.decision().record().state());
}

// Server 0 writes it after an error that the line checksums miss. Returns the snapshot's version.
inline uint64_t CreateCorruptSnapshot(UncheckedRun& run) {
  TrainAndWaitForScan(run);
  run.TrainBatches(1);  // A recovery then starts at the fallback, and never loads the snapshot.
  CorruptNeurons(GetStore(run.cluster, NodeId(0)), engine::kSquareSumField, 1);
  const uint64_t version = CreateSnapshot(run);
  EXPECT_EQ(run.log.CountLines(kDetectionMessage), 0);
  return version;
}

inline void ExpectRecoveryWithoutDisk(UncheckedRun& run, NodeId server) {
  run.scheduler.RunFor(45s);
  EXPECT_EQ(run.cluster.decision().record().previous_checkpoint().state(),
            run.cluster.decision().record().state());
  run.KillAllNodes();
  run.cluster.GetMachine(server).disk.RestoreImage({});
  run.TrainBatches(1);
  EXPECT_TRUE(run.HasReferenceDigest());
  EXPECT_EQ(run.scheduler.failure(), "");
}

// Takes the snapshot from the copies that remain without the disk of `server`.
inline Status RollBackWithoutDisk(UncheckedRun& run, uint64_t version, NodeId server) {
  ExpectRecoveryWithoutDisk(run, server);
  return RollBack(run, version);
}

// Server 0 restarts before its scan, and copies a later state from its peer.
inline uint64_t CreateSnapshotWithOneCorruptCopy(UncheckedRun& run) {
  const uint64_t version = CreateCorruptSnapshot(run);
  run.cluster.Kill(NodeId(0), Crash::kProcess, 5s);
  run.TrainBatches(10);
  run.scheduler.RunFor(30s);
  return version;
}

}  // namespace neurocut::simulation
