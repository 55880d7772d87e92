// Infers the time zone of a timestamp column from the UTC offsets of its cells.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "model/settings.h"
#include "model/timestamps.h"

namespace neurocut::tools {

// Uses bounded memory. Not thread-safe.
class TimeZoneCounter {
 public:
  void AddTime(const model::WrittenTime& time);

  // Sets `time_zone` and `has_local_offsets`, unless no time had an offset.
  void DraftTimeZone(model::FieldEncoding& encoding) const;

 private:
  uint64_t utc_count_ = 0;     // Of Unix times, and of times with Z or UTC.
  uint64_t offset_count_ = 0;  // Of times with a numeric offset.
  // For each rule and standard offset, the number of times that have that zone's offset.
  std::map<std::pair<model::DaylightSaving, std::chrono::minutes>, uint64_t> zone_counts_;
};

}  // namespace neurocut::tools
