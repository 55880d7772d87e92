#include "training/segment_renewer.h"

#include <algorithm>

namespace neurocut::training {

void SegmentRenewer::RenewSegments(std::span<const LoggedBatch> step, Version head) {
  const uint64_t lifetime = environment_.tuning().steps.segment_lifetime_versions;
  for (const LoggedBatch& batch : step) {
    if (batch.last_version.value() > head.value() + lifetime / 2 ||
        renewals_.contains(batch.segment)) {
      continue;
    }
    const auto result = std::make_shared<std::optional<std::vector<wire::Segment>>>();
    renewals_[batch.segment] = {Version(head.value() + lifetime), result};
    log_.ReadSegments({batch.segment}, [result](std::vector<wire::Segment> segments) {
      *result = std::move(segments);
    });
  }
}

bool SegmentRenewer::WriteCopyIfRead(runtime::SegmentKey key, Renewal& renewal) {
  if (renewal.copy_id || !renewal.read_result->has_value()) return true;
  std::vector<wire::Segment>& segments = **renewal.read_result;
  if (segments.empty()) {
    std::vector<NodeId> peers = environment_.topology().ListControllers();
    std::erase(peers, environment_.self());
    wire::Envelope message;
    runtime::SetSegmentKey(*message.mutable_log_request()->add_segments(), key);
    environment_.Multicast(peers, message);
    return false;
  }
  segments.front().set_last_version(renewal.last_version.value());
  renewal.copy_id = writer_.WriteSegment(std::move(segments.front()));
  return true;
}

void SegmentRenewer::HandleStored(NodeId controller, const wire::SegmentId& id,
                                  std::span<LoggedBatch> step) {
  if (!writer_.HandleStored(controller, id)) return;
  const auto renewal = std::ranges::find_if(renewals_, [&](const auto& entry) {
    return entry.second.copy_id && entry.second.copy_id->number() == id.number();
  });
  NEUROCUT_CHECK(renewal != renewals_.end());
  for (LoggedBatch& batch : step) {
    if (batch.segment != renewal->first) continue;
    batch.segment = runtime::GetSegmentKey(id);
    batch.last_version = renewal->second.last_version;
  }
  renewals_.erase(renewal);
}

TimePoint SegmentRenewer::Advance(std::span<const LoggedBatch> step) {
  for (auto entry = renewals_.begin(); entry != renewals_.end();) {
    auto& [key, renewal] = *entry;
    if (std::ranges::count(step, key, &LoggedBatch::segment) != 0 &&
        WriteCopyIfRead(key, renewal)) {
      ++entry;
      continue;
    }
    if (renewal.copy_id) writer_.CancelWrite(*renewal.copy_id);
    entry = renewals_.erase(entry);
  }
  return writer_.Advance();
}

}  // namespace neurocut::training
