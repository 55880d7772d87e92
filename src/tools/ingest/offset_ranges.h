// Sets of the offsets of one partition.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace neurocut::tools::ingest {

// The end of a range that includes all future offsets.
inline constexpr int64_t kUnboundedOffset = INT64_MAX;

struct OffsetRange {
  int64_t begin = 0;
  int64_t end = 0;  // Exclusive.

  bool operator==(const OffsetRange&) const = default;
};

using OffsetRanges = std::vector<OffsetRange>;

// `removed` may be unordered and may overlap. The results keep the order of `ranges`.
OffsetRanges SubtractRanges(const OffsetRanges& ranges, OffsetRanges removed);
OffsetRanges IntersectRanges(const OffsetRanges& ranges, const OffsetRanges& other);

// Such as "payments:3:100-199".
std::string FormatOffsets(const std::string& topic, int32_t partition, OffsetRange range);

}  // namespace neurocut::tools::ingest
