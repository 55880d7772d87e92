#pragma once

#include <cstdint>

#include "base/time.h"

namespace neurocut::runtime {

// A server's old states, its checkpoints, and the transfers of both.
struct StorageTuning {
  // States are kept for this long, so that a paused replica can catch up from deltas. It must
  // exceed kMaxVersionAge.
  Duration state_retention_duration = 3s;
  // For the reply to one request for a chunk of a state, of a checkpoint or of the log.
  Duration transfer_reply_timeout = 3s;
  Duration disk_timeout = 20s;  // For one chunk of a checkpoint.
  // The delta log may take a quarter of a partition's memory, and at least this.
  uint64_t min_delta_log_bytes = 64 << 10;
  // An export or a rollback may use a quarter of a partition's memory again, and at least this.
  uint64_t min_spare_memory_bytes = uint64_t{1} << 30;
};

}  // namespace neurocut::runtime
