// Finds the single rows that the model has from other files (journal/file-producer-ids.md).
//
// Each batch stores up to five keys for a row: the hashes of its fields, of those and its id
// columns, of all its columns but the label, of its window, and in a file with top-level ids, of
// its top-level columns. Their tag identifies the part and gives its row count.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "tools/file_training/file_anchors.h"

namespace neurocut::tools {

// Each list is sorted and merged, and no row is in two of the first three.
struct RowMatches {
  std::vector<RowInterval> repeated_rows;
  // Rows that may be repeats, although they alone would not refuse the file.
  std::vector<RowInterval> uncertain_rows;
  // In no batch whose keys the cluster still has.
  std::vector<RowInterval> absent_rows;
  // The `uncertain_rows` that do refuse the file: they equal an earlier row in fields and in
  // columns that look like ids, and differ in others, which may be part of the id or metadata.
  std::vector<RowInterval> ambiguous_rows;
  // Equal to an earlier row in every column but the label. Other repeats may be new events.
  std::vector<RowInterval> equal_rows;
  std::set<uint64_t> repeated_part_tags;  // Of the parts that have `repeated_rows`.
};

// Selects the stored rows that FileRowKeys::MatchRows compares.
struct RowSearch {
  // These parts are not compared, but their keys hide the same keys of later batches.
  std::vector<uint64_t> own_tags;
  uint64_t excluded_tag = 0;  // The keys of this own part hide none.
  uint64_t newest_tag = 0;    // A row counts as absent if this own part sent its fields first.
  uint64_t sent_tag = 0;      // A row counts as absent if only this own part has its fields.
};

uint64_t ComputePartTag(const std::string& producer_id, uint64_t row_count);

// Returns the tag of the oldest batch with each key, or 0.
StatusOr<std::vector<uint64_t>> FetchTags(BlockingClient& client, std::span<const uint64_t> keys);

// Whether the cluster still has the keys of all applied batches of a part.
StatusOr<bool> HasAllRowKeys(BlockingClient& client, const std::string& producer_id);

// Returns the tags of the consecutive parts that follow the one with `tag` in a file without ids.
StatusOr<std::vector<uint64_t>> FetchSuccessorTags(BlockingClient& client, uint64_t tag);

// Immutable, and so thread-safe. The constructor's arguments must outlive it.
class FileRowKeys {
 public:
  FileRowKeys(const RowSpool& spool, const FileAnchors& anchors)
      : spool_(spool), anchors_(anchors) {}

  // Returns the JSON members of the batch of `part` that has the rows with `row_indices`, which end
  // at `end_offset` in its send order. If the file has ids, the batch fails if another part has
  // sent one of them after `searched_version`.
  std::string FormatBatchMembers(const FilePart& part, std::span<const uint64_t> row_indices,
                                 uint64_t end_offset, bool is_first_batch,
                                 std::optional<uint64_t> searched_version) const;

  StatusOr<RowMatches> MatchRows(BlockingClient& client, std::vector<RowInterval> rows,
                                 const RowSearch& search) const;

  // Adds the rows from `first_row_index` on that repeat rows before it. That needs no stored key.
  void MatchOwnRows(uint64_t first_row_index, RowMatches& matches) const;

 private:
  const RowSpool& spool_;
  const FileAnchors& anchors_;
};

}  // namespace neurocut::tools
