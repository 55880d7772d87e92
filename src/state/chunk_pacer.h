#pragma once

#include <algorithm>

#include "base/drain_trace.h"
#include "base/time.h"

namespace neurocut::state {

// Spaces the chunks that a server sends to exports and to other replicas while it also computes
// passes. Otherwise all requested chunks would queue in the network stack, ahead of the replies to
// passes (journal/backlog-drain.md).
class ChunkPacer {
 public:
  void ObservePass(TimePoint now) { pass_time_ = now; }

  // The earliest start of the next chunk.
  TimePoint next_chunk_time() const { return next_chunk_time_; }
  // The interval must include the sending of the chunk.
  void RecordChunk(TimePoint start_time, TimePoint end_time) {
    if (end_time > pass_time_ + kMaxPassInterval) return;
    next_chunk_time_ = end_time + static_cast<int>(Knob("drain_pace", kDelayFactor)) * std::min(end_time - start_time, kMaxChunkDuration);
  }

 private:
  // The network stack takes about as long for a chunk as the server, and may share its core.
  static constexpr int kDelayFactor = 2;
  static constexpr Duration kMaxChunkDuration = 5ms;  // A longer one included a stall.
  static constexpr Duration kMaxPassInterval = 1s;    // A trainer gets passes once in each step.

  TimePoint pass_time_ = kDistantPast;
  TimePoint next_chunk_time_ = kDistantPast;
};

}  // namespace neurocut::state
