#pragma once

#include <cstddef>
#include <optional>

#include "base/thread_pool.h"
#include "dataflow/failure_detector.h"
#include "dataflow/slice_scheduler.h"
#include "model/network.h"
#include "replication/coordinator_locator.h"
#include "runtime/directory.h"
#include "runtime/environment.h"
#include "runtime/timestamp_clock.h"
#include "state/checkpoint_store.h"
#include "state/checkpoint_writer.h"
#include "state/export_source.h"
#include "state/replica.h"
#include "state/rollback_preparer.h"
#include "state/scrubber.h"
#include "state/snapshot_copier.h"
#include "state/state_source.h"
#include "state/synchronizer.h"
#include "training/attempt_participant.h"
#include "training/training_router.h"

namespace neurocut::roles {

// The server role: it routes messages to its parts, divides its time between scoring and training,
// and reports to the controllers.
class ServerNode final : public runtime::Node {
 public:
  // The reference arguments must outlive this object. `on_loaded` is called on the node's thread
  // after each load of the initial network, before the server uses it. `seen_record` is from before
  // a restart.
  ServerNode(runtime::Environment& environment, const model::Network& network,
             runtime::Directory& checkpoints, size_t thread_count,
             std::function<void()> on_loaded = {}, wire::RecordId seen_record = {});

  void HandleMessage(NodeId sender, wire::Envelope& message) override;
  void HandleLinkFailure(NodeId peer) override;
  TimePoint Advance() override;
  void CheckInvariants() const override { replica_.CheckInvariants(); }
  runtime::WorkCounters GetWorkCounters() const override {
    return {stages_.workspace().visit_count(), attempts_.GetGradientCount(),
            replica_.change_count()};
  }

  const wire::RecordId& seen_record() const { return seen_record_; }

  // For tests that inject memory errors.
  state::Replica& replica() { return replica_; }

 private:
  // Counters at the start of the present reporting interval, and the rates of the last one.
  struct LoadSample {
    TimePoint time;
    Duration compute_time{};
    double scored_row_count = 0;
    float busy_fraction = 0;
    float scored_rows_per_second = 0;
  };

  void HandleStageRequest(NodeId router, wire::StageRequest& request);
  void HandlePrepare(const wire::Envelope& message);
  void HandleDesiredState(NodeId sender, const wire::DesiredState& desired_state);
  void HandleLossNotice(const wire::LossNotice& notice);
  bool ComputeSlice();
  void ReleaseReplica();
  void RequestStatus();
  void SendStatus();
  void SampleLoad();

  dataflow::FailureDetector environment_;  // Every part must use it, and not the base environment.
  runtime::TimestampClock clock_;
  ThreadPool threads_;
  state::Replica replica_;
  const plan::StageGraph graph_;
  const dataflow::RoleAssignment roles_;
  training::StallReporter stalls_;
  training::AttemptParticipant attempts_;
  dataflow::StageRunner stages_;
  training::TrainingRouter router_;
  state::StateSource state_source_;
  state::ExportSource export_source_;
  state::CheckpointStore checkpoint_store_;
  state::Synchronizer synchronizer_;
  state::CheckpointWriter checkpoint_writer_;
  state::SnapshotCopier snapshot_copier_;
  state::RollbackPreparer rollback_;
  state::Scrubber scrubber_;
  replication::CoordinatorLocator locator_;

  std::optional<wire::DesiredState> desired_state_;
  wire::RecordId seen_record_;  // The newest head of any desired state.
  uint64_t status_count_ = 0;
  TimePoint last_status_time_ = kDistantPast;
  TimePoint next_status_time_ = kDistantPast;
  TimePoint next_cleanup_time_ = kDistantPast;
  dataflow::SliceScheduler slice_scheduler_;
  Duration compute_time_{};
  std::optional<TimePoint> worker_start_time_;  // Since when only the workers have been computing.
  LoadSample load_;
};

}  // namespace neurocut::roles
