#pragma once

#include <cstdint>
#include <optional>

#include "dataflow/failure_detector.h"
#include "replication/coordinator_locator.h"
#include "runtime/timestamp_clock.h"

namespace neurocut::roles {

// A server's end of its supervision. It paces and sends the status messages, and rejects the
// desired states that are out of date. It knows nothing of the replica.
class ControllerChannel {
 public:
  // `environment` must outlive this object. `seen_record` is from before a restart.
  ControllerChannel(dataflow::FailureDetector& environment, wire::RecordId seen_record);

  uint64_t incarnation() const { return clock_.incarnation(); }
  replication::CoordinatorLocator& locator() { return locator_; }
  // The newest head of any desired state since the last accepted loss.
  const wire::RecordId& seen_record() const { return seen_record_; }
  // The last one that was accepted, unless a loss has been accepted since.
  const std::optional<wire::DesiredState>& desired_state() const { return desired_state_; }

  // Whether a coordinator of `epoch` precedes the last accepted loss. Its messages are void.
  bool PrecedesAcceptedLoss(uint64_t epoch) const {
    return epoch < seen_record_.accepted_loss().epoch();
  }
  // Both require !PrecedesAcceptedLoss. ObserveHead returns whether seen_record() has advanced.
  void ObserveAcceptedLoss(const wire::AcceptedLoss& loss);
  bool ObserveHead(const wire::RecordId& head);
  // Returns false for one of an earlier epoch, or that answers an old status.
  [[nodiscard]] bool AcceptDesiredState(const wire::DesiredState& desired_state);

  TimePoint next_status_time() const { return next_status_time_; }
  // Brings next_status_time() forward, to a short interval after the last status.
  void RequestStatus();
  // Called when a status is due, whether or not it can be sent.
  void ScheduleNextStatus();
  // Adds the fields that belong to no subsystem.
  void SendStatus(wire::ServerStatus status);

 private:
  dataflow::FailureDetector& environment_;
  runtime::TimestampClock clock_;
  replication::CoordinatorLocator locator_;
  wire::RecordId seen_record_;
  std::optional<wire::DesiredState> desired_state_;
  uint64_t status_count_ = 0;
  TimePoint last_status_time_ = kDistantPast;
  TimePoint next_status_time_ = kDistantPast;
};

}  // namespace neurocut::roles
