#include "replication/log_fault_handler.h"

#include <algorithm>

namespace neurocut::replication {
namespace {

constexpr Duration kBlockCheckInterval = 5s;

}  // namespace

// Trimming needs writes, so a disk that its own log has filled would stay full. Once a majority has
// committed past the fallback checkpoint without this disk, no recovery needs its log files.
void LogFaultHandler::HandleFailedWrite(Status error) {
  if (has_failed_write_) return;
  const Version needed = index_.GetOldestNeededVersion();
  PendingHalt halt{.error = std::move(error),
                   .deadline = environment_.GetTime() + environment_.tuning().request_timeout};
  // A record shows only that a majority has stored its predecessor, and a rollback's record is its
  // own fallback checkpoint.
  const std::optional<Version> stored_version = index_.newest_stored_version();
  if (stored_version && *stored_version < needed &&
      index_.FindRecordAtOrAfter(needed.GetNext()) != nullptr) {
    halt.trim_version = needed;
  }
  // The limit may have been lowered while this controller was down.
  if (files_.GetRetentionLimit() > 0 && index_.head() != nullptr) {
    halt.head_version = Version(index_.head()->version());
  }
  if (!halt.trim_version && !halt.head_version) return environment_.Halt(std::move(halt.error));
  has_failed_write_ = true;
  index_.ResetDurableVersion();
  pending_halt_ = std::move(halt);
  FreeSpaceAndHaltIfDue();
}

// The applied batch table has the retention limit, and catches up without a disk.
void LogFaultHandler::FreeSpaceAndHaltIfDue() {
  if (!pending_halt_) return;
  std::optional<uint64_t> limit;
  if (pending_halt_->head_version) {
    if (table_.version() >= *pending_halt_->head_version) {
      limit = GetRetentionLimit();
    } else if (environment_.GetTime() < pending_halt_->deadline) {
      return;
    }
  }
  PendingHalt halt = *std::exchange(pending_halt_, std::nullopt);
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite,
      [this, limit, version = halt.trim_version] {
        if (limit) files_.SetRetentionLimit(*limit).IgnoreError();
        return version ? files_.RemoveBefore(*version) : OkStatus();
      },
      [this, error = std::move(halt.error)](const Status& /*status*/) {
        environment_.Halt(error);
      });
}

uint64_t LogFaultHandler::GetRetentionLimit() const {
  const wire::AdminState& state = table_.admin_state();
  return state.has_retention_megabytes() ? state.retention_megabytes() * storage::kBytesPerMegabyte
                                         : files_.GetRetentionLimit();
}

void LogFaultHandler::HandleUnreadableBlocks() {
  next_block_check_time_ = environment_.GetTime() + kBlockCheckInterval;
}

// If no peer completes the log, a block that was unreadable at the start may be its only copy.
void LogFaultHandler::CheckUnreadableBlocksIfDue(bool is_writing) {
  if (environment_.GetTime() < next_block_check_time_) return;
  next_block_check_time_ = environment_.GetTime() + kBlockCheckInterval;
  const std::optional<Version> version =
      std::min(index_.durable_version(), std::optional(table_.version()));
  // A write that stalls is no sign of a missing block.
  if (std::exchange(last_complete_version_, version) != version || is_writing ||
      (index_.head() != nullptr && version >= Version(index_.head()->version()))) {
    return;
  }
  next_block_check_time_ = kDistantFuture;
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite,
      [this, version] { return files_.CheckUnreadableBlocks(version); },
      [this](const Status& status) {
        next_block_check_time_ = environment_.GetTime() + kBlockCheckInterval;
        if (!status.ok()) environment_.Halt(status);
      });
}

void LogFaultHandler::CheckInvariants() const {
  NEUROCUT_CHECK(has_failed_write_ || !pending_halt_);
  // The files may be trimmed before the halt, so this log must count toward no majority.
  NEUROCUT_CHECK(!has_failed_write_ || !index_.durable_version());
}

}  // namespace neurocut::replication
