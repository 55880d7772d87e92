#include "tools/archive/step_assembler.h"

#include <algorithm>

#include "runtime/tuning.h"

namespace neurocut::tools {

Status StepAssembler::AddBlocks(const wire::LogReadReply& reply) {
  Status error = absl::InternalError("the response to a log read is malformed");
  last_record_version_ = 0;
  new_segment_keys_.clear();
  for (const std::string& bytes : reply.records()) {
    wire::Record record;
    if (!record.ParseFromString(bytes)) return error;
    last_record_version_ = record.version();
    records_[last_record_version_] = std::move(record);
  }
  for (const std::string& bytes : reply.segments()) {
    wire::Segment segment;
    if (!segment.ParseFromString(bytes)) return error;
    const runtime::SegmentKey key = runtime::GetSegmentKey(segment);
    new_segment_keys_.insert(key);
    segments_[key] = std::move(segment);
  }
  return OkStatus();
}

std::vector<archive::Step> StepAssembler::TakeSteps(const ReplayIndex& index) {
  const auto has_segment = [this](const wire::SegmentReference& reference) {
    return segments_.contains(runtime::GetSegmentKey(reference));
  };
  std::vector<archive::Step> steps;
  for (auto& [version, record] : std::exchange(records_, {})) {
    if (index.FindRun(version) != nullptr) continue;
    if (std::ranges::all_of(record.segments(), has_segment)) {
      steps.push_back(MakeStep(std::move(record)));
    } else {
      records_[version] = std::move(record);
    }
  }
  DropExpiredSegments();
  return steps;
}

archive::Step StepAssembler::MakeStep(wire::Record record) const {
  archive::Step step;
  for (const wire::SegmentReference& reference : record.segments()) {
    const wire::Segment& segment = segments_.at(runtime::GetSegmentKey(reference));
    for (const uint32_t position :
         runtime::ListAppliedPositions(reference, segment.batches_size())) {
      *step.add_batches() = segment.batches(position);
    }
  }
  *step.mutable_record() = std::move(record);
  return step;
}

// A record that the controller had to fetch from a peer comes late, so a segment is held for a
// second lifetime. Those of the last reply stay, since they may follow its last record in the log.
void StepAssembler::DropExpiredSegments() {
  std::set<runtime::SegmentKey> needed_keys = new_segment_keys_;
  for (const auto& [version, record] : records_) {
    for (const auto& reference : record.segments())
      needed_keys.insert(runtime::GetSegmentKey(reference));
  }
  const uint64_t lifetime = runtime::Tuning().steps.segment_lifetime_versions;
  std::erase_if(segments_, [&](const auto& entry) {
    return entry.second.last_version() + lifetime < last_record_version_ &&
           !needed_keys.contains(entry.first);
  });
}

}  // namespace neurocut::tools
