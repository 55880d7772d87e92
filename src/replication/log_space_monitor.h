#pragma once

#include "runtime/directory.h"
#include "runtime/environment.h"

namespace neurocut::replication {

// Compares the size of a controller's log with the free space on its disk, and that of its index
// with a memory limit. The log cannot be trimmed while no checkpoint completes, and a trim needs
// writes, so it must stop growing in time.
class LogSpaceMonitor {
 public:
  // The reference arguments must outlive this object.
  LogSpaceMonitor(runtime::Environment& environment, runtime::Directory& directory,
                  uint64_t max_memory_bytes)
      : environment_(environment), directory_(directory), max_memory_bytes_(max_memory_bytes) {}

  wire::Heartbeat::LogSpace space() const { return space_; }
  // Whether the log or its index has half of the size at which the space is LOW.
  bool is_log_large() const { return is_log_large_; }
  // Call it at least once in each heartbeat interval. `retention_limit` is in bytes.
  void Advance(uint64_t retention_limit, uint64_t memory_bytes);

 private:
  runtime::Environment& environment_;
  runtime::Directory& directory_;
  const uint64_t max_memory_bytes_;
  wire::Heartbeat::LogSpace space_ = wire::Heartbeat::SUFFICIENT;
  bool is_log_large_ = false;
  TimePoint next_measurement_time_ = kDistantPast;
};

}  // namespace neurocut::replication
