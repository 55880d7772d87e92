#include "replication/version_reader.h"

#include <algorithm>

#include "replication/lineage.h"

namespace neurocut::replication {
namespace {

// After a read that went to a bare majority, which one slow controller delays.
constexpr Duration kMajorityResendInterval = 8ms;

}  // namespace

VersionReader::VersionReader(runtime::Environment& environment, wire::RecordId seen_record_id)
    : environment_(environment),
      clock_(environment),
      controllers_(environment.topology().controller_count),
      seen_record_id_(std::move(seen_record_id)) {}

ReadId VersionReader::StartRead() {
  is_read_requested_ = true;
  return sent_read_id_.GetNext();
}

bool VersionReader::HasUnconfirmedCommit() const {
  return noticed_record_ && snapshot_.record &&
         noticed_record_->version() > snapshot_.record->version();
}

VersionSnapshot VersionReader::GetPassVersion() const {
  if (!HasUnconfirmedCommit()) return snapshot_;
  return {noticed_record_,
          {Version(noticed_record_->version()), snapshot_.current.committed_after}};
}

void VersionReader::HandleCommitNotice(wire::Record record) {
  if (noticed_record_ && noticed_record_->version() >= record.version()) return;
  if (IsOfAnotherHistory(record)) return;
  // The seen record is evidence, which only a controller's full lineage can check by now.
  if (seen_record_id_.has_hash() && HasDroppedEpochOf(record, seen_record_id_.version())) return;
  noticed_record_ = std::make_shared<wire::Record>(std::move(record));
  ObserveRecord(noticed_record_);
}

bool VersionReader::IsOfAnotherHistory(const wire::Record& record) const {
  if (record.accepted_loss().cluster_id() != seen_record_id_.accepted_loss().cluster_id()) {
    return true;
  }
  if (seen_record_) return HaveDiverged(*seen_record_, record);
  // An older record cannot be compared with a stored id, and the controllers will pass it or stop.
  return seen_record_id_.has_hash() && (record.version() < seen_record_id_.version() ||
                                        IsOfAnotherEpoch(record, seen_record_id_));
}

bool VersionReader::HasSeen(const wire::RecordId& id) const {
  return seen_record_ && id.version() <= seen_record_->version() &&
         id.accepted_loss().cluster_id() == seen_record_id_.accepted_loss().cluster_id() &&
         !IsOfAnotherEpoch(*seen_record_, id);
}

// A real stop reaches every controller with the next heartbeat. One that a majority does not share
// is that of a controller which has returned with a history that was given up.
void VersionReader::UpdateHistoryStatus(TimePoint read_time) {
  history_status_ = OkStatus();
  uint32_t running_count = 0;
  const std::string* error = nullptr;
  for (const Controller& controller : controllers_) {
    if (controller.read_time < read_time - environment_.tuning().GetReplyTimeout()) continue;
    if (controller.history_error.empty()) {
      ++running_count;
    } else if (error == nullptr) {
      error = &controller.history_error;
    }
  }
  if (error != nullptr && running_count < environment_.topology().majority()) {
    history_status_ = absl::UnavailableError(*error);
  }
}

void VersionReader::ObserveRecord(const std::shared_ptr<const wire::Record>& record) {
  if (seen_record_ && seen_record_->version() >= record->version()) return;
  seen_record_ = record;
  seen_record_id_ = MakeRecordId(*record);
}

TimePoint VersionReader::Advance() {
  const TimePoint now = environment_.GetTime();
  const TimePoint due_time = send_time_ + (IsComplete(sent_read_id_) && !HasUnconfirmedCommit()
                                               ? environment_.tuning().GetPollInterval()
                                               : resend_interval_);
  if (!is_read_requested_ && now < due_time) return due_time;
  // Frequent reads go only to the majority that answered first, which spares a busy coordinator.
  const runtime::Topology& topology = environment_.topology();
  const bool asks_majority = IsComplete(sent_read_id_) &&
                             first_responders_.size() == topology.majority() &&
                             now < full_read_time_ + environment_.tuning().GetPollInterval();
  is_read_requested_ = false;
  send_time_ = now;
  sent_read_id_ = sent_read_id_.GetNext();
  written_back_version_ = Version();
  resend_interval_ =
      asks_majority ? kMajorityResendInterval : environment_.tuning().heartbeat_interval;
  if (!asks_majority) {
    full_read_time_ = now;
    first_responders_.clear();
  }
  SendRead(sent_read_id_, asks_majority ? first_responders_ : topology.ListControllers(),
           HasUnconfirmedCommit() ? noticed_record_.get() : nullptr);
  return now + resend_interval_;
}

void VersionReader::SendRead(ReadId read_id, const std::vector<NodeId>& receivers,
                             const wire::Record* write_back) {
  wire::Envelope message;
  wire::VersionRead& read = *message.mutable_version_read();
  *read.mutable_timestamp() = clock_.TakeTimestamp();
  read.set_sequence(read_id.value());
  read.set_known_epoch(known_epoch_.value());
  *read.mutable_failures() = failures_;
  *read.mutable_seen_record() = seen_record_id_;
  read.set_lacks_seen_record(seen_record_id_.has_hash() && !seen_record_);
  if (traffic_ && receivers.size() == controllers_.size()) {
    *read.mutable_traffic() = *std::exchange(traffic_, std::nullopt);
  }
  if (write_back != nullptr) *read.mutable_write_back() = *write_back;
  environment_.Multicast(receivers, message);
}

// Returns null if the reply has no head, or names one that this process no longer holds.
std::shared_ptr<const wire::Record> VersionReader::TakeHead(wire::VersionReply& reply,
                                                            const Controller& sender) const {
  if (reply.has_head()) return std::make_shared<wire::Record>(std::move(*reply.mutable_head()));
  if (!reply.has_seen_version()) return nullptr;
  for (const auto* record : {&seen_record_, &snapshot_.record, &sender.record}) {
    if (*record && (*record)->version() == reply.seen_version()) return *record;
  }
  return nullptr;
}

void VersionReader::HandleReply(NodeId controller, wire::VersionReply& reply) {
  const TimePoint send_time = clock_.GetTimestampTime(reply.timestamp());
  const runtime::Topology& topology = environment_.topology();
  if (send_time == kDistantPast || topology.GetRole(controller) != runtime::Role::kController)
    return;
  Controller& entry = controllers_[topology.GetControllerIndex(controller)];
  entry.read_time = send_time;
  entry.history_error = reply.history_error();
  UpdateHistoryStatus(send_time);
  const std::shared_ptr<const wire::Record> head = TakeHead(reply, entry);
  // An older head, from a reordered reply or an old disk, proves nothing about entry.record.
  if (!head || (entry.record && head->version() < entry.record->version()) ||
      IsOfAnotherHistory(*head)) {
    return;
  }
  if (ReadId(reply.sequence()) == sent_read_id_ && first_responders_.size() < topology.majority() &&
      std::ranges::count(first_responders_, controller) == 0) {
    first_responders_.push_back(controller);
  }
  entry.read_id = std::max(entry.read_id, ReadId(reply.sequence()));
  if (!entry.record || entry.record->version() < head->version()) {
    entry.record = head;
    ObserveRecord(entry.record);
  }
  // The controller measured the age after send_time, and later versions were committed later still.
  if (reply.has_age_ns()) {
    entry.committed_after = std::max(entry.committed_after, send_time - Duration(reply.age_ns()));
  }
  CompleteReads();
}

void VersionReader::CompleteReads() {
  const runtime::Topology& topology = environment_.topology();
  std::vector<const Controller*> by_version;
  for (const Controller& controller : controllers_) {
    if (controller.record) by_version.push_back(&controller);
  }
  if (by_version.size() < topology.majority()) return;
  std::ranges::sort(by_version, std::greater(),
                    [](const Controller* controller) { return controller->record->version(); });
  const Controller& held = *by_version[topology.majority() - 1];

  // The controllers that have not passed `held` vouch for it, for every read that they have
  // answered.
  std::vector<ReadId> read_ids;
  TimePoint committed_after = snapshot_.current.committed_after;
  for (const Controller* controller : by_version) {
    if (controller->record->version() > held.record->version()) continue;
    read_ids.push_back(controller->read_id);
    if (controller->record->version() < held.record->version()) continue;
    committed_after = std::max(committed_after, controller->committed_after);
  }
  snapshot_ = {held.record, {Version(held.record->version()), committed_after}};
  if (read_ids.size() >= topology.majority()) {
    std::ranges::sort(read_ids, std::greater());
    completed_read_id_ = std::max(completed_read_id_, read_ids[topology.majority() - 1]);
  }

  const wire::Record& newest = *by_version.front()->record;
  if (IsComplete(sent_read_id_) || newest.version() == held.record->version() ||
      Version(newest.version()) <= written_back_version_) {
    return;
  }
  written_back_version_ = Version(newest.version());
  std::vector<NodeId> receivers = topology.ListControllers();
  std::erase_if(receivers, [&](NodeId receiver) {
    const Controller& controller = controllers_[topology.GetControllerIndex(receiver)];
    return controller.record && controller.record->version() == newest.version();
  });
  SendRead(sent_read_id_, receivers, &newest);
}

}  // namespace neurocut::replication
