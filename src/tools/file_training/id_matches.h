// Compares the ids of a command's rows with each other and with those of the learned rows.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "runtime/row_key.h"
#include "tools/client/blocking_client.h"
#include "tools/file_training/row_spool.h"

namespace neurocut::tools {

// Immutable, and so thread-safe.
class IdMatcher {
 public:
  // `spool` must outlive this object.
  explicit IdMatcher(const RowSpool& spool);

  // By row index: how each row compares with the rows before it, in the order of the files.
  const std::vector<runtime::RowMatch>& local_matches() const { return local_matches_; }
  // For a row whose local match is kChangedValues or kSameRow: the first row with its id.
  uint64_t FindFirstRow(uint64_t row_index) const;

  // By row index: how each row compares with the learned rows. It is kUnknownId for
  // `ignored_rows`, and for a row whose id an earlier row has.
  StatusOr<std::vector<runtime::RowMatch>> FetchLearnedMatches(
      BlockingClient& client, const std::vector<bool>& ignored_rows) const;

  // Returns those of `changed_rows`, whose match is kChangedValues or kSimilarId, that have another
  // label than the rows that they match. A positive row of an earlier release counts too.
  // `learned_matches` is the result of FetchLearnedMatches.
  StatusOr<std::vector<uint64_t>> FetchRelabelledRows(
      BlockingClient& client, std::span<const uint64_t> changed_rows,
      std::span<const runtime::RowMatch> learned_matches) const;

  // Returns the indices of the `new_rows` that may be the rounded copy, or the original,
  // of another row of the command or of a learned row (LongId::AppendRoundingKeys).
  StatusOr<std::vector<uint64_t>> FetchRoundingMatches(BlockingClient& client,
                                                       const std::vector<bool>& new_rows,
                                                       bool has_learned_ids) const;

 private:
  const RowSpool& spool_;
  std::span<const runtime::RowKey> keys_;
  std::vector<uint64_t> sorted_rows_;  // By id key, then by the id's spelling, then by position.
  std::vector<runtime::RowMatch> local_matches_;
};

}  // namespace neurocut::tools
