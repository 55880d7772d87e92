#include "training/snapshot_planner.h"

#include <algorithm>

#include "training/admin_state.h"
#include "training/rollback_pins.h"

namespace neurocut::training {
namespace {

// One checkpoint takes at most about 2.5 times the memory of a partition whose every cell changed.
constexpr uint64_t kDefaultBudgetToMemoryRatio = 3;
constexpr uint64_t kMinDefaultBudgetBytes = 1'000'000'000;

std::vector<uint64_t> ListStateVersions(const std::vector<wire::Snapshot>& snapshots) {
  std::vector<uint64_t> versions;
  versions.reserve(snapshots.size());
  for (const wire::Snapshot& snapshot : snapshots) {
    versions.push_back(snapshot.record().state().version());
  }
  return versions;
}

}  // namespace

uint64_t SnapshotPlanner::GetBudgetBytes() const {
  if (budget_bytes_ != 0) return budget_bytes_;
  uint64_t budget = kMinDefaultBudgetBytes;
  for (const NodeId server : replicas_.view().ListServers()) {
    const wire::ServerStatus* status = replicas_.FindStatus(server);
    if (status == nullptr) continue;
    budget = std::max(budget, kDefaultBudgetToMemoryRatio * status->report().parameter_bytes());
  }
  return budget;
}

uint64_t SnapshotPlanner::GetMaxServerBytes(const std::vector<uint64_t>& state_versions) const {
  const runtime::Topology& topology = environment_.topology();
  uint64_t max_byte_count = 0;
  for (const NodeId server : topology.servers()) {
    const wire::ServerStatus* status = replicas_.FindStatus(server);
    if (status == nullptr) continue;
    uint64_t byte_count = 0;
    for (const wire::HeldCheckpoint& checkpoint : status->storage().checkpoints()) {
      if (!std::ranges::binary_search(state_versions, checkpoint.state().version())) continue;
      // A copy that stands in for a failed server is deleted when that returns.
      if (const PartitionId partition(checkpoint.partition());
          partition != topology.GetPartition(server) &&
          partition.value() < topology.partition_count &&
          inventory_.SpansRequiredDomains(topology.ListGroupMembers(partition))) {
        continue;
      }
      byte_count += checkpoint.byte_count();
    }
    max_byte_count = std::max(max_byte_count, byte_count);
  }
  return max_byte_count;
}

wire::SnapshotReport SnapshotPlanner::MakeReport(const wire::StateId& snapshot) const {
  wire::SnapshotReport report;
  report.set_byte_count(GetMaxServerBytes({snapshot.version()}));
  if (inventory_.ListUnderReplicated(snapshot).empty()) {
    report.set_health(inventory_.HasEnoughScrubbedCopies(snapshot)
                          ? wire::SnapshotReport::REPLICATED
                          : wire::SnapshotReport::UNSCRUBBED);
  } else if (std::ranges::none_of(reports_.ListCheckpointReplicas(snapshot), std::ranges::empty)) {
    report.set_health(wire::SnapshotReport::UNDER_REPLICATED);
  }
  return report;
}

Status SnapshotPlanner::AddSnapshot(wire::Snapshot snapshot, const wire::Record& head,
                                    wire::AdminState& state) const {
  std::vector<wire::Snapshot> snapshots(state.snapshots().begin(), state.snapshots().end());
  // Snapshots of one state share their files, but each version is kept until it is deleted itself.
  if (!snapshots.empty() && snapshots.back().record().state() == snapshot.record().state() &&
      snapshots.back().record().version() >= snapshot.record().version()) {
    snapshots.back().set_is_automatic(snapshot.is_automatic() && snapshots.back().is_automatic());
  } else {
    snapshots.push_back(std::move(snapshot));
  }
  NEUROCUT_CHECK(std::ranges::is_sorted(ListStateVersions(snapshots)));
  if (std::ranges::count(snapshots, false, &wire::Snapshot::is_automatic) >
      kMaxManualSnapshotCount) {
    return MakeError(StatusCode::kOutOfRange,
                     "there are {} manual snapshots, which is the limit; delete one first",
                     kMaxManualSnapshotCount);
  }
  while (true) {
    const uint64_t byte_count = GetMaxServerBytes(ListStateVersions(snapshots));
    if (byte_count <= GetBudgetBytes() &&
        std::ranges::count(snapshots, true, &wire::Snapshot::is_automatic) <=
            kMaxAutomaticSnapshotCount) {
      state.mutable_snapshots()->Assign(snapshots.begin(), snapshots.end());
      return OkStatus();
    }
    const auto oldest = std::ranges::find_if(snapshots, [&](const wire::Snapshot& candidate) {
      return candidate.is_automatic() && !IsPinned(candidate, head);
    });
    if (oldest >= snapshots.end() - 1) {
      return MakeError(
          StatusCode::kOutOfRange,
          "this snapshot and the manual ones{} need {:.1f} MB on one server, but the "
          "budget is {:.1f} MB; delete a snapshot, or raise snapshot_budget_mb",
          head.rollback_pins().empty() ? "" : ", with the targets of recent rollback requests,",
          byte_count / 1e6, GetBudgetBytes() / 1e6);
    }
    snapshots.erase(oldest);
  }
}

}  // namespace neurocut::training
