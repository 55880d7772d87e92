#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "engine/shard_updater.h"
#include "state/replica.h"
#include "training/running_pass.h"

namespace neurocut::training {

// A server's part in the newest attempt that it has heard of. Messages of earlier attempts are
// ignored, which fences off old coordinators and old owners.
//
// After Prepare, each owner sends its gradients to the owners in its group, computes its shard's
// delta and sends that to the whole group. A server that has every delta stages them and reports.
class AttemptParticipant {
 public:
  // The arguments must outlive this object.
  AttemptParticipant(runtime::Environment& environment, state::Replica& replica,
                     ThreadPool& threads)
      : environment_(environment), replica_(replica), threads_(threads) {}

  uint64_t event_count() const { return event_count_; }
  // The sum of GradientAccumulator::GetTableSize over all attempts, the present one included.
  uint64_t GetGradientCount() const;
  bool IsObsolete(const wire::AttemptId& id) const { return id < newest_id_; }
  // The servers that this one has sent to in the attempt.
  std::vector<NodeId> ListContactedPeers() const;

  // Returns where a training pass adds its gradients, or nullptr if the pass cannot be run.
  std::shared_ptr<AttemptWork> JoinPass(const wire::PassStart& start);
  void HandlePrepare(const wire::Envelope& message);
  void HandleGradients(wire::ShardGradients& gradients);
  void HandleDelta(wire::ShardDelta& delta);
  void HandlePrepared(const wire::Prepared& prepared);
  // Sends the present attempt's report to the coordinator, now or once the step is prepared,
  // without waiting for the rest of the subtree. Does nothing before Prepare.
  void ReportDirectly();

  bool HasWork() const;
  // Returns false if there was nothing to do.
  bool ComputeSlice();

  // Forgets the attempt if the replica has moved past its base.
  void AbandonIfOvertaken();
  void Abandon();

 private:
  enum class Phase {
    kRunningPasses,
    kWaitingForBase,  // A joiner may still be copying the last delta.
    kSendingGradients,
    kUpdatingShard,
    kCollectingDeltas,
    kPreparation,
    kPrepared,
  };

  struct Attempt {
    Phase phase = Phase::kRunningPasses;
    state::StateHandle base;
    std::shared_ptr<AttemptWork> work;
    wire::Prepare prepare;
    std::vector<NodeId> owners;   // Of this group; owner i has shard i.
    std::vector<NodeId> members;  // The owners and the followers of this group.
    std::vector<std::string> outgoing_gradients;
    std::vector<std::string> incoming_gradients;
    std::optional<engine::ShardUpdater> updater;
    std::vector<std::string> deltas;
    model::Digest digest_change = 0;
    wire::RangeChanges range_changes;
    wire::Envelope report;  // The entries of this server, and of its subtree if it leads one.
    bool reports_directly = false;
  };

  // Returns nullptr for an attempt that is obsolete or was abandoned.
  Attempt* EnterAttempt(const wire::AttemptId& id);
  bool AcquireBase(const wire::StateId& base);
  bool IsOwner() const;
  void SendGradients();
  void UpdateShard();
  void PrepareDeltas();
  // Returns whether the sliced work is complete. Declines the attempt on an error.
  bool CheckSliceResult(const StatusOr<bool>& slice_result);
  void ReportIfComplete();
  void Decline(const Status& error = OkStatus());

  runtime::Environment& environment_;
  state::Replica& replica_;
  ThreadPool& threads_;
  size_t gradient_table_size_ = 0;  // Of the last attempt that sent gradients.
  wire::AttemptId newest_id_;
  std::optional<Attempt> attempt_;  // Belongs to newest_id_.
  uint64_t event_count_ = 0;
  uint64_t past_gradient_count_ = 0;  // Of the attempts before attempt_.
};

}  // namespace neurocut::training
