#include "roles/controller_channel.h"

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "training/large_cluster.h"

namespace neurocut::roles {
namespace {

constexpr Duration kMinStatusInterval = 20ms;
// Only the coordinator answers a status, so each watched one costs the other controllers a ping.
constexpr uint64_t kLargeClusterStatusesPerPing = 8;

}  // namespace

ControllerChannel::ControllerChannel(dataflow::FailureDetector& environment,
                                     wire::RecordId seen_record)
    : environment_(environment),
      clock_(environment),
      locator_(environment.topology()),
      seen_record_(std::move(seen_record)) {}

void ControllerChannel::ObserveAcceptedLoss(const wire::AcceptedLoss& loss) {
  if (loss.epoch() <= seen_record_.accepted_loss().epoch()) return;
  seen_record_.Clear();
  *seen_record_.mutable_accepted_loss() = loss;
  desired_state_.reset();
}

bool ControllerChannel::ObserveHead(const wire::RecordId& head) {
  if (seen_record_.has_hash() && head.version() <= seen_record_.version()) return false;
  const wire::RecordId previous = std::exchange(seen_record_, head);
  // The head may still be the record before the acceptance.
  if (head.accepted_loss().epoch() < previous.accepted_loss().epoch()) {
    *seen_record_.mutable_accepted_loss() = previous.accepted_loss();
  }
  return true;
}

bool ControllerChannel::AcceptDesiredState(const wire::DesiredState& desired_state) {
  // A desired state that answers an old status may describe a cluster that has since moved on.
  const TimePoint status_time = clock_.GetTimestampTime(desired_state.timestamp());
  if (Epoch(desired_state.epoch()) < locator_.epoch() ||
      environment_.GetTime() - status_time > environment_.tuning().GetPropagationTimeout() ||
      (desired_state_ && status_time < clock_.GetTimestampTime(desired_state_->timestamp()))) {
    return false;
  }
  desired_state_ = desired_state;
  return true;
}

void ControllerChannel::RequestStatus() {
  next_status_time_ = std::min(next_status_time_, last_status_time_ + kMinStatusInterval);
}

void ControllerChannel::ScheduleNextStatus() {
  last_status_time_ = environment_.GetTime();
  // The jitter keeps the servers of a large cluster from reporting in bursts.
  const Duration interval = environment_.tuning().GetStatusInterval(environment_.topology());
  next_status_time_ = last_status_time_ + interval -
                      Duration(ScaleToRange(environment_.DrawRandomBits(), interval.count() / 4));
}

void ControllerChannel::SendStatus(wire::ServerStatus status) {
  *status.mutable_timestamp() = clock_.TakeTimestamp();
  status.set_known_epoch(locator_.epoch().value());
  *status.mutable_seen_record() = seen_record_;
  *status.mutable_failures() = environment_.MakeReport();
  status.mutable_report()->set_status_count(++status_count_);
  status.mutable_report()->set_sent_bytes(environment_.GetSentByteCount());
  wire::Envelope message;
  *message.mutable_server_status() = std::move(status);
  const std::vector<NodeId> controllers = environment_.topology().ListControllers();
  if (!training::IsLargeCluster(environment_.topology()) ||
      (status_count_ + environment_.self().value()) % kLargeClusterStatusesPerPing == 0) {
    return environment_.Multicast(controllers, message);
  }
  environment_.MulticastUnwatched(controllers, message);
  environment_.WatchPeer(locator_.coordinator());
}

}  // namespace neurocut::roles
