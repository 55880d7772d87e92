#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/environment.h"
#include "runtime/gateway_service.h"
#include "runtime/timestamp_clock.h"

namespace neurocut::replication {

struct VersionSnapshot {
  std::shared_ptr<const wire::Record> record;
  runtime::CurrentVersion current;
};

// Names one read. Later reads have greater read ids.
using ReadId = TypedId<struct ReadIdTag, uint64_t>;

// Linearizable reads of the committed version, from a majority of controllers.
//
// A read yields a version that some majority had not passed when the read began, and that some
// majority holds now. Every version that a client has seen is held by a majority, and majorities
// intersect, so no later read on any gateway can yield an older one.
class VersionReader {
 public:
  // `environment` must outlive this object. `seen_record_id` is from before a restart. Records of
  // another accepted loss than its own are ignored.
  explicit VersionReader(runtime::Environment& environment, wire::RecordId seen_record_id = {});

  // The read is sent by the next Advance. It never fails, but may never complete.
  ReadId StartRead();
  // Whether snapshot() is a valid result for `read_id`.
  bool IsComplete(ReadId read_id) const { return read_id <= completed_read_id_; }
  // The record is null until a read has completed.
  const VersionSnapshot& snapshot() const { return snapshot_; }
  // The version for a new pass: snapshot(), or a later commit that the next read will probably
  // find. No client may see it before snapshot() has reached it.
  VersionSnapshot GetPassVersion() const;
  // The newest record that this gateway has seen. Empty before the first.
  const wire::RecordId& seen_record_id() const { return seen_record_id_; }
  const wire::Record* seen_record() const { return seen_record_.get(); }  // May be null.
  // Whether the record of `id` is the seen record, or precedes it in its history.
  bool HasSeen(const wire::RecordId& id) const;
  // An error while a controller reports a stop for lost commits, and no majority answers reads.
  const Status& history_status() const { return history_status_; }

  void HandleCommitNotice(wire::Record record);
  void HandleReply(NodeId controller, wire::VersionReply& reply);
  void RaiseKnownEpoch(Epoch epoch) { known_epoch_ = std::max(known_epoch_, epoch); }
  // Later reads carry `failures` to the controllers.
  void set_failures(wire::FailureReport failures) { failures_ = std::move(failures); }
  // The next read that goes to every controller carries `traffic`.
  void set_traffic(wire::TrafficReport traffic) { traffic_ = std::move(traffic); }
  // Also reads while the gateway is idle, to follow the view and the coordinator.
  TimePoint Advance();

 private:
  struct Controller {
    ReadId read_id;  // Of its latest reply.
    std::shared_ptr<const wire::Record> record;
    TimePoint committed_after = kDistantPast;
    TimePoint read_time = kDistantPast;  // When the read of its latest reply was sent.
    std::string history_error;           // Of that reply.
  };

  std::shared_ptr<const wire::Record> TakeHead(wire::VersionReply& reply,
                                               const Controller& sender) const;
  bool IsOfAnotherHistory(const wire::Record& record) const;
  void UpdateHistoryStatus(TimePoint read_time);
  void ObserveRecord(const std::shared_ptr<const wire::Record>& record);
  bool HasUnconfirmedCommit() const;
  void CompleteReads();
  void SendRead(ReadId read_id, const std::vector<NodeId>& receivers,
                const wire::Record* write_back);

  runtime::Environment& environment_;
  runtime::TimestampClock clock_;
  Epoch known_epoch_;
  wire::FailureReport failures_;
  std::optional<wire::TrafficReport> traffic_;
  std::vector<Controller> controllers_;
  ReadId sent_read_id_;
  ReadId completed_read_id_;
  bool is_read_requested_ = false;
  TimePoint send_time_ = kDistantPast;
  Duration resend_interval_{};
  TimePoint full_read_time_ = kDistantPast;  // Of the last read that went to every controller.
  std::vector<NodeId> first_responders_;     // To that read; a majority at most.
  Version written_back_version_;
  VersionSnapshot snapshot_;
  std::shared_ptr<const wire::Record> noticed_record_;
  std::shared_ptr<const wire::Record> seen_record_;
  wire::RecordId seen_record_id_;
  Status history_status_;
};

}  // namespace neurocut::replication
