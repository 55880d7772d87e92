#include "training/segment_writer.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "runtime/identifiers.h"

namespace neurocut::training {

wire::SegmentId SegmentWriter::WriteSegment(wire::Segment segment) {
  NEUROCUT_CHECK(!segment.batches().empty());
  const runtime::SegmentKey key(writer_id_, next_number_++);
  runtime::SetSegmentKey(segment, key);
  Write& write = writes_[key.second];
  wire::Envelope message;
  *message.mutable_segment() = std::move(segment);
  write.message = std::make_shared<const wire::Envelope>(std::move(message));
  write.lacking_controllers = environment_.topology().ListControllers();
  write.start_time = environment_.GetTime();
  write.resend_time = write.start_time + environment_.tuning().link_timeout +
                      GetSegmentWriteAllowance(write.message->ByteSizeLong());
  environment_.MulticastBulk(write.lacking_controllers, write.message);
  wire::SegmentId id;
  runtime::SetSegmentKey(id, key);
  return id;
}

bool SegmentWriter::IsSending(const wire::Envelope& message) const {
  const runtime::Topology& topology = environment_.topology();
  const auto sent_count = std::ranges::count_if(topology.ListControllers(), [&](NodeId controller) {
    return !environment_.IsSending(controller, message);
  });
  return std::cmp_less(sent_count, topology.majority());
}

bool SegmentWriter::HandleStored(NodeId controller, const wire::SegmentId& id) {
  const auto found = writes_.find(id.number());
  if (id.writer() != writer_id_ || found == writes_.end()) return false;
  const runtime::Topology& topology = environment_.topology();
  std::vector<NodeId>& lacking_controllers = found->second.lacking_controllers;
  std::erase(lacking_controllers, controller);
  if (topology.controller_count - lacking_controllers.size() < topology.majority()) return false;
  writes_.erase(found);
  return true;
}

// A link that held the message at the last check may have sent it just now.
void SegmentWriter::ResendSegment(Write& write) {
  const std::vector<NodeId> previous_controllers = std::exchange(write.sending_controllers, {});
  std::vector<NodeId> receivers;
  for (const NodeId controller : write.lacking_controllers) {
    if (environment_.IsSending(controller, *write.message)) {
      write.sending_controllers.push_back(controller);
    } else if (std::ranges::count(previous_controllers, controller) == 0) {
      receivers.push_back(controller);
    }
  }
  if (!receivers.empty()) environment_.MulticastBulk(receivers, write.message);
}

TimePoint SegmentWriter::Advance() {
  const TimePoint now = environment_.GetTime();
  TimePoint next_time = kDistantFuture;
  for (Write& write : std::views::values(writes_)) {
    if (now >= write.resend_time) {
      write.resend_time = now + (now - write.start_time);
      ResendSegment(write);
    }
    next_time = std::min(next_time, write.resend_time);
  }
  return next_time;
}

}  // namespace neurocut::training
