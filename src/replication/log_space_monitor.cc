#include "replication/log_space_monitor.h"

#include "storage/log_files.h"

namespace neurocut::replication {
namespace {

constexpr Duration kMeasurementInterval = 1s;
// Of the log's size plus the free space. Empty steps may use the difference, and a trim first
// writes the applied batch table.
constexpr double kLowShare = 0.7;
constexpr double kExhaustedShare = 0.85;

struct DiskUsage {
  uint64_t log_bytes = 0;
  uint64_t free_bytes = 0;
};

StatusOr<DiskUsage> MeasureUsage(runtime::Directory& directory) {
  DiskUsage usage;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.ListFiles());
  for (const std::string& name : names) {
    // A trim may remove the file meanwhile.
    if (name.starts_with(storage::kLogPrefix))
      usage.log_bytes += directory.GetFileSize(name).value_or(0);
  }
  ASSIGN_OR_RETURN(usage.free_bytes, directory.GetFreeBytes());
  return usage;
}

wire::Heartbeat::LogSpace ClassifyUsage(const DiskUsage& usage) {
  const double usable_bytes = static_cast<double>(usage.log_bytes) + usage.free_bytes;
  if (usage.log_bytes > kExhaustedShare * usable_bytes) return wire::Heartbeat::EXHAUSTED;
  return usage.log_bytes > kLowShare * usable_bytes ? wire::Heartbeat::LOW
                                                    : wire::Heartbeat::SUFFICIENT;
}

}  // namespace

void LogSpaceMonitor::Advance() {
  if (environment_.GetTime() < next_measurement_time_) return;
  next_measurement_time_ = kDistantFuture;
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskRead, [this] { return MeasureUsage(directory_); },
      [this](const StatusOr<DiskUsage>& usage) {
        next_measurement_time_ = environment_.GetTime() + kMeasurementInterval;
        if (!usage.ok())
          return environment_.Log(runtime::Severity::kWarning, GetMessage(usage.status()));
        const wire::Heartbeat::LogSpace space = ClassifyUsage(*usage);
        if (std::exchange(space_, space) == space) return;
        environment_.Log(
            runtime::Severity::kWarning,
            fmt::format("the space for the training log is {}: it has {} bytes, and {} are free",
                        wire::Heartbeat::LogSpace_Name(space), usage->log_bytes,
                        usage->free_bytes));
      });
}

}  // namespace neurocut::replication
