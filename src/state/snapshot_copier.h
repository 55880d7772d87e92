#pragma once

#include <cstdint>
#include <optional>

#include "state/checkpoint_reader.h"
#include "state/checkpoint_store.h"

namespace neurocut::state {

// Replaces a lost or unscrubbed copy of a snapshot: it reads the checkpoint that the
// coordinator names from another server, and stores all its chunks as one file.
class SnapshotCopier {
 public:
  // The arguments must outlive this object.
  SnapshotCopier(runtime::Environment& environment, CheckpointStore& store)
      : environment_(environment), store_(store) {}

  void HandleDesiredState(const wire::DesiredState& desired_state);
  void HandleStateTransferReply(wire::StateTransferReply& reply);
  void HandleAck(const wire::CheckpointAck& ack);

 private:
  void WriteNextChunk();

  runtime::Environment& environment_;
  CheckpointStore& store_;
  std::optional<CheckpointReader> reader_;  // Set during a copy, to which the rest belongs.
  int failure_count_ = 0;                   // Of the readers since the last complete copy.
  uint64_t stream_id_ = 0;
  std::optional<wire::CheckpointHeader> header_;  // Until the first chunk is written.
  bool has_written_last_chunk_ = false;
  TimePoint ack_deadline_ = kDistantFuture;  // kDistantFuture while no write is outstanding.
};

}  // namespace neurocut::state
