#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "base/status.h"
#include "runtime/identifiers.h"
#include "tools/archive/archive.pb.h"
#include "tools/replay/replay_index.h"

namespace neurocut::tools {

// Joins the records and segments of one controller's log, which has them in the order of their
// arrival, into steps. It holds the segments of a few hundred versions.
class StepAssembler {
 public:
  Status AddBlocks(const wire::LogReadReply& reply);
  // Returns the complete steps that `index` lacks, by ascending version.
  std::vector<archive::Step> TakeSteps(const ReplayIndex& index);

 private:
  archive::Step MakeStep(wire::Record record) const;
  void DropExpiredSegments();

  std::map<uint64_t, wire::Record> records_;  // By version. They wait for segments.
  std::map<runtime::SegmentKey, wire::Segment> segments_;
  // These describe the last reply.
  uint64_t last_record_version_ = 0;
  std::set<runtime::SegmentKey> new_segment_keys_;
};

}  // namespace neurocut::tools
