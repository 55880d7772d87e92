#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "dataflow/stage_runner.h"
#include "dataflow/wait_recorder.h"
#include "engine/shard_updater.h"
#include "runtime/server_set.h"
#include "state/replica.h"
#include "training/retained_gradients.h"
#include "training/shard_relay.h"
#include "training/stall_reporter.h"

namespace neurocut::training {

// A server's part in the newest attempt that it has heard of. Messages of earlier attempts are
// ignored, which fences off old coordinators and old owners.
//
// After Prepare, each contributor sends its gradients to the owners in its group. Each owner
// computes its shard's delta and sends that to the whole group. A server that has every delta
// prepares them and reports to the leader, which forwards the reports in batches and acknowledges
// them. A member without an acknowledgement reports to the coordinator itself.
class AttemptParticipant {
 public:
  // The arguments must outlive this object.
  AttemptParticipant(dataflow::FailureDetector& environment, state::Replica& replica,
                     ThreadPool& threads, StallReporter& stalls)
      : environment_(environment), replica_(replica), threads_(threads), stalls_(stalls) {}

  const wire::AttemptId& newest_id() const { return newest_id_; }
  // The sum of GradientAccumulator::GetTableSize over all attempts, the present one included.
  uint64_t GetGradientCount() const;
  // Whether this server has received Prepare, and has not finished its part.
  bool IsPreparing() const;
  // Whether this server has not finished its part in `attempt`, or has reports to forward.
  bool OwesReport(const wire::AttemptId& attempt) const;
  // Whether this server has dropped `attempt` for its memory. The coordinator then ends it.
  bool IsOverMemoryBudget(const wire::AttemptId& attempt) const {
    return (attempt == newest_id_ || attempt == retained_.attempt()) &&
           (exceeded_memory_budget_ || lacks_memory_);
  }
  // `pass_slice_count` is that of the stage requests.
  wire::AttemptProgress MakeProgressReport(uint64_t pass_slice_count) const;

  // Returns where a training request adds its gradients, or nullptr if it cannot be computed.
  std::shared_ptr<dataflow::AttemptGradients> JoinAttempt(const wire::StageRequest& request);
  void HandlePrepare(const wire::Envelope& message);
  void HandleGradients(NodeId sender, wire::ShardGradients& gradients);
  void HandleDelta(NodeId sender, wire::ShardDelta& delta);
  void HandleRelay(NodeId sender, wire::Envelope& message);
  void HandlePrepared(NodeId sender, const wire::Prepared& prepared);
  // Sends the entries that this leader has forwarded once more, since its members will not.
  void RepeatReport(const wire::AttemptId& attempt);

  // The attempt shares its memory budget with the old values of recent steps, and of those after
  // `checkpoint_version`, which is being written. Drops an attempt that exceeds the budget, and
  // returns whether the coordinator must get a report.
  bool EnforceMemoryBudget(std::optional<Version> checkpoint_version);
  // Whether the coordinator is to start no step until old values have been freed.
  bool is_history_full() const { return max_history_bytes_.has_value(); }
  // Returns false if there was nothing to do.
  bool ComputeSlice();
  // Watches the members whose messages are missing. Returns when to call it again.
  TimePoint AwaitMembers();
  // Also discards the retained gradients.
  void Abandon();

 private:
  enum class Phase {
    kRunningPasses,
    kWaitingForBase,  // A lagging member may still be catching up.
    kSendingGradients,
    kCollectingGradients,
    kUpdatingShard,
    kCollectingDeltas,
    kPreparingDeltas,
    kCollectingReports,  // Only the leader.
    kDone,
  };

  struct Attempt {
    std::span<const NodeId> contributors() const {
      return std::span(members).first(prepare.backward_counts_size());
    }
    // Owner i has shard i.
    std::span<const NodeId> owners() const { return contributors().first(prepare.owner_count()); }

    Phase phase = Phase::kRunningPasses;
    bool is_replay = false;
    uint64_t memory_budget = UINT64_MAX;  // In bytes.
    uint64_t history_bytes = 0;           // Constant once delta_peak_bytes is set.
    uint64_t delta_peak_bytes = 0;        // An owner's estimate for the deltas of all shards.
    state::StateHandle base;
    std::shared_ptr<dataflow::AttemptGradients> gradients;  // Until they are sent.
    wire::Prepare prepare;
    std::vector<NodeId> members;
    Duration pass_duration{};  // See wire::Prepared.
    TimePoint prepare_time;
    TimePoint phase_start_time;
    std::optional<dataflow::WaitRecorder> waits;  // From Prepare on.
    std::unique_ptr<ShardRelay> relay;            // Likewise, on a contributor.

    std::vector<std::string> outgoing_gradients;
    std::vector<std::string> incoming_gradients;
    runtime::ServerSet gradient_senders;
    std::optional<model::ModelSettings> settings;  // With the rates of `prepare`, if it has any.
    std::optional<engine::ShardUpdater> updater;
    std::vector<std::string> deltas;
    runtime::ServerSet delta_senders;
    model::Digest digest_change = 0;
    wire::RangeChanges range_changes;

    // The leader's entries that it has not forwarded, or a member's unacknowledged entry.
    wire::Envelope report;
    TimePoint report_deadline = kDistantFuture;  // When `report` goes to the coordinator.
    runtime::ServerSet reporters;
    wire::Envelope forwarded_report;  // The entries for RepeatReport, without their traces.
  };

  // Returns nullptr for an attempt that is obsolete or was abandoned.
  Attempt* EnterAttempt(const wire::AttemptId& id);
  void DiscardAttempt();
  // Returns false if this server lacks gradients of the cut.
  bool CollectGradients(int position);
  uint64_t GetMergedGradientCount() const;
  uint64_t GetMemoryBudget() const;
  bool DropAttemptOverBudget(uint64_t history_bytes);
  bool AcquireBase(const wire::StateId& base);
  // Those of a partial replay may read an older state than the newest.
  bool IsRunningReplayedPasses() const;
  bool HasPromotedResult() const;
  bool IsMember(std::span<const NodeId> servers) const;
  void EnterPhase(Phase phase);
  void RecordMessage(wire::Wait::Kind kind, NodeId sender);
  void AdoptRollback();
  void AdoptHeldResult();
  void AbandonIfObsolete();
  // Asks for the last missing gradients or delta. Returns when to call it again.
  TimePoint AwaitLastShard();
  void StartUpdateIfReady();
  void StageDeltasIfReady();
  void SendGradients();
  void UpdateShard();
  void PrepareDeltas();
  // Returns whether the sliced work is complete. Declines the attempt on an error.
  bool CheckSliceResult(const StatusOr<bool>& slice_result);
  bool IsLeader() const;
  // How long the leader holds a report for those of the other members.
  Duration GetReportDelay() const;
  void SendReportIfDue();
  void Decline(const Status& error = OkStatus());

  dataflow::FailureDetector& environment_;
  state::Replica& replica_;
  ThreadPool& threads_;
  StallReporter& stalls_;
  size_t gradient_table_size_ = 0;    // Of the last attempt that sent gradients.
  uint64_t past_gradient_count_ = 0;  // Without the gradients that attempt_ holds.
  uint64_t slice_count_ = 0;
  wire::AttemptId newest_id_;
  std::optional<uint64_t> exceeded_memory_budget_;  // By the attempt newest_id_.
  bool lacks_memory_ = false;  // The same for wire::AttemptProgress.lacks_memory.
  // If set, the history is full until it has shrunk to this size.
  std::optional<uint64_t> max_history_bytes_;
  RetainedGradients retained_{replica_};
  std::optional<Attempt> attempt_;  // Belongs to newest_id_.
};

}  // namespace neurocut::training
