#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string_view>
#include <vector>

#include "runtime/topology.h"
#include "tests/simulation/observer.h"

namespace neurocut::simulation {

// The rare branches of the protocol that a message, a decision or a log line shows.
enum class Branch {
  kHedgedPass,
  kForwardedScore,
  kFailedForwardedScore,
  kDeclinedPass,
  kDeclinedPrepare,
  kPrepareWithJoiner,
  kSilentServerRemoved,
  kBrokenLinkFound,
  kStragglerRemoved,
  kLostMessageFound,
  kStepSplit,
  kPassOverBudget,
  kMissingRows,
  kRestartAfterRejection,
  kEmptyStepDuringPasses,
  kContributorWithoutShard,
  kDeltaRejoin,
  kSnapshotRejoin,
  kSnapshotInChunks,
  kRestoreFromOwnDisk,
  kRestoreFromOtherDisk,
  kRestoreFromPreviousCheckpoint,
  kReplay,
  kIncrementalCheckpoint,
  kCheckpointInChunks,
  kRemoteCheckpoint,
  kFailedCheckpointWrite,
  kDamagedCheckpoint,
  kCoordinatorChange,
  kLateCommit,
  kRecordRepair,
  kSegmentRepair,
  kAppliedBatchTableTransfer,
  kDamagedLog,
  kFailedLogWrite,
  kVersionWriteBack,
  kDuplicateBatch,
  kConflictingBatch,
  kRejectedBatch,
  kBatchOverBudget,
  kRefusedBatch,
  kExpiredSegment,
  kCount,
};

inline constexpr size_t kBranchCount = static_cast<size_t>(Branch::kCount);
using BranchCounts = std::array<uint64_t, kBranchCount>;

std::string_view GetBranchName(size_t branch_index);

class CoverageObserver final : public Observer {
 public:
  // `topology` must outlive this object.
  explicit CoverageObserver(const runtime::Topology& topology) : topology_(topology) {}

  const BranchCounts& counts() const { return counts_; }
  uint64_t GetCount(Branch branch) const { return counts_[static_cast<size_t>(branch)]; }

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override;
  void OnDecision(const wire::Decision& decision, bool is_late) override;
  void OnLog(NodeId node, std::string_view message) override;

 private:
  void Count(Branch branch, bool is_reached = true) {
    counts_[static_cast<size_t>(branch)] += is_reached ? 1 : 0;
  }
  void ObserveStageRequest(NodeId router, NodeId server, const wire::StageRequest& request);

  const runtime::Topology& topology_;
  BranchCounts counts_ = {};
  wire::Decision decision_;
  wire::AttemptId newest_attempt_;
  wire::AttemptId attempt_at_last_commit_;
  // For each router and partition, the pass id, stage and receiver of the last request.
  std::map<std::pair<NodeId, PartitionId>, std::pair<std::pair<uint64_t, uint32_t>, NodeId>>
      last_requests_;
};

}  // namespace neurocut::simulation
