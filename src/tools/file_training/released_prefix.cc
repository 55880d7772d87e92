#include "tools/file_training/released_prefix.h"

#include <algorithm>
#include <array>
#include <map>
#include <ranges>

#include "base/bytes.h"

namespace neurocut::tools {
namespace {

// Both a row key and an anchor give a part's tag.
std::string ComputeAnchorId(uint64_t part_tag) {
  return FormatAnchorId(HashBytes(fmt::format("before {}", part_tag)));
}

// Returns the anchor's metadata, which is empty if `known` has no part of an earlier release.
std::string HashLastReleasedPart(const KnownParts& known) {
  for (const FilePart& part : known.parts | std::views::reverse) {
    if (PartMetadata::Parse(part.producer.metadata)) continue;
    return std::string(ViewBytes(std::array{HashBytes128(part.producer_id)}));
  }
  return "";
}

}  // namespace

StatusOr<std::optional<Anchor>> MakeReleasedPrefixAnchor(BlockingClient& client,
                                                         const KnownParts& known,
                                                         const FilePart& part) {
  Anchor anchor = {ComputeAnchorId(ComputePartTag(part.producer_id, part.rows.size())),
                   HashLastReleasedPart(known)};
  if (anchor.metadata.empty()) return std::nullopt;
  ASSIGN_OR_RETURN(const ProducerDescription producer, FetchProducer(client, anchor.producer_id));
  if (producer.is_used()) return std::nullopt;
  return anchor;
}

StatusOr<RowInterval> EstimateReleasedPrefix(BlockingClient& client, const KnownParts& known,
                                             RowInterval new_rows,
                                             std::span<const Overlap> overlaps,
                                             const RowMatches& matches) {
  std::map<uint64_t, RowInterval> rows_by_tag;  // Empty if the order differs.
  for (const uint64_t tag : matches.repeated_part_tags) rows_by_tag[tag] = {};
  for (const Overlap& overlap : overlaps) {
    rows_by_tag[ComputePartTag(overlap.producer_id, overlap.part_rows.size())] = overlap.rows;
  }
  const std::string known_prefix = HashLastReleasedPart(known);
  bool has_prefix = false;
  std::optional<uint64_t> end;
  for (const auto& [tag, rows] : rows_by_tag) {
    ASSIGN_OR_RETURN(const ProducerDescription anchor, FetchProducer(client, ComputeAnchorId(tag)));
    if (!anchor.is_used() || anchor.metadata == known_prefix) continue;
    has_prefix = true;
    if (rows.size() > 0) end = std::max(end.value_or(0), rows.end);
  }
  return has_prefix ? RowInterval{new_rows.begin, end.value_or(new_rows.end)} : RowInterval();
}

}  // namespace neurocut::tools
