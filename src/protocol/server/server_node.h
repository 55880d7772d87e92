#pragma once

#include <cstddef>
#include <optional>

#include "base/thread_pool.h"
#include "model/network.h"
#include "protocol/coordinator_locator.h"
#include "protocol/failure_detector.h"
#include "protocol/server/attempt_participant.h"
#include "protocol/server/checkpoint_store.h"
#include "protocol/server/checkpoint_writer.h"
#include "protocol/server/export_source.h"
#include "protocol/server/pass_runner.h"
#include "protocol/server/peer_checker.h"
#include "protocol/server/replica.h"
#include "protocol/server/scrubber.h"
#include "protocol/server/slice_scheduler.h"
#include "protocol/server/state_source.h"
#include "protocol/server/synchronizer.h"
#include "protocol/stamp_clock.h"
#include "runtime/directory.h"
#include "runtime/environment.h"

namespace neurocut {

// The server role: it routes messages to its parts, divides its time between scoring and training,
// and reports to the controllers.
class ServerNode final : public Node {
 public:
  // The reference arguments must outlive this object. `on_loaded` is called on the node's thread
  // after each load of the initial network, before the server uses it.
  ServerNode(Environment& environment, const Network& network, Directory& checkpoints,
             size_t thread_count, std::function<void()> on_loaded = {});

  void HandleMessage(NodeId sender, wire::Envelope& message) override;
  void HandleLinkFailure(NodeId peer) override;
  TimePoint Advance() override;

  // For tests that inject memory errors.
  Replica& replica() { return replica_; }

 private:
  // Counters at the start of the present reporting interval, and the rates of the last one.
  struct LoadSample {
    TimePoint time;
    Duration compute_time{};
    uint64_t scored_row_count = 0;
    float busy_fraction = 0;
    float scored_rows_per_second = 0;
  };

  void HandlePassStart(NodeId sender, const wire::Envelope& message);
  void HandleProbe(NodeId sender, const wire::Probe& probe);
  void HandleDirective(NodeId sender, const wire::Directive& directive);
  bool ComputeSlice();
  void ConnectToPeers(const wire::Directive& directive);
  void ReleaseReplica();
  void RequestStatus();
  void SendStatus();
  void SampleLoad();

  FailureDetector environment_;  // Every part must use it, and not the base environment.
  StampClock clock_;
  ThreadPool threads_;
  Replica replica_;
  AttemptParticipant attempts_;
  PassRunner passes_;
  StateSource state_source_;
  ExportSource export_source_;
  Synchronizer synchronizer_;
  CheckpointStore checkpoint_store_;
  CheckpointWriter checkpoint_writer_;
  Scrubber scrubber_;
  PeerChecker peer_checker_;
  CoordinatorLocator locator_;

  std::optional<wire::Directive> directive_;
  wire::RecordId seen_record_;  // The newest head of any directive.
  TimePoint last_status_time_ = kDistantPast;
  TimePoint next_status_time_ = kDistantPast;
  TimePoint next_cleanup_time_ = kDistantPast;
  SliceScheduler slice_scheduler_;
  Duration compute_time_{};
  LoadSample load_;
};

}  // namespace neurocut
