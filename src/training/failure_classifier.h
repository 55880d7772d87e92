#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "dataflow/failure_detector.h"
#include "training/attempt.h"

namespace neurocut::training {

// Decides whether a failed attempt is the fault of its servers or of the step's batches. Removing
// servers cannot help with a batch that fails on all of them.
//
// A batch that hangs or crashes its servers causes no error message. So a stall counts against the
// batches, but only if no other server could do better: every server answers, or every replica of a
// partition has failed. Failures that leave one replica of each partition never count. Nor do
// stalls on a network that loses messages, or pauses, after which the same process reports again.
//
// A group may also keep failing by itself. So its failures count only after a control interval, in
// which no batch starts, and which lasts as long as the failed attempts together, up to a minute.
class FailureClassifier {
 public:
  struct Diagnosis {
    bool are_servers_faulty = false;
    bool are_batches_faulty = false;
    bool defers_batches = false;  // They keep failing for other causes, so other batches go first.
  };

  // `environment` must outlive this object.
  explicit FailureClassifier(const dataflow::FailureDetector& environment)
      : environment_(environment) {}

  // `view` may still contain the failed servers.
  Diagnosis ClassifyFailure(const AttemptFailure& failure, const runtime::ServerSet& view);
  // Called between steps, while `view` covers every partition. Returns false during a control
  // interval.
  bool DecideBatchStart(const runtime::ServerSet& view);
  void ObserveAttemptStart(const runtime::ServerSet& view) {
    attempt_start_time_ = environment_.GetTime();
    attempt_view_ = view;
    restarted_servers_ = {};
  }
  void ObserveStatus(NodeId server, const wire::Timestamp& timestamp);
  // A network that breaks links or loses messages explains the stalls so far.
  void ObserveNetworkFault() { stalls_.reset(); }
  // A server has had SIGTERM or SIGINT, which no batch can cause.
  void ObserveRequestedExit() { has_requested_exit_ = true; }
  void ObservePreparedStep() {
    has_requested_exit_ = false;
    stalls_.reset();
    has_seen_error_ = false;
  }
  // The stalls so far say nothing about the other batches.
  void ObserveRefusedBatch() { stalls_.reset(); }

 private:
  // Of consecutive attempts, which all include the first batch of the queue.
  struct Stalls {
    TimePoint start_time;
    Duration attempt_duration_sum{};
    uint32_t count = 0;
    uint32_t unattributed_count = 0;    // With no failed or unresponsive server.
    runtime::ServerSet failed_servers;  // Since their group last failed as a whole.
    std::map<PartitionId, uint32_t> group_failure_counts;
    // For each server that was the last of its group to fail, its last report before that.
    std::map<NodeId, wire::Timestamp> failure_timestamps;
    // One of those processes has neither ended nor hung, or a server was asked to exit.
    bool has_other_cause = false;
  };

  enum class ControlResult { kPending, kGroupSurvived, kGroupFailed };

  // Its result outlasts prepared steps, since other batches may be first in the queue afterwards.
  struct ControlInterval {
    PartitionId partition;
    Duration duration;
    ControlResult result = ControlResult::kPending;
    uint32_t start_count = 0;  // It starts again when the group fails.
    TimePoint end_time;
    std::map<NodeId, uint64_t>
        incarnations;  // Of the members that have not failed since the start.
  };

  Diagnosis CountStall(const AttemptFailure& failure, const runtime::ServerSet& view);
  void AdvanceControlInterval(const runtime::ServerSet& view);

  const dataflow::FailureDetector& environment_;
  // Since the last prepared step. Replayed steps do not count.
  std::optional<Stalls> stalls_;
  bool has_seen_error_ = false;
  bool has_requested_exit_ = false;  // Since the last stall.
  std::optional<ControlInterval> control_;
  TimePoint attempt_start_time_ = environment_.GetTime();
  runtime::ServerSet attempt_view_;
  runtime::ServerSet restarted_servers_;  // Of attempt_view_, since attempt_start_time_.
  // When batches could first start after the last stall.
  std::optional<TimePoint> resumption_time_;
  std::map<NodeId, wire::Timestamp> status_timestamps_;
};

}  // namespace neurocut::training
