#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "base/thread_pool.h"
#include "dataflow/failure_detector.h"
#include "dataflow/slice_scheduler.h"
#include "roles/server_storage.h"
#include "training/attempt_participant.h"
#include "training/training_router.h"

namespace neurocut::roles {

// Owns a server's parts that compute passes and prepare steps, and divides the server's time among
// the classes of work. It never replaces the replica.
class ServerCompute {
 public:
  // The arguments must outlive every call. The constructor and destructor do not use `storage`.
  ServerCompute(dataflow::FailureDetector& environment, const model::ModelSettings& settings,
                ThreadPool& threads, state::Replica& replica, ServerStorage& storage);

  // The nodes with which this server exchanges passes and gradients.
  std::vector<NodeId> ListPeers() const { return roles_.ListPeers(environment_.self()); }
  // Call it before each event, since the topology may have changed.
  void UpdateRoles() {
    if (roles_.Update()) environment_.KeepConnected(ListPeers());
  }
  runtime::WorkCounters GetWorkCounters() const {
    return {stages_.workspace().visit_count(), attempts_.GetGradientCount(),
            replica_.change_count()};
  }
  void FillStatus(wire::ServerStatus& status);

  // Ignores the messages of other subsystems.
  void HandleMessage(NodeId sender, wire::Envelope& message);
  void HandleLinkFailure(NodeId peer) { router_.HandleLinkFailure(peer); }
  void ObserveCommit(TimePoint time) { slice_scheduler_.ObserveCommit(time); }
  // Drops every pass and attempt, and with them all handles to the replica.
  void ReleaseReplica();

  // Counts the time until `now` in which only the workers have been computing.
  void AccountWorkerTime(TimePoint now);
  void DiscardExpiredTraces() { stages_.DiscardExpiredTraces(); }
  // Returns whether the coordinator needs a status at once.
  [[nodiscard]] bool EnforceMemoryBudget() {
    if (attempts_.is_history_full()) storage_.HandleFullHistory();
    return attempts_.EnforceMemoryBudget(storage_.GetHeldVersion());
  }
  // Computes at most one slice. The node's own Advance began at `start_time`, which is also the
  // result if work may remain.
  TimePoint Advance(TimePoint start_time);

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
  void ReleaseHeldRequests();
  void HandlePrepare(const wire::Envelope& message);
  bool ComputeSlice();
  void SampleLoad();

  runtime::Environment& environment_;
  const ThreadPool& threads_;
  state::Replica& replica_;
  ServerStorage& storage_;
  const plan::StageGraph graph_;
  dataflow::RoleAssignment roles_;
  training::StallReporter stalls_;
  training::AttemptParticipant attempts_;
  dataflow::StageRunner stages_;
  training::TrainingRouter router_;
  dataflow::SliceScheduler slice_scheduler_;
  // With their routers. They name the state to which the replica is catching up.
  std::vector<std::pair<NodeId, wire::StageRequest>> held_requests_;

  Duration compute_time_{};
  std::optional<TimePoint> worker_start_time_;  // Since when only the workers have been computing.
  LoadSample load_;
};

}  // namespace neurocut::roles
