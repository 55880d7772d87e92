#pragma once

#include <optional>
#include <span>

#include "runtime/environment.h"

namespace neurocut::state {

// Reads one partition of a checkpoint from one server's disk, one chunk ahead of the caller.
class CheckpointReader {
 public:
  // Reads from this node if it is among `sources`, and otherwise from a random one of them.
  // `sources` must not be empty, and `environment` must outlive this object.
  CheckpointReader(runtime::Environment& environment, PartitionId partition,
                   const wire::StateId& state, std::span<const uint32_t> sources);

  NodeId source() const { return source_; }
  PartitionId partition() const {
    return PartitionId(request_.state_transfer_request().partition());
  }

  // Repeats an overdue request. Returns false if the source has refused one, or if it has stalled
  // and `sources` has another. `failure_count` is that of the caller's earlier readers.
  bool Supervise(std::span<const uint32_t> sources, int failure_count);
  // Ignores the replies to other readers.
  void HandleReply(wire::StateTransferReply& reply);
  // Returns the next chunk if it has arrived.
  std::optional<wire::StateTransferReply> TakeChunk();
  // Makes the source stop offering the copy that it has sent, unless it has replaced that since.
  void ReportDamage(const Status& error) const;

 private:
  void SendRequest();

  runtime::Environment& environment_;
  NodeId source_;
  wire::Envelope request_;
  TimePoint start_time_;
  TimePoint request_time_;  // When the outstanding request was first sent.
  TimePoint deadline_;      // kDistantFuture while no request is outstanding.
  bool has_repeated_request_ = false;
  bool is_refused_ = false;
  std::optional<wire::StateTransferReply> chunk_;
};

}  // namespace neurocut::state
