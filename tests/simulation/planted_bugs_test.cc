// The checks must catch protocol bugs. These are planted from outside the nodes, by a disk that
// ignores syncs or by rewriting messages. plant_bugs.py plants others in the source.
#include <gmock/gmock.h>

#include "tests/simulation/random_run.h"

namespace neurocut::simulation {
namespace {

using testing::HasSubstr;

constexpr uint64_t kMaxSeed = 200;

// Returns the first failure that contains `symptom`, or else the last failure of any kind.
std::string FindFailure(std::string_view symptom, std::function<void(Simulation&)> plant_bug) {
  const RunOptions options{.plant_bug = std::move(plant_bug)};
  std::string failure;
  for (uint64_t seed = 1; seed <= kMaxSeed && !failure.contains(symptom); ++seed) {
    if (RunResult result = RunSeed(seed, options); !result.failure.empty()) {
      failure = std::move(result.failure);
    }
  }
  return failure;
}

void ExpectCaught(std::string_view symptom, std::function<void(Simulation&)> plant_bug) {
  EXPECT_THAT(FindFailure(symptom, std::move(plant_bug)), HasSubstr(symptom));
}

TEST(PlantedBugsTest, CommitOnOnePreparedReplica) {
  // Only the first server of a group gets deltas, and its reports also speak for the others.
  ExpectCaught("had prepared it", [](Simulation& run) {
    run.cluster.set_interceptor(
        [&run](NodeId /*sender*/, NodeId receiver, wire::Envelope& message) {
          const runtime::Topology& topology = run.cluster.topology();
          if (message.has_shard_delta()) return topology.GetReplicaIndex(receiver) == 0;
          if (message.prepared().entries().empty()) return true;
          wire::Prepared::Entry forged = message.prepared().entries(0);
          for (const NodeId member :
               topology.ListGroupMembers(topology.GetPartition(NodeId(forged.server())))) {
            forged.set_server(member.value());
            *message.mutable_prepared()->add_entries() = forged;
          }
          return true;
        });
  });
}

TEST(PlantedBugsTest, AcknowledgementBeforeTheLogIsSynced) {
  ExpectCaught("no progress", [](Simulation& run) {
    for (const NodeId controller : run.cluster.topology().ListControllers()) {
      run.cluster.GetMachine(controller).disk.set_ignores_syncs(true);
    }
  });
}

TEST(PlantedBugsTest, VersionReadFromOneController) {
  ExpectCaught("versions went backward", [](Simulation& run) {
    run.cluster.set_interceptor([&run](NodeId sender, NodeId receiver, wire::Envelope& message) {
      if (!message.has_version_reply()) return true;
      for (const NodeId controller : run.cluster.topology().ListControllers()) {
        if (controller != sender) run.cluster.Deliver(controller, receiver, message);
      }
      return true;
    });
  });
}

TEST(PlantedBugsTest, AgeThatIgnoresTheControllersTimestamp) {
  ExpectCaught("understates the age", [](Simulation& run) {
    run.cluster.set_interceptor([](NodeId, NodeId, wire::Envelope& message) {
      if (message.has_version_reply()) message.mutable_version_reply()->set_age_ns(0);
      return true;
    });
  });
}

TEST(PlantedBugsTest, LostGradients) {
  ExpectCaught("differs from the reference", [](Simulation& run) {
    run.cluster.set_interceptor([](NodeId sender, NodeId receiver, wire::Envelope& message) {
      if (message.has_shard_gradients() && sender != receiver) {
        message.mutable_shard_gradients()->clear_gradients();
      }
      return true;
    });
  });
}

TEST(PlantedBugsTest, LeaderThatForwardsAnotherCut) {
  ExpectCaught("has two cuts", [](Simulation& run) {
    run.cluster.set_interceptor([](NodeId, NodeId, wire::Envelope& message) {
      if (message.has_prepare()) message.mutable_prepare()->mutable_retained_tasks(0)->clear_ids();
      return true;
    });
  });
}

TEST(PlantedBugsTest, RefusalOfABatchThatIsApplied) {
  ExpectCaught("refused although it was applied", [](Simulation& run) {
    run.cluster.set_interceptor([](NodeId, NodeId, wire::Envelope& message) {
      if (!message.has_outcomes()) return true;
      for (wire::Outcome& outcome : *message.mutable_outcomes()->mutable_outcomes()) {
        if (outcome.kind() == wire::Outcome::APPLIED) outcome.set_kind(wire::Outcome::OVERLOADED);
      }
      return true;
    });
  });
}

}  // namespace
}  // namespace neurocut::simulation
