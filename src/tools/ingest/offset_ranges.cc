#include "tools/ingest/offset_ranges.h"

#include <fmt/format.h>

#include <algorithm>

namespace neurocut::tools::ingest {

OffsetRanges SubtractRanges(const OffsetRanges& ranges, OffsetRanges removed) {
  std::ranges::sort(removed, {}, &OffsetRange::begin);
  OffsetRanges remainder;
  for (OffsetRange range : ranges) {
    for (const OffsetRange hole : removed) {
      if (hole.begin >= range.end) break;
      if (hole.begin > range.begin) remainder.push_back({range.begin, hole.begin});
      range.begin = std::max(range.begin, hole.end);
    }
    if (range.begin < range.end) remainder.push_back(range);
  }
  return remainder;
}

OffsetRanges IntersectRanges(const OffsetRanges& ranges, const OffsetRanges& other) {
  return SubtractRanges(ranges, SubtractRanges(ranges, other));
}

std::string FormatOffsets(const std::string& topic, int32_t partition, OffsetRange range) {
  return fmt::format("{}:{}:{}-{}", topic, partition, range.begin, range.end - 1);
}

}  // namespace neurocut::tools::ingest
