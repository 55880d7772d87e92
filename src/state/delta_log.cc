#include "state/delta_log.h"

#include <algorithm>
#include <utility>

#include "state/step_messages.h"

namespace neurocut::state {
namespace {

// Applying more deltas than this share of the partition takes about as long as a state transfer.
constexpr uint64_t kPartitionToLogRatio = 4;
constexpr uint64_t kMaxLogBytes = 1 << 30;
// The log takes at most one part in this many of the space that would be free without it.
constexpr uint64_t kFreeSpaceToLogRatio = 8;
// A file is the unit of trimming, and of a reply.
constexpr uint64_t kMaxFileBytes = 1 << 20;
constexpr uint64_t kMinFileCount = 8;
// For the steps that wait for the disk.
constexpr uint64_t kMaxPendingBytes = 64 << 20;
// Far below state_retention_duration, so that the files and the undo log overlap.
constexpr Duration kWriteInterval = 500ms;
constexpr Duration kWriteRetryInterval = 5s;

}  // namespace

DeltaLog::DeltaLog(runtime::Environment& environment, runtime::Directory& directory,
                   Replica& replica)
    : environment_(environment),
      directory_(directory),
      replica_(replica),
      partition_(environment.topology().GetPartition(environment.self())),
      writer_(directory, partition_) {
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite,
      [&directory, partition = partition_] { return storage::ScanDeltaLog(directory, partition); },
      [this](StatusOr<storage::DeltaLogListing> listing) {
        if (absl::IsUnimplemented(listing.status())) return environment_.Halt(listing.status());
        is_scanned_ = true;
        if (!listing.ok()) return HandleWriteError(listing.status());
        files_ = std::move(listing->byte_counts);
        for (const auto& [base_version, byte_count] : files_) file_bytes_ += byte_count;
        if (!files_.empty()) last_state_ = written_state_ = listing->last_state;
      });
}

uint64_t DeltaLog::GetMaxBytes() const {
  return std::clamp(replica_.partition().store().GetMemoryBytes() / kPartitionToLogRatio,
                    environment_.tuning().storage.min_delta_log_bytes, kMaxLogBytes);
}

std::optional<wire::StateId> DeltaLog::FindLastState(Version version) const {
  if (files_.empty() || version < files_.begin()->first ||
      version >= Version(written_state_.version())) {
    return std::nullopt;
  }
  return written_state_;
}

bool DeltaLog::HandleDeltaRequest(NodeId reader, const wire::DeltaRequest& request) {
  const Version version(request.after().version());
  const bool is_local = reader == environment_.self();
  // Until the replica has continued it, the log may be of a history that the cluster has left.
  const bool is_current = position_ && last_state_ == position_->id;
  if (!(is_local || is_current) || !FindLastState(version) || !readers_.insert(reader).second) {
    return false;
  }
  const auto next_file = files_.upper_bound(version);
  const Version base_version = std::prev(next_file)->first;
  const Version end_version =
      next_file == files_.end() ? Version(written_state_.version()) : next_file->first;
  if (is_local) replayed_version_ = end_version;
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskRead,
      [&directory = directory_, name = storage::GetDeltaLogName(partition_, base_version),
       after = request.after(),
       end_version] { return storage::ReadDeltaLogSteps(directory, name, after, end_version); },
      [this, reader, after = request.after(), base_version,
       clear_count = clear_count_](StatusOr<std::vector<wire::DeltaReply>> steps) {
        readers_.erase(reader);
        if (!steps.ok() && clear_count == clear_count_) {
          HandleReadError(base_version, steps.status());
        }
        wire::Envelope message;
        wire::DeltaReply& reply = *message.mutable_delta_reply();
        *reply.mutable_after() = after;
        for (size_t index = 0; steps.ok() && index < steps->size(); ++index) {
          *(index == 0 ? &reply : reply.add_later_steps()) = std::move((*steps)[index]);
        }
        environment_.Send(reader, message);
      });
  return true;
}

// Only the files after the damage still lead to the newest state.
void DeltaLog::HandleReadError(Version base_version, const Status& error) {
  if (!files_.contains(base_version)) return;  // It was trimmed during the read.
  environment_.Log(runtime::Severity::kWarning,
                   fmt::format("discarding the start of the delta log: {}", GetMessage(error)));
  replayed_version_ = Version();
  if (base_version == files_.rbegin()->first) return Clear();
  while (files_.contains(base_version)) RemoveOldestFile();
}

TimePoint DeltaLog::Advance(bool is_suspended) {
  if (!is_scanned_) return kDistantFuture;
  // Without a peer, a restart takes a replay of the controllers' log in any case.
  is_suspended |= environment_.topology().GetReplicaCount(partition_) == 1;
  if (is_suspended && last_state_) Clear();
  if (replica_.is_open()) {
    if (!position_ || is_suspended) position_ = replica_.newest();
    while (position_ != replica_.newest()) {
      const StateHandle base = std::exchange(position_, replica_.FindSuccessor(position_->id));
      if (position_->version() > replayed_version_) AddStep(*base, *position_);
    }
  }
  if (is_writing_) return kDistantFuture;
  if (!obsolete_files_.empty()) {
    is_writing_ = true;
    runtime::RunJobWithResult(
        environment_, runtime::JobQueue::kDiskWrite,
        [this, files = std::exchange(obsolete_files_, {})] { return writer_.RemoveFiles(files); },
        [this](const Status& status) {
          is_writing_ = false;
          if (!status.ok()) environment_.Log(runtime::Severity::kWarning, GetMessage(status));
        });
    return kDistantFuture;
  }
  if (pending_steps_.empty() || !replica_.is_open()) return kDistantFuture;
  if (environment_.GetTime() < next_write_time_) return next_write_time_;
  StartWrite();
  return kDistantFuture;
}

void DeltaLog::AddStep(const ReplicaState& base, const ReplicaState& state) {
  const uint64_t max_pending_bytes = std::min(GetMaxBytes(), kMaxPendingBytes);
  const uint64_t delta_bytes = CountDeltaBytes(replica_, state);
  if (last_state_ != base.id || pending_bytes_ + delta_bytes > max_pending_bytes) Clear();
  if (delta_bytes > std::min(max_pending_bytes, kMaxCopiedDeltaBytes)) return Clear();
  CopyStep(replica_, base, state, pending_steps_.emplace_back());
  pending_bytes_ += pending_steps_.back().ByteSizeLong();
  last_state_ = state.id;
  // A replica that catches up commits far more than a file in each interval.
  if (pending_bytes_ > max_pending_bytes / kMinFileCount && !has_write_failed_) {
    next_write_time_ = kDistantPast;
  }
}

void DeltaLog::StartWrite() {
  const uint64_t max_bytes = GetMaxBytes();
  const uint64_t max_file_bytes =
      std::min(kMaxFileBytes, std::min(max_bytes, space_limit_bytes_) / kMinFileCount);
  const bool creates_file = !can_extend_last_file_ || files_.rbegin()->second >= max_file_bytes;
  const Version base_version =
      creates_file ? Version(pending_steps_.front().after().version()) : files_.rbegin()->first;
  uint64_t file_size = creates_file ? 0 : files_.rbegin()->second;
  std::vector<wire::DeltaReply> steps;
  do {
    const size_t byte_count = pending_steps_.front().ByteSizeLong();
    file_size += byte_count;
    pending_bytes_ -= byte_count;
    steps.push_back(std::move(pending_steps_.front()));
    pending_steps_.pop_front();
  } while (!pending_steps_.empty() && file_size < max_file_bytes);
  if (pending_steps_.empty()) next_write_time_ = environment_.GetTime() + kWriteInterval;
  is_writing_ = true;
  const wire::StateId last_state = steps.back().state();
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite,
      [this, base_version, steps = std::move(steps)]() -> StatusOr<WriteResult> {
        ASSIGN_OR_RETURN(const uint64_t size, writer_.AppendSteps(base_version, steps));
        ASSIGN_OR_RETURN(const uint64_t free_bytes, directory_.GetFreeBytes());
        return WriteResult{size, free_bytes};
      },
      [this, base_version, last_state, max_bytes,
       clear_count = clear_count_](const StatusOr<WriteResult>& result) {
        is_writing_ = false;
        if (!result.ok()) HandleWriteError(result.status());
        if (clear_count != clear_count_) return obsolete_files_.push_back(base_version);
        FinishWrite(base_version, last_state, *result, max_bytes);
      });
}

void DeltaLog::HandleWriteError(const Status& error) {
  if (!std::exchange(has_write_failed_, true)) {
    environment_.Log(runtime::Severity::kWarning,
                     fmt::format("cannot write the delta log: {}", GetMessage(error)));
  }
  next_write_time_ = environment_.GetTime() + kWriteRetryInterval;
  Clear();
}

void DeltaLog::FinishWrite(Version base_version, const wire::StateId& last_state,
                           const WriteResult& result, uint64_t max_bytes) {
  has_write_failed_ = false;
  can_extend_last_file_ = true;
  file_bytes_ += result.file_size - std::exchange(files_[base_version], result.file_size);
  written_state_ = last_state;
  space_limit_bytes_ =
      result.free_bytes / kFreeSpaceToLogRatio + file_bytes_ / kFreeSpaceToLogRatio;
  while (file_bytes_ > std::min(max_bytes, space_limit_bytes_) && files_.size() > 1) {
    RemoveOldestFile();
  }
  NEUROCUT_CHECK(last_state_ ==
                 (pending_steps_.empty() ? written_state_ : pending_steps_.back().state()));
  NEUROCUT_CHECK(pending_steps_.empty() || pending_steps_.front().after() == written_state_);
}

void DeltaLog::RemoveOldestFile() {
  const auto file = files_.extract(files_.begin());
  file_bytes_ -= file.mapped();
  obsolete_files_.push_back(file.key());
}

void DeltaLog::Clear() {
  while (!files_.empty()) RemoveOldestFile();
  can_extend_last_file_ = false;
  pending_steps_.clear();
  pending_bytes_ = 0;
  last_state_.reset();
  replayed_version_ = Version();
  ++clear_count_;
}

void DeltaLog::ReleaseReplica() {
  position_.reset();
  replayed_version_ = Version();
}

}  // namespace neurocut::state
