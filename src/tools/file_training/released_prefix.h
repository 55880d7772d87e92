// The rows that an earlier release sent have neither anchors nor row keys, so a search finds an
// edited copy of their file only by the parts that were appended later. Each such part therefore
// stores an anchor that names the last part of that release (journal/file-producer-ids.md).
#pragma once

#include <optional>
#include <span>

#include "tools/file_training/known_parts.h"
#include "tools/file_training/row_keys.h"

namespace neurocut::tools {

// Returns nullopt if `part`, which follows `known`, needs no such anchor.
StatusOr<std::optional<Anchor>> MakeReleasedPrefixAnchor(BlockingClient& client,
                                                         const KnownParts& known,
                                                         const FilePart& part);

// Returns those of `new_rows`, which follow `known`, that an earlier release may have sent before
// a part of `overlaps` or `matches`.
StatusOr<RowInterval> EstimateReleasedPrefix(BlockingClient& client, const KnownParts& known,
                                             RowInterval new_rows,
                                             std::span<const Overlap> overlaps,
                                             const RowMatches& matches);

}  // namespace neurocut::tools
