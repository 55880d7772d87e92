#include "replication/log_space_monitor.h"

#include <algorithm>

#include "storage/log_files.h"

namespace neurocut::replication {
namespace {

constexpr Duration kMeasurementInterval = 1s;
// Of the log's size plus the free space. Empty steps may use the difference, and a trim first
// writes the applied batch table.
constexpr double kLowShare = 0.7;
constexpr double kExhaustedShare = 0.85;
constexpr double kLargeShare = kLowShare / 2;
// Empty steps go on while the log is full, so etcd's database and the idle records need this room.
constexpr uint64_t kReservedBytes = 128 << 10;
// etcd's directory grows by this much as commits rotate its write-ahead log, also empty ones.
constexpr uint64_t kEtcdGrowthBytes = 130 * storage::kBytesPerMegabyte;
// With kLowShare, a retained log that outgrows its disk leaves at most 150 MB free.
constexpr uint64_t kMaxCountedRetainedBytes = 350 * storage::kBytesPerMegabyte;
static_assert(kMaxCountedRetainedBytes * (1 - kLowShare) / kLowShare > kEtcdGrowthBytes);

struct DiskUsage {
  uint64_t log_bytes = 0;
  uint64_t retained_bytes = 0;  // Measured only on a nearly full disk: there are many files.
  uint64_t free_bytes = 0;
};

StatusOr<DiskUsage> MeasureUsage(runtime::Directory& directory) {
  DiskUsage usage;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.ListFiles());
  ASSIGN_OR_RETURN(usage.free_bytes, directory.GetFreeBytes());
  usage.free_bytes -= std::min(usage.free_bytes, kReservedBytes);
  for (const std::string& name : names) {
    // A trim may remove the file meanwhile.
    if (name.starts_with(storage::kLogPrefix))
      usage.log_bytes += directory.GetFileSize(name).value_or(0);
    if (name.starts_with(storage::kRetainedPrefix) && usage.free_bytes < kMaxCountedRetainedBytes)
      usage.retained_bytes += directory.GetFileSize(name).value_or(0);
  }
  return usage;
}

wire::Heartbeat::LogSpace ClassifyShare(uint64_t used_bytes, uint64_t free_bytes) {
  const double usable_bytes = static_cast<double>(used_bytes) + free_bytes;
  if (used_bytes > kExhaustedShare * usable_bytes) return wire::Heartbeat::EXHAUSTED;
  return used_bytes > kLowShare * usable_bytes ? wire::Heartbeat::LOW : wire::Heartbeat::SUFFICIENT;
}

wire::Heartbeat::LogSpace ClassifyUsage(const DiskUsage& usage, uint64_t retention_limit) {
  const wire::Heartbeat::LogSpace space = ClassifyShare(usage.log_bytes, usage.free_bytes);
  const uint64_t total_bytes = usage.log_bytes + usage.retained_bytes;
  if (retention_limit <= total_bytes || retention_limit - total_bytes <= usage.free_bytes) {
    return space;
  }
  // The disk would fill up before a trim deletes any file.
  const wire::Heartbeat::LogSpace retained_space =
      ClassifyShare(std::min(total_bytes, kMaxCountedRetainedBytes), usage.free_bytes);
  return retained_space == wire::Heartbeat::EXHAUSTED ? wire::Heartbeat::FILLED_BY_RETENTION
                                                      : std::max(space, retained_space);
}

}  // namespace

void LogSpaceMonitor::Advance(uint64_t retention_limit, uint64_t memory_bytes) {
  if (environment_.GetTime() < next_measurement_time_) return;
  next_measurement_time_ = kDistantFuture;
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskRead, [this] { return MeasureUsage(directory_); },
      [this, retention_limit, memory_bytes](const StatusOr<DiskUsage>& usage) {
        next_measurement_time_ = environment_.GetTime() + kMeasurementInterval;
        if (!usage.ok())
          return environment_.Log(runtime::Severity::kWarning, GetMessage(usage.status()));
        const double usable_bytes = static_cast<double>(usage->log_bytes) + usage->free_bytes;
        is_log_large_ = usage->log_bytes > kLargeShare * usable_bytes ||
                        memory_bytes > kLargeShare * max_memory_bytes_;
        const wire::Heartbeat::LogSpace space =
            std::max(ClassifyUsage(*usage, retention_limit),
                     ClassifyShare(memory_bytes,
                                   max_memory_bytes_ - std::min(max_memory_bytes_, memory_bytes)));
        if (std::exchange(space_, space) == space) return;
        environment_.Log(
            runtime::Severity::kWarning,
            fmt::format(
                "the space for the training log is {}: it has {} bytes, and {} are free; its "
                "index takes {} of at most {} bytes of memory",
                wire::Heartbeat::LogSpace_Name(space), usage->log_bytes, usage->free_bytes,
                memory_bytes, max_memory_bytes_));
      });
}

}  // namespace neurocut::replication
