#include "tests/simulation/durability_checker.h"

#include <algorithm>

namespace neurocut::simulation {

bool DurabilityChecker::IsPublished(uint64_t version) const {
  return std::ranges::count_if(durable_versions_, [version](const auto& entry) {
           return entry.second >= version;
         }) >= topology_.majority();
}

void DurabilityChecker::OnSend(NodeId sender, std::span<const NodeId> /*receivers*/,
                               const wire::Envelope& message) {
  if (message.has_segment_stored()) {
    segment_replicas_[runtime::GetSegmentKey(message.segment_stored())].insert(sender);
  }
  if (message.heartbeat().has_durable_version()) {
    uint64_t& version = durable_versions_[sender];
    version = std::max(version, message.heartbeat().durable_version());
  }
  for (const wire::Outcome& outcome : message.outcomes().outcomes()) {
    scheduler_.Expect(outcome.version() == 0 || IsPublished(outcome.version()),
                      "version {} was acknowledged before a majority had synced it",
                      outcome.version());
  }
}

void DurabilityChecker::OnDecision(const wire::Decision& decision, bool /*is_late*/) {
  if (!decision.has_record()) return;
  const wire::Record& record = decision.record();
  // The register holds one record, so its predecessor must be safe elsewhere.
  scheduler_.Expect(record.previous_record_hash() == 0 || IsPublished(record.version() - 1),
                    "version {} was committed before a majority had synced its predecessor",
                    record.version());
  for (const wire::SegmentReference& segment : record.segments()) {
    scheduler_.Expect(
        segment_replicas_[runtime::GetSegmentKey(segment)].size() >= topology_.majority(),
        "version {} was committed before a majority had synced its segments", record.version());
  }
}

}  // namespace neurocut::simulation
