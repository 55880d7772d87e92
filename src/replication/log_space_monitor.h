#pragma once

#include "runtime/directory.h"
#include "runtime/environment.h"

namespace neurocut::replication {

// Compares the size of a controller's log with the free space on its disk. The log cannot be
// trimmed while no checkpoint completes, and a trim needs writes, so it must stop growing in time.
class LogSpaceMonitor {
 public:
  // The arguments must outlive this object.
  LogSpaceMonitor(runtime::Environment& environment, runtime::Directory& directory)
      : environment_(environment), directory_(directory) {}

  wire::Heartbeat::LogSpace space() const { return space_; }
  // Call it at least once in each heartbeat interval. `retention_limit` is in bytes.
  void Advance(uint64_t retention_limit);

 private:
  runtime::Environment& environment_;
  runtime::Directory& directory_;
  wire::Heartbeat::LogSpace space_ = wire::Heartbeat::SUFFICIENT;
  TimePoint next_measurement_time_ = kDistantPast;
};

}  // namespace neurocut::replication
