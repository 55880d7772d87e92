#include "replication/retained_log_repairer.h"

#include <algorithm>

#include "runtime/idle_records.h"

namespace neurocut::replication {
namespace {

constexpr Duration kWriteRetryInterval = 60s;
constexpr int kMaxConsecutiveReadErrorCount = 3;
constexpr Duration kMinRereadDelay = 2s;
constexpr Duration kMaxRereadDelay = 60s;

}  // namespace

RetainedLogRepairer::RetainedLogRepairer(runtime::Environment& environment, LogReplica& log,
                                         const PeerTracker& peers, uint64_t max_segment_lifetime)
    : environment_(environment),
      log_(log),
      peers_(peers),
      max_segment_lifetime_(max_segment_lifetime) {}

bool RetainedLogRepairer::HasRetentionLimit() const {
  return log_.applied_batch_table().admin_state().retention_megabytes() > 0;
}

bool RetainedLogRepairer::IsReadable(NodeId controller) const {
  return controller == environment_.self() || peers_.IsAlive(controller);
}

bool RetainedLogRepairer::is_incomplete() const {
  if (!HasRetentionLimit()) return false;
  if (!has_started_ || unread_sources_.size() > rereads_.size()) return true;
  if (rereads_.empty()) return false;
  // One bad sector must not keep the other controllers lagging. The oldest steps count as expired
  // if a peer without I/O errors lacks them too.
  const bool has_intact_peer = rereads_.size() + 1 < environment_.topology().controller_count;
  return std::ranges::any_of(
      missing_versions_, [&](const auto& range) { return range.second > 0 || !has_intact_peer; });
}

TimePoint RetainedLogRepairer::Advance(bool has_current_head) {
  if (!has_started_) {
    // Later steps reach this disk through LogRepairer.
    const std::optional<Version> version = log_.durable_version();
    if (!has_current_head || !version ||
        version->value() < log_.head()->previous_checkpoint().version()) {
      return kDistantFuture;
    }
    // The head's record may have set the limit.
    if (log_.applied_batch_table().version().value() < log_.head()->version())
      return kDistantFuture;
    has_started_ = true;
    if (!HasRetentionLimit()) return kDistantFuture;
    missing_versions_ = {{version->value(), 0}};
    rereads_.clear();
    unread_sources_ = environment_.topology().ListControllers();
    std::iter_swap(unread_sources_.begin(),
                   std::ranges::find(unread_sources_, environment_.self()));
  }
  if (has_running_job_) return kDistantFuture;
  if (environment_.GetTime() < next_request_time_) return next_request_time_;
  // A reply delays the peer's heartbeats, so their absence counts only after a timeout.
  const bool has_timed_out = request_id_ != 0;
  if (has_timed_out) {
    reply_timeout_ = std::min(2 * reply_timeout_, environment_.tuning().session_timeout);
  }
  const bool is_source_silent = source_ && has_timed_out && !IsReadable(source_->node);
  if (is_source_silent) min_reply_timeout_ = reply_timeout_;
  if (source_ && (is_source_silent || !HasRetentionLimit() ||
                  source_->error_count >= kMaxConsecutiveReadErrorCount)) {
    FinishSource(/*is_at_end=*/false);
    return kDistantFuture;
  }
  if (!source_) {
    const auto node = std::ranges::find_if(unread_sources_, [this](NodeId other) {
      const auto reread = rereads_.find(other);
      return IsReadable(other) &&
             (reread == rereads_.end() || environment_.GetTime() >= reread->second.time);
    });
    if (node == unread_sources_.end() || !HasRetentionLimit()) return kDistantFuture;
    source_ = Source{.node = *node};
  }
  RequestBlocks();
  return next_request_time_;
}

void RetainedLogRepairer::RequestBlocks() {
  wire::Envelope message;
  wire::ExportRequest& request = *message.mutable_export_request();
  wire::LogRead& read = *request.mutable_log_read();
  *read.mutable_cursor() = source_->cursor;
  // The missing versions only become fewer, so no block before the cursor is needed later.
  for (const auto& [last, first] : missing_versions_) {
    wire::SequenceRange& range = *read.add_versions();
    range.set_first(first);
    range.set_last(last + max_segment_lifetime_);
  }
  next_request_time_ = environment_.GetTime() + reply_timeout_;
  if (source_->node == environment_.self()) {
    has_running_job_ = true;
    return log_.ReadBlocks(read, [this](const wire::LogReadReply& reply) {
      has_running_job_ = false;
      HandleBlocks(reply);
    });
  }
  // A repeated request keeps its id, so that a slow reply still counts.
  if (request_id_ == 0) {
    request_id_ = environment_.DrawRandomBits() | 1;
    first_send_time_ = environment_.GetTime();
  }
  request.set_action(wire::ExportRequest::READ_LOG);
  request.set_request_id(request_id_);
  environment_.Send(source_->node, message);
}

void RetainedLogRepairer::HandleReply(NodeId peer, const wire::ExportReply& reply) {
  if (!source_ || peer != source_->node || request_id_ == 0 || reply.request_id() != request_id_) {
    return;
  }
  request_id_ = 0;
  reply_timeout_ =
      std::min(std::max(2 * (environment_.GetTime() - first_send_time_), min_reply_timeout_),
               environment_.tuning().session_timeout);
  HandleBlocks(reply.log());
}

void RetainedLogRepairer::HandleBlocks(const wire::LogReadReply& reply) {
  // A trim may have renamed a file during the read, which is repeated after the timeout.
  source_->error_count = reply.error().empty() ? 0 : source_->error_count + 1;
  if (!reply.error().empty()) {
    if (std::exchange(last_read_error_, reply.error()) == reply.error()) return;
    return environment_.Log(
        runtime::Severity::kWarning,
        fmt::format("cannot read the retained log of {}: {}",
                    environment_.topology().GetName(source_->node), reply.error()));
  }
  next_request_time_ = kDistantPast;
  source_->cursor = reply.cursor();
  std::vector<storage::LogBlock> blocks = TakeMissingBlocks(reply);
  if (source_->node == environment_.self()) {
    blocks.clear();
  } else if (reply.has_durable_version() && reply.durable_version() == 0) {
    source_->has_skipped_blocks = true;
  }
  has_running_job_ = true;
  log_.WriteRetainedFiles(
      [blocks = std::move(blocks)](storage::LogFiles& files) { return files.StageCopies(blocks); },
      [this, is_at_end = reply.is_at_end()](const Status& status) {
        has_running_job_ = false;
        if (!status.ok()) return HandleWriteError(status);
        if (is_at_end) FinishSource(is_at_end);
      });
}

std::vector<storage::LogBlock> RetainedLogRepairer::TakeMissingBlocks(
    const wire::LogReadReply& reply) {
  auto& segments = source_->segments;
  auto& steps = source_->steps;
  auto& copied_segments = source_->copied_segments;
  // Segments expire as in an archive's reader; see StepAssembler::DropExpiredSegments.
  const uint64_t lifetime = environment_.tuning().steps.segment_lifetime_versions;
  std::set<runtime::SegmentKey> needed_keys;
  for (wire::Segment segment; const std::string& bytes : reply.segments()) {
    if (!segment.ParseFromString(bytes)) continue;
    segments[runtime::GetSegmentKey(segment)] = {segment.last_version(), bytes};
    needed_keys.insert(runtime::GetSegmentKey(segment));
  }
  uint64_t last_record_version = 0;
  for (wire::Record record; const std::string& bytes : reply.records()) {
    if (!record.ParseFromString(bytes)) continue;
    last_record_version = record.version();
    if (!IsAnyMissing(runtime::GetFirstCoveredVersion(record), record.version())) continue;
    IncompleteStep& step = steps[record.version()] = {
        .record_bytes = bytes, .first_idle_version = record.first_idle_version()};
    for (const wire::SegmentReference& reference : record.segments()) {
      step.segment_keys.insert(runtime::GetSegmentKey(reference));
    }
  }
  std::vector<storage::LogBlock> blocks;
  const auto has_segment = [this](runtime::SegmentKey key) {
    return source_->segments.contains(key);
  };
  for (auto& [version, step] : std::exchange(steps, {})) {
    if (!std::ranges::all_of(step.segment_keys, has_segment)) {
      needed_keys.insert(step.segment_keys.begin(), step.segment_keys.end());
      steps[version] = std::move(step);
      continue;
    }
    RemoveMissingVersions(step.first_idle_version != 0 ? step.first_idle_version : version,
                          version);
    blocks.push_back({storage::BlockType::kRecord, Version(version), std::move(step.record_bytes),
                      Version(step.first_idle_version)});
    while (!copied_segments.empty() && copied_segments.begin()->first + lifetime < version) {
      copied_segments.erase(copied_segments.begin());
    }
    for (const runtime::SegmentKey& key : step.segment_keys) {
      const RecentSegment& segment = segments[key];
      if (!copied_segments.emplace(segment.last_version, key).second) continue;
      blocks.push_back(
          {storage::BlockType::kSegment, Version(segment.last_version), segment.bytes});
    }
  }
  std::erase_if(segments, [&](const auto& entry) {
    return entry.second.last_version + lifetime < last_record_version &&
           !needed_keys.contains(entry.first);
  });
  return blocks;
}

bool RetainedLogRepairer::IsAnyMissing(uint64_t first_version, uint64_t last_version) const {
  const auto range = missing_versions_.lower_bound(first_version);
  return range != missing_versions_.end() && range->second <= last_version;
}

void RetainedLogRepairer::RemoveMissingVersions(uint64_t first_version, uint64_t last_version) {
  while (IsAnyMissing(first_version, last_version)) {
    const auto range = missing_versions_.lower_bound(first_version);
    const auto [last, first] = *range;
    missing_versions_.erase(range);
    if (first < first_version) missing_versions_[first_version - 1] = first;
    if (last_version < last) missing_versions_[last] = last_version + 1;
  }
}

void RetainedLogRepairer::FinishSource(bool is_at_end) {
  const NodeId node = source_->node;
  const bool has_skipped_blocks = source_->has_skipped_blocks;
  // The other sources come first.
  std::erase(unread_sources_, node);
  unread_sources_.push_back(node);
  source_.reset();
  request_id_ = 0;
  has_running_job_ = true;
  log_.WriteRetainedFiles([](storage::LogFiles& files) { return files.RetainCopies(); },
                          [this, node, is_at_end, has_skipped_blocks](const Status& status) {
                            has_running_job_ = false;
                            if (!status.ok()) return HandleWriteError(status);
                            if (!is_at_end) return;
                            if (has_skipped_blocks) return ScheduleReread(node);
                            rereads_.erase(node);
                            std::erase(unread_sources_, node);
                          });
}

void RetainedLogRepairer::ScheduleReread(NodeId peer) {
  if (!rereads_.contains(peer)) {
    environment_.Log(
        runtime::Severity::kWarning,
        fmt::format("cannot read the retained log of {} completely: its disk gives I/O errors",
                    environment_.topology().GetName(peer)));
  }
  Reread& reread = rereads_[peer];
  reread.delay = std::clamp(2 * reread.delay, kMinRereadDelay, kMaxRereadDelay);
  reread.time = environment_.GetTime() + reread.delay;
}

// Recovery needs none of these files, so the controller keeps running, and starts again later.
void RetainedLogRepairer::HandleWriteError(const Status& error) {
  environment_.Log(runtime::Severity::kWarning,
                   fmt::format("cannot copy the retained log of a peer: {}", GetMessage(error)));
  source_.reset();
  has_started_ = false;
  next_request_time_ = environment_.GetTime() + kWriteRetryInterval;
  log_.WriteRetainedFiles([](storage::LogFiles& files) { return files.DiscardCopies(); },
                          [](const Status& /*status*/) {});
}

}  // namespace neurocut::replication
