#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "runtime/environment.h"

namespace neurocut::training {

// No segment lives longer than this many times StepTuning::segment_lifetime_versions.
inline constexpr uint32_t kMaxSegmentLifetimeScale = 16;

// How long a slow disk may take for a segment of `byte_count` bytes, beyond a small one.
inline Duration GetSegmentWriteAllowance(size_t byte_count) { return byte_count / 20'000 * 1ms; }

// Writes segments to the controllers' logs, until a majority has synced each.
class SegmentWriter {
 public:
  // `environment` must outlive this object.
  explicit SegmentWriter(runtime::Environment& environment)
      : environment_(environment), writer_id_(environment.DrawRandomBits() | kGatewayWriterBit) {}

  // Gives `segment` its id, and returns that.
  wire::SegmentId WriteSegment(wire::Segment segment);
  // The message with that segment, whose write must be open. Holding it spares a copy.
  const std::shared_ptr<const wire::Envelope>& GetMessage(const wire::SegmentId& id) const {
    return writes_.at(id.number()).message;
  }
  bool IsWriting(const wire::SegmentId& id) const { return writes_.contains(id.number()); }
  // Whether so many links still hold `message` that no majority can have it.
  bool IsSending(const wire::Envelope& message) const;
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
    std::shared_ptr<const wire::Envelope> message;
    std::vector<NodeId> lacking_controllers;
    std::vector<NodeId> sending_controllers;  // Their links held the message at the last check.
    TimePoint start_time;
    TimePoint resend_time;
  };

  void ResendSegment(Write& write);

  runtime::Environment& environment_;
  const uint64_t writer_id_;
  uint64_t next_number_ = 0;
  std::map<uint64_t, Write> writes_;  // By segment number.
};

}  // namespace neurocut::training
