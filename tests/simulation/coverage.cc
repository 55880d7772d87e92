#include "tests/simulation/coverage.h"

#include <algorithm>

#include "runtime/identifiers.h"
#include "runtime/server_set.h"

namespace neurocut::simulation {
namespace {

constexpr auto kBranchNames = std::to_array<std::string_view>({
    "hedged pass",
    "forwarded score",
    "failed forwarded score",
    "declined pass",
    "declined prepare",
    "prepare with a joiner",
    "silent server removed",
    "broken link found",
    "straggler removed",
    "lost message found",
    "step split",
    "pass over budget",
    "missing rows",
    "restart after a rejected split batch",
    "empty step during a large batch",
    "contributor without a shard",
    "rejoin by deltas",
    "rejoin by snapshot",
    "snapshot in several chunks",
    "restore from own disk",
    "restore from another disk",
    "restore from previous checkpoint",
    "replay",
    "incremental checkpoint",
    "checkpoint in several chunks",
    "checkpoint on a remote replica",
    "failed checkpoint write",
    "damaged checkpoint",
    "coordinator change",
    "late commit",
    "record repair",
    "segment repair",
    "applied batch table transfer",
    "damaged log",
    "failed log write",
    "version write-back",
    "duplicate batch",
    "conflicting batch",
    "rejected batch",
    "batch over budget",
    "refused batch",
    "expired segment",
});
static_assert(kBranchNames.size() == kBranchCount);

constexpr auto kLogPatterns = std::to_array<std::pair<std::string_view, Branch>>({
    {"no answer to a ping", Branch::kSilentServerRemoved},
    {"a link between servers", Branch::kBrokenLinkFound},
    {"much slower", Branch::kStragglerRemoved},
    {"a message was lost", Branch::kLostMessageFound},
    {"splitting a step", Branch::kStepSplit},
    {"rejected after some of its passes", Branch::kRestartAfterRejection},
    {"recovered version", Branch::kReplay},
    {"cannot write a checkpoint", Branch::kFailedCheckpointWrite},
    {"cannot write the training log", Branch::kFailedLogWrite},
});

}  // namespace

std::string_view GetBranchName(size_t branch_index) { return kBranchNames[branch_index]; }

void CoverageObserver::OnSend(NodeId sender, std::span<const NodeId> receivers,
                              const wire::Envelope& message) {
  switch (message.body_case()) {
    case wire::Envelope::kForwardedReplies:
      for (const wire::ForwardedReplies::Reply& reply : message.forwarded_replies().replies()) {
        Count(reply.logits().empty() ? Branch::kFailedForwardedScore : Branch::kForwardedScore,
              true);
      }
      return;
    case wire::Envelope::kStageRequest:
      return ObserveStageRequest(sender, receivers.front(), message.stage_request());
    case wire::Envelope::kStageReply:
      return Count(Branch::kDeclinedPass, message.stage_reply().is_declined());
    case wire::Envelope::kTrainingRequest:
      newest_attempt_ = std::max(newest_attempt_, message.training_request().attempt());
      return;
    case wire::Envelope::kPassReport:
      Count(Branch::kPassOverBudget,
            message.pass_report().outcome() == wire::PassReport::OVER_BUDGET);
      return Count(Branch::kMissingRows,
                   message.pass_report().outcome() == wire::PassReport::ROWS_MISSING);
    case wire::Envelope::kPrepare:
      Count(Branch::kContributorWithoutShard,
            std::cmp_greater(message.prepare().backward_counts_size(),
                             message.prepare().owner_count()));
      return Count(Branch::kPrepareWithJoiner, message.prepare().joiner_count() != 0);
    case wire::Envelope::kPrepared:
      return Count(Branch::kDeclinedPrepare, message.prepared().is_declined());
    case wire::Envelope::kDeltaReply:
      return Count(Branch::kDeltaRejoin, message.delta_reply().has_state());
    case wire::Envelope::kStateTransferRequest:
      if (!message.state_transfer_request().reads_checkpoint()) {
        return Count(message.state_transfer_request().cursor() == 0 ? Branch::kSnapshotRejoin
                                                                    : Branch::kSnapshotInChunks);
      }
      return Count(receivers.front() == sender ? Branch::kRestoreFromOwnDisk
                                               : Branch::kRestoreFromOtherDisk);
    case wire::Envelope::kDesiredState:
      return Count(Branch::kRestoreFromPreviousCheckpoint,
                   message.desired_state().sync().is_restoring() &&
                       message.desired_state().state().version() <
                           decision_.record().checkpoint().state().version());
    case wire::Envelope::kCheckpointWrite:
      Count(Branch::kIncrementalCheckpoint, message.checkpoint_write().header().has_parent());
      Count(Branch::kCheckpointInChunks, !message.checkpoint_write().is_last());
      return Count(Branch::kRemoteCheckpoint, receivers.size() > 1);
    case wire::Envelope::kLogReply:
      Count(Branch::kRecordRepair, !message.log_reply().records().empty());
      Count(Branch::kSegmentRepair, !message.log_reply().segments().empty());
      return Count(Branch::kAppliedBatchTableTransfer,
                   message.log_reply().has_applied_batch_table());
    case wire::Envelope::kVersionRead:
      return Count(Branch::kVersionWriteBack, message.version_read().has_write_back());
    case wire::Envelope::kOutcomes:
      for (const wire::Outcome& outcome : message.outcomes().outcomes()) {
        Count(Branch::kDuplicateBatch, outcome.kind() == wire::Outcome::DUPLICATE);
        Count(Branch::kConflictingBatch, outcome.kind() == wire::Outcome::CONFLICT);
        Count(Branch::kRefusedBatch, outcome.kind() == wire::Outcome::OVERLOADED);
        Count(Branch::kRejectedBatch, outcome.kind() == wire::Outcome::LIMIT_EXCEEDED);
        Count(Branch::kBatchOverBudget, outcome.message().contains("over the work budget"));
        Count(Branch::kExpiredSegment, outcome.kind() == wire::Outcome::SEGMENT_EXPIRED);
      }
      return;
    default:
      return;
  }
}

void CoverageObserver::ObserveStageRequest(NodeId router, NodeId server,
                                           const wire::StageRequest& request) {
  const std::pair stage(request.pass_id(), request.stage_index());
  auto& [last_stage, last_server] = last_requests_[{router, topology_.GetPartition(server)}];
  Count(Branch::kHedgedPass,
        last_stage == stage && last_server != server && !request.is_backward());
  last_stage = stage;
  last_server = server;
}

void CoverageObserver::OnDecision(const wire::Decision& decision, bool is_late) {
  const bool is_claim = decision.epoch() != decision_.epoch();
  Count(Branch::kCoordinatorChange, is_claim && decision_.has_record());
  Count(Branch::kLateCommit, is_late && !is_claim);
  decision_ = decision;
  if (is_claim) return;
  Count(Branch::kEmptyStepDuringPasses,
        !decision.record().segments().empty() &&
            decision.record().state().attempt() == attempt_at_last_commit_);
  attempt_at_last_commit_ = newest_attempt_;
}

void CoverageObserver::OnLog(NodeId node, std::string_view message) {
  for (const auto& [pattern, branch] : kLogPatterns) Count(branch, message.contains(pattern));
  Count(topology_.GetRole(node) == runtime::Role::kServer ? Branch::kDamagedCheckpoint
                                                          : Branch::kDamagedLog,
        message.contains("damaged"));
}

}  // namespace neurocut::simulation
