#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "runtime/environment.h"

namespace neurocut::training {

// No segment lives longer than this many times StepTuning::segment_lifetime_versions.
inline constexpr uint32_t kMaxSegmentLifetimeScale = 16;

// Writes segments to the controllers' logs, until a majority has synced each.
class SegmentWriter {
 public:
  // `environment` must outlive this object.
  explicit SegmentWriter(runtime::Environment& environment)
      : environment_(environment), writer_id_(environment.DrawRandomBits() | kGatewayWriterBit) {}

  // Gives `segment` its id, and returns that.
  wire::SegmentId WriteSegment(wire::Segment segment);
  // Returns whether this acknowledgement is the one that makes the segment durable.
  bool HandleStored(NodeId controller, const wire::SegmentId& id);
  // Stops writing a segment that no batch needs any more.
  void CancelWrite(const wire::SegmentId& id) { writes_.erase(id.number()); }
  // Resends the segments that may have been lost.
  TimePoint Advance();

 private:
  // Keeps the id apart from the epochs that format 1 used as writer ids.
  static constexpr uint64_t kGatewayWriterBit = uint64_t{1} << 62;

  struct Write {
    wire::Envelope message;
    std::vector<NodeId> lacking_controllers;
    TimePoint start_time;
    TimePoint resend_time;
  };

  runtime::Environment& environment_;
  const uint64_t writer_id_;
  uint64_t next_number_ = 0;
  std::map<uint64_t, Write> writes_;  // By segment number.
};

}  // namespace neurocut::training
