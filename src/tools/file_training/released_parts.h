// Finds the parts that the first two releases trained. Their ids and metadata hash some values as
// they were spelled, so the spellings of common writers are tried too. Nothing here may change.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tools/file_training/file_producers.h"

namespace neurocut::tools {

struct ReleasedParts {
  std::vector<FilePart> parts;  // Consecutive.
  // Starts with the row after `parts`, but has other or more rows than the file.
  std::optional<FilePart> different_part;
};

// Returns the second release's parts from `first_row_index` on.
StatusOr<ReleasedParts> FindReleasedParts(BlockingClient& client, RowSpool& spool,
                                          uint64_t first_row_index);

// Returns nullopt unless `producer` has the second release's metadata for a prefix of `spool`.
StatusOr<std::optional<FilePart>> MatchReleasedFirstPart(RowSpool& spool,
                                                         const std::string& producer_id,
                                                         const ProducerDescription& producer);

// The first release gave a file one producer without metadata, whose id hashed all its rows. This
// returns that of the longest prefix with at least `min_row_count` rows. It sends one query for
// each prefix and distinct spelling.
StatusOr<std::optional<FilePart>> FindWholeFilePart(BlockingClient& client, RowSpool& spool,
                                                    uint64_t min_row_count);

}  // namespace neurocut::tools
