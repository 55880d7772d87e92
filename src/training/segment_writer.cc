#include "training/segment_writer.h"
#include "base/drain_trace.h"

#include <algorithm>
#include <ranges>

#include "runtime/identifiers.h"

namespace neurocut::training {

wire::SegmentId SegmentWriter::WriteSegment(wire::Segment segment) {
  NEUROCUT_CHECK(!segment.batches().empty());
  const runtime::SegmentKey key(writer_id_, next_number_++);
  runtime::SetSegmentKey(segment, key);
  Write& write = writes_[key.second];
  *write.message.mutable_segment() = std::move(segment);
  write.lacking_controllers = environment_.topology().ListControllers();
  write.start_time = environment_.GetTime();
  write.resend_time = write.start_time + environment_.tuning().link_timeout;
  environment_.Multicast(write.lacking_controllers, write.message);
  Trace("+seg.kB", write.message.ByteSizeLong() / 1e3);
  wire::SegmentId id;
  runtime::SetSegmentKey(id, key);
  return id;
}

bool SegmentWriter::HandleStored(NodeId controller, const wire::SegmentId& id) {
  const auto found = writes_.find(id.number());
  if (id.writer() != writer_id_ || found == writes_.end()) return false;
  const runtime::Topology& topology = environment_.topology();
  std::vector<NodeId>& lacking_controllers = found->second.lacking_controllers;
  std::erase(lacking_controllers, controller);
  if (topology.controller_count - lacking_controllers.size() < topology.majority()) return false;
  Trace("seg.ack", environment_.GetTime() - found->second.start_time);
  writes_.erase(found);
  return true;
}

TimePoint SegmentWriter::Advance() {
  const TimePoint now = environment_.GetTime();
  TimePoint next_time = kDistantFuture;
  for (Write& write : std::views::values(writes_)) {
    if (now >= write.resend_time) {
      write.resend_time = now + (now - write.start_time);
      Trace("seg.resend");
      environment_.Multicast(write.lacking_controllers, write.message);
    }
    next_time = std::min(next_time, write.resend_time);
  }
  return next_time;
}

}  // namespace neurocut::training
