#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "replication/log_replica.h"
#include "training/segment_writer.h"
#include "training/step.h"

namespace neurocut::training {

// Keeps the segments of a long step from expiring while empty steps commit. It copies a segment
// into one with a new lifetime, and points the step's batches at the copy once that is durable.
class SegmentRenewer {
 public:
  // The arguments must outlive this object.
  SegmentRenewer(runtime::Environment& environment, replication::LogReplica& log)
      : environment_(environment), log_(log), writer_(environment) {}

  // Starts to copy the segments of `step` that have half of a lifetime or less left after `head`.
  void RenewSegments(std::span<const LoggedBatch> step, Version head);
  void HandleStored(NodeId controller, const wire::SegmentId& id, std::span<LoggedBatch> step);
  // Drops the copies that `step` does not need.
  TimePoint Advance(std::span<const LoggedBatch> step);

 private:
  struct Renewal {
    Version last_version;  // Of the copy.
    // Set when the read ends, which may be after this object's lifetime.
    std::shared_ptr<std::optional<std::vector<wire::Segment>>> read_result;
    std::optional<wire::SegmentId> copy_id;
  };

  // Returns false if this controller lacks the segment, after requesting it from the others.
  bool WriteCopyIfRead(runtime::SegmentKey key, Renewal& renewal);

  runtime::Environment& environment_;
  replication::LogReplica& log_;
  SegmentWriter writer_;
  std::map<runtime::SegmentKey, Renewal> renewals_;  // By the original.
};

}  // namespace neurocut::training
