// Finds rows that a file shares with an earlier one, wherever they are in either
// (journal/file-producer-ids.md).
//
// The window of a row is the shortest run that ends with it and has 8 distinct rows. An anchor is a
// producer without rows whose id is a window's hash, and whose metadata names the part that has the
// window. A part stores the window with the lowest hash of each of its prefixes, of each of its
// suffixes and of each long interval. Two more anchors for the part, and two for the file up to its
// end, are independent of the order of the rows.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "tools/file_training/file_producers.h"

namespace neurocut::tools {

inline constexpr uint64_t kNoWindow = UINT64_MAX;

struct Anchor {
  std::string producer_id;
  std::string metadata;  // Bytes.
};

std::string FormatAnchorId(uint64_t hash);

// Returns the first row of the window that ends with `row_index`.
uint64_t FindWindowBegin(std::span<const uint64_t> row_hashes, uint64_t row_index);

// Rows that repeat those of an earlier part.
struct Overlap {
  std::string producer_id;  // Of that part; empty if it was too long for an anchor.
  RowInterval part_rows;    // In its own file.
  // Empty if the order differs. Beyond the outermost anchors, the files are taken to go on alike.
  RowInterval rows;
  bool is_undone = false;                   // By a rollback.
  std::vector<RowInterval> uncertain_rows;  // Next to `rows`, where the files do not go on alike.
};

// Not thread-safe.
class FileAnchors {
 public:
  // `row_hashes` are those of a whole file, and must outlive this object.
  explicit FileAnchors(std::span<const uint64_t> row_hashes);

  bool has_windows() const { return has_windows_; }
  std::span<const uint64_t> window_hashes() const { return window_hashes_; }

  // Returns the anchors of a new part that no earlier one has stored.
  StatusOr<std::vector<Anchor>> ListUnusedAnchors(BlockingClient& client,
                                                  const std::string& producer_id,
                                                  RowInterval rows) const;

  // Returns one entry for each part of another file that has some of the rows after `parts`.
  StatusOr<std::vector<Overlap>> FindOverlaps(BlockingClient& client,
                                              std::span<const FilePart> parts) const;

 private:
  std::span<const uint64_t> row_hashes_;
  std::vector<uint64_t> window_hashes_;  // By the index of the last row.
  bool has_windows_ = false;
};

}  // namespace neurocut::tools
