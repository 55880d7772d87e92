#include "replication/log_repairer.h"

#include <set>

namespace neurocut::replication {
namespace {

constexpr Duration kCheckInterval = 15ms;
// A reply exceeds this by one segment at most. The peer then requests the rest.
constexpr size_t kTargetReplyBytes = 32 << 20;
constexpr int kMaxReplyPageCount = 4;

// Adds the next pages that the peer lacks. Returns whether it then has all.
bool AddUnknownPages(const AppliedBatchTable& applied_batch_table, const wire::LogRequest& request,
                     wire::LogReply& reply) {
  const std::set<uint64_t> known_hashes(request.known_page_hashes().begin(),
                                        request.known_page_hashes().end());
  for (const auto& page : applied_batch_table.pages()) {
    if (known_hashes.contains(page->hash())) continue;
    if (reply.applied_batch_table_pages_size() == kMaxReplyPageCount) return false;
    reply.add_applied_batch_table_pages()->assign(page->bytes());
  }
  return true;
}

}  // namespace

bool LogRepairer::IsSendingReply(NodeId peer) {
  const std::shared_ptr<const wire::Envelope> reply = last_replies_[peer].lock();
  return segment_receivers_.contains(peer) || (reply && environment_.IsSending(peer, *reply));
}

void LogRepairer::HandleRequest(NodeId peer, const wire::LogRequest& request) {
  wire::Envelope message;
  wire::LogReply& reply = *message.mutable_log_reply();
  for (const uint64_t version : request.versions()) {
    const wire::Record* record = log_.FindCoveringRecord(Version(version));
    if (record != nullptr &&
        (reply.records().empty() || reply.records().rbegin()->version() != record->version())) {
      *reply.add_records() = *record;
    }
  }
  for (const uint64_t hash : request.page_hashes()) {
    if (reply.applied_batch_table_pages_size() == kMaxReplyPageCount) break;
    if (const auto page = log_.FindAppliedBatchTablePage(hash)) {
      reply.add_applied_batch_table_pages()->assign(*page);
    }
  }
  std::vector<runtime::SegmentKey> keys;
  if (!IsSendingReply(peer)) {
    for (const wire::SegmentId& id : request.segments()) keys.push_back(runtime::GetSegmentKey(id));
  }
  if (reply.applied_batch_table_pages().empty() && request.has_min_applied_batch_table_version() &&
      log_.applied_batch_table().version() >= Version(request.min_applied_batch_table_version()) &&
      AddUnknownPages(log_.applied_batch_table(), request, reply)) {
    // The peer repeats its request if serializing takes longer than its timeout.
    if (!snapshot_receivers_.insert(peer).second) return;
    return log_.SerializeAppliedBatchTable(
        [this, peer, keys, message = std::move(message)](std::string snapshot) mutable {
          snapshot_receivers_.erase(peer);
          message.mutable_log_reply()->set_applied_batch_table(std::move(snapshot));
          SendReply(peer, keys, std::move(message));
        });
  }
  SendReply(peer, keys, std::move(message));
}

void LogRepairer::SendReply(NodeId peer, const std::vector<runtime::SegmentKey>& keys,
                            wire::Envelope message) {
  if (keys.empty()) return environment_.SendBulk(peer, std::move(message));
  segment_receivers_.insert(peer);
  log_.ReadSegments(keys, [this, peer, message = std::move(message)](
                              std::vector<wire::Segment> segments) mutable {
    segment_receivers_.erase(peer);
    for (wire::Segment& segment : segments) {
      *message.mutable_log_reply()->add_segments() = std::move(segment);
      if (message.ByteSizeLong() >= kTargetReplyBytes) break;
    }
    const auto reply = std::make_shared<const wire::Envelope>(std::move(message));
    last_replies_[peer] = reply;
    environment_.MulticastBulk({&peer, 1}, reply);
  });
}

void LogRepairer::HandleReply(wire::LogReply reply) {
  is_source_useful_ = reply.ByteSizeLong() != 0;
  for (const std::string& page : reply.applied_batch_table_pages())
    log_.AddAppliedBatchTablePage(page);
  if (wire::AppliedBatchTableSnapshot snapshot;
      reply.has_applied_batch_table() && snapshot.ParseFromString(reply.applied_batch_table())) {
    log_.InstallAppliedBatchTable(snapshot);
  }
  for (const wire::Record& record : reply.records()) log_.AddRecord(record);
  for (wire::Segment& segment : *reply.mutable_segments()) {
    log_.AddSegment(std::move(segment), std::nullopt);
  }
  next_check_time_ = environment_.GetTime() + (is_source_useful_ ? 0ms : kCheckInterval);
}

TimePoint LogRepairer::Advance(std::span<const runtime::SegmentKey> open_segments) {
  const TimePoint now = environment_.GetTime();
  if (now < next_check_time_) return next_check_time_;
  next_check_time_ = now + kCheckInterval;
  wire::Envelope message;
  *message.mutable_log_request() = log_.ListMissing(open_segments);
  const bool is_incomplete = message.log_request().ByteSizeLong() != 0;
  // A hole that has only just appeared is usually a message that is still on its way.
  if (!std::exchange(was_incomplete_, is_incomplete) || !is_incomplete) return next_check_time_;

  const runtime::Topology& topology = environment_.topology();
  if (!is_source_useful_) ++source_index_;
  for (uint32_t count = 0; count < topology.controller_count; ++count, ++source_index_) {
    const NodeId source = topology.GetController(source_index_ % topology.controller_count);
    if (source == environment_.self() || !peers_.IsLogAvailable(source)) continue;
    environment_.Send(source, message);
    is_source_useful_ = false;
    next_check_time_ = now + environment_.tuning().GetReplyTimeout();
    break;
  }
  return next_check_time_;
}

}  // namespace neurocut::replication
