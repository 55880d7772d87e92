// What the coordinator's parts of one attempt share.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "runtime/server_set.h"
#include "training/step.h"

namespace neurocut::training {

struct AttemptPlan {
  wire::AttemptId id;
  // The attempt that planned the passes. Each later cut of their executions has a new `id`.
  wire::AttemptId first_id;
  wire::Record base;
  std::span<LoggedBatch> batches;  // They must outlive the attempt, which sets their results.
  model::LabelWeights label_weights = model::kFullLabelWeights;
  runtime::ServerSet view;             // It covers every partition.
  runtime::ServerSet lagging_servers;  // Those of `view` that have not confirmed the base.
  runtime::ServerSet scorers;          // The servers that the gateways prefer.
  // Those of `view` without which some gateway could not score. They get longer to answer.
  runtime::ServerSet sole_servers;
  // Whether every participant must prepare the result, instead of a quorum of each group.
  bool awaits_every_replica = true;
  // Whether the servers keep the gradients of each execution apart, so that passes can be repeated.
  bool retains_executions = false;
  // Whether all trainers in `view` get equal shares of the passes, however slow they are.
  bool has_equal_weights = false;
  std::vector<NodeId> routers;           // At least one, and all in `view`.
  std::vector<double> router_positions;  // See dataflow::RoleAssignment::GetPosition.
  std::string server_weights;            // See dataflow/replica_weights.h.
  uint32_t timeout_scale = 1;            // Grows while attempts keep failing.
  TimePoint last_commit_time;
  bool is_replay = false;    // The batches have been committed, so no budget applies to them.
  bool has_backlog = false;  // Only the size limit has kept more batches out of the step.
  std::vector<Version> held_versions;          // Empty, or see PartialReplay.
  std::optional<wire::AttemptId> rollback_id;  // See wire::Prepare.
  // By server, when a broken link of it last stalled an attempt.
  std::map<NodeId, TimePoint> broken_link_times;
};

struct AttemptFailure {
  enum class Cause {
    kStall,             // If no server has failed, a message was lost or a batch hangs.
    kBrokenLink,        // Each broken link has one of `failed_servers` at an end.
    kComputation,       // On the failed server, or else on every replica of a partition.
    kMissingRows,       // No controller has one of the segments.
    kRejectedBatch,     // Other passes had already added gradients of that batch.
    kOverMemoryBudget,  // On the failed server. The reason is a single batch's refusal.
    kFullHistory,       // The failed server must first free the old values of earlier steps.
  };

  Cause cause = Cause::kStall;
  std::vector<NodeId> failed_servers;
  std::string reason;
  std::vector<NodeId> link_ends;  // For kBrokenLink.
};

}  // namespace neurocut::training
